package table

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/errs"
	"github.com/kestrel-ridge/chirpdb/internal/memory"
	"github.com/kestrel-ridge/chirpdb/internal/segment"
	"github.com/kestrel-ridge/chirpdb/internal/signal"
)

const (
	// readWidth is how many pieces one Read has in flight.
	readWidth = 16
	// maxRuns is roughly the most runs in one request, whose bookkeeping would
	// otherwise outweigh the samples of a finely strided box.
	maxRuns = 1 << 15
)

// Snapshot is one version, for reading. It is safe for concurrent use.
type Snapshot struct {
	api.Signal
	// Pieces is where the rows were when the snapshot was made, in time order.
	// It must not be changed. Read follows rows that have moved since.
	Pieces []Piece

	store    *Store
	class    segment.Class
	manifest Piece
	current  atomic.Pointer[placement]
	unpin    func()
}

// placement is the pieces as of a revision of the version's record.
type placement struct {
	pieces []Piece
	rev    int64 // 0 if unknown
}

func (s *Store) snapshot(l *layout, class segment.Class) *Snapshot {
	snap := &Snapshot{store: s, class: class, manifest: l.Manifest, unpin: func() {}}
	snap.Signal, snap.Pieces = l.visible()
	snap.current.Store(&placement{snap.Pieces, l.same.Rev})
	return snap
}

// Open returns a version that stays readable until Close, even if it is dropped.
func (s *Store) Open(ctx context.Context, ref string) (snap *Snapshot, err error) {
	err = untilSettled(ctx, func() error {
		if snap, err = s.Peek(ctx, ref); err != nil {
			return err
		}
		unpin, err := s.pin(ctx, snap.Ref())
		snap.unpin = sync.OnceFunc(unpin)
		return err
	})
	if err != nil {
		return nil, err
	}
	return snap, nil
}

// Peek is Open without the pin: it writes nothing, and needs no Close.
func (s *Store) Peek(ctx context.Context, ref string) (*Snapshot, error) {
	l, err := s.resolve(ctx, ref)
	if err != nil {
		return nil, err
	}
	return s.snapshot(l, segment.Interactive), nil
}

// Close gives up the snapshot's pin.
func (snap *Snapshot) Close() { snap.unpin() }

// Handle lets another node read the same version without asking the catalog.
type Handle struct {
	Ref      signal.Ref `json:"ref"`
	Manifest Piece      `json:"manifest,omitzero"`
}

// Handle returns the snapshot's handle.
func (snap *Snapshot) Handle() Handle {
	if snap.Open {
		return Handle{Ref: snap.Ref()} // its batches are only in the catalog
	}
	return Handle{snap.Ref(), snap.manifest}
}

// Attach opens a version that something else pins or holds. Its reads wait
// behind ingest and users' reads.
func (s *Store) Attach(ctx context.Context, h Handle) (*Snapshot, error) {
	if h.Manifest.Size > 0 {
		if m, err := s.readManifest(ctx, segment.Job, h.Manifest); err == nil {
			l := &layout{version: m.Version, listed: m.Pieces}
			l.Manifest = h.Manifest
			return s.snapshot(l, segment.Job), nil
		}
	}
	l, err := s.load(ctx, segment.Job, h.Ref)
	if err != nil {
		return nil, err
	}
	return s.snapshot(l, segment.Job), nil
}

// Read fills dst with a box of samples in the plain coding. Gaps read as zero.
func (snap *Snapshot) Read(ctx context.Context, box signal.Box, dst []byte) error {
	if err := snap.CheckBox(box); err != nil {
		return err
	}
	if size := snap.BoxBytes(box); int64(len(dst)) < size {
		return errs.Invalid.Errorf("a box of %d bytes does not fit in %d", size, len(dst))
	}
	for {
		at := snap.current.Load()
		failure := snap.readFrom(ctx, at.pieces, box, dst)
		if !errors.Is(failure, errNoCopy) {
			return failure
		}
		l, err := snap.store.load(ctx, snap.class, snap.Ref())
		if errors.Is(err, errs.NotFound) {
			return errs.NotFound.Errorf("%s was dropped while it was being read", snap.Ref())
		} else if err != nil || l.same.Rev == at.rev {
			return failure
		}
		_, pieces := l.visible()
		snap.current.Store(&placement{pieces, l.same.Rev})
	}
}

func (snap *Snapshot) readFrom(ctx context.Context, pieces []Piece, box signal.Box, dst []byte) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readWidth)
	var found int64
	for i := range pieces {
		p := &pieces[i]
		if p.Box.From >= box.To {
			break
		}
		if p.Box.To <= box.From {
			continue
		}
		n := p.Box.Overlap(box)
		if found += n; n == 0 {
			continue
		}
		group.Go(func() error {
			err := snap.readPiece(ctx, p, box, dst)
			if errors.Is(err, errNoCopy) {
				err = unavailableRows(snap.Ref(), *p, err)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if want := int64(box.Streams) * box.Len(); found != want {
		return errs.Corrupt.Errorf("the rows of %s hold %d of the %d samples asked for", snap.Ref(), found, want)
	}
	return nil
}

func unavailableRows(ref signal.Ref, p Piece, cause error) error {
	return fmt.Errorf("samples %d to %d of streams %d to %d of %s are unavailable until one of their nodes or disks is back: %w",
		p.Box.From, p.Box.To, p.Box.Stream, p.Box.Stream+p.Box.Streams-1, ref, cause)
}

// readPiece fills the part of dst that p holds.
func (snap *Snapshot) readPiece(ctx context.Context, p *Piece, box signal.Box, dst []byte) error {
	first, end := box.SharedStreams(p.Box)
	from, to := max(box.From, p.Box.From), min(box.To, p.Box.To)
	window := to - from
	for _, stride := range []int64{box.Stride, p.Box.Stride} {
		if stride > 0 && stride < window {
			window = min(window/stride+1, max(1, maxRuns/int64(end-first))) * stride
		}
	}
	bits := snap.Coding.Values() * int64(snap.Coding.Bits)
	for ; from < to; from += window {
		if err := snap.readRuns(ctx, p.Copies, selection{p.Box, p.Size, bits, box, from, from + window}, dst); err != nil {
			return err
		}
	}
	size := snap.Coding.Plain().Bytes(1)
	for _, g := range p.Gaps {
		first, end := box.SharedStreams(gapBox(g))
		for stream := first; stream < end; stream++ {
			row := int64(stream-box.Stream) * box.Len()
			clear(dst[(row+box.Index(g.From))*size : (row+box.Index(g.To))*size])
		}
	}
	return nil
}

// readRuns sends plain samples from the socket straight to their places. Others
// cross the wire as recorded, and are decoded here.
func (snap *Snapshot) readRuns(ctx context.Context, held []Copy, sel selection, dst []byte) error {
	coding := snap.Coding
	size := coding.Plain().Bytes(1)
	runs := sel.runs()
	if len(runs) == 0 {
		return nil
	}
	out := func(r run) []byte { return dst[r.to*size:][:r.samples*size] }
	if coding.IsPlain() {
		parts := make([][]byte, len(runs))
		for i, r := range runs {
			parts[i] = out(r)
		}
		return snap.store.fetch(ctx, snap.class, held, sel, parts)
	}
	var total int64
	for _, r := range runs {
		total += r.bytes.To - r.bytes.From
	}
	recorded := memory.Get(int(total))
	defer recorded.Release()
	if err := snap.store.fetch(ctx, snap.class, held, sel, [][]byte{recorded.Bytes}); err != nil {
		return err
	}
	rest := recorded.Bytes
	for _, r := range runs {
		coding.Decode(signal.As[float32](out(r)), rest, r.skip/int64(coding.Bits))
		rest = rest[r.bytes.To-r.bytes.From:]
	}
	return nil
}
