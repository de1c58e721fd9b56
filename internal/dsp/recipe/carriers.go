package recipe

import "github.com/kestrel-ridge/chirpdb/internal/base/errs"

// A filterbank is made in float32, so a carrier that reaches it leaves its rounding in every channel. A search takes each channel
// over its own noise, so its tolerance holds only if such a carrier is filtered out first. Only wide samples can hold one.

// DrowningCarrier is the most power that a search bears in a recorded channel, over that channel's noise.
const DrowningCarrier = 2e6

// Filters have finite lengths, and so leak. These are the most that a search bears at the edge of a stop band, and just outside a --band.
const (
	LeakingCarrier = 6e9
	OutsideCarrier = 1.5e10
)

// searchesWideSamples reports whether these rules apply.
func (r *Recipe) searchesWideSamples() bool {
	stored, _ := r.Stored(r.Input.Range(0, 1))
	return r.FeedsSearch() && r.Args.Definition >= faithfulDefinition && stored.Coding.Wide()
}

// RefusesDrowningCarriers reports whether the job fails if one of over DrowningCarrier reaches its filterbank, or if too much leaks through its filters.
func (r *Recipe) RefusesDrowningCarriers() bool { return r.searchesWideSamples() }

// Drowning returns the error of such a job, given the MHz between which the carrier lies.
func Drowning(low, high float64) error {
	return errs.Invalid.Errorf("a carrier between %.6f and %.6f MHz has over %.0f times the power of its recorded channel's noise, so its rounding would take the search past its tolerance: leave it out with --zap-band %.6[1]f:%.6[2]f or --sk, and --zap-by filter; if that is the signal, and over half of the channel is empty, give the filled part as --band",
		low, high, DrowningCarrier)
}

// GuardsNarrowedBand reports whether the blocks beside a break are left out if a carrier outside a --band would ring into it there.
func (r *Recipe) GuardsNarrowedBand() bool {
	return r.Narrows() && (r.searchesWideSamples() || r.guardsFromAnyCarrier() && r.Args.Op != FFT && r.Args.Op != IFFT)
}

// guardsFromAnyCarrier is false for the definitions that guarded only searches, and only from the brightest.
func (r *Recipe) guardsFromAnyCarrier() bool { return r.Args.Definition >= filledDefinition }

// OutsideGuardBlocks returns how many go on each side. Two hold all but 5e-9 of the ringing. It is given the whole channel's level over
// that of the band's median block and, outside gaps, over the band's mean. A pulse raises the first but not the second.
func (r *Recipe) OutsideGuardBlocks(overMedian, overMean float64) int64 {
	switch all, wide := r.guardsFromAnyCarrier(), r.searchesWideSamples(); {
	case wide && overMedian > 1e8, all && overMean > 1e8:
		return LoudestCarrier
	case wide && overMedian > 1e4, all && overMean > 100:
		return 2
	case all && overMean > 2:
		return 1
	}
	return 0
}
