package recipe

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// MinWeight is the least weight that a detected value may have. Below it, the
// power that rings or leaks in from valid data can outweigh the value's own, so
// both the value and its weight are stored as 0.
const MinWeight = 0.05

// maxLaps bounds how often a sweep may wrap around a signal with gaps, since
// every lap meets them all again.
const maxLaps = 64

func noGaps(context.Context, signal.Box) ([]signal.Gap, error) { return nil, nil }

// SetGaps tells the recipe that the stored signal has gaps, and how to find them.
func (r *Recipe) SetGaps(gaps signal.GapReader) error {
	if r.Search != nil {
		return r.Search.Filterbank.SetGaps(gaps)
	}
	if r.Zap == nil && r.GuardsNarrowedBand() {
		if err := r.survey(); err != nil {
			return err
		}
	}
	if r.Zap != nil {
		r.Zap.Gapped = true
	}
	r.StoredGaps = gaps
	if r.FindsFill() {
		gaps = withFill(gaps)
	}
	if len(r.Args.DMs) > 0 && !r.StoresWeights() && r.Input.Dedispersed == nil && r.Args.Definition >= strictDefinition {
		r.Emptied = gaps
	}
	return r.weigh(gaps)
}

// weigh lets the results have weights and gaps, from those of the stored signal and from what the job leaves out.
func (r *Recipe) weigh(gaps signal.GapReader) (err error) {
	if err := r.checkUnmoved(); err != nil {
		return err
	}
	r.remembering() // afresh
	if gaps, err = r.spoil(gaps); err != nil {
		return err
	}
	if r.Gaps = gaps; r.View != nil {
		r.Gaps = r.View.Gaps(gaps)
	}
	var swept *alignment
	if in, first := r.Input, &r.Results[0]; in.SweepsGaps() {
		swept = newAlignment(in, r.rate(), nil, first.Meta.Dedispersed.ReferenceMHz, first.group(), 0, in.NChan)
	}
	for i := range r.Results {
		result := &r.Results[i]
		if swept != nil {
			if result.Sweeps, err = swept.chirps(result.Meta.Dedispersed.DM); err != nil {
				return err
			}
		}
		if head, tail := result.Reach(); r.Args.Edges == Wrap && head+tail > maxLaps*r.Length {
			return errs.Invalid.Errorf("the signal has gaps or parts to leave out, and a sweep of %d samples wraps around it more than %d times: use a longer recording, a smaller DM, or a reference in the band", head+tail, maxLaps)
		}
	}
	return nil
}

// SetWeights tells the recipe that the stored signal stores weights.
func (r *Recipe) SetWeights() error {
	switch r.InputWeights = true; {
	case !r.CarriesWeights():
		return errs.Invalid.Errorf("the signal holds detected power with weights, which this job's result could not keep: filter a filterbank or profile, or take its fft and then the ifft of that, by the latest definition")
	case r.Input.Kind == signal.Filterbank: // a profile's count its spectra, even if none was lost
		return r.checkUnmoved()
	}
	return nil
}

// CarriesWeights reports whether the result is to store the input's weights, unchanged.
func (r *Recipe) CarriesWeights() bool { return r.InputWeights && r.Results[0].Meta.HoldsWeights() }

func (r *Recipe) mayMoveSamples() bool { return r.Response != nil && r.Response.Coding.Complex }

// mayMoveGaps reports whether the job weighs power through a response that may have delays of its own.
func (r *Recipe) mayMoveGaps() bool {
	return r.mayMoveSamples() && r.Results[0].Meta.Kind.Detected() && r.Args.Definition > FirstDefinition
}

// checkUnmoved refuses that.
func (r *Recipe) checkUnmoved() error {
	if kind := r.Results[0].Meta.Kind; r.mayMoveGaps() {
		return errs.Invalid.Errorf("the signal has gaps or parts to leave out, and a complex response can move them in time, so the weights of a %s can't be known: give a real response, with any dispersion as --dm, or filter to voltages and then detect those", kind)
	}
	return nil
}

// Sweeps returns, for the channels of a box, the chirps of all the dispersion that has been
// removed from a signal. Its swept gaps follow them. They are nil if they don't apply.
func Sweeps(m signal.Meta, box signal.Box) (*Chirps, error) {
	if !m.SweepsGaps() {
		return nil, nil
	}
	first, end := box.Stream/m.NPol, (box.Stream+box.Streams+m.NPol-1)/m.NPol
	return newAlignment(m, m.Rate, nil, m.Dedispersed.ReferenceMHz, 1, first, end).chirps(m.Dedispersed.DM)
}

// Weighted reports whether the job detects power, and some of its frames may
// have a weight under 1.
func (r *Recipe) Weighted() bool {
	r, _ = r.Whole()
	return r.StoresWeights() && (r.Gaps != nil || r.Args.Edges == Pad)
}

// StoresWeights reports whether the job detects power, by a definition that has weights.
func (r *Recipe) StoresWeights() bool {
	return r.Args.Output.Detected() && r.Args.Definition > FirstDefinition
}

// LevelBlock is how many 2-bit values of one real part share their levels.
const LevelBlock = 512

// FollowsPower reports whether the job gives the 2-bit samples of Input levels that
// follow their power. A Narrowing says so for the samples that it reads.
func (r *Recipe) FollowsPower() bool {
	return (r.StoresWeights() || r.Args.Definition >= faithfulDefinition) && HasFixedLevels(r.Input)
}

// HasFixedLevels reports whether a signal is voltages of 2 bits, in two low states and two high ones.
func HasFixedLevels(m signal.Meta) bool {
	l := m.Coding.Levels
	return m.Kind == signal.Voltage && m.Coding.Bits == 2 && len(l) == 4 && l[0] == -l[3] && l[1] == -l[2] && l[0]*l[0] != l[1]*l[1] && l[0]*l[1] != 0
}

// InputSamples returns the length of the input in the transform's samples.
func (r *Recipe) InputSamples() int64 { return r.samples() }
