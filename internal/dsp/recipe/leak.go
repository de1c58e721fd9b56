package recipe

import (
	"math"
	"slices"
)

// A weight takes each frequency to arrive at one instant, but a channel's response is blurred in time. So power
// leaks into a gap's edge from the valid data beside it. Over many edges that cancels, unless they fall on the same
// values every time: as gaps do that recur at a fold's period, or one gap does in all of a filterbank's channels.
//
// A value's leak estimates what is left, in frames, from how its weight would change if the edges of all gaps were smeared.
// A value with too much is stored as 0, with no weight: see journal/bugs/periodic-gaps-made-a-pulse.md.
const (
	// toleratedLeak is the most that is allowed, in units of a value's noise.
	toleratedLeak = 1.5
	// toleratedBandLeak is the most in units of the noise of all the channels that one edge meets at once.
	toleratedBandLeak = 4
	// sparseShare is the share of its frames under which a profile's bin feels even the faint leak from distant data.
	sparseShare = 0.01
)

// Probe is one term of a leak: Share times the absolute change in a value's valid frames if every edge of a gap is either
// smeared evenly over Spread samples on each side, or else moved by Shift samples and drawn out by Stretch on each side.
type Probe struct {
	Spread, Shift, Stretch, Share float64
	Swept                         bool // it is of the input's swept gaps, and not of the others
	Far                           bool // it counts only for a value that IsSparse
}

// Reach returns how far the probe takes an edge.
func (p Probe) Reach() float64 { return p.Spread + math.Abs(p.Shift) + p.Stretch }

// ChecksLeaks reports whether the leak of the job's values is limited. A search has its own rules beside gaps.
func (r *Recipe) ChecksLeaks() bool {
	return r.Weighted() && r.Args.Definition >= faithfulDefinition && !r.FeedsSearch()
}

// Probes returns the terms of the leak in a channel of a result, with those that are Far only if asked.
func (r *Recipe) Probes(result *Result, channel int, far bool) []Probe {
	d := result.Detection
	input, fine := channel/d.Frame*d.Group+d.Group/2, channel%d.Frame
	probes := r.probes(d, fine, result.ChirpOf(input, fine), false)
	if result.Sweeps != nil {
		probes = append(probes, r.probes(d, fine, result.SweepOf(input, fine), true)...)
	}
	return slices.DeleteFunc(probes, func(p Probe) bool { return p.Far && !far })
}

// probes returns those of the gaps that one chirp sweeps. Their spreads grow, and their shares follow the tails of the channel's response.
func (r *Recipe) probes(d *Detection, fine int, chirp Chirp, swept bool) (probes []Probe) {
	const (
		ratio     = 4    // of one spread to the last
		tail      = 0.6  // times a frame over a spread, for a band with sharp edges
		sharpRing = 128  // samples, beyond which that tail is faint
		faint     = 0.01 // what is left of it where a window's tapers have cut it off
	)
	frame, band := float64(d.Frame), d.Passband(fine)
	sweep := math.Abs(chirp.Lag(band.High) - chirp.Lag(band.Low))
	notches := r.Zap != nil && !r.DropsFrames() && (r.Args.SK || len(r.Zap.Bands) > 0)
	if d.Frame == 1 && sweep == 0 && chirp.Delay == 0 && !notches && !r.Halved() && r.Response == nil && (r.View == nil || r.View.Narrowing == nil) {
		return nil // nothing moves power from one sample to another
	}
	// Beyond a frame, the blur is that of the chirp's Fresnel zone, and of the window's tapers, which the sweep draws out.
	squared, rings := sweep*frame, float64(sharpRing)
	if d.Frame > 1 {
		squared, rings = squared+sweep*sweep/100, RingingFrames*frame
		if w := d.Window(fine); w.Passband != band { // an outer window is narrower than its weights have it
			moved := sweep * frame * min(w.LowTaper, w.HighTaper) / 2
			probes, rings = []Probe{{Shift: moved, Share: 0.5, Swept: swept}, {Shift: -moved, Share: 0.5, Swept: swept}}, max(rings, sharpRing)
		}
	}
	if notches {
		rings = max(rings, float64(r.Zap.Block))
	}
	blur := math.Sqrt(frame*frame + squared)
	near := max(rings, 2*blur)
	far := near
	if d.Fold != nil {
		turn := d.Fold.Period * frame
		far = max(near, min(turn, float64(r.Length))/2)
		// A smear changes nothing at a ramp's very corner, nor where two corners fold onto each other or opposite. The true leak does.
		stretch := Probe{Stretch: min(blur, turn) / 4, Share: 0.5, Swept: swept}
		if sweep > turn/5 && math.Abs(math.Remainder(sweep, turn/2)) < blur/2 {
			stretch.Share = 1.5
		}
		probes = append(probes, stretch)
	}
	for spread := blur; spread < ratio*far; spread *= ratio {
		p := Probe{Spread: spread, Share: min(1, tail*frame/spread+squared/(spread*spread)), Swept: swept, Far: spread >= ratio*near}
		if p.Far && d.Frame > 1 {
			p.Share *= faint
		}
		probes = append(probes, p)
	}
	return append(probes, r.echoProbes(d, swept)...)
}

// IsSparse reports whether a value with so many valid frames, summed over its input channels, is a profile's and has lost nearly all.
func (d *Detection) IsSparse(frames float64) bool {
	return d.Fold != nil && frames < sparseShare*float64(d.Fold.Subint)*float64(d.Group)/float64(d.Fold.Bins)
}

// LeakLimit returns a function that gives the most that a value of a channel may have, from its valid frames.
func (r *Recipe) LeakLimit(result *Result, channel int) func(frames float64) float64 {
	d := result.Detection
	// A value has a run of consecutive frames, and an edge comes so many apart in neighbouring channels.
	run, apart := float64(d.Average), r.sweepSamples(result, channel)/float64(d.Group)
	if d.Fold != nil {
		run, apart = d.Fold.Period/float64(d.Fold.Bins), math.Abs(math.Remainder(apart, d.Fold.Period))
	}
	together := min(float64(result.Meta.NChan), 1+run/apart)
	deviations := min(toleratedLeak, toleratedBandLeak/math.Sqrt(together))
	return func(frames float64) float64 { return deviations * min(frames, math.Sqrt(frames)) }
}
