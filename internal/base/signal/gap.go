package signal

import (
	"cmp"
	"context"
	"slices"
)

// Gap is a range of samples that the recorder lost. In a recording they read as zero.
type Gap struct {
	Stream  int   `json:"stream"`
	Streams int   `json:"streams"`
	From    int64 `json:"from"`
	To      int64 `json:"to"`
	// Inherited marks a gap of a job's input, placed in the result's time. The
	// samples there are what the job computed, and their weights say what they are worth.
	Inherited bool `json:"inherited,omitempty"`
	// Swept marks an inherited gap that has been dedispersed. It lies at [From, To)
	// at the reference frequency, and at any other it is early by that frequency's
	// delay. So it can lie beyond the signal's ends, and still touch its samples.
	Swept bool `json:"swept,omitempty"`
	// Weighed marks an inherited gap that the signal's stored weights account for.
	Weighed bool `json:"weighed,omitempty"`
	// Alternate marks a gap in one of two polarisations: it is in the first and last of its streams, and every other one between.
	Alternate bool `json:"alternate,omitempty"`
}

// Far is further from any signal than a sweep can reach.
const Far = 1 << 52

// Box returns the smallest box that holds the gap.
func (g Gap) Box() Box { return Box{Stream: g.Stream, Streams: g.Streams, From: g.From, To: g.To} }

// Clip returns the part of the gap that lies in a box's streams and between its
// ends, and whether there is any.
func (g Gap) Clip(b Box) (Gap, bool) {
	first, end := b.SharedStreams(g.Box())
	if g.Alternate {
		first, end = first+(first-g.Stream)&1, end-(end-1-g.Stream)&1
		g.Alternate = end-first > 1
	}
	g.Stream, g.Streams, g.From, g.To = first, max(0, end-first), max(g.From, b.From), min(g.To, b.To)
	return g, g.Streams > 0 && g.From < g.To
}

// GapReader returns a signal's gaps, clipped to a box that may reach beyond its
// ends, and merged. The caller may change them. It is called concurrently.
type GapReader = func(ctx context.Context, box Box) ([]Gap, error)

// GapBounds returns where the gaps that go with the samples [from, to) may lie: among
// them or, at an end of the signal, beyond it.
func (m Meta) GapBounds(from, to int64) Box {
	if from == 0 {
		from = -Far
	}
	if to == m.Samples {
		to = Far
	}
	return m.Range(from, to)
}

// SweepsGaps reports whether the signal's swept gaps move with frequency within its channels.
func (m Meta) SweepsGaps() bool {
	return m.Dedispersed != nil && !m.FromDetected() && m.Coding.Complex && m.FreqMHz > 0 && m.BWMHz != 0
}

// Counted returns a stored gap as it counts in the signal, and whether any of it does. Voltages
// that say nothing of a sweep have no swept gaps, and only a swept gap lies beyond a signal's ends.
func (m Meta) Counted(g Gap) (Gap, bool) {
	if g.Swept = g.Swept && (m.SweepsGaps() || m.FromDetected()); g.Swept {
		return g, true
	}
	return g.Clip(m.Range(0, m.Samples))
}

// ClipGaps appends to dst the parts of some gaps that lie in a box.
func ClipGaps(dst, gaps []Gap, box Box) []Gap {
	for _, g := range gaps {
		if g, ok := g.Clip(box); ok {
			dst = append(dst, g)
		}
	}
	return dst
}

// MergeGaps joins, in place, like gaps of the same streams that meet in time, and
// then those of the same times in neighbouring streams. It returns them in order of time.
func MergeGaps(gaps []Gap) []Gap {
	gaps = JoinInTime(gaps)
	slices.SortFunc(gaps, func(a, b Gap) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), gapKind(a)-gapKind(b), a.Stream-b.Stream, a.Streams-b.Streams)
	})
	return absorb(gaps, func(last *Gap, g Gap) bool {
		switch after := g.Stream - last.Stream; {
		case gapKind(*last) != gapKind(g) || last.From != g.From || last.To != g.To:
			return false
		case g.Alternate && after == 1 && g.Streams == last.Streams: // the other polarisation
			last.Alternate = false
		case after%g.step() != 0 || after >= last.Streams+g.step():
			return false
		}
		last.Streams = max(last.Streams, g.Stream+g.Streams-last.Stream)
		return true
	})
}

// JoinInTime is the first step of MergeGaps. Unlike the whole, it may be done in parts.
func JoinInTime(gaps []Gap) []Gap {
	slices.SortFunc(gaps, func(a, b Gap) int {
		return cmp.Or(gapKind(a)-gapKind(b), a.Stream-b.Stream, a.Streams-b.Streams, cmp.Compare(a.From, b.From))
	})
	return absorb(gaps, func(last *Gap, g Gap) bool {
		meets := gapKind(*last) == gapKind(g) && last.Stream == g.Stream && last.Streams == g.Streams && g.From <= last.To
		if meets {
			last.To = max(last.To, g.To)
		}
		return meets
	})
}

func gapKind(g Gap) int {
	switch {
	case g.Weighed:
		return 6 + g.step()
	case g.Swept:
		return 4 + g.step()
	case g.Inherited:
		return 2 + g.step()
	}
	return g.step()
}

// absorb drops each gap that join has added to the last one kept.
func absorb(gaps []Gap, join func(last *Gap, g Gap) bool) []Gap {
	kept := gaps[:0]
	for _, g := range gaps {
		if len(kept) == 0 || !join(&kept[len(kept)-1], g) {
			kept = append(kept, g)
		}
	}
	return kept
}

// Clear sets to zero the gap's samples among those of a box. A sample is size bytes.
func (g Gap) Clear(samples []byte, box Box, size int64) {
	shared, _ := g.Clip(box)
	for stream := shared.Stream; stream < shared.Stream+shared.Streams; stream += g.step() {
		row := int64(stream-box.Stream) * box.Len()
		clear(samples[(row+box.Index(g.From))*size : (row+box.Index(g.To))*size])
	}
}
