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

// RingingSamples is how far into each end of a gap the ringing is measured.
const RingingSamples = 128

// Outside describes what a cell's channel has outside a narrowed band.
type Outside struct {
	// OverMedian is the whole channel's level over that of the band's median block. OverMean is that outside gaps, over the band's mean, which a pulse does not raise.
	OverMedian, OverMean float64
	// Ringing is the energy within an end of a gap, on average, over the band's mean power. Noise gives about 1.
	// A carrier that is just outside a narrow band gives far more, though it hardly raises the channel's level.
	Ringing float64
}

// OutsideGuardBlocks returns how many go on each side. Two hold all but 5e-9 of the ringing.
func (r *Recipe) OutsideGuardBlocks(o Outside) int64 {
	switch all, wide := r.guardsFromAnyCarrier(), r.searchesWideSamples(); {
	case wide && o.OverMedian > 1e8, all && o.OverMean > 1e8:
		return LoudestCarrier
	case wide && o.OverMedian > 1e4, all && max(o.OverMean, o.Ringing) > 100:
		return 2
	case all && (o.OverMean > 2 || o.Ringing > 5):
		return 1
	}
	return 0
}
