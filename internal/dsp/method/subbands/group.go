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
	// origins has, for each result, the time of sample 0 in the middle channel.
	// Tasks are cut by that time, so that all results can share a split.
	origins       []int64
	before, after int64 // how much earlier or later any channel can be than that
	from, to      int64 // the middle channel's times that any result needs
}

// grouping deals all the channels into groups.
type grouping struct {
	groups []group
	span   int64 // the longest to - from
	spread int64 // the greatest before + after
	drift  int64 // the most by which results differ in one channel's lag
}

// lag returns how much later a channel is than the middle one of its group.
func (j *job) lag(g *group, result, channel int) int64 {
	chirps := j.Results[result].Chirps
	return chirps[channel].Shift - chirps[g.channel+g.channels/2].Shift
}

func (j *job) group(channels int) *grouping {
	type key int
	return recipe.Derived(j.Recipe, key(channels), func() *grouping { return j.newGrouping(channels) })
}

func (j *job) newGrouping(channels int) *grouping {
	count := int(fft.CeilDiv(int64(j.Input.NChan), int64(channels)))
	all, origins := &grouping{groups: make([]group, count)}, make([]int64, count*len(j.Results))
	for i := range all.groups {
		g := &all.groups[i]
		g.channel, g.channels = i*channels, min(channels, j.Input.NChan-i*channels)
		g.origins, g.from, g.to = origins[i*len(j.Results):][:len(j.Results)], math.MaxInt64, math.MinInt64
	}
	// Each result's chirps are walked in order, since those of many DMs do not fit in cache.
	least, most := slices.Repeat([]int64{math.MaxInt64}, j.Input.NChan), slices.Repeat([]int64{math.MinInt64}, j.Input.NChan)
	for r := range j.Results {
		for i := range all.groups {
			g, result := &all.groups[i], &j.Results[r]
			g.origins[r] = result.First + result.Chirps[g.channel+g.channels/2].Shift
			g.origins[r] -= floorTo(g.origins[r]-g.origins[0]+j.Length/2, j.Length) // the repeat nearest to the first result's
			g.from, g.to = min(g.from, g.origins[r]), max(g.to, g.origins[r]+result.Samples)
			for channel := g.channel; channel < g.channel+g.channels; channel++ {
				lag := j.lag(g, r, channel)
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
	return all
}

// origin returns the time of a result's sample 0 in a channel.
func (j *job) origin(g *group, result, channel int) int64 {
	return g.origins[result] + j.lag(g, result, channel)
}
