package subbands

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// group is some neighbouring channels, which share their tasks.
type group struct {
	channel, channels int
	// Tasks are cut by the time of the middle channel, so that all results can share a split.
	origin        int64 // that time at the first result's sample 0
	before, after int64 // how much earlier or later any channel can be than the middle one
	from, to      int64 // the middle channel's times that any result needs
}

// grouping deals all the channels into groups.
type grouping struct {
	groups []group
	span   int64 // the longest to - from
	spread int64 // the greatest before + after
	drift  int64 // the most by which results differ in one channel's lag
	// The times that each group needs, with its sweep, begin and end with at least so much padding.
	padding [2]padding
}

// padding is a run of zeros that covers one end of some times.
type padding struct{ within, beyond int64 }

// middle returns the time of a result's sample 0 in a group's middle channel. Of
// its repeats, that is the one nearest to the first result's.
func (j *job) middle(g *group, result int) int64 {
	origin := j.Results[result].First + j.Results[result].Chirps.Shift(g.channel+g.channels/2)
	return origin - floorTo(origin-g.origin+j.Length/2, j.Length)
}

func (j *job) group(channels int) *grouping {
	type key int
	return recipe.Derived(j.Recipe, key(channels), func() *grouping { return j.newGrouping(channels) })
}

func (j *job) newGrouping(channels int) *grouping {
	count := int(fft.CeilDiv(int64(j.Input.NChan), int64(channels)))
	all := &grouping{groups: make([]group, count)}
	for i := range all.groups {
		g := &all.groups[i]
		g.channel, g.channels = i*channels, min(channels, j.Input.NChan-i*channels)
		g.origin, g.from, g.to = j.Results[0].First+j.Results[0].Chirps.Shift(g.channel+g.channels/2), math.MaxInt64, math.MinInt64
	}
	least, most := slices.Repeat([]int64{math.MaxInt64}, j.Input.NChan), slices.Repeat([]int64{math.MinInt64}, j.Input.NChan)
	for r := range j.Results {
		for i := range all.groups {
			g, result := &all.groups[i], &j.Results[r]
			origin, shift := j.middle(g, r), result.Chirps.Shift(g.channel+g.channels/2)
			g.from, g.to = min(g.from, origin), max(g.to, origin+result.Samples)
			for channel := g.channel; channel < g.channel+g.channels; channel++ {
				lag := result.Chirps.Shift(channel) - shift
				least[channel], most[channel] = min(least[channel], lag), max(most[channel], lag)
			}
		}
	}
	for i := range all.groups {
		g := &all.groups[i]
		for channel := g.channel; channel < g.channel+g.channels; channel++ {
			g.before, g.after, all.drift = max(g.before, -least[channel]), max(g.after, most[channel]), max(all.drift, most[channel]-least[channel])
		}
		all.span, all.spread = max(all.span, g.to-g.from), max(all.spread, g.before+g.after)
	}
	all.padding = [2]padding{{j.Length, j.Length}, {j.Length, j.Length}}
	for i := range all.groups {
		for end, time := range [2]int64{all.groups[i].from - j.head, all.groups[i].from + all.span + j.tail} {
			at := time - floorTo(time, j.Length)
			zeros := [2]int64{j.Length - at, at - fft.CeilDiv(j.Input.Samples, j.recorded)} // after it, and before it
			if zeros[1] < 0 {
				zeros = [2]int64{}
			}
			all.padding[end] = padding{min(all.padding[end].within, zeros[end]), min(all.padding[end].beyond, zeros[1-end])}
		}
	}
	return all
}

// origin returns the time of a result's sample 0 in a channel.
func (j *job) origin(g *group, result, channel int) int64 {
	chirps := j.Results[result].Chirps
	return j.middle(g, result) + chirps.Shift(channel) - chirps.Shift(g.channel+g.channels/2)
}
