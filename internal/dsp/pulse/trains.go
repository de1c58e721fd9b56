package pulse

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A flash is a run of bright samples in one strip. It is followed through the strips on either side, as far as they have flashes that
// overlap. It is an impulse if that chain is bright and does not sweep. A strip's impulses are left out if they are a train.

const (
	// Each sample of a flash is edgeDeviations over the usual, and their sum flashDeviations. The flashes of an impulse average impulseDeviations.
	// The last is so much higher that noise does not break the chain of a pulse into bits too short to show its sweep.
	edgeDeviations, flashDeviations, impulseDeviations = 1.5, 4.5, 7
	// A chain sweeps if its flashes begin later at sweepLinks more of its links than they begin earlier, and end so too.
	// Less steadiness will do if it is at most raggedLengths times as long as its sweep over the band.
	sweepLinks, raggedLengths = 2, 4
	// An impulse of blindingDeviations and blindingLinks needs no train, if it is blindingLengths times as long as its sweep over the band.
	blindingDeviations, blindingLinks, blindingLengths = 24, 7, 8
	// A flash of loneDeviations with none near it in the next strips is an impulse too, if a strip has loneChannels.
	loneDeviations, loneChannels = 12, 4
)

// flash is the points [from, to) of a strip.
type flash struct {
	from, to   int
	deviations float64
}

func (s strip) flashes() (all []flash) {
	from, sum := 0, 0.0
	for t := 0; t <= len(s.points) && s.noise > 0; t++ {
		if t < len(s.points) && s.points[t].Weight > 0 {
			p := s.points[t]
			if up := (p.height() - s.usual[t/s.span].To) * math.Sqrt(float64(p.Weight)); up > edgeDeviations*s.noise {
				sum += up
				continue
			}
		}
		if t > from {
			if deviations := sum / s.noise / math.Sqrt(float64(t-from)); deviations > flashDeviations {
				all = append(all, flash{from, t, deviations})
			}
		}
		from, sum = t+1, 0
	}
	return all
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
			next := slices.MaxFunc(others, func(a, b flash) int { return cmp.Compare(a.deviations, b.deviations) })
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

// blinds reports whether a chain is so bright that it spoils its cell alone, and so straight that it can't be a pulse.
func (c chain) blinds() bool {
	return c.links >= blindingLinks && c.deviations > blindingDeviations && !c.sweeps() && !c.tilts(blindingLengths)
}

// judgeFlash says whether a flash of one strip is an impulse, and whether it may be one, since its chain is too short to tell.
func judgeFlash(s *recipe.PulseSearch, flashes [][]flash, strip int, own flash) (impulse, doubtful bool) {
	c, channels := follow(flashes, strip, own), len(s.Delays)
	if c.deviations <= impulseDeviations || c.deviations > 2*own.deviations || int64(own.to-own.from) > s.WidestImpulse {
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

// findTrains returns the Blanks of the cell [from, to). A train takes with it the doubtful flashes that are no longer or fainter than all its own.
func findTrains(s *recipe.PulseSearch, strips []strip, times []int64, from, to int64) (blanks []uint16) {
	if s.WidestImpulse == 0 {
		return nil
	}
	blanks = make([]uint16, to-from)
	var flashes [][]flash
	for _, one := range strips {
		flashes = append(flashes, one.flashes())
	}
	for strip := range flashes {
		var suspects []flash
		begun, longest, faintest := map[int64]bool{}, 0, math.Inf(1) // of the impulses: the first has their slices
		for _, f := range flashes[strip] {
			impulse, doubtful := judgeFlash(s, flashes, strip, f)
			if impulse {
				begun[times[f.from]*cellSlices/min(s.Cell, s.Samples)] = true
				longest, faintest = max(longest, f.to-f.from), min(faintest, f.deviations)
			}
			if impulse || doubtful {
				suspects = append(suspects, f)
			}
		}
		for _, f := range suspects {
			if c := follow(flashes, strip, f); c.blinds() || len(begun) > fewSlices && f.to-f.from <= longest && f.deviations >= faintest {
				c.blank(blanks, from, times)
			}
		}
	}
	return blanks
}

// blank adds a chain to the blanks that begin at some sample. It goes whole, since what was left of it might pass for a pulse.
func (c chain) blank(blanks []uint16, from int64, times []int64) {
	for strip, f := range c.flashes {
		for _, t := range times[f.from:f.to] {
			if from <= t && t-from < int64(len(blanks)) {
				blanks[t-from] |= 1 << strip
			}
		}
	}
}

// Blank gives the channels new weights, which are 0 where their strips are left out. There are blanks for all their samples, or none.
func Blank(s *recipe.PulseSearch, channels []Channel, blanks []uint16, scratch func(bytes int) []byte) {
	var touched uint16
	for _, strips := range blanks {
		touched |= strips
	}
	var shared [mostStrips][]float32 // by the channels that had no weights
	for i := range channels {
		c, strip := &channels[i], stripOf(s, i)
		if touched>>strip&1 == 0 {
			continue
		}
		if c.Weights == nil && shared[strip] != nil {
			c.Weights = shared[strip]
			continue
		}
		weights := signal.As[float32](scratch(4 * len(blanks)))
		if copy(weights, c.Weights) == 0 {
			signal.FillOnes(weights)
			shared[strip] = weights
		}
		for t, strips := range blanks {
			if strips>>strip&1 != 0 {
				weights[t] = 0
			}
		}
		c.Weights = weights
	}
}
