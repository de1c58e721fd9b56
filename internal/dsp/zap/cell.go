package zap

import (
	"slices"
	"sort"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A cell is some time of one channel.
type cell struct {
	span
	channel int
	samples []byte       // of each polarisation in turn
	load    func() error // sets the samples, which only --sk always needs
	pols    []polarisation
	sweep   recipe.Chirp // of its swept gaps
	dropped bool         // it has dropouts

	// These are what judge finds. The blanks may reach beyond the cell. They leave
	// out the listed times, which every channel has and so are not kept as marks.
	blanks  []span
	guards  []span // if frames are dropped; otherwise they are blanks
	stops   []band
	found   []band      // the stops that hold no listed band
	spectra [][]float64 // see meanSpectra
	// counted is the times that are reported as left out, in order and apart. It has no gap that a blank only happens to cover.
	counted []span
}

// polarisation is one of a cell's.
type polarisation struct {
	gaps, swept []span  // in the cell or near it, each in order and apart
	level       float64 // see Narrowed; 0 for a whole channel

	// The tests set the rest.
	powers []float64 // by block
	clean  []int     // blocks
	absent []span    // the gaps, and the blocks that hold nothing
}

// takeGaps sorts out the cell's own among some gaps, and adds its dropouts. Those that are not swept matter only if they are near.
func (c *cell) takeGaps(gaps []signal.Gap, dropouts []span, near signal.Box) {
	c.dropped = len(dropouts) > 0
	for pol := range c.pols {
		p := &c.pols[pol]
		for _, g := range signal.ClipGaps(nil, gaps, signal.Box{Stream: c.channel*len(c.pols) + pol, Streams: 1, From: -signal.Far, To: signal.Far}) {
			if g.Swept {
				p.swept = append(p.swept, span{From: g.From, To: g.To})
			} else if g, ok := g.Clip(near); ok {
				p.gaps = append(p.gaps, span{From: g.From, To: g.To})
			}
		}
		p.gaps, p.swept = recipe.Joined(append(p.gaps, dropouts...), 0), recipe.Joined(p.swept, 0)
	}
}

// band is the frequencies from From to To, in cycles a recorded sample.
type band = recipe.Range[float64]

// addNotches adds the cell's notches to those before it, or lengthens the last if they are the same.
func (c *cell) addNotches(before []mark) []mark {
	at := sort.Search(len(before), func(i int) bool { return before[i].To == c.From })
	if last := before[at:]; slices.EqualFunc(last, c.stops, func(m mark, b band) bool { return m.Stop.Low == b.From && m.Stop.High == b.To }) {
		for i := range last {
			last[i].To = c.To
		}
		return before
	}
	for _, b := range c.stops {
		before = append(before, mark{Channel: c.channel, From: c.From, To: c.To, Stop: recipe.Passband{Low: b.From, High: b.To}})
	}
	return before
}

// without returns the parts of some times that are in none of some others. Both are in order and apart.
func without(times, others []span) (rest []span) {
	for _, s := range times {
		for len(others) > 0 && others[0].To <= s.From {
			others = others[1:]
		}
		for i := 0; i < len(others) && others[i].From < s.To; i++ {
			if s.From < others[i].From {
				rest = append(rest, span{From: s.From, To: others[i].From})
			}
			s.From = others[i].To
		}
		if s.From < s.To {
			rest = append(rest, s)
		}
	}
	return rest
}

// within returns the parts of some times that lie in the cell, in order and apart.
func (c *cell) within(times []span) (parts []span) {
	for _, s := range times {
		if s.From, s.To = max(s.From, c.From), min(s.To, c.To); s.From < s.To {
			parts = append(parts, s)
		}
	}
	return recipe.Joined(parts, 0)
}

// cost returns how many samples the counted times take from a result, if each spreads by so many.
func (c *cell) cost(spread int64) (samples float64) {
	end := c.From
	for _, b := range c.counted {
		from := max(end, b.From-spread/2)
		end = min(b.To+spread/2, c.To)
		samples += float64(end - from)
	}
	return samples
}

// count enters some more times in the tally, under a cause.
func (w *surveyor) count(c *cell, why cause, times []span) {
	if len(times) == 0 {
		return
	}
	before := *c
	c.counted = c.within(slices.Concat(c.counted, times))
	for i, spread := range w.spreads {
		w.tally.shares[i][why] += float32(c.cost(spread) - before.cost(spread))
	}
}

// blank leaves out some times, and counts them.
func (w *surveyor) blank(c *cell, why cause, times []span) {
	c.blanks = append(c.blanks, times...)
	w.count(c, why, times)
}

// judge finds a cell's blanks and stop bands, and enters them in the tally.
func (w *surveyor) judge(c *cell) (err error) {
	r, block := w.recipe, w.recipe.Zap.Block
	bands, whole := r.ListedBands(c.channel)
	if whole {
		w.blank(c, listed, []span{c.span})
		return nil
	}
	times := recipe.Meeting(r.Zap.Times, c.From-block, c.To+2*block)
	w.count(c, listed, times)
	var found verdict
	if r.Args.SK {
		if found, err = w.test(c, times, r.Zap.Margin); err != nil {
			return err
		}
		w.blank(c, impulses, found.impulses)
		for _, p := range c.pols {
			// What little a gap leaves of a cell could hold a carrier at full strength.
			if len(p.clean) < recipe.LeastBlocks && r.Cells() > 1 {
				w.blank(c, impulses, without([]span{c.span}, p.absent))
			}
		}
	}

	if c.stops = stopBands(slices.Concat(bands, found.steady, found.bursts), r); len(c.stops) > 0 {
		c.found = unlisted(c.stops, bands, r)
	}
	var all []band
	var before float64
	for _, some := range []struct {
		why   cause
		bands []band
	}{{listed, bands}, {steady, found.steady}, {bursts, found.bursts}} {
		if len(some.bands) == 0 {
			continue
		}
		if all == nil {
			if err := w.guard(c, some.why, times); err != nil {
				return err
			}
		}
		all = append(all, some.bands...)
		lost := bandShare(r, stopBands(all, r))
		for i, spread := range w.spreads {
			w.tally.shares[i][some.why] += float32((lost - before) * (float64(c.To-c.From) - c.cost(spread)))
		}
		before = lost
	}
	w.tally.addFleeting(r, c, found)
	return w.guardFromOutside(c)
}

// stopBands returns some bands with their aliases and, for real samples, their mirror images.
// Those whose tapers would meet are joined.
func stopBands(bands []band, r *recipe.Recipe) (all []band) {
	for _, b := range bands {
		for _, alias := range []float64{-1, 0, 1} {
			if all = append(all, band{From: alias + b.From, To: alias + b.To}); !r.Input.Coding.Complex {
				all = append(all, band{From: alias - b.To, To: alias - b.From})
			}
		}
	}
	taper := 1 / float64(r.Zap.Block)
	return slices.DeleteFunc(recipe.Joined(all, 2.001*taper), func(b band) bool { return b.To+taper <= -0.5 || b.From-taper >= 0.5 })
}
