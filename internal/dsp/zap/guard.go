package zap

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A carrier that starts or stops at once spreads beyond its stop band, so the blocks beside each such break go too.

// A carrier with the noise's power spreads up to 25 samples' worth of that at a gap, and raises no value by over 5 times the noise. So weaker
// ones need no guard. At a gap of under briefGap samples it spreads less, in proportion, or under briefUnfiltered if frames are dropped.
const briefGap, briefUnfiltered = 64, 24

// ringing says how far a cell's carriers ring.
type ringing struct {
	grade    int     // from 0 for not at all, to recipe.LoudestCarrier
	harmless float64 // the length up to which a gap needs no guard
}

// louder has the loudnesses above which what rings beyond one, two and three blocks is more than that noise. A loudness is the
// power in stop bands over the noise's, with each bin's divided by the square of its distance from the middle of the nearest taper.
var louder = [recipe.LoudestCarrier - 1]float64{20, 800, 130_000}

// guardStop is the stop band of a mark that stands for a guard, if frames are dropped. Unlike a blank it is not set to zero, which would only move the break.
var guardStop = recipe.Passband{Low: 3, High: -3}

// measureRinging finds it from the cell's samples.
func (t *tester) measureRinging(r *recipe.Recipe, c *cell) ringing {
	spectra, grade, strongest := t.meanSpectra(c), 0, 1.0
	if len(spectra) == 0 {
		return ringing{grade: recipe.LoudestCarrier}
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
		if noise := usual * float64(n); stopped-usual*bins > noise {
			passed, _ := slices.BinarySearch(louder[:], (loudness-usual*shares)/noise)
			grade, strongest = max(grade, 1+passed), max(strongest, (stopped-usual*bins)/noise)
		}
	}
	brief := float64(briefGap)
	if r.DropsFrames() {
		brief = briefUnfiltered
	}
	if strongest /= r.BearableCarrier(); strongest <= 1 {
		return ringing{grade, math.Inf(1)}
	}
	return ringing{grade, brief / strongest}
}

// gapsNear returns the ends of those of a cell's gaps that are over some length, and the times near it that are in one in every polarisation.
func (c *cell) gapsNear(near span, over float64) (ends, shared []span) {
	var valid []span
	for _, p := range c.pols {
		gaps := slices.DeleteFunc(slices.Clone(p.gaps), func(g span) bool { return float64(g.To-g.From) <= over })
		valid = append(valid, without([]span{near}, gaps)...)
		for _, g := range gaps {
			ends = append(ends, span{From: g.From, To: g.From + 1}, span{From: g.To - 1, To: g.To})
		}
	}
	return ends, without([]span{near}, recipe.Joined(valid, 0))
}

// guardsOf returns the times of a cell that are near a break in carriers which ring so far.
func (c *cell) guardsOf(r *recipe.Recipe, rings ringing) (guards []span) {
	blocks, block := r.GuardBlocks(rings.grade), r.Zap.Block
	if blocks == 0 {
		return nil
	}
	near := span{From: c.From - blocks*block, To: c.To + (blocks+1)*block}
	ends, shared := c.gapsNear(near, rings.harmless) // within a gap of one polarisation, the other is good but at the ends
	breaks := slices.Concat(ends, shared, recipe.Meeting(r.Zap.Times, near.From, near.To), []span{{From: -1}, {From: r.Input.Samples, To: r.Input.Samples + 1}})
	if r.DropsFrames() && r.ZeroesBlanks() { // no filter has taken the carrier out of them
		breaks = append(breaks, c.within(c.blanks)...)
	}
	for _, g := range breaks {
		guards = append(guards, span{From: (max(g.From, 0)/block - blocks) * block, To: (fft.CeilDiv(g.To, block) + blocks) * block})
	}
	return c.within(guards)
}

// guard leaves out the blocks beside the breaks in a cell that has a stop band.
func (w *surveyor) guard(c *cell, why cause, times []span) error {
	r := w.recipe
	guards := c.guardsOf(r, ringing{grade: recipe.LoudestCarrier})
	if len(guards) > 0 && r.GradesCarriers() {
		if !r.Args.SK {
			if err := c.load(); err != nil {
				return err
			}
			w.sumBlocks(c, times, w.wholeBlocks(c))
		}
		guards = c.guardsOf(r, w.measureRinging(r, c))
	}
	_, gaps := c.gapsNear(c.span, 0)
	if w.count(c, why, without(guards, gaps)); r.DropsFrames() {
		c.guards = guards
	} else {
		c.blanks = append(c.blanks, guards...)
	}
	return nil
}
