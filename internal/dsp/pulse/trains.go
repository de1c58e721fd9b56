package pulse

import (
	"iter"
	"math"
	"slices"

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
	// A flash goes with its tail, and with one of wingParts of its length on either side.
	wingParts = 8
)

// train describes the impulses of a strip. It is zero if they are too few.
type train struct {
	longest             int
	strips              int // a quarter of their chains have no more
	faintest, brightest float64
}

// trainFinder has the flashes of an outline, by strip, and their chains' fits.
type trainFinder struct {
	*recipe.PulseSearch
	// Point i is sample first + times[i].
	first   int64
	times   []int32
	flashes [][]flash
	fits    fits
	pulsar  [mostStrips]bool
	trains  [mostStrips]train
}

func (t *trainFinder) sample(point int) int64 { return t.first + int64(t.times[point]) }

// chains yields that of each flash in a strip.
func (t *trainFinder) chains(strip int) iter.Seq2[chain, lean] {
	return func(yield func(chain, lean) bool) {
		for _, f := range t.flashes[strip] {
			if c := follow(t.flashes, strip, f); !yield(c, t.fits.lean(t.PulseSearch, c)) {
				return
			}
		}
	}
}

func (t *trainFinder) hasPulsar(strip int) bool {
	var votes, lead float64
	for _, l := range t.chains(strip) {
		if math.Abs(l.deviations) > hintDeviations {
			votes, lead = votes+1, lead+math.Copysign(1, l.deviations)
		}
	}
	return lead > 0 && lead*lead >= pulsarDeviations*pulsarDeviations*votes
}

func (t *trainFinder) inPulsar(strip int, l lean) bool {
	return t.pulsar[strip] && l.deviations > hintDeviations
}

func (t *trainFinder) train(strip int) train {
	found, begun := train{faintest: math.Inf(1)}, map[int64]bool{} // their slices
	var sizes []int
	for c, l := range t.chains(strip) {
		f := c.flashes[strip]
		if impulse, _ := judgeFlash(t.PulseSearch, t.flashes, strip, c); impulse && !l.leans() && !t.inPulsar(strip, l) {
			begun[t.sample(f.from)*cellSlices/min(t.Cell, t.Samples)], sizes = true, append(sizes, c.links+1)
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
	case t.inPulsar(strip, l) || c.flashes[strip].sharp || c.crosses(strip):
		return false
	case t.explains(c, l):
		return true
	}
	impulse, doubtful := judgeFlash(t.PulseSearch, t.flashes, strip, c)
	f, own := c.flashes[strip], t.trains[strip]
	return (impulse || doubtful) && !l.leans() && (c.blinds(t.PulseSearch) || f.to-f.from <= own.longest && f.deviations >= own.faintest)
}

// find returns the Blanks of the cell [from, to), and the swept mark at each point that has a pulse which leans.
func (t *trainFinder) find(from, to int64) (blanks []uint16, marks []byte) {
	if marks = make([]byte, len(t.times)); t.WidestImpulse == 0 {
		return nil, marks
	}
	for strip := range t.flashes {
		t.pulsar[strip] = t.hasPulsar(strip)
		t.trains[strip] = t.train(strip)
	}
	blanks = make([]uint16, to-from)
	for strip := range t.flashes {
		for c, l := range t.chains(strip) {
			if f := c.flashes[strip]; t.takes(strip, c, l) {
				t.blank(c, f, blanks, from)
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
func (t *trainFinder) blank(c chain, own flash, blanks []uint16, from int64) {
	first, end := max(0, 2*own.from-own.to), min(2*own.to+own.tail-own.from, len(t.times))
	for strip, f := range c.flashes {
		wing := (f.to - f.from) / wingParts
		for point := max(first, f.from-wing); point < min(f.to+f.tail+wing, end); point++ {
			if at := t.sample(point) - from; 0 <= at && at < int64(len(blanks)) {
				blanks[at] |= 1 << strip
			}
		}
	}
}

// Blank takes the channels' weight where their strips are left out. There are blanks for all their samples, or none.
func Blank(s *recipe.PulseSearch, channels []Channel, blanks []uint16) {
	var touched uint16
	for _, strips := range blanks {
		touched |= strips
	}
	for i := range channels {
		if strip := uint16(1) << stripOf(s, i); touched&strip != 0 {
			channels[i].blanks, channels[i].strip = blanks, strip
		}
	}
}
