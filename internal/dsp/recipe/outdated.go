package recipe

import (
	"math"
	"regexp"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// CHANGELOG.md lists, for each definition, the earlier results that may be wrong. This file says the same to programs.
// Where the arguments can't show whether a result was spoilt, it counts as outdated, which costs only a job.

// Outdated reports whether a later definition has corrected what a result's recorded arguments may have given.
// gapped says that the input has gaps or weights.
func (a Args) Outdated(input signal.Meta, gapped bool) bool {
	return a.Definition < balancedDefinition ||
		a.Definition < strictDefinition && a.wrongUnlessStrict(input, gapped) ||
		a.Definition < faithfulDefinition && a.wrongUnlessFaithful(input, gapped) ||
		a.Definition < filledDefinition && a.wrongUnlessFilled(input, gapped)
}

func (a Args) wrongUnlessStrict(input signal.Meta, gapped bool) bool {
	finer := a.Output.Detected() && a.Channels > input.NChan
	return finer || gapped || a.leavesOutAny() || a.mendsPolarisation() || a.Bits == 8
}

func (a Args) wrongUnlessFaithful(input signal.Meta, gapped bool) bool {
	return a.Output.Detected() && (gapped || a.leavesOutAny()) || a.refersOutside(input) || a.Par != ""
}

func (a Args) wrongUnlessFilled(input signal.Meta, gapped bool) bool {
	return a.Op == Search || input.Coding.Bits == 2 ||
		a.SK && (a.mendsPolarisation() || a.Taps != "") ||
		a.Band != "" && (gapped || a.leavesOutAny()) ||
		a.WeighsEchoes(gapped) ||
		len(a.AxisDMs) > 0 && a.refersOutside(input) ||
		misreadLines.MatchString(a.Par) || zeroTime.MatchString(a.Par) && !zeroSite.MatchString(a.Par)
}

// These match lines of an ephemeris.
var (
	misreadLines = regexp.MustCompile(`(?im)^\s*(DMX|DM\d|DM_[SC]1YR|DMOFF|_DM|WAVDM|SX_|(DM)?EQUAD)`)
	zeroTime     = regexp.MustCompile(`(?im)^\s*TZRMJD\s`)
	zeroSite     = regexp.MustCompile(`(?im)^\s*TZRSITE\s`)
)

// WeighsEchoes reports whether a stored response may carry anything into a gap, a zapped time or a padded end.
func (a Args) WeighsEchoes(gapped bool) bool {
	return a.Op == Filter && a.Taps == "" && (gapped || a.leavesOutAny() || a.Edges == Pad && a.Output.Detected())
}

func (a Args) leavesOutAny() bool { return a.SK || a.ZapBand != "" || a.ZapTime != "" }

func (a Args) mendsPolarisation() bool { return a.RM != 0 || a.ZeroRM || a.mendsFeeds() }

// refersOutside reports whether the reference is a frequency outside the band that is read. Any may be, if that is only a part of the input's.
func (a Args) refersOutside(input signal.Meta) bool {
	mhz, err := strconv.ParseFloat(a.Reference, 64)
	return err == nil && (a.Band != "" || math.Abs(mhz-input.FreqMHz) > math.Abs(input.BWMHz)/2)
}
