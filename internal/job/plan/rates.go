package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

const (
	// A node's rate within this factor of the typical one is taken for noise.
	// Believing it would send every job to the same nodes.
	rateNoise = 1.5
	// fairTrial is the recent work, in core-seconds, at which a node's own rates
	// are half believed. Its first tasks are slowed by cold memory, and a node
	// that was left out because of them would never show better.
	fairTrial = 1
)

func rateFields(r *load.Rates) [5]*float64 {
	return [...]*float64{&r.Compute, &r.Handle, &r.Wire, &r.Read, &r.Write}
}

// medianRates returns the medians of the rates that nodes have learnt. effort
// has, by name, how much longer a stage's arithmetic takes than Compute implies.
func medianRates(reports []load.Report) (typical load.Rates, effort map[string]float64) {
	typical = load.Prior()
	for k, rate := range rateFields(&typical) {
		*rate = cmp.Or(learnt(reports, func(p *load.Report) float64 { return *rateFields(&p.Rates)[k] }), *rate)
	}
	// Carried may rightly be 0, so it counts from every node that has learnt a Handle.
	if inside := learnt(reports, func(p *load.Report) float64 { return min(p.Rates.Handle, 1-p.Rates.Carried) }); inside > 0 {
		typical.Carried = 1 - inside
	}
	effort = map[string]float64{}
	for i := range reports {
		for name, speed := range reports[i].Stages {
			if speed > 0 && effort[name] == 0 {
				effort[name] = typical.Compute / learnt(reports, func(p *load.Report) float64 { return p.Stages[name] })
			}
		}
	}
	return typical, effort
}

// usualLink returns the capacity of a usual node's link, given the median rate of fetches. That is only a
// lower bound. But one end of each transfer is its limit, so half of all traffic shows a real capacity:
// six holders' links, say, though they fed a hundred idle ones. So the upper quartile by traffic counts
// too, though only up to the prior, since a few nodes may really have better links than the rest.
func usualLink(reports []load.Report, median float64) float64 {
	rates, quarter := make([]float64, len(reports)), 0.0
	for i := range reports {
		rates[i], quarter = reports[i].Reached, quarter+reports[i].Reached/4
	}
	slices.Sort(rates)
	for _, rate := range slices.Backward(rates) {
		if quarter -= rate; quarter < 0 {
			return max(median, min(rate, load.Prior().Wire))
		}
	}
	return median
}

// learnt returns the median of a rate, weighted by evidence, or 0 if no node has it.
func learnt(reports []load.Report, of func(*load.Report) float64) float64 {
	type vote struct{ rate, weight float64 }
	var votes []vote
	half := 0.0
	for i := range reports {
		if rate := of(&reports[i]); rate > 0 {
			weight := 0.01 + evidence(&reports[i])
			votes, half = append(votes, vote{rate, weight}), half+weight/2
		}
	}
	slices.SortFunc(votes, func(a, b vote) int { return cmp.Compare(a.rate, b.rate) })
	for _, v := range votes {
		if half -= v.weight; half < 0 {
			return v.rate
		}
	}
	return 0
}

// evidence is how far a node's own rates are believed, from 0 to 1.
func evidence(p *load.Report) float64 { return p.Worked / (p.Worked + fairTrial) }

// believedRates returns the median rates, but for those in which the node has shown
// that it differs. Its link is a usual one, unless it has reached more, or less than the others'.
func believedRates(p *load.Report, median load.Rates, usualLink float64) load.Rates {
	rates, own := median, rateFields(&p.Rates)
	for k, rate := range rateFields(&rates) {
		if *own[k] <= 0 {
			continue
		}
		if factor := math.Pow(*own[k] / *rate, evidence(p)); factor > rateNoise || factor < 1/rateNoise {
			*rate *= factor
		}
	}
	rates.Wire = max(rates.Wire, p.Reached, usualLink*min(1, rates.Wire/median.Wire))
	return rates
}

// arithmetic returns a stage's seconds on a core whose Compute rate is 1.
func (c *cluster) arithmetic(st *flow.Stage) float64 {
	return st.Seconds * cmp.Or(c.effort[st.Name], 1)
}
