package signal

import (
	"cmp"
	"slices"
)

// WithoutOverlaps returns gaps that cover the same samples, with none in two of the recorder's own. Those are
// rewritten as each stream's longest stretches, joined across neighbouring streams, and inherited gaps follow them.
// It returns its argument if nothing overlaps, or if the result would have more than most gaps.
func WithoutOverlaps(gaps []Gap, most int) []Gap {
	var waiting, inherited []Gap
	var edges []int // streams at which a gap begins or ends
	for _, g := range gaps {
		if g.Inherited {
			inherited = append(inherited, g)
		} else {
			waiting, edges = append(waiting, g), append(edges, g.Stream, g.Stream+g.Streams)
		}
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	slices.SortFunc(waiting, func(a, b Gap) int { return cmp.Or(a.Stream-b.Stream, cmp.Compare(a.From, b.From)) })

	var union, present, spare []Gap // present has the gaps of the streams between two edges, in order of time
	var earlier []int               // the places in union of the stretches that reach the first of those streams
	overlap := false
	for i := 1; i < len(edges); i++ {
		first, end := edges[i-1], edges[i]
		begun, _ := slices.BinarySearchFunc(waiting, first+1, func(g Gap, stream int) int { return g.Stream - stream })
		present, spare = mergeByStart(spare[:0], slices.DeleteFunc(present, func(g Gap) bool { return g.Stream+g.Streams <= first }), waiting[:begun]), present
		waiting = waiting[begun:]
		places := make([]int, 0, len(present))
		for k := 0; k < len(present); {
			from, to := present[k].From, present[k].To
			for k++; k < len(present) && present[k].From <= to; k++ {
				overlap, to = overlap || present[k].From < to, max(to, present[k].To)
			}
			for len(earlier) > 0 && union[earlier[0]].From < from {
				earlier = earlier[1:]
			}
			if len(earlier) > 0 && union[earlier[0]].From == from && union[earlier[0]].To == to {
				union[earlier[0]].Streams += end - first
				places = append(places, earlier[0])
			} else {
				places, union = append(places, len(union)), append(union, Gap{Stream: first, Streams: end - first, From: from, To: to})
			}
		}
		if earlier = places; len(union)+len(inherited) > most {
			return gaps
		}
	}
	if !overlap {
		return gaps
	}
	return append(union, inherited...)
}

// mergeByStart appends to dst two lists that are each in order of From, and keeps that order.
func mergeByStart(dst, a, b []Gap) []Gap {
	for _, g := range b {
		before, _ := slices.BinarySearchFunc(a, g.From, func(g Gap, from int64) int { return cmp.Compare(g.From, from) })
		dst, a = append(append(dst, a[:before]...), g), a[before:]
	}
	return append(dst, a...)
}
