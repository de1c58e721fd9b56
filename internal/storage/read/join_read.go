package read

import (
	"cmp"
	"context"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// reordered cuts a box of a member's streams into those that stay together when its channels are put in the join's
// order, and yields each before and after. Reversing is its own inverse, so it serves in both directions.
func (m member) reordered(box signal.Box) iter.Seq2[signal.Box, signal.Box] {
	return func(yield func(signal.Box, signal.Box) bool) {
		if !m.Flipped {
			yield(box, box)
			return
		}
		npol := m.stored.NPol
		for stream, end := box.Stream, box.Stream+box.Streams; stream < end; {
			channel, before := stream/npol, box
			before.Stream, before.Streams = stream, min(end, (channel+1)*npol)-stream
			if !yield(before, before.Moved((m.NChan-1-2*channel)*npol, 0)) {
				return
			}
			stream += before.Streams
		}
	}
}

// place returns the fewest boxes of the join that have the samples of a box of the member.
func (m member) place(own signal.Box) (boxes []signal.Box) {
	for _, box := range m.reordered(own) {
		box = box.Moved(m.Channel*m.stored.NPol, m.First)
		if last := len(boxes) - 1; last >= 0 && box.Stream+box.Streams == boxes[last].Stream {
			box.Streams, boxes = box.Streams+boxes[last].Streams, boxes[:last]
		}
		boxes = append(boxes, box)
	}
	return boxes
}

func (m member) placeGaps(own []signal.Gap) (gaps []signal.Gap) {
	for _, g := range own {
		if g.Alternate { // whole channels make one box, in either order
			pol, both := g.Stream%2, g.Box()
			both.Stream, both.Streams = g.Stream-pol, g.Streams+1
			box := m.place(both)[0]
			g.Stream, g.From, g.To = box.Stream+pol, box.From, box.To
			gaps = append(gaps, g)
			continue
		}
		for _, box := range m.place(g.Box()) {
			g.Stream, g.Streams, g.From, g.To = box.Stream, box.Streams, box.From, box.To
			gaps = append(gaps, g)
		}
	}
	return gaps
}

// holes returns the samples of a join that no member has.
func (snap *Snapshot) holes() []signal.Gap {
	var holes []signal.Gap
	next := 0 // stream
	for _, m := range snap.Members {
		first, streams := m.Channel*snap.NPol, m.NChan*snap.NPol
		holes = append(holes,
			signal.Gap{Stream: next, Streams: first - next, To: snap.Samples},
			signal.Gap{Stream: first, Streams: streams, To: m.First},
			signal.Gap{Stream: first, Streams: streams, From: m.First + m.Samples, To: snap.Samples})
		next = first + streams
	}
	return signal.ClipGaps(nil, holes, snap.Range(0, snap.Samples))
}

// readMembers is Read for a join.
func (snap *Snapshot) readMembers(ctx context.Context, box signal.Box, dst []byte) error {
	if snap.lacking != nil {
		return snap.lacking
	} else if len(snap.members) == 1 { // which may have weights
		return snap.members[0].stored.Read(ctx, box, dst)
	}
	coding := snap.Coding.Plain()
	var reads []func() error
	row, cleared := coding.Bytes(box.Len()), int64(0)
	for _, m := range snap.members {
		first, end := box.SharedStreams(signal.Box{Stream: m.Channel * snap.NPol, Streams: m.NChan * snap.NPol})
		if first == end {
			continue
		}
		own := box.Moved(0, -m.First)
		own.Stream, own.Streams = first-m.Channel*snap.NPol, end-first
		from, to := int64(first-box.Stream)*row, int64(end-box.Stream)*row
		clear(dst[cleared:from])
		reads, cleared = append(reads, func() error { return m.read(ctx, own, coding, dst[from:to]) }), to
	}
	clear(dst[cleared:coding.BoxBytes(box)])
	return together(len(reads), func(i int) error { return reads[i]() })
}

// read fills dst with a box in the join's sideband and plain coding. The box counts from the member's first
// stream and sample in the join, and is zero where it reaches beyond the member's ends.
func (m member) read(ctx context.Context, box signal.Box, coding signal.Coding, dst []byte) error {
	recorded, stored := box.Clip(0, m.Samples), m.stored.Coding.Plain()
	if recorded != box {
		if clear(dst); recorded.Len() == 0 {
			return nil
		}
	} else if !m.Flipped && stored.Bits == coding.Bits {
		return m.stored.Read(ctx, box, dst)
	}
	source := recorded
	if npol := m.stored.NPol; m.Flipped {
		first, end := box.Stream/npol, (box.Stream+box.Streams+npol-1)/npol
		source.Stream, source.Streams = (m.NChan-end)*npol, (end-first)*npol
	}
	samples := memory.Get(int(stored.BoxBytes(source)))
	defer samples.Release()
	if err := m.stored.Read(ctx, source, samples.Bytes); err != nil {
		return err
	}
	if narrow := samples; stored.Bits != coding.Bits {
		samples = memory.Get(int(coding.BoxBytes(source)))
		defer samples.Release()
		stored.Decode(signal.As[float32](samples.Bytes), narrow.Bytes, 0)
	}
	if m.Flipped {
		flipSideband(signal.As[float32](samples.Bytes), source, coding)
	}
	for wanted, own := range m.reordered(box) {
		signal.Copy(dst[int64(wanted.Stream-box.Stream)*coding.Bytes(box.Len()):], own, samples.Bytes, source, coding.Bytes(1))
	}
	return nil
}

// flipSideband reverses the spectrum of each stream of a box. It conjugates complex samples, and negates the odd ones of real samples.
func flipSideband(values []float32, box signal.Box, coding signal.Coding) {
	negateAlternate := func(values []float32, first int64) {
		for i := first; i < int64(len(values)); i += 2 {
			values[i] = 0 - values[i] // which leaves a gap's zeros as they are
		}
	}
	if coding.Complex {
		negateAlternate(values, 1)
		return
	}
	for range box.Streams {
		for from, to := range box.Runs() {
			negateAlternate(values[:to-from], 1-from%2)
			values = values[to-from:]
		}
	}
}

// joinedGaps is Gaps for a join.
func (snap *Snapshot) joinedGaps(ctx context.Context, box signal.Box) ([]signal.Gap, error) {
	if snap.lacking != nil {
		return nil, snap.lacking
	}
	gaps := signal.ClipGaps(nil, snap.holes(), box)
	for _, m := range snap.members {
		if !m.stored.HasGaps() {
			continue
		}
		own, err := m.stored.Gaps(ctx, m.stored.Range(max(box.From, -signal.Far)-m.First, box.To-m.First))
		if err != nil {
			return nil, err
		}
		gaps = signal.ClipGaps(gaps, m.placeGaps(own), box)
	}
	return signal.MergeGaps(gaps), nil
}

type pieces = iter.Seq2[replica.Piece, error]

// joinedPieces is Pieces for a join. The boxes cover it exactly, and say only where work is best done. Those of
// its holes have no Size, and the holders of the piece before them. Those that start together are in order of stream.
func (snap *Snapshot) joinedPieces(ctx context.Context, from, to int64) pieces {
	var lists []pieces
	for _, m := range snap.members {
		lists = append(lists, m.pieces(ctx, from, to))
	}
	for _, hole := range snap.holes() {
		lists = append(lists, snap.holePieces(hole.Box(), from, to))
	}
	return func(yield func(replica.Piece, error) bool) {
		if snap.lacking != nil {
			yield(replica.Piece{}, snap.lacking)
			return
		}
		near := snap.current.Load().groups.Locate(snap.handle.Root.File)
		for p, err := range merged(lists) {
			if p.Size == 0 {
				p.Copies, p.Spare, p.SpareIsLeft, p.Stripe, p.Role = near.Copies, near.Spare, near.SpareIsLeft, near.Stripe, near.Role
			}
			if near = p; !yield(p, err) {
				return
			}
		}
	}
}

// StoredPieces is Pieces, except that a join yields each member's own in turn. Only those can be fetched, or match their checksums.
func (snap *Snapshot) StoredPieces(ctx context.Context, from, to int64) iter.Seq2[replica.Piece, error] {
	if !snap.IsJoin() {
		return snap.Pieces(ctx, from, to)
	}
	return func(yield func(replica.Piece, error) bool) {
		for _, m := range snap.members {
			for p, err := range m.stored.StoredPieces(ctx, from-m.First, to-m.First) {
				if !yield(p, err) || err != nil {
					return
				}
			}
		}
	}
}

func (m member) pieces(ctx context.Context, from, to int64) pieces {
	return func(yield func(replica.Piece, error) bool) {
		for p, err := range m.stored.Pieces(ctx, from-m.First, to-m.First) {
			if err != nil {
				yield(p, err)
				return
			}
			row := p.RowSize()
			for _, box := range m.place(p.Box) {
				if p.Box, p.Size, p.Gaps = box, row*int64(box.Streams), nil; !yield(p, nil) {
					return
				}
			}
		}
	}
}

// holePieces cuts a hole as an ingest would, and yields the parts that meet [from, to).
func (snap *Snapshot) holePieces(hole signal.Box, from, to int64) pieces {
	const pieceBytes = 8 << 20
	step := int64(1) << bits.Len64(uint64(8*pieceBytes/(snap.Coding.SampleBits()*int64(hole.Streams))/2))
	return func(yield func(replica.Piece, error) bool) {
		for at := max(from, hole.From) / step * step; at < hole.To; at += step {
			if box := hole.Clip(at, at+step); box.From >= to || box.To <= from || !yield(replica.Piece{Box: box}, nil) {
				return
			}
		}
	}
}

// merged yields the pieces of some lists, each in order of time, in order of time and then of stream. It ends at the first error.
func merged(lists []pieces) pieces {
	return func(yield func(replica.Piece, error) bool) {
		const ended = math.MaxInt64
		heads, advance := make([]replica.Piece, len(lists)), make([]func(), len(lists))
		var failure error
		for i, list := range lists {
			next, stop := iter.Pull2(list)
			defer stop()
			advance[i] = func() {
				p, err, more := next()
				if heads[i], failure = p, cmp.Or(failure, err); !more || err != nil {
					heads[i].Box.From = ended
				}
			}
			advance[i]()
		}
		var starting []replica.Piece
		for {
			from := slices.MinFunc(heads, func(a, b replica.Piece) int { return cmp.Compare(a.Box.From, b.Box.From) }).Box.From
			for i := range heads {
				for ; from != ended && heads[i].Box.From == from; advance[i]() {
					starting = append(starting, heads[i])
				}
			}
			if failure != nil {
				yield(replica.Piece{}, failure)
				return
			}
			slices.SortFunc(starting, func(a, b replica.Piece) int { return a.Box.Stream - b.Box.Stream })
			if from == ended || slices.ContainsFunc(starting, func(p replica.Piece) bool { return !yield(p, nil) }) {
				return
			}
			starting = starting[:0]
		}
	}
}
