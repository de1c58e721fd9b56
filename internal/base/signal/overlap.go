package signal

import (
	"cmp"
	"slices"
)

// WithoutOverlaps returns gaps that cover the same samples, with none in two of the recorder's own. Those are
// rewritten as each stream's longest stretches, joined across neighbouring streams, and inherited gaps follow them.
// It returns its argument if nothing overlaps, if any is Alternate, or if the result would have more than most gaps.
func WithoutOverlaps(gaps []Gap, most int) []Gap {
	if AnyAlternate(gaps) {
		return gaps
	}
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

// A change opens (by 1) or closes (by -1) a gap of the streams [first, end).
type change struct {
	at                   int64
	first, end, rank, by int
}

// changesOf returns the changes of some gaps in order of time, and the streams at which any gap begins or ends.
// At one time, gaps open before others close.
func changesOf(gaps []Gap) (changes []change, edges []int) {
	changes, edges = make([]change, 0, 2*len(gaps)), make([]int, 0, 2*len(gaps))
	for _, g := range gaps {
		first, end := g.Stream, g.Stream+g.Streams
		changes, edges = append(changes, change{g.From, first, end, rank(g), 1}, change{g.To, first, end, rank(g), -1}), append(edges, first, end)
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.at, b.at), b.by-a.by) })
	slices.Sort(edges)
	return changes, slices.Compact(edges)
}

// SameGaps reports whether two lists put the same samples in each kind of gap, however those are cut up.
func SameGaps(a, b []Gap) bool {
	for r := range ranks {
		others := func(g Gap) bool { return rank(g) != r }
		a, b := slices.DeleteFunc(slices.Clone(a), others), slices.DeleteFunc(slices.Clone(b), others)
		if both := Covered(slices.Concat(a, b)); Covered(a) != both || Covered(b) != both {
			return false
		}
	}
	return true
}

// Covered returns how many samples, over all streams, lie in at least one of some gaps.
func Covered(gaps []Gap) (samples int64) {
	if AnyAlternate(gaps) {
		return Covered(ofPol(gaps, 0)) + Covered(ofPol(gaps, 1))
	}
	changes, edges := changesOf(gaps)

	// It sweeps through time with a segment tree of the streams. A node spans the streams between the first and last
	// of its edges. It counts the open gaps that span it but not its parent, and the streams that are covered within it.
	tree := make([]struct{ gaps, streams int }, 4*len(edges))
	var apply func(c change, node int, edges []int)
	apply = func(c change, node int, edges []int) {
		n, first, end := &tree[node], edges[0], edges[len(edges)-1]
		switch middle := len(edges) / 2; {
		case c.end <= first || end <= c.first:
			return
		case c.first <= first && end <= c.end:
			n.gaps += c.by
		default:
			apply(c, 2*node, edges[:middle+1])
			apply(c, 2*node+1, edges[middle:])
		}
		switch {
		case n.gaps > 0:
			n.streams = end - first
		case len(edges) > 2:
			n.streams = tree[2*node].streams + tree[2*node+1].streams
		default:
			n.streams = 0
		}
	}
	for i, c := range changes {
		if i > 0 {
			samples += int64(tree[1].streams) * (c.at - changes[i-1].at)
		}
		apply(c, 1, edges)
	}
	return samples
}
