package pulse

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A flash is a run of bright samples in one strip. It is followed through the strips on either side, as far as they have flashes that
// overlap. It is an impulse if that chain is bright and does not sweep.

const (
	// Each sample of a flash is edgeDeviations over the usual, and their sum flashDeviations. The flashes of an impulse average impulseDeviations.
	// The last is so much higher that noise does not break the chain of a pulse into bits too short to show its sweep.
	edgeDeviations, flashDeviations, impulseDeviations = 1.5, 4.5, 7
	// A chain sweeps if its flashes begin later at sweepLinks more of its links than they begin earlier, and end so too.
	// Less steadiness will do if it is at most raggedLengths times as long as its sweep over the band.
	sweepLinks, raggedLengths = 2, 4
	// An impulse of blindingDeviations and blindingLinks needs no train, if it is blindingLengths times as long as its sweep over the band.
	blindingDeviations, blindingLinks, blindingLengths = 24, 7, 8
	// From definition 5 on, sparkDeviations and sparkLinks will do, since such a spark hides a pulse that crosses it.
	sparkDeviations, sparkLinks = 12, 2
	// A flash is no part of an impulse if it is crossingLengths times as long as those.
	crossingLengths = 3
	// Flashes are sharp if they last under sharpShare of an impulse's spread, with any neighbours that are within holeShare of that.
	sharpShare, holeShare = 0.5, 0.125
	// A flash ends at the first dip, so its tail is sought for tailLengths times as long as it was under fadingDeviations, if it has fadingPoints.
	tailDeviations, leastTail, tailLengths, fadingDeviations, fadingPoints = 0.2, 2, 4, 5, 3
	// A flash of loneDeviations with none near it in the next strips is an impulse too, if a strip has loneChannels.
	loneDeviations, loneChannels = 12, 4
)

// flash is the points [from, to) of a strip.
type flash struct {
	from, to   int
	deviations float64
	tail       int  // the points after it that are still raised
	sharp      bool // too brief for an impulse, which the coherent DM would have spread
}

func dimmer(a, b flash) int { return cmp.Compare(a.deviations, b.deviations) }

func (s strip) flashes() (all []flash) {
	from, sum := 0, 0.0
	for t := 0; t <= len(s.points) && s.noise > 0; t++ {
		if t < len(s.points) && s.points[t].Weight > 0 {
			if up := s.up(t); up > edgeDeviations*s.noise {
				sum += up
				continue
			}
		}
		if t > from {
			if deviations := sum / s.noise / math.Sqrt(float64(t-from)); deviations > flashDeviations {
				all = append(all, flash{from: from, to: t, deviations: deviations, tail: s.tail(from, t)})
			}
		}
		from, sum = t+1, 0
	}
	return all
}

// up returns how far a point that has weight is over the usual, on the scale of the strip's noise.
func (s strip) up(t int) float64 {
	return (s.points[t].height() - s.usual[t/s.span].To) * math.Sqrt(float64(s.points[t].Weight))
}

// tail returns the number of points after a flash, [from, to), that add up to the most over tailDeviations, if that is over leastTail.
func (s strip) tail(from, to int) (n int) {
	most := 0
	for t := from; t < to && to-from >= fadingPoints; t++ {
		if s.up(t) < fadingDeviations*s.noise {
			most += tailLengths
		}
	}
	sum, best := 0.0, float64(leastTail)
	for t := to; t < min(to+most, len(s.points)) && s.points[t].Weight > 0; t++ {
		if sum += min(s.up(t)/s.noise, edgeDeviations) - tailDeviations; sum > best {
			n, best = t+1-to, sum
		}
	}
	return n
}

// noteSharp is given a strip's flashes, and the samples over which an impulse is spread there. A faint one may be in pieces.
func noteSharp(flashes []flash, spread float64) {
	for len(flashes) > 0 {
		n := 1
		for n < len(flashes) && float64(flashes[n].from-flashes[n-1].to) < holeShare*spread {
			n++
		}
		for i := range n {
			flashes[i].sharp = float64(flashes[n-1].to-flashes[0].from) < sharpShare*spread
		}
		flashes = flashes[n:]
	}
}

// spread returns the sweep across one of a strip's channels, at a DM.
func spread(s *recipe.PulseSearch, strip int, dm float64) float64 {
	if c := min(middleOf(s, strip), len(s.Delays)-2); c >= 0 {
		return dm * (s.Delays[c+1] - s.Delays[c])
	}
	return dm * (s.BottomDelay - s.TopDelay)
}

// meeting returns those of a strip's flashes that meet the points [from, to).
func meeting(flashes []flash, from, to int) []flash {
	flashes = flashes[sort.Search(len(flashes), func(i int) bool { return flashes[i].to > from }):]
	return flashes[:sort.Search(len(flashes), func(i int) bool { return flashes[i].from >= to })]
}

// chain describes the flashes that one leads to. A link joins those of two strips.
type chain struct {
	links, level int // and those whose flashes have the same times
	// These add up the links' signs, of how much later the lower flash begins and ends, and then both of those times themselves.
	beginLater, endLater, lag int
	deviations                float64           // the flashes' mean
	flashes                   [mostStrips]flash // empty in the strips that it does not reach
}

func follow(flashes [][]flash, strip int, own flash) (c chain) {
	sum := own.deviations
	c.flashes[strip] = own
	for _, down := range []int{-1, 1} {
		for i, last := strip+down, own; 0 <= i && i < len(flashes); i += down {
			others := meeting(flashes[i], last.from, last.to)
			if len(others) == 0 {
				break
			}
			next := slices.MaxFunc(others, dimmer)
			begins, ends := down*(next.from-last.from), down*(next.to-last.to)
			if begins == 0 && ends == 0 {
				c.level++
			}
			c.beginLater, c.endLater, c.lag = c.beginLater+cmp.Compare(begins, 0), c.endLater+cmp.Compare(ends, 0), c.lag+begins+ends
			c.links, c.flashes[i], sum, last = c.links+1, next, sum+next.deviations, next
		}
	}
	c.deviations = sum / float64(c.links+1)
	return c
}

// tilts reports whether so many times a chain's lag, if it went on over the whole band, would be as long as its flashes.
func (c chain) tilts(times int) bool {
	length := 0
	for _, f := range c.flashes {
		length += f.to - f.from
	}
	return times*mostStrips*c.lag >= 2*length
}

func (c chain) sweeps() bool {
	stair := c.lag >= 2*c.links && 3*c.level > c.links                                            // of impulses that happen to overlap: so slow a sweep would show at every link
	ragged := c.lag >= 2*c.links && c.links > sweepLinks && 3*(c.beginLater+c.endLater) > c.links // as a smooth pulse's edges are
	return (min(c.beginLater, c.endLater) >= min(c.links, sweepLinks) || ragged && c.tilts(raggedLengths)) && !stair
}

// crosses reports whether a strip's flash is far longer than half of the chain's, as is that of a pulse which crosses an impulse.
func (c chain) crosses(strip int) bool {
	own, shorter := c.flashes[strip], 0
	for _, f := range c.flashes {
		if f.to > f.from && crossingLengths*(f.to-f.from) < own.to-own.from {
			shorter++
		}
	}
	return 2*shorter > c.links
}

// blinds reports whether a chain is so bright that it spoils its cell alone, and so straight that it can't be a pulse.
func (c chain) blinds(s *recipe.PulseSearch) bool {
	if s.Faithful { // noise, or a pulse that crosses it, can move one edge by a sample
		return c.links >= sparkLinks && c.deviations > sparkDeviations && !c.sweeps() && (c.lag <= 1 || !c.tilts(blindingLengths))
	}
	return c.links >= blindingLinks && c.deviations > blindingDeviations && !c.sweeps() && !c.tilts(blindingLengths)
}

// judgeFlash says whether a flash of one strip is an impulse, and whether it may be one, since its chain is too short to tell.
func judgeFlash(s *recipe.PulseSearch, flashes [][]flash, strip int, c chain) (impulse, doubtful bool) {
	own, channels := c.flashes[strip], len(s.Delays)
	if c.deviations <= impulseDeviations || c.deviations > 2*own.deviations || int64(own.to-own.from) > s.WidestImpulse || own.sharp || c.crosses(strip) {
		return false, false
	}
	if c.links > 0 {
		return !c.sweeps(), c.links < sweepLinks
	}
	if channels < loneChannels*len(flashes) {
		return false, false
	}
	// A narrow pulse leaves holes between its channels.
	hole := 2 + int(s.DMs[len(s.DMs)-1]*(s.Delays[channels-1]-s.Delays[channels-2]))
	near := func(strips [][]flash) (n int) {
		for _, some := range strips {
			n += len(meeting(some, own.from-hole, own.to+hole))
		}
		return n
	}
	return c.deviations > loneDeviations && near(flashes[max(0, strip-1):min(strip+2, len(flashes))]) == 1, near(flashes[strip:strip+1]) == 1
}
