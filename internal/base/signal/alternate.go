package signal

import (
	"iter"
	"slices"
)

// A frame that holds one polarisation of many channels is every other stream of a signal. Its loss is one
// Alternate gap, and not a gap for each channel, so that gaps grow with the frames that were lost.

// step returns the distance between a gap's streams.
func (g Gap) step() int {
	if g.Alternate {
		return 2
	}
	return 1
}

// lostStreams returns how many streams the gap is in.
func (g Gap) lostStreams() int { return (g.Streams + g.step() - 1) / g.step() }

// Touches reports whether the gap is in any of so many streams from the first.
func (g Gap) Touches(first, streams int) bool {
	g, _ = g.Clip(Box{Stream: first, Streams: streams})
	return g.Streams > 0
}

// FitsStreams reports whether a gap can be one of a signal with so many streams and polarisations.
func (g Gap) FitsStreams(streams, npol int) bool {
	return g.Stream >= 0 && g.Streams >= 1 && g.Streams <= streams-g.Stream && (!g.Alternate || npol == 2 && g.Streams%2 == 1)
}

// AnyAlternate reports whether any of some gaps is Alternate.
func AnyAlternate(gaps []Gap) bool {
	return slices.ContainsFunc(gaps, func(g Gap) bool { return g.Alternate })
}

// Spread yields gaps as users see them, which is with one for each stream of an Alternate gap.
func Spread(gaps []Gap) iter.Seq[Gap] {
	return func(yield func(Gap) bool) {
		for _, g := range gaps {
			part := g
			if g.Alternate {
				part.Streams, part.Alternate = 1, false
			}
			for ; part.Stream < g.Stream+g.Streams; part.Stream += part.Streams + 1 {
				if !yield(part) {
					return
				}
			}
		}
	}
}

// SpreadCount returns how many gaps Spread yields.
func SpreadCount(gaps []Gap) (n int) {
	for _, g := range gaps {
		if n++; g.Alternate {
			n += g.lostStreams() - 1
		}
	}
	return n
}

// ofPol returns the parts of some gaps that are in one of two polarisations, with channels for their streams.
func ofPol(gaps []Gap, pol int) (parts []Gap) {
	for _, g := range gaps {
		first, end := (g.Stream+1-pol)/2, (g.Stream+g.Streams+1-pol)/2
		if first < end && (!g.Alternate || g.Stream%2 == pol) {
			g.Stream, g.Streams, g.Alternate = first, end-first, false
			parts = append(parts, g)
		}
	}
	return parts
}

// InPol takes a gap whose streams are channels, and returns it in one of their two polarisations.
func (g Gap) InPol(pol int) Gap {
	g.Stream, g.Streams, g.Alternate = 2*g.Stream+pol, 2*g.Streams-1, g.Streams > 1
	return g
}
