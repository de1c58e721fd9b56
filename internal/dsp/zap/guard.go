package zap

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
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
	power    float64 // in stop bands, over the noise's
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
		if power, loudness := carriersIn(powers, c.stops); power > 1 {
			passed, _ := slices.BinarySearch(louder[:], loudness)
			grade, strongest = max(grade, 1+passed), max(strongest, power)
		}
	}
	brief := float64(briefGap)
	if r.DropsFrames() {
		brief = briefUnfiltered
	}
	if strongest <= r.BearableCarrier() {
		return ringing{grade, math.Inf(1), strongest}
	}
	return ringing{grade, brief / (strongest / r.BearableCarrier()), strongest}
}

// carriersIn returns the power and the loudness of what a mean spectrum has in some stop bands. Each rings into
// the bins beside it, so it is compared with their noise, unless its own skirts have raised that above the usual.
func carriersIn(powers []float64, stops []band) (power, loudness float64) {
	n, free := len(powers), []float64{}
	stopped, below := make([][]int, len(stops)), make([]int, len(stops))
	for bin, p := range powers {
		if at := slices.IndexFunc(stops, func(b band) bool { return holds(b, frequencyOf(bin, n), n) }); at < 0 {
			free = append(free, p)
		} else {
			stopped[at], below[at] = append(stopped[at], bin), len(free)
		}
	}
	usual := median(free)
	for i, b := range stops {
		noise, floor := usual, 0.0
		for _, side := range [][]float64{free[max(0, below[i]-leastNeighbours):below[i]], free[below[i]:min(below[i]+leastNeighbours, len(free))]} {
			if len(side) > 0 {
				noise, floor = min(noise, median(side)), max(floor, median(side))
			}
		}
		for _, bin := range stopped[i] {
			u, excess := frequencyOf(bin, n), (powers[bin]-floor)/(noise*float64(n))
			distance := 0.5 + max(0, min(u-b.From, b.To-u)*float64(n))
			power, loudness = power+excess, loudness+excess/(distance*distance)
		}
	}
	return power, loudness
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
func (c *cell) guardsOf(r *recipe.Recipe, rings ringing) []span {
	var blanks []span
	if r.DropsFrames() && r.ZeroesBlanks() { // no filter has taken the carrier out of them
		blanks = c.within(c.blanks)
	}
	return c.besideBreaks(r, r.GuardBlocks(rings.grade), rings.harmless, r.Zap.Times, blanks)
}

// besideBreaks returns the times of a cell that are within so many blocks of an end, a listed time, a gap of over some length, or some others.
func (c *cell) besideBreaks(r *recipe.Recipe, blocks int64, harmless float64, listed, others []span) (guards []span) {
	block := r.Zap.Block
	if blocks == 0 {
		return nil
	}
	near := span{From: c.From - blocks*block, To: c.To + (blocks+1)*block}
	ends, shared := c.gapsNear(near, harmless) // within a gap of one polarisation, the other is good but at the ends
	breaks := slices.Concat(ends, shared, others, recipe.Meeting(listed, near.From, near.To), []span{{From: -1}, {From: r.Input.Samples, To: r.Input.Samples + 1}})
	for _, g := range breaks {
		guards = append(guards, span{From: (max(g.From, 0)/block - blocks) * block, To: (fft.CeilDiv(g.To, block) + blocks) * block})
	}
	return c.within(guards)
}

// guard leaves out the blocks beside the breaks in a cell that has a stop band.
func (w *surveyor) guard(c *cell, why cause, times []span) error {
	r := w.recipe
	guards := c.guardsOf(r, ringing{grade: recipe.LoudestCarrier})
	refuses := r.DropsFrames() && r.RefusesDrowningCarriers()
	if len(guards) > 0 && r.GradesCarriers() || refuses {
		if !r.Args.SK {
			if err := c.load(); err != nil {
				return err
			}
			w.sumBlocks(c, times, w.wholeBlocks(c))
		}
		rings := w.measureRinging(r, c)
		// The spectrum's floor adds a share of the carrier to its noise.
		if refuses && rings.power > 1/(1/recipe.DrowningCarrier+leastBin*float64(r.Zap.Block)) {
			return errs.Invalid.Errorf("a carrier near %.6g MHz has over %.0f times the power of its recorded channel's noise, and dropping frames would leave its rounding in the search: use --zap-by filter", r.Input.ChannelFreq(c.channel), recipe.DrowningCarrier)
		}
		guards = c.guardsOf(r, rings)
	}
	_, gaps := c.gapsNear(c.span, 0)
	if w.count(c, why, without(guards, gaps)); r.DropsFrames() {
		c.guards = guards
	} else {
		c.blanks = append(c.blanks, guards...)
	}
	return nil
}
