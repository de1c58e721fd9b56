// Package pulse finds dispersed pulses in a filterbank, by the definition below.
//
// Each channel's noise is measured in cells (moments.go) that end at steps in gain (outline.go, steps.go, grid.go), without
// trains of impulses (flashes.go, lean.go, trains.go), sparks and dropouts (marks.go). Its power becomes small whole numbers, the
// levels (levels.go). Every later sum is of integers, so it is the same however the work is cut and whichever
// kernels run. Levels are summed along each trial DM in two stages (plan.go, series.go). The boxcars of a series that pass
// the threshold are its hits (block.go). Those that aren't interference (interference.go, arrivals.go) are sifted to one for each pulse,
// first within a block (rounds.go) and then over all blocks (sift.go). Wherever one may have been missed is reported (unseen.go).
//
// Channels are numbered from the highest frequency down, and times are samples of the filterbank.
//
// # The definition
//
// Step 1: Power. The range of trials is cut into equal parts no wider than --coherent-step. P is the filterbank at the
// middle of a part's trials, with --reference channel --edges pad, and w is its weights. Runs of zero voltages
// count as gaps (recipe/dropouts.go). A batch is up to 512 of those trials, whose sweeps differ by at most 8,192 samples.
//
// Step 2: Cells. A channel's cells have 4,096 samples, or 16 widest boxcars if that is more. The last takes what is
// left over. They are cut again at steps in gain, and impulses get no weight, by the rules in steps.go and trains.go.
// Each has a weighted mean, centre and deviation. It is thin if its mean weight is under 1/4, and
// flooded if it varies more than noise in a quarter of it would. It is dead if it is constant, if its weights add up to
// under 32 or those over 0 average under 1/4, or if its mean is under 0.001 of a count's square or, in floats, a
// millionth of that of an unflooded cell within a transform's reach. Each half's baseline runs through the cell's mean
// and its nearer live neighbour's, if neither is thin and no step parts them, or else is flat. Channels
// with 1.1 times the variance of noise are disturbed. If they are 8 or more, and an eighth of the live ones, they are
// measured again, without:
//   - dropouts, in which they have under 1% of their mean power, unless they are flooded;
//   - a train of sparks, at which they are 2 deviations up, and half as far in each eighth of them. A train lies in
//     over 8 of the cell's 32nds. This is only for a table whose highest trial sweeps over --max-width, and spares pulses that lean;
//   - or else peaks that are no train, which fade out from 8 to 9 deviations of noise. Only these are still searched.
//
// Step 3: Levels. Z = round(16 w (P - baseline) / deviation), limited to ±511. Dead cells, and samples beyond the ends,
// are 0. Every later sum is of integers. --zero-dm subtracts w sum(Z) / sum(w), which each channel rounds at a
// different 64th.
//
// Step 4: Series. A group of channels is the largest power of two within both 32 and the root of their number. Let u be
// a channel's delay after the highest, in samples at DM 1. In a group it runs from a to b. With k = round(DM (b - a)),
// a series sums Z at the delays round(DM (a+b)/2 - k/2) + round(k (u-a)/(b-a)). None is out by over 1.25 samples.
//
// Step 5: Boxcars have the widths n = round(2^(j/2)), up to the one nearest to --max-width, and start at every sample,
// from the longest sweep before the first. S/N = sum / (16 sqrt(L (n + 2r(n-1)))). L counts the channels with any level
// but 0 within the reach of this block of 4,096 starts. r is the noise's correlation, which follows from the channels'
// window.
//
// Step 6: Hits. The threshold is where the noise's gamma distribution is as rare as --sigma Gaussian deviations, and so
// a little higher for narrow pulses in few channels. Each DM and width gives its best passing boxcar in each 64 starts.
//
// Step 7: Pulses. Take the brightest hit, drop those that it explains, and repeat. Let it have S/N S and width n, let
// another of width m have a track that touches its own, and let D be the difference of their sweeps. A pulse explains
// the other up to S/N 5 + S sqrt(16n/(n+D)), or always if it has a level over 255. Interference explains it up to 2 S
// sqrt(nm) / max(n+D, m). A pulse's width here grows, up to 16 widest boxcars each way, as far as a boxcar over half
// the widest can slide and keep half of its sum, less half its width. Ties go to the narrower, the earlier, and then
// the lower DM. Each block of each batch is sifted, and then all survivors.
//
// Step 8: Rounds. Before that, a block that has rejected a hit is searched up to twice more, with levels of 0 in the undispersed
// patches that its rejections are blamed on (patches.go). The pulses that this adds have the S/N of what is left.
package pulse

//go:generate go run ./gen

import (
	"cmp"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// vectorUnit divides the lengths that the kernels for levels take.
const vectorUnit = 32

// Hit is a boxcar that passed the threshold.
type Hit struct {
	// Time is its first sample in the highest channel. That may be before the filterbank starts.
	Time         int64
	SNR          float64
	Trial, Width int32
	Sum          int32 // of its levels
	// Before and After are how far a wide pulse goes on beyond its boxcar.
	Before, After int32
	Crowded       bool // its block was
	// Giant says that its levels may have met their limit. It can then look brighter at other DMs than its S/N would allow.
	Giant bool
}

// brighter orders hits from the brightest down. No two are equal.
func brighter(a, b Hit) int {
	if a.SNR != b.SNR {
		return cmp.Compare(b.SNR, a.SNR)
	}
	return cmp.Or(cmp.Compare(a.Width, b.Width), cmp.Compare(a.Time, b.Time), cmp.Compare(a.Trial, b.Trial))
}

// place names a hit's boxcar.
type place struct {
	time         int64
	trial, width int32
}

func (h Hit) place() place { return place{h.Time, h.Trial, h.Width} }

// row returns the hit as a table has it.
func (h Hit) row(s *recipe.PulseSearch) signal.Pulse {
	dm, width := s.DMs[h.Trial], float64(h.Width)
	middle := float64(h.Time) + width/2 + float64(dm*s.ReferenceDelay)
	return signal.Pulse{Time: s.Origin + float64(middle*s.Interval), DM: dm, Width: width * s.Interval, SNR: float32(h.SNR), Crowded: h.Crowded}
}

func address[T any](s []T) unsafe.Pointer { return unsafe.Pointer(unsafe.SliceData(s)) }
