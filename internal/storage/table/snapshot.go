package table

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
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
	summary  func() *validity
}

// placement is the pieces as of a revision of the version's record.
type placement struct {
	pieces []Piece
	rev    int64 // 0 if unknown
}

func (s *Store) snapshot(l *layout, class segment.Class) *Snapshot {
	snap := &Snapshot{store: s, class: class, manifest: l.Manifest, unpin: func() {}}
	snap.Signal, snap.Pieces = l.visible()
	snap.summary = sync.OnceValue(func() *validity { return validityOf(snap.Meta, snap.Pieces) })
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

// PeekHeld is Peek for a reader that has the version open on some node, and so may go on after a drop.
func (s *Store) PeekHeld(ctx context.Context, text string) (*Snapshot, error) {
	snap, gone := s.Peek(ctx, text)
	ref, err := signal.ParseRef(text)
	if err != nil || !errors.Is(gone, errs.NotFound) {
		return snap, gone
	}
	pins, _, err := s.catalog.List(ctx, pinsOf(ref), catalog.ListOptions{Limit: 1, KeysOnly: true})
	if err != nil || len(pins) == 0 {
		return nil, cmp.Or(err, gone)
	}
	l, err := s.load(ctx, segment.Interactive, ref)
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
