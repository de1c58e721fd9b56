package reference

import (
	"cmp"
	"math"
	"slices"
)

// flash is the bright times [from, to) of one strip of an outline.
type flash struct {
	strip, from, to int
	deviations      float64
	tail            int
	sharp           bool
}

func (s *outlineStrip) flashes(strip int) (all []flash) {
	up := func(t int) float64 { return (s.heights[t] - s.greatest[t]) * math.Sqrt(s.weights[t]) / s.noise }
	for t := 0; t < len(s.heights) && s.noise > 0; t++ {
		f := flash{strip: strip, from: t}
		for ; t < len(s.heights) && up(t) > 1.5; t++ {
			f.deviations += up(t)
		}
		if f.to, f.deviations = t, f.deviations/math.Sqrt(float64(t-f.from)); f.deviations > 4.5 {
			fading := 0
			for at := f.from; at < t; at++ {
				if up(at) < 5 && t-f.from > 2 {
					fading++
				}
			}
			sum, best := 0.0, 2.0
			for at := t; at < min(t+4*fading, len(s.heights)) && s.weights[at] > 0; at++ {
				if sum += min(1.5, up(at)) - 0.2; sum > best {
					f.tail, best = at+1-t, sum
				}
			}
			all = append(all, f)
		}
	}
	return all
}

// markSharp marks those of a strip's flashes that, with their close neighbours, last under half as long as a coherent DM makes an impulse.
func (o *outline) markSharp(flashes []flash, strip int, dm float64) {
	delays := o.search.Delays
	across := o.search.BottomDelay - o.search.TopDelay
	if next := min(len(delays)*(2*strip+1)/(2*len(o.strips))+1, len(delays)-1); next > 0 {
		across = delays[next] - delays[next-1]
	}
	first := 0
	for i, f := range flashes {
		if i+1 == len(flashes) || float64(flashes[i+1].from-f.to) >= dm*across/8 {
			for length := f.to - flashes[first].from; first <= i; first++ {
				flashes[first].sharp = float64(length) < dm*across/2
			}
		}
	}
}

// near returns those of some flashes that overlap f, if it is widened on either side.
func (f flash) near(flashes []flash, wider int) (some []flash) {
	for _, other := range flashes {
		if other.from < f.to+wider && f.from-wider < other.to {
			some = append(some, other)
		}
	}
	return some
}

// chain returns the flashes that f leads to. They are in the order of their strips.
func (f flash) chain(flashes [][]flash) []flash {
	chain := []flash{f}
	for _, step := range []int{-1, 1} {
		slices.Reverse(chain)
		for i := f.strip + step; i >= 0 && i < len(flashes); i += step {
			next := chain[len(chain)-1].near(flashes[i], 0)
			if len(next) == 0 {
				break
			}
			chain = append(chain, slices.MaxFunc(next, func(a, b flash) int { return cmp.Compare(a.deviations, b.deviations) }))
		}
	}
	return chain
}

// describeChain returns the means of its flashes, and how much later the middle of the last is than that of the first.
func describeChain(chain []flash) (deviations, length, lag float64) {
	for _, f := range chain {
		deviations, length = deviations+f.deviations, length+float64(f.to-f.from)
		lag = float64(f.from+f.to-chain[0].from-chain[0].to) / 2
	}
	return deviations / float64(len(chain)), length / float64(len(chain)), lag
}

func chainBlinds(chain []flash, faithful bool) bool {
	deviations, length, lag := describeChain(chain)
	return (len(chain) >= 8 && deviations > 24 || faithful && len(chain) >= 3 && deviations > 12) && !chainSweeps(chain) && (16*lag/float64(len(chain)) < length/8 || faithful && lag <= 0.5)
}

// chainSteps counts the links at which its flashes begin later, less those at which they begin earlier, the same of their ends, and the links that are level.
func chainSteps(chain []flash) (begins, ends, level int) {
	for i, f := range chain[1:] {
		begins, ends = begins+cmp.Compare(f.from, chain[i].from), ends+cmp.Compare(f.to, chain[i].to)
		if f.from == chain[i].from && f.to == chain[i].to {
			level++
		}
	}
	return begins, ends, level
}

// chainSweeps reports whether its flashes come steadily later.
func chainSweeps(chain []flash) bool {
	begins, ends, level := chainSteps(chain)
	links := len(chain) - 1
	_, length, lag := describeChain(chain)
	ragged := links > 2 && lag >= float64(links) && 3*(begins+ends) > links && 16*lag/float64(len(chain)) >= length/4
	return (min(begins, ends) >= min(2, links) || ragged) && (lag < float64(links) || 3*level <= links)
}

// crosses reports whether a flash is over three times as long as the median one of its chain.
func (f flash) crosses(chain []flash) bool {
	var lengths []int
	for _, other := range chain {
		lengths = append(lengths, other.to-other.from)
	}
	slices.Sort(lengths)
	return f.to-f.from > 3*lengths[(len(lengths)-1)/2]
}

// judge reports whether a flash is an impulse, and whether a train may take it.
func (o *outline) judge(flashes [][]flash, f flash) (impulse, suspect bool) {
	s, chain := o.search, f.chain(flashes)
	mean, _, _ := describeChain(chain)
	n := len(s.Delays)
	switch {
	case f.sharp, f.crosses(chain), mean <= 7 || f.deviations < mean/2 || int64(f.to-f.from) > s.WidestImpulse || len(chain) == 1 && n < 4*len(flashes):
		return false, false
	case len(chain) > 1:
		return !chainSweeps(chain), !chainSweeps(chain) || len(chain) == 2
	}
	hole := 2 + int(slices.Max(s.DMs)*(s.Delays[n-1]-s.Delays[n-2]))
	return mean > 12 && len(f.near(slices.Concat(within(flashes, f.strip-1, f.strip+2)...), hole)) == 1, len(f.near(flashes[f.strip], hole)) == 1
}
