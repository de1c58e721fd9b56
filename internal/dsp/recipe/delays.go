package recipe

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Delays are the least and the greatest by which a response delays a signal, in the transform's samples, which repeat.
// In each of its streams, all but 1% of an impulse's energy comes between them.
type Delays struct {
	Least int64 `json:"least"`
	Most  int64 `json:"most"`
}

// hides reports whether a delay is too slight to move a swept gap's weights. However fine the channels, its edges are blurred over the root of the sweep.
func (s *Chirps) hides(delay int64) bool {
	const slight = 0.1
	return s != nil && float64(delay) <= slight*math.Sqrt(float64(s.longestSweep()))
}

// DelaysGaps reports whether the job makes voltages whose gaps a response can move. It must then have Args.Delays before it stores any.
func (r *Recipe) DelaysGaps() bool {
	return r.mayMoveSamples() && r.Gaps != nil && r.Results[0].Meta.Kind == signal.Voltage && r.Args.Definition >= strictDefinition
}

// NeedsDelays reports whether the job must have SetDelays called: if it DelaysGaps, or weighs padded ends that a response can move.
func (r *Recipe) NeedsDelays() bool {
	return r.DelaysGaps() || r.mayMoveGaps() && r.Args.Edges == Pad && r.Length > r.samples() && r.Args.Definition >= strictDefinition
}

// SetDelays gives the recipe its response's, and refuses those that would spoil the weights of detected power.
func (r *Recipe) SetDelays(d Delays) error {
	r.Args.Delays = &d
	for i := range r.Results {
		if !r.DelaysGaps() && d != (Delays{}) && !r.Results[i].Chirps.hides(max(-d.Least, d.Most)) {
			return errs.Invalid.Errorf("the response delays the signal by %d to %d samples, which moves its padded ends, so the weights of a %s can't be known: use --edges trim or wrap", d.Least, d.Most, r.Args.Output)
		}
	}
	return nil
}

// GapDelays returns those by which the job moves its gaps.
func (r *Recipe) GapDelays() Delays {
	if !r.DelaysGaps() || r.Args.Delays == nil {
		return Delays{}
	}
	return *r.Args.Delays
}

// KeepsSweeps reports whether those are too slight to matter beside the sweep of a result's gaps.
func (r *Recipe) KeepsSweeps(result *Result) bool {
	d, sweeps := r.GapDelays(), result.Sweeps
	if sweeps == nil {
		sweeps = result.Chirps
	}
	return d == Delays{} || sweeps.hides(max(-d.Least, d.Most))
}

// MovesGaps reports whether a filter by some arguments puts its result's gaps where its response has moved them.
func (a Args) MovesGaps() bool { return a.Definition >= strictDefinition }
