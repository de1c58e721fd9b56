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
	// Echoes are those of its real streams. If the job detects, they are not among the delays, and add to each value's leak instead.
	Echoes []Echo `json:"echoes,omitempty"`
	// Floor is the greatest share of the energy, in any part of a real stream, that is spread evenly over all delays. Lost is then ShareInGaps.
	Floor float64 `json:"floor,omitempty"`
	Lost  float64 `json:"lost,omitempty"`
}

// None reports whether nothing is delayed.
func (d Delays) None() bool { return d.Least == 0 && d.Most == 0 }

// Echo is a Share of an impulse's energy that comes from Least to Most samples after it. As much comes that long before it.
type Echo struct {
	Least int64   `json:"least"`
	Most  int64   `json:"most"`
	Share float64 `json:"share"`
}

// HasEchoes reports whether the job allows for the echoes of a real response.
func (r *Recipe) HasEchoes() bool {
	return r.Response != nil && r.Input.Kind == signal.Voltage && r.Args.Definition >= faithfulDefinition
}

// echoProbes returns the terms that echoes add to a leak. Those within a frame are part of its blur.
func (r *Recipe) echoProbes(d *Detection, swept bool) (probes []Probe) {
	if whole, _ := r.Whole(); !whole.HasEchoes() || r.Args.Delays == nil {
		return nil
	}
	for _, e := range r.Args.Delays.Echoes {
		if shift, stretch := float64(e.Most+e.Least)/2, float64(e.Most-e.Least)/2; e.Most > int64(d.Frame) && d.follows(e) {
			probes = append(probes, Probe{Shift: shift, Stretch: stretch, Share: e.Share, Swept: swept}, Probe{Shift: -shift, Stretch: stretch, Share: e.Share, Swept: swept})
		}
	}
	return probes
}

// follows reports whether an echo passes so few values that each can be probed for every gap.
func (d *Detection) follows(e Echo) bool {
	const mostValues = 1 << 13
	run := float64(d.Average)
	if d.Fold != nil {
		run = max(1, d.Fold.Period/float64(d.Fold.Bins))
	}
	return float64(e.Least) <= mostValues*run*float64(d.Frame)
}

// checkEchoes refuses those that a result's leak can't follow.
func (r *Recipe) checkEchoes(d *Detection) error {
	const harmless = 0.005 // of the power
	for _, e := range r.Args.Delays.Echoes {
		switch {
		case e.Share < harmless:
		case !d.follows(e):
			return errs.Invalid.Errorf("the response has echoes at %d samples, too far from a gap or a padded end for the weights of this %s to follow: filter to voltages, and then detect those", e.Least, r.Args.Output)
		case r.DropsFrames() && e.Least > RingingFrames*int64(d.Frame):
			return errs.Invalid.Errorf("the response has echoes at %d samples, beyond the frames that would be dropped: use --zap-by filter", e.Least)
		}
	}
	return nil
}

// hides reports whether a delay is too slight to move a swept gap's weights. However fine the channels, its edges are blurred over the root of the sweep.
func (s *Chirps) hides(delay int64) bool {
	const slight = 0.1
	return s != nil && float64(delay) <= slight*math.Sqrt(float64(s.longestSweep()))
}

// DelaysGaps reports whether the job makes voltages whose gaps a response can move. It must then have Args.Delays before it stores any.
func (r *Recipe) DelaysGaps() bool {
	return (r.mayMoveSamples() || r.HasEchoes()) && r.Gaps != nil && r.Results[0].Meta.Kind == signal.Voltage && r.Args.Definition >= strictDefinition
}

// NeedsDelays reports whether the job must have SetDelays called: if it DelaysGaps, or weighs gaps or padded ends that a response can move or echo.
func (r *Recipe) NeedsDelays() bool {
	return r.DelaysGaps() || r.HasEchoes() && r.ChecksLeaks() || r.mayMoveGaps() && r.Args.Edges == Pad && r.Length > r.samples() && r.Args.Definition >= strictDefinition
}

// SetDelays gives the recipe its response's, and refuses those that would spoil the weights of detected power.
func (r *Recipe) SetDelays(d Delays) error {
	r.Args.Delays = &d
	r.remembering() // afresh
	if err := r.CheckFloor(0); err != nil {
		return err
	}
	for i := range r.Results {
		if detection := r.Results[i].Detection; detection != nil {
			if err := r.checkEchoes(detection); err != nil {
				return err
			}
		}
		if !r.DelaysGaps() && !d.None() && !r.Results[i].Chirps.hides(max(-d.Least, d.Most)) {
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
	return d.None() || sweeps.hides(max(-d.Least, d.Most))
}

// MovesGaps reports whether a filter by some arguments puts its result's gaps where its response has moved them.
func (a Args) MovesGaps() bool { return a.Definition >= strictDefinition }
