package replica

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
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
	return &RowsError{ref, p.Box, api.Remedy(ref, false), cause}
}

// RowsError says that some rows can't be read.
type RowsError struct {
	ref signal.Ref
	box signal.Box
	// Remedy is what to do if they are lost for good.
	Remedy string
	cause  error
}

func (e *RowsError) Error() string {
	return fmt.Sprintf("samples %d to %d of streams %d to %d of %s are unavailable until one of their nodes or disks is back (if they are lost for good, %s): %v",
		e.box.From, e.box.To, e.box.Stream, e.box.Stream+e.box.Streams-1, e.ref, e.Remedy, e.cause)
}

// Box returns that of the rows' piece.
func (e *RowsError) Box() signal.Box { return e.box }

func (e *RowsError) Unwrap() error { return e.cause }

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
	for ; from < to; from += window {
		err := r.readRuns(ctx, p, r.selection(p, from, from+window))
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

// selection returns what the reading wants of a piece, in a window of time.
func (r *reading) selection(p *Piece, from, to int64) selection {
	return selection{p.Box, p.Size, r.coding.SampleBits(), packed.FormOf(r.coding, p.Box, p.Size), r.box, from, to}
}

func (r *reading) readRuns(ctx context.Context, p *Piece, sel selection) error {
	release, err := reserveRuns(ctx, r.askedRuns, r.class, sel.mostRuns())
	if err != nil {
		return err
	}
	defer release()
	in := r.newArrival(sel)
	defer in.stored.Release()
	if len(in.runs) == 0 {
		return nil
	}
	if err := r.fetchThrough(ctx, r.class, p, sel, in.parts); err != nil {
		return err
	}
	r.decode(in)
	return nil
}

// arrival is where the bytes of a selection go. Plain samples go from the socket straight to
// their places. Others cross the wire as they are stored, and wait in a buffer to be decoded.
type arrival struct {
	selection
	runs   []run
	parts  [][]byte
	stored *memory.Buffer // nil for plain samples; it must be released
}

func (r *reading) newArrival(sel selection) arrival {
	in, total := arrival{selection: sel, runs: sel.runs()}, int64(0)
	if r.coding.IsPlain() && sel.Form == 0 {
		in.parts = make([][]byte, len(in.runs))
		for i, run := range in.runs {
			in.parts[i] = r.place(run)
		}
		return in
	}
	for _, run := range in.runs {
		total += run.bytes.To - run.bytes.From
	}
	in.stored = memory.Get(int(total))
	in.parts = [][]byte{in.stored.Bytes}
	return in
}

// decode puts the samples that have arrived in their places, if they aren't there already.
func (r *reading) decode(in arrival) {
	if in.stored == nil {
		return
	}
	rest := in.stored.Bytes
	for _, run := range in.runs {
		if in.Form != 0 {
			in.Form.Unpack(signal.As[complex64](r.place(run)), rest, run.skip, in.Piece.Len())
		} else {
			r.coding.Decode(signal.As[float32](r.place(run)), rest, run.skip/int64(r.coding.Bits))
		}
		rest = rest[run.bytes.To-run.bytes.From:]
	}
}

// place returns where a run goes in dst.
func (r *reading) place(run run) []byte {
	size := r.coding.Plain().Bytes(1)
	return r.dst[run.to*size:][:run.samples*size]
}

// sliver is a piece of which little is wanted, and the copy to ask first.
type sliver struct {
	*Piece
	from   Copy
	cached *Piece // see getRequest
}

// readSlivers reads gapless slivers from one node in one request. If that
// fails or is slow, each is read on its own, with its other copy to turn to.
func (r *reading) readSlivers(ctx context.Context, slivers []sliver) error {
	if r.readTogether(ctx, slivers) == nil {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range slivers {
		group.Go(func() error { return r.readPiece(ctx, p.Piece) })
	}
	return group.Wait()
}

func (r *reading) readTogether(ctx context.Context, slivers []sliver) error {
	var runs int64
	for _, p := range slivers {
		runs += r.selection(p.Piece, r.box.From, r.box.To).mostRuns()
	}
	release, err := reserveRuns(ctx, r.askedRuns, r.class, runs)
	if err != nil {
		return err
	}
	defer release()
	var requests []getRequest
	var parts [][]byte
	arrivals := make([]arrival, len(slivers))
	for i, p := range slivers {
		in := r.newArrival(r.selection(p.Piece, r.box.From, r.box.To))
		defer in.stored.Release()
		arrivals[i], parts = in, append(parts, in.parts...)
		requests = append(requests, getRequest{selection: in.selection, Copy: p.from, Class: r.class, Left: totalLen(in.parts), Cached: p.cached})
	}
	attempt, cancel := context.WithTimeout(ctx, r.reads.timeout(totalLen(parts), leastReadTimeout))
	defer cancel()
	if _, err := r.get(attempt, parts, requests...); err != nil {
		return err
	}
	for _, in := range arrivals {
		r.decode(in)
	}
	return nil
}
