package table

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	// readWidth is how many pieces one Read has in flight.
	readWidth = 16
	// maxRuns is roughly the most runs in one request, whose bookkeeping would
	// otherwise outweigh the samples of a finely strided box.
	maxRuns = 1 << 15
	// A short range of a strided result takes a sliver from each of its pieces.
	// Slivers on one node share requests.
	maxSliver       = 64 << 10
	sliversTogether = 32
)

// Read fills dst with a box of samples in the plain coding. A recording's gaps read
// as zero. The box may instead be one of stored weights.
func (snap *Snapshot) Read(ctx context.Context, box signal.Box, dst []byte) error {
	if err := snap.CheckBox(box); err != nil {
		return err
	}
	if size := snap.BoxBytes(box); int64(len(dst)) < size {
		return errs.Invalid.Errorf("a box of %d bytes does not fit in %d", size, len(dst))
	}
	if box.Stream >= snap.Streams() {
		signal.FillOnes(signal.As[float32](dst[:snap.BoxBytes(box)]))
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
	slivers := map[int][]sliver{} // by node
	send := func(node int) {
		some := slivers[node]
		delete(slivers, node)
		group.Go(func() error { return snap.readSlivers(ctx, some, box, dst) })
	}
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
		if !snap.Coding.IsPlain() || len(p.Gaps) > 0 || snap.Coding.Bytes(n) > maxSliver || box.Stride > 0 {
			group.Go(func() error { return snap.readPiece(ctx, p, box, dst) })
			continue
		}
		from := snap.store.byPromise(ctx, p.Copies)[0]
		if slivers[from.Node] = append(slivers[from.Node], sliver{p, from}); len(slivers[from.Node]) == sliversTogether {
			send(from.Node)
		}
	}
	for node := range slivers {
		send(node)
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if want := int64(box.Streams) * box.Len(); found != want && box.Stream < snap.Streams() {
		return errs.Corrupt.Errorf("the rows of %s hold %d of the %d samples asked for", snap.Ref(), found, want)
	}
	return nil
}

func unavailableRows(ref signal.Ref, p Piece, cause error) error {
	return fmt.Errorf("samples %d to %d of streams %d to %d of %s are unavailable until one of their nodes or disks is back (if they are lost for good, ingest the original again, or see `chirpdb accept-loss`): %w",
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
	bits := snap.Coding.SampleBits()
	for ; from < to; from += window {
		err := snap.readRuns(ctx, p.Copies, selection{p.Box, p.Size, bits, box, from, from + window}, dst)
		if errors.Is(err, errNoCopy) {
			return unavailableRows(snap.Ref(), *p, err)
		} else if err != nil {
			return err
		}
	}
	for _, g := range p.Gaps {
		if !g.Inherited {
			g.Clear(dst, box, snap.Coding.Plain().Bytes(1))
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
	parts := places(runs, size, dst)
	if coding.IsPlain() {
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
	for i, r := range runs {
		coding.Decode(signal.As[float32](parts[i]), rest, r.skip/int64(coding.Bits))
		rest = rest[r.bytes.To-r.bytes.From:]
	}
	return nil
}

// places returns where each run goes in dst, for samples of some size.
func places(runs []run, size int64, dst []byte) [][]byte {
	parts := make([][]byte, len(runs))
	for i, r := range runs {
		parts[i] = dst[r.to*size:][:r.samples*size]
	}
	return parts
}

// sliver is a piece of which little is wanted, and the copy to ask first.
type sliver struct {
	*Piece
	from Copy
}

// readSlivers reads plain, gapless slivers from one node in one request. If that
// fails or is slow, each is read on its own, with its other copy to turn to.
func (snap *Snapshot) readSlivers(ctx context.Context, slivers []sliver, box signal.Box, dst []byte) error {
	size := snap.Coding.Bytes(1)
	var requests []getRequest
	var parts [][]byte
	for _, p := range slivers {
		sel := selection{p.Box, p.Size, 8 * size, box, box.From, box.To}
		own := places(sel.runs(), size, dst)
		requests, parts = append(requests, getRequest{sel, p.from, snap.class, totalLen(own)}), append(parts, own...)
	}
	attempt, cancel := context.WithTimeout(ctx, snap.store.reads.patience(totalLen(parts), leastReadPatience))
	defer cancel()
	if _, err := snap.store.get(attempt, parts, requests...); err == nil {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range slivers {
		group.Go(func() error { return snap.readPiece(ctx, p.Piece, box, dst) })
	}
	return group.Wait()
}
