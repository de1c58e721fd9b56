package signal

import (
	"iter"
	"math"
)

// Box selects the same samples from each of some consecutive streams: either
// all of [From, To), or, when Stride is set, those samples i of that range
// with (i - Offset) mod Stride < Run.
//
// A box's samples are laid out stream by stream, each in time order, with
// nothing between them. Each stream of a stored box is one row.
type Box struct {
	Stream  int   `json:"stream"`
	Streams int   `json:"streams"`
	From    int64 `json:"from"`
	To      int64 `json:"to"`
	Stride  int64 `json:"stride,omitempty"`
	Offset  int64 `json:"offset,omitempty"` // may be negative or past Stride
	Run     int64 `json:"run,omitempty"`    // 0 < Run <= Stride
}

// Len returns how many samples the box takes from each stream.
func (b Box) Len() int64 { return b.Index(b.To) }

// Index returns how many of a stream's selected samples come before sample i.
func (b Box) Index(i int64) int64 {
	i = max(b.From, min(i, b.To))
	return b.rank(i) - b.rank(b.From)
}

// rank counts selected samples before i from an arbitrary origin.
func (b Box) rank(i int64) int64 {
	if b.Stride == 0 {
		return i
	}
	period, within := b.locate(i)
	return period*b.Run + min(within, b.Run)
}

// locate splits i - Offset into whole strides and a remainder in [0, Stride).
func (b Box) locate(i int64) (period, within int64) {
	period, within = (i-b.Offset)/b.Stride, (i-b.Offset)%b.Stride
	if within < 0 {
		return period - 1, within + b.Stride
	}
	return period, within
}

// Runs yields each run of consecutive selected samples as [from, to), in order.
func (b Box) Runs() iter.Seq2[int64, int64] {
	return func(yield func(int64, int64) bool) {
		if b.Stride == 0 {
			_ = b.From < b.To && yield(b.From, b.To)
			return
		}
		_, within := b.locate(b.From)
		for start := b.From - within; start < b.To; start += b.Stride {
			from, to := max(start, b.From), min(start+b.Run, b.To)
			if from < to && !yield(from, to) {
				return
			}
		}
	}
}

// Clip returns the part of b that lies in [from, to).
func (b Box) Clip(from, to int64) Box {
	b.From = max(b.From, from)
	b.To = max(b.From, min(b.To, to))
	return b
}

// Moved returns the box that is so many streams and samples further on.
func (b Box) Moved(streams int, samples int64) Box {
	b.Stream, b.From, b.To = b.Stream+streams, b.From+samples, b.To+samples
	if b.Stride != 0 {
		b.Offset += samples
	}
	return b
}

// SharedStreams returns the streams [from, to) that both boxes cover.
func (b Box) SharedStreams(o Box) (from, to int) {
	from = max(b.Stream, o.Stream)
	return from, max(from, min(b.Stream+b.Streams, o.Stream+o.Streams))
}

// A Stretch is N samples that are consecutive in the rows of two boxes, from index At of one and OtherAt of the other.
type Stretch struct{ At, OtherAt, N int64 }

// Stretches yields the samples of a stream that both boxes select, in order, and in as few stretches as can be.
func (b Box) Stretches(o Box) iter.Seq[Stretch] {
	return func(yield func(Stretch) bool) {
		both := b.Clip(o.From, o.To)
		if b.sameStripe(o) {
			_ = both.Len() > 0 && yield(Stretch{b.Index(both.From), o.Index(both.From), both.Len()})
			return
		}
		var s Stretch
		origin, otherOrigin := b.rank(b.From), o.rank(o.From)
		for at := both.From; at < both.To; {
			from, to, rank := b.nextRun(at)
			otherFrom, otherTo, otherRank := o.nextRun(from)
			if at = otherFrom; from < otherFrom || from >= both.To {
				continue
			}
			at = min(to, otherTo, both.To)
			next := Stretch{rank - origin, otherRank - otherOrigin, at - from}
			if s.At+s.N == next.At && s.OtherAt+s.N == next.OtherAt {
				s.N += next.N
				continue
			}
			if s.N > 0 && !yield(s) {
				return
			}
			s = next
		}
		_ = s.N > 0 && yield(s)
	}
}

// sameStripe reports whether two boxes select the same samples wherever their ranges meet, by having the same runs.
func (b Box) sameStripe(o Box) bool {
	return b.Stride == o.Stride && (b.Stride == 0 || b.Run == o.Run && (b.Offset-o.Offset)%b.Stride == 0)
}

// nextRun returns the first selected samples from i on, and the rank of the first of them. It ignores From and To.
func (b Box) nextRun(i int64) (from, to, rank int64) {
	if b.Stride == 0 {
		return i, math.MaxInt64, i
	}
	period, within := b.locate(i)
	if within >= b.Run {
		i, period, within = i-within+b.Stride, period+1, 0
	}
	return i, i - within + b.Run, period*b.Run + within
}

// Overlap returns how many samples, over all streams, both boxes select.
func (b Box) Overlap(o Box) int64 {
	first, end := b.SharedStreams(o)
	if first == end {
		return 0
	}
	if b.Stride != 0 && (o.Stride == 0 || o.Stride > b.Stride) {
		b, o = o, b // walk the box that has fewer runs
	}
	shared := func(part Box) (n int64) {
		for from, to := range part.Runs() {
			n += o.Index(to) - o.Index(from)
		}
		return n * int64(end-first)
	}
	if b = b.Clip(o.From, o.To); b.Stride == 0 || b.Stride != o.Stride {
		return shared(b)
	}
	// Stripes of one stride share the same in every period.
	periods := (b.To - b.From) / b.Stride
	return periods*shared(b.Clip(b.From, b.From+b.Stride)) + shared(b.Clip(b.From+periods*b.Stride, b.To))
}

// Copy copies the samples that both boxes select from src to dst. A sample is
// size bytes.
func Copy(dst []byte, to Box, src []byte, from Box, size int64) {
	first, end := to.SharedStreams(from)
	toLen, fromLen := to.Len(), from.Len()
	for shared := range to.Stretches(from) {
		for s := first; s < end; s++ {
			d := (int64(s-to.Stream)*toLen + shared.At) * size
			o := (int64(s-from.Stream)*fromLen + shared.OtherAt) * size
			copy(dst[d:d+shared.N*size], src[o:])
		}
	}
}
