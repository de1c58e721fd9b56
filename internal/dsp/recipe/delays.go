package recipe

import "github.com/kestrel-ridge/chirpdb/internal/base/signal"

// Delays are the least and the greatest by which a response delays a signal, in the transform's samples, which repeat.
// In each of its streams, all but 1% of an impulse's energy comes between them.
type Delays struct {
	Least int64 `json:"least"`
	Most  int64 `json:"most"`
}

// slightDelay is the share of a channel's sweep up to which a delay leaves a swept gap as it is.
const slightDelay = 0.01

// DelaysGaps reports whether the job makes voltages whose gaps a response can move. It must then have Args.Delays before it stores any.
func (r *Recipe) DelaysGaps() bool {
	return r.mayMoveSamples() && r.Gaps != nil && r.Results[0].Meta.Kind == signal.Voltage && r.Args.Definition >= strictDefinition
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
	return d == Delays{} || sweeps != nil && float64(max(-d.Least, d.Most)) <= slightDelay*float64(sweeps.longestSweep())
}

// MovesGaps reports whether a filter by some arguments puts its result's gaps where its response has moved them.
func (a Args) MovesGaps() bool { return a.Definition >= strictDefinition }
