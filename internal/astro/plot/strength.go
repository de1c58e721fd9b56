package plot

import (
	"context"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Strength describes the strongest pulse of a profile, as the caption of its figure does.
type Strength struct {
	// SNR is 0 if the profile has no noise to measure it by.
	SNR float64
	// Phase, that of the pulse's middle, and Width are in turns.
	Phase, Width float64
	// Seen is false if noise could have made it.
	Seen bool
}

func (p foldedPulse) strength() Strength {
	bins := float64(p.bins)
	return Strength{p.snr, math.Mod(p.middle()/bins, 1), float64(p.count) / bins, p.snr >= significant}
}

// subintsTogether returns how many sub-integrations StrengthOf adds up at a time.
func (s Signal) subintsTogether() int64 {
	const values = 1 << 20
	return max(1, values/(int64(s.Bins)*int64(s.Streams())))
}

// StrengthBytes bounds the memory that StrengthOf takes.
func StrengthBytes(m signal.Meta) int64 {
	if m.Bins < 1 {
		return 0
	}
	const perValue, perCell = 8, 32 // with its weight, and a cell is in two sums
	s := Signal{Meta: m}
	samples := min(m.Samples, s.subintsTogether()*int64(m.Bins))
	return perValue*min(samples*int64(m.Streams()), 8*readValues) + perCell*samples*int64(min(m.NChan, imageRows))
}

// StrengthOf measures a profile's total power, summed over its band and over all its whole sub-integrations. A figure may use only some.
func StrengthOf(ctx context.Context, s Signal) (Strength, error) {
	bins := int64(s.Bins)
	if s.Kind != signal.Profile || bins < 1 || s.Samples < bins {
		return Strength{}, errs.Invalid.Errorf("%s has no folded turn; make a profile with chirpdb dedisperse --output profile", s.Name)
	}
	var total cells
	for first, subints := int64(0), s.Samples/bins; first < subints; first += s.subintsTogether() {
		n := min(s.subintsTogether(), subints-first)
		s.From, s.To = first*bins, (first+n)*bins
		g := s.newGrid(int(n)*s.phaseColumns(), 1, imageRows)
		sums, err := s.sums(ctx, g)
		if err != nil {
			return Strength{}, err
		}
		if first == 0 {
			total = newCells(g.rows, g.columns/int(n))
		}
		total.add(sums)
	}
	pulse, _ := s.measure(total, s.SecondsBefore(s.Samples/bins*bins))
	return pulse.strength(), nil
}
