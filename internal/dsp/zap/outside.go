package zap

import (
	"slices"

	"gonum.org/v1/gonum/stat"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// guardFromOutside blanks the blocks beside the breaks in a part of a channel, if a carrier outside that part rings into it there.
func (w *surveyor) guardFromOutside(c *cell) error {
	r := w.recipe
	if !r.GuardsNarrowedBand() || len(c.besideBreaks(r, recipe.LoudestCarrier, 0, r.Zap.Breaks, nil)) == 0 {
		return nil
	}
	if c.samples == nil {
		if err := c.load(); err != nil {
			return err
		}
	}
	var blocks int64
	for pol, p := range c.pols {
		var powers []float64
		var valid float64
		for _, s := range without([]span{c.span}, p.gaps) {
			valid += float64(s.To-s.From) / float64(c.To-c.From)
			for i := (s.From - c.From + r.Zap.Block - 1) / r.Zap.Block; c.From+(i+1)*r.Zap.Block <= s.To; i++ {
				powers = append(powers, w.exactEnergy(w.block(c, pol, int(i)))/float64(r.Zap.Block))
			}
		}
		if slices.Sort(powers); len(powers) > 0 {
			ratio := p.level / powers[len(powers)/2]
			mean := stat.Mean(powers, nil)
			blocks = max(blocks, r.OutsideGuardBlocks(recipe.Outside{OverMedian: ratio, OverMean: p.level / valid / mean, Ringing: w.energyInGaps(c, pol) / mean}))
			if ratio > recipe.OutsideCarrier && r.RefusesDrowningCarriers() && !c.dropped { // wild samples count in the level
				return errs.Invalid.Errorf("the channel that --band takes a part of has over %g times that part's power, so what leaks in would take the search past its tolerance: search whole channels, and leave the carrier out with --zap-band", recipe.OutsideCarrier)
			}
		}
	}
	guards := c.besideBreaks(r, blocks, 0, r.Zap.Breaks, nil)
	_, gaps := c.gapsNear(c.span, 0)
	c.blanks = append(c.blanks, guards...)
	w.count(c, listed, without(guards, gaps))
	return nil
}

// energyInGaps returns the mean energy within an end of a polarisation's gaps in a cell, or 0 if it has none.
func (w *surveyor) energyInGaps(c *cell, pol int) (energy float64) {
	gaps := c.within(c.pols[pol].gaps)
	for _, g := range gaps {
		head := min(g.From+recipe.RingingSamples, g.To)
		for _, end := range []span{{From: g.From, To: head}, {From: max(head, g.To-recipe.RingingSamples), To: g.To}} {
			energy += w.exactEnergy(w.samplesAt(c, pol, end.From-c.From)[:w.coding.Bytes(end.To-end.From)]) / float64(2*len(gaps))
		}
	}
	return energy
}
