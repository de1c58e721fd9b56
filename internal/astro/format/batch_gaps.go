package format

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// This file brings a recorder's batch within the limit on gaps, and makes gaps of samples that can't be stored.

// settle checks a batch that has been filled.
func (r *Recording) settle(b *batch) error {
	in := r.inputs[0]
	stream, sample, found := b.notFinite()
	if found && !in.spooled {
		return in.errorf("sample %d of stream %d is NaN or infinite, and would spoil a whole transform; replace such values with 0", sample, stream)
	}
	if found {
		r.notef("some samples are NaN or infinite, or don't fit a float32, and are gaps")
		if r.Derived.Format == api.Array || r.Derived.Format == api.VDIF { // whose values may only be too large
			r.leaveOutBatch()
		}
		b.loseNotFinite()
	}
	if len(b.gaps) <= api.MaxBatchGaps || r.Derived.Format == api.Array && !in.spooled { // an export's gaps have shortened its batches
		return nil
	}
	b.gaps = joinGaps(b.gaps)
	if len(b.gaps) <= api.MaxBatchGaps || !in.spooled {
		return nil
	}
	r.notef("some batches have over %d gaps, so those are widened until they join, and the samples between are left out", api.MaxBatchGaps)
	r.leaveOutBatch()
	b.widenGaps()
	return nil
}

// narrow converts values to floats, which may be in their place. In a spooled pipe that is under way, one that won't fit becomes NaN, and so a gap.
func (r *Recording) narrow(dst []float32, src []byte, convert func([]float32, []byte) error) error {
	if !r.inputs[0].spooled || !r.underWay {
		return convert(dst, src)
	}
	const run = 1024
	size, was := len(src)/max(len(dst), 1), make([]byte, 8*run)
	for ; len(dst) > 0; dst, src = dst[min(run, len(dst)):], src[min(run*size, len(src)):] {
		n := copy(was, src[:min(run*size, len(src))]) / size
		if convert(dst[:n], was[:n*size]) == nil {
			continue
		}
		for i := range n {
			if convert(dst[i:i+1], was[i*size:][:size]) != nil {
				dst[i] = float32(math.NaN())
			}
		}
	}
	return nil
}

// leaveOutBatch has the spool keep all the bytes from which the last batch was filled.
func (r *Recording) leaveOutBatch() {
	in := r.inputs[0]
	m := Mark{From: in.released * pageBytes}
	r.samples.mark(&m)
	in.leaveOut(m.From, in.size)
}

// joinGaps makes one of gaps that touch in the same streams, and then of those that neighbouring streams have at the same time.
func joinGaps(gaps []signal.Gap) []signal.Gap {
	slices.SortFunc(gaps, func(a, b signal.Gap) int {
		return cmp.Or(a.Stream-b.Stream, a.Streams-b.Streams, cmp.Compare(a.From, b.From))
	})
	gaps = joinInOrder(gaps, func(last *signal.Gap, g signal.Gap) bool {
		joins := last.Stream == g.Stream && last.Streams == g.Streams && last.Alternate == g.Alternate && g.From <= last.To
		if joins {
			last.To = max(last.To, g.To)
		}
		return joins
	})
	slices.SortFunc(gaps, func(a, b signal.Gap) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), a.Stream-b.Stream)
	})
	return joinInOrder(gaps, func(last *signal.Gap, g signal.Gap) bool {
		joins := last.From == g.From && last.To == g.To && last.Stream+last.Streams == g.Stream && !last.Alternate && !g.Alternate
		if joins {
			last.Streams += g.Streams
		}
		return joins
	})
}

func joinInOrder(gaps []signal.Gap, join func(last *signal.Gap, g signal.Gap) bool) []signal.Gap {
	joined := gaps[:0]
	for _, g := range gaps {
		if len(joined) == 0 || !join(&joined[len(joined)-1], g) {
			joined = append(joined, g)
		}
	}
	return joined
}

// widenGaps rounds the gaps outwards, ever more coarsely, until they are few enough. It clears what they then cover.
func (b *batch) widenGaps() {
	for grain := int64(8); len(b.gaps) > api.MaxBatchGaps; grain *= 2 {
		for i := range b.gaps {
			g := &b.gaps[i]
			g.From, g.To = b.from+(g.From-b.from)/grain*grain, min(b.from+roundUp(g.To-b.from, grain), b.to)
			if grain > b.to-b.from {
				g.Stream, g.Streams, g.Alternate = 0, b.meta.Streams(), false
			}
		}
		b.gaps = joinGaps(b.gaps)
	}
	for _, g := range b.gaps {
		b.clear(g)
	}
}

// loseNotFinite makes a gap of each run of floats that are NaN or infinite.
func (b *batch) loseNotFinite() {
	values := b.meta.Coding.Values()
	for stream := range b.meta.Streams() {
		for i, bits := range signal.As[uint32](b.at(stream, b.from)[:b.rowBytes]) {
			if bits&floatExponent != floatExponent {
				continue
			}
			sample := b.from + int64(i)/values
			g := signal.Gap{Stream: stream, Streams: 1, From: sample, To: sample + 1}
			b.clear(g)
			if last := len(b.gaps) - 1; last >= 0 && b.gaps[last].Stream == stream && b.gaps[last].Streams == 1 && b.gaps[last].To == sample {
				b.gaps[last].To++
			} else {
				b.gaps = append(b.gaps, g)
			}
		}
	}
}
