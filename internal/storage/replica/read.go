package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const (
	// readWidth is how many requests one Read has in flight.
	readWidth = 16
	// maxRuns is roughly the most runs in one request, whose bookkeeping would
	// otherwise outweigh the samples of a finely strided box.
	maxRuns = 1 << 15
)

// reading is a call of ReadBox.
type reading struct {
	*Store
	class  segment.Class
	ref    signal.Ref
	coding signal.Coding
	box    signal.Box
	dst    []byte
	// recorded is nil unless dst is to have the stored coding. It is locked for each copy, since two pieces may end in one byte.
	recorded *sync.Mutex
	witness  *Witness // or nil
}

// ReadBox fills the parts of dst that some pieces hold with a box's samples, in the plain coding, and returns
// how many those are. A recording's gaps read as zero. The pieces must be in order of their first samples.
func (s *Store) ReadBox(ctx context.Context, class segment.Class, ref signal.Ref, coding signal.Coding, pieces []Piece, box signal.Box, dst []byte) (found int64, err error) {
	return (&reading{s, class, ref, coding, box, dst, nil, witnessOf(ctx)}).read(ctx, pieces)
}

// ReadRecorded is ReadBox for a recording, in its own coding. Each row of dst starts on a byte, and the bits in a gap mean nothing.
// Such bytes are to be stored again, so it reads each piece whole and tests its Sum.
func (s *Store) ReadRecorded(ctx context.Context, class segment.Class, ref signal.Ref, coding signal.Coding, pieces []Piece, box signal.Box, dst []byte) (found int64, err error) {
	return (&reading{s, class, ref, coding, box, dst, new(sync.Mutex), nil}).read(ctx, pieces)
}

func (r *reading) read(ctx context.Context, pieces []Piece) (found int64, err error) {
	box := r.box
	var whole []*Piece
	var slivers []*sliver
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
		if r.recorded != nil || !r.coding.IsPlain() || len(p.Gaps) > 0 || r.coding.Bytes(n) > maxSliver || box.Stride > 0 {
			whole = append(whole, p)
		} else {
			slivers = append(slivers, r.newSliver(ctx, p))
		}
	}
	return found, r.readInRounds(ctx, whole, slivers)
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

// fetcher fills parts with a selection of a piece.
type fetcher func(ctx context.Context, class segment.Class, p *Piece, sel selection, parts [][]byte) error

// readPiece fills the part of dst that p holds.
func (r *reading) readPiece(ctx context.Context, p *Piece, fetch fetcher) error {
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
		err := r.readRuns(ctx, p, r.selection(p, from, from+window), fetch)
		if errors.Is(err, ErrNoCopy) {
			return UnavailableRows(r.ref, *p, err)
		} else if err != nil {
			return err
		}
	}
	for _, g := range p.Gaps {
		if !g.Inherited && (r.recorded == nil || r.coding.IsPlain()) {
			g.Clear(dst, box, r.coding.Plain().Bytes(1))
		}
	}
	return nil
}

// selection returns what the reading wants of a piece, in a window of time.
func (r *reading) selection(p *Piece, from, to int64) selection {
	return selection{p.Box, p.Size, r.coding.SampleBits(), packed.FormOf(r.coding, p.Box, p.Size), r.box, from, to}
}

func (r *reading) readRuns(ctx context.Context, p *Piece, sel selection, fetch fetcher) error {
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
	if err := fetch(ctx, r.class, p, sel, in.parts); err != nil {
		return err
	}
	r.decode(p, in)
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
func (r *reading) decode(p *Piece, in arrival) {
	if in.stored == nil {
		for i := 0; r.witness != nil && i < len(in.runs); i++ {
			r.witness.see(p, in.runs[i].bytes.From, r.place(in.runs[i]))
		}
		return
	}
	rest := in.stored.Bytes
	for _, run := range in.runs {
		if r.witness != nil {
			r.witness.see(p, run.bytes.From, rest[:run.bytes.To-run.bytes.From])
		}
		if in.Form != 0 {
			in.Form.Unpack(signal.As[complex64](r.place(run)), rest, run.skip, in.Piece.Len())
		} else if r.recorded != nil {
			r.copyRecorded(run, rest)
		} else {
			r.coding.Decode(signal.As[float32](r.place(run)), rest, run.skip/int64(r.coding.Bits))
		}
		rest = rest[run.bytes.To-run.bytes.From:]
	}
}

func (r *reading) copyRecorded(run run, stored []byte) {
	r.recorded.Lock()
	defer r.recorded.Unlock()
	n, bits := r.box.Len(), r.coding.SampleBits()
	signal.CopyBits(r.dst[run.to/n*r.coding.Bytes(n):], run.to%n*bits, stored, run.skip, run.samples*bits)
}

// place returns where a run goes in dst.
func (r *reading) place(run run) []byte {
	size := r.coding.Plain().Bytes(1)
	return r.dst[run.to*size:][:run.samples*size]
}
