// Package pulse finds dispersed pulses in a filterbank, by the definition in docs/search.md.
//
// Each channel's noise is measured in cells (moments.go) without sparks and dropouts (marks.go), and its power becomes small whole numbers, the
// levels (levels.go). Every later sum is of integers, so it is the same however the work is cut and whichever
// kernels run. Levels are summed along each trial DM in two stages (plan.go, series.go). The boxcars of a series that pass
// the threshold are its hits (block.go). Those that aren't interference (interference.go) are sifted to one for each pulse,
// first within a block and then over all blocks (sift.go).
//
// Channels are numbered from the highest frequency down, and times are samples of the filterbank.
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

// row returns the hit as a table has it.
func (h Hit) row(s *recipe.PulseSearch) signal.Pulse {
	dm, width := s.DMs[h.Trial], float64(h.Width)
	middle := float64(h.Time) + width/2 + float64(dm*s.ReferenceDelay)
	return signal.Pulse{Time: s.Origin + float64(middle*s.Interval), DM: dm, Width: width * s.Interval, SNR: float32(h.SNR), Crowded: h.Crowded}
}

func address[T any](s []T) unsafe.Pointer { return unsafe.Pointer(unsafe.SliceData(s)) }
