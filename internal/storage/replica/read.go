package replica

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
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

// reading is a call of ReadBox.
type reading struct {
	*Store
	class  segment.Class
	ref    signal.Ref
	coding signal.Coding
	box    signal.Box
	dst    []byte
}

// ReadBox fills the parts of dst that some pieces hold with a box's samples, in the plain coding, and returns
// how many those are. A recording's gaps read as zero. The pieces must be in order of their first samples.
func (s *Store) ReadBox(ctx context.Context, class segment.Class, ref signal.Ref, coding signal.Coding, pieces []Piece, box signal.Box, dst []byte) (found int64, err error) {
	r := &reading{s, class, ref, coding, box, dst}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readWidth)
	slivers := map[int][]sliver{} // by node
	send := func(node int) {
		some := slivers[node]
		delete(slivers, node)
		group.Go(func() error { return r.readSlivers(ctx, some) })
	}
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
		if !r.coding.IsPlain() || len(p.Gaps) > 0 || r.coding.Bytes(n) > maxSliver || box.Stride > 0 {
			group.Go(func() error { return r.readPiece(ctx, p) })
			continue
		}
		from, cached := r.cachedCopy(ctx, p)
		if cached == nil {
			from = r.byPromise(ctx, p.Copies)[0]
		}
		if slivers[from.Node] = append(slivers[from.Node], sliver{p, from, cached}); len(slivers[from.Node]) == sliversTogether {
			send(from.Node)
		}
	}
	for node := range slivers {
		send(node)
	}
	return found, group.Wait()
}

// UnavailableRows explains that a piece can't be read.
func UnavailableRows(ref signal.Ref, p Piece, cause error) error {
	return fmt.Errorf("samples %d to %d of streams %d to %d of %s are unavailable until one of their nodes or disks is back (if they are lost for good, ingest the original again, or see `chirpdb accept-loss`): %w",
		p.Box.From, p.Box.To, p.Box.Stream, p.Box.Stream+p.Box.Streams-1, ref, cause)
}

// readPiece fills the part of dst that p holds.
func (r *reading) readPiece(ctx context.Context, p *Piece) error {
	box, dst := r.box, r.dst
	first, end := box.SharedStreams(p.Box)
	from, to := max(box.From, p.Box.From), min(box.To, p.Box.To)
	window := to - from
	for _, stride := range []int64{box.Stride, p.Box.Stride} {
		if stride > 0 && stride < window {
			window = min(window/stride+1, max(1, maxRuns/int64(end-first))) * stride
		}
	}
	bits := r.coding.SampleBits()
	for ; from < to; from += window {
		err := r.readRuns(ctx, p, selection{p.Box, p.Size, bits, box, from, from + window})
		if errors.Is(err, ErrNoCopy) {
			return UnavailableRows(r.ref, *p, err)
		} else if err != nil {
			return err
		}
	}
	for _, g := range p.Gaps {
		if !g.Inherited {
			g.Clear(dst, box, r.coding.Plain().Bytes(1))
		}
	}
	return nil
}

// readRuns sends plain samples from the socket straight to their places. Others
// cross the wire as recorded, and are decoded here.
func (r *reading) readRuns(ctx context.Context, p *Piece, sel selection) error {
	coding := r.coding
	size := coding.Plain().Bytes(1)
	runs := sel.runs()
	if len(runs) == 0 {
		return nil
	}
	parts := places(runs, size, r.dst)
	if coding.IsPlain() {
		return r.fetchThrough(ctx, r.class, p, sel, parts)
	}
	var total int64
	for _, run := range runs {
		total += run.bytes.To - run.bytes.From
	}
	recorded := memory.Get(int(total))
	defer recorded.Release()
	if err := r.fetchThrough(ctx, r.class, p, sel, [][]byte{recorded.Bytes}); err != nil {
		return err
	}
	rest := recorded.Bytes
	for i, run := range runs {
		coding.Decode(signal.As[float32](parts[i]), rest, run.skip/int64(coding.Bits))
		rest = rest[run.bytes.To-run.bytes.From:]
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
	from   Copy
	cached *Piece // see getRequest
}

// readSlivers reads plain, gapless slivers from one node in one request. If that
// fails or is slow, each is read on its own, with its other copy to turn to.
func (r *reading) readSlivers(ctx context.Context, slivers []sliver) error {
	box, dst := r.box, r.dst
	size := r.coding.Bytes(1)
	var requests []getRequest
	var parts [][]byte
	for _, p := range slivers {
		sel := selection{p.Box, p.Size, 8 * size, box, box.From, box.To}
		own := places(sel.runs(), size, dst)
		requests, parts = append(requests, getRequest{sel, p.from, r.class, totalLen(own), p.cached}), append(parts, own...)
	}
	attempt, cancel := context.WithTimeout(ctx, r.reads.patience(totalLen(parts), leastReadPatience))
	defer cancel()
	if _, err := r.get(attempt, parts, requests...); err == nil {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range slivers {
		group.Go(func() error { return r.readPiece(ctx, p.Piece) })
	}
	return group.Wait()
}
