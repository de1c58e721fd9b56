package zap

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A carrier that starts or stops at once spreads beyond its stop band, so the blocks beside each such break go too.

// ringingCarrier is the power, over the noise's, up to which a carrier spreads at most three times the noise of one bin of one block.
const ringingCarrier = 0.25

// louder has the loudnesses above which what rings beyond one, two and three blocks is more than that noise. A loudness is the
// power in stop bands over the noise's, with each bin's divided by the square of its distance from the middle of the nearest taper.
var louder = [recipe.LoudestCarrier - 1]float64{20, 800, 130_000}

// guardStop is the stop band of a mark that stands for a guard, if frames are dropped. Unlike a blank it is not set to zero, which would only move the break.
var guardStop = recipe.Passband{Low: 3, High: -3}

// grade says how far a cell's carriers ring: from 0 for not at all, to recipe.LoudestCarrier.
func (t *tester) grade(c *cell) (grade int) {
	spectra := t.meanSpectra(c)
	if len(spectra) == 0 {
		return recipe.LoudestCarrier
	}
	for _, powers := range spectra {
		n, free := len(powers), []float64{}
		var stopped, bins, loudness, shares float64
		for bin, power := range powers {
			u := frequencyOf(bin, n)
			at := slices.IndexFunc(c.stops, func(b band) bool { return holds(b, u, n) })
			if at < 0 {
				free = append(free, power)
				continue
			}
			distance := 0.5 + max(0, min(u-c.stops[at].From, c.stops[at].To-u)*float64(n))
			stopped, bins, loudness, shares = stopped+power, bins+1, loudness+power/(distance*distance), shares+1/(distance*distance)
		}
		usual := median(free)
		if noise := usual * float64(n); stopped-usual*bins > ringingCarrier*noise {
			passed, _ := slices.BinarySearch(louder[:], (loudness-usual*shares)/noise)
			grade = max(grade, 1+passed)
		}
	}
	return grade
}

// breaks returns those that can be within some blocks of a cell, and the times near it that are a gap in every polarisation.
func (c *cell) breaks(r *recipe.Recipe, blocks int64) (breaks, gaps []span) {
	near := []span{{From: c.From - blocks*r.Zap.Block, To: c.To + (blocks+1)*r.Zap.Block}}
	// Within a gap of one polarisation, the other is good but at the edges.
	var valid []span
	for _, p := range c.pols {
		valid = append(valid, without(near, p.gaps)...)
		for _, g := range p.gaps {
			breaks = append(breaks, span{From: g.From, To: g.From + 1}, span{From: g.To - 1, To: g.To})
		}
	}
	gaps = without(near, recipe.Joined(valid, 0))
	breaks = slices.Concat(breaks, gaps, recipe.Meeting(r.Zap.Times, near[0].From, near[0].To), []span{{From: -1}, {From: r.Input.Samples, To: r.Input.Samples + 1}})
	if r.DropsFrames() && r.ZeroesBlanks() { // no filter has taken the carrier out of them
		breaks = append(breaks, c.within(c.blanks)...)
	}
	return breaks, gaps
}

// guardsOf returns the times of a cell that are within so many blocks of a break, and those of them that are no gap.
func (c *cell) guardsOf(r *recipe.Recipe, blocks int64) (guards, cost []span) {
	if blocks == 0 {
		return nil, nil
	}
	breaks, gaps := c.breaks(r, blocks)
	for _, g := range breaks {
		guards = append(guards, span{From: (max(g.From, 0)/r.Zap.Block - blocks) * r.Zap.Block, To: (fft.CeilDiv(g.To, r.Zap.Block) + blocks) * r.Zap.Block})
	}
	guards = c.within(guards)
	return guards, without(guards, gaps)
}

// guard leaves out the blocks beside the breaks in a cell that has a stop band.
func (w *surveyor) guard(c *cell, why cause, times []span) error {
	r := w.recipe
	guards, cost := c.guardsOf(r, r.GuardBlocks(recipe.LoudestCarrier))
	if len(guards) > 0 && r.GradesCarriers() {
		if !r.Args.SK {
			if err := c.load(); err != nil {
				return err
			}
			w.sumBlocks(c, times, w.wholeBlocks(c))
		}
		guards, cost = c.guardsOf(r, r.GuardBlocks(w.grade(c)))
	}
	if w.count(c, why, cost); r.DropsFrames() {
		c.guards = guards
	} else {
		c.blanks = append(c.blanks, guards...)
	}
	return nil
}
