package pulse

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A strip's impulses (flashes.go) are left out if they are a train, as is whatever else its trains explain. A pulsar's flashes recur too, but they lean (lean.go).

const (
	// A strip has a pulsar if more of its chains lean by hintDeviations than lean as far the wrong way, by pulsarDeviations of that count.
	hintDeviations, pulsarDeviations = 1, 3
	// Trains explain a chain whose flashes have leastLike of their least brightness, and at most mostLike of their greatest and twice their length.
	leastLike, mostLike = 2.0 / 3, 1.6
	// It has at most manyTrains times their usual strips. If it leans, it may only be impulses that happen
	// to overlap: it has over severalTrains times those, and is not straight in straightStrips bright ones.
	severalTrains, manyTrains, straightStrips = 1.3, 4, 4
	// A flash goes with its wings, each one of wingParts of its length.
	wingParts = 8
)

// train describes the impulses of a strip. It is zero if they are too few.
type train struct {
	longest             int
	strips              int // a quarter of their chains have no more
	faintest, brightest float64
}

// trainFinder has the flashes of an outline, and their chains' leans, by strip.
type trainFinder struct {
	*recipe.PulseSearch
	times   []int64
	flashes [][]flash
	leans   [][]lean
	pulsar  [mostStrips]bool
	trains  [mostStrips]train
}

func newTrainFinder(s *recipe.PulseSearch, strips []strip, times []int64) *trainFinder {
	t := &trainFinder{PulseSearch: s, times: times, leans: make([][]lean, len(strips))}
	for _, one := range strips {
		t.flashes = append(t.flashes, one.flashes())
	}
	for strip, flashes := range t.flashes {
		var votes, lead float64
		for _, f := range flashes {
			l := follow(t.flashes, strip, f).lean(s, strips)
			if t.leans[strip] = append(t.leans[strip], l); math.Abs(l.deviations) > hintDeviations {
				votes, lead = votes+1, lead+math.Copysign(1, l.deviations)
			}
		}
		t.pulsar[strip] = lead > 0 && lead*lead >= pulsarDeviations*pulsarDeviations*votes
		t.trains[strip] = t.train(strip)
	}
	return t
}

func (t *trainFinder) inPulsar(strip int, l lean) bool {
	return t.pulsar[strip] && l.deviations > hintDeviations
}

func (t *trainFinder) train(strip int) train {
	found, begun := train{faintest: math.Inf(1)}, map[int64]bool{} // their slices
	var sizes []int
	for i, f := range t.flashes[strip] {
		c, l := follow(t.flashes, strip, f), t.leans[strip][i]
		if impulse, _ := judgeFlash(t.PulseSearch, t.flashes, strip, c); impulse && !l.leans() && !t.inPulsar(strip, l) {
			begun[t.times[f.from]*cellSlices/min(t.Cell, t.Samples)], sizes = true, append(sizes, c.links+1)
			found.longest, found.faintest, found.brightest = max(found.longest, f.to-f.from), min(found.faintest, f.deviations), max(found.brightest, f.deviations)
		}
	}
	if len(begun) <= fewSlices {
		return train{}
	}
	slices.Sort(sizes)
	found.strips = sizes[len(sizes)/4]
	return found
}

// explains reports whether a chain may be impulses of the trains. Its faint flashes may be in strips that those hardly reach.
func (t *trainFinder) explains(c chain, l lean) bool {
	brightest := slices.MaxFunc(c.flashes[:], dimmer).deviations
	bright, usual, limit := 0, mostStrips, 0.0
	for strip, f := range c.flashes {
		if own := t.trains[strip]; 2*f.deviations >= c.deviations {
			if f.to-f.from > 2*own.longest || f.deviations < leastLike*own.faintest {
				return false
			}
			usual, limit = min(usual, own.strips), max(limit, mostLike*own.brightest)
		}
		if 2*f.deviations >= brightest {
			bright++
		}
	}
	switch trains := float64(c.links+1) / float64(usual); {
	case c.deviations <= impulseDeviations || brightest > limit || trains > manyTrains:
		return false
	case !l.fitted:
		return c.links == 0 && usual == 1
	case !l.leans():
		return true
	default: // where two trains meet, at most two links come later
		return trains > severalTrains && float64(min(c.beginLater, c.endLater)) < 2*trains+sweepLinks && (!l.straight || bright < straightStrips)
	}
}

// takes reports whether the chain of one of a strip's flashes is to be left out. A train takes with it the doubtful flashes that are no longer or fainter than all its own.
func (t *trainFinder) takes(strip int, c chain, l lean) bool {
	switch {
	case t.inPulsar(strip, l):
		return false
	case t.explains(c, l):
		return true
	}
	impulse, doubtful := judgeFlash(t.PulseSearch, t.flashes, strip, c)
	f, own := c.flashes[strip], t.trains[strip]
	return (impulse || doubtful) && !l.leans() && (c.blinds() || f.to-f.from <= own.longest && f.deviations >= own.faintest)
}

// findTrains returns the Blanks of the cell [from, to), and the swept mark at each point that has a pulse which leans.
func findTrains(s *recipe.PulseSearch, strips []strip, times []int64, from, to int64) (blanks []uint16, marks []byte) {
	if marks = make([]byte, len(times)); s.WidestImpulse == 0 {
		return nil, marks
	}
	blanks = make([]uint16, to-from)
	t := newTrainFinder(s, strips, times)
	for strip, flashes := range t.flashes {
		for i, f := range flashes {
			if c, l := follow(t.flashes, strip, f), t.leans[strip][i]; t.takes(strip, c, l) {
				c.blank(f, blanks, from, times)
			} else if l.leans() {
				for at := f.from; at < f.to; at++ {
					marks[at] = swept
				}
			}
		}
	}
	return blanks, marks
}

// blank adds the chain of a flash to the blanks that begin at some sample. It goes whole, since what was
// left of it might pass for a pulse, but only within the flash's length of that, since it may cross one.
func (c chain) blank(own flash, blanks []uint16, from int64, times []int64) {
	first, end := max(0, 2*own.from-own.to), min(2*own.to-own.from, len(times))
	for strip, f := range c.flashes {
		wing := (f.to - f.from) / wingParts
		for at := max(first, f.from-wing); at < min(f.to+wing, end); at++ {
			if t := times[at] - from; 0 <= t && t < int64(len(blanks)) {
				blanks[t] |= 1 << strip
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
