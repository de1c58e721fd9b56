package recipe

import (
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

// SetGaps tells the recipe that the stored signal has gaps, and how to find them.
func (r *Recipe) SetGaps(gaps signal.GapReader) (err error) {
	if r.Response != nil && r.Response.Coding.Complex && r.StoresWeights() {
		return errs.Invalid.Errorf("the signal has gaps or parts to leave out, and a complex response can move them in time, so the weights of a %s can't be known: give a real response, with any dispersion as --dm", r.Args.Output)
	}
	r.remembering() // afresh
	if r.Gaps = gaps; r.View != nil {
		r.Gaps = r.View.Gaps(gaps)
	}
	for i := range r.Results {
		result := &r.Results[i]
		if sweeps(r.Input) {
			result.sweep = &dedispersion{input: &r.Input, rate: r.rate(), want: *result.Meta.Dedispersed}
			if result.Sweeps, err = result.sweep.chirps(result.group()); err != nil {
				return err
			}
		}
		if head, tail := result.Reach(); r.Args.Edges == Wrap && head+tail > maxLaps*r.Length {
			return errs.Invalid.Errorf("the signal has gaps or parts to leave out, and a sweep of %d samples wraps around it more than %d times: use a longer recording, a smaller DM, or a reference in the band", head+tail, maxLaps)
		}
	}
	return nil
}

// sweeps reports whether a signal's swept gaps move with frequency within its channels.
func sweeps(m signal.Meta) bool {
	return m.Dedispersed != nil && !m.FromDetected() && m.Coding.Complex && positive(m.FreqMHz) && m.BWMHz != 0
}

// Sweeps returns, for each channel, the chirp of all the dispersion that has been
// removed from a signal. Its swept gaps follow them. It is nil if they don't apply.
func Sweeps(m signal.Meta) ([]Chirp, error) {
	if !sweeps(m) {
		return nil, nil
	}
	return (&dedispersion{input: &m, rate: m.Rate, want: *m.Dedispersed}).chirps(1)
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
	c := r.Input.Coding
	return r.StoresWeights() && c.Bits == 2 && len(c.Levels) == 4 &&
		c.Levels[0] == -c.Levels[3] && c.Levels[1] == -c.Levels[2] && c.Levels[0]*c.Levels[0] != c.Levels[1]*c.Levels[1] && c.Levels[0]*c.Levels[1] != 0
}

// InputSamples returns the length of the input in the transform's samples.
func (r *Recipe) InputSamples() int64 { return r.samples() }
