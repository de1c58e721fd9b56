package pulse

import (
	"math"
	"math/bits"
)

// Where the spectra of trains overlap, their impulses blend into one whose arrivals slope, and make no stair. That takes trains which differ
// from one end of its band to the other, and it can't sweep by much more than it lasts. Nothing tells such a blend from a pulse.

const (
	// blendWidths is how many of its widths a blend may sweep by.
	blendWidths = 2
	// An impulse may have a fringe, too faint to be blanked, within fringeStrips of its blanks.
	fringeStrips = 2
)

// leansOnFringes reports whether a candidate needs the samples beside blanks to pass the threshold, given the least sum that does.
func (j *judge) leansOnFringes(h Hit, least int32) bool {
	first, _ := j.NeedsUndispersed()
	sum, kept := int64(h.Sum), int64(len(j.starts))*int64(h.Width)
	all := kept
	for c, start := range j.starts {
		near := uint16(uint32(1<<(2*fringeStrips+1)-1) << stripOf(j.PulseSearch, c) >> fringeStrips)
		for t, level := range j.levels(c, start, int64(h.Width)) {
			if at := start + int64(t) - first; 0 <= at && at < int64(len(j.losses)) && j.losses[at].strips()&near != 0 {
				sum, kept = sum-int64(level), kept-1
			}
		}
	}
	return kept == 0 || float64(sum) < float64(least)*math.Sqrt(float64(kept)/float64(all))
}

// mayBeBlend reports whether a candidate that lights some strips has a short sweep there, and trains that reach only one end of those.
func (j *judge) mayBeBlend(h Hit, strips uint16) bool {
	if strips == 0 {
		return false
	}
	top, bottom := bits.TrailingZeros16(strips), bits.Len16(strips)-1
	sweep := j.starts[middleOf(j.PulseSearch, bottom)] - j.starts[middleOf(j.PulseSearch, top)]
	return sweep <= blendWidths*int64(h.Width) && max(j.blanksWithout(top, bottom), j.blanksWithout(bottom, top)) >= trainBlanks
}

// blanksWithout counts a strip's blanks, within the block's reach, during which another strip has none.
func (j *judge) blanksWithout(strip, other int) (n int) {
	losses := j.lossesOf(j.block)
	for t := 0; t < len(losses); t++ {
		var together Loss
		for ; t < len(losses) && losses[t]>>strip&1 != 0; t++ {
			together |= losses[t]
		}
		if together != 0 && together>>other&1 == 0 {
			n++
		}
	}
	return n
}
