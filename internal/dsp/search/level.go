package search

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/pulse"
)

// A task of the level stage cuts its stretch into slabs. For each slab in turn it keeps a tile
// with the levels of each group of channels, and then one with the sums over all channels.
const slabSamples = 2048

// levelTask returns the task that makes the levels of a stretch at a coherent DM.
func (p *program) levelTask(stretch, coherent int) flow.Task {
	return flow.Task{Stage: p.levelStage, Index: stretch*p.coherentDMs() + coherent}
}

// baselineCells returns the cells [first, end) on which a stretch's levels depend: its own, and their neighbours.
func (p *program) baselineCells(stretch int) (first, end int64) {
	first, end = p.cellsOver(p.stretch(stretch))
	return max(0, first-1), min(end+1, p.Cells())
}

// baselineStretches returns the stretches [first, end) that have parts of those cells.
func (p *program) baselineStretches(stretch int) (first, end int) {
	firstCell, endCell := p.baselineCells(stretch)
	from, _ := p.CellSamples(firstCell)
	_, to := p.CellSamples(endCell - 1)
	return p.stretchesOver(from, to)
}

// levelNeeds gives one range, which also spans the other coherent DMs. Their power is made at the same time.
func (p *program) levelNeeds(task int) []flow.Need {
	first, end := p.baselineStretches(task / p.coherentDMs())
	coherent := task % p.coherentDMs()
	return []flow.Need{{Stage: p.powerStage, From: p.powerTask(first, coherent, 0).Index, To: p.powerTask(end-1, coherent+1, 0).Index}}
}

func (p *program) describeLevel() flow.Stage {
	reach, channels := p.longestStretch()+5*p.Cell, int64(p.channels())
	samples, moments := p.keptBytes()
	s := flow.Stage{Name: "level", Tasks: p.regions.TimeCuts * p.coherentDMs(), FetchBytes: 4 * p.allSamples(), KeepBytes: (2*channels + 4) * (p.allSamples() / channels)}
	s.Seconds = secondsPerByte * float64(s.FetchBytes+s.KeepBytes)
	s.Memory = (channels+1)*(samples+2*p.longestStretch()) + 2*channels*moments*min(reach/p.longestStretch()+2, int64(p.regions.TimeCuts))
	return p.along(s, p.longestStretch())
}

func (p *program) level(ctx context.Context, t flow.Task, env flow.Env) error {
	stretch := t.Index / p.coherentDMs()
	channels, err := p.fetchChannels(ctx, env, stretch, t.Index%p.coherentDMs())
	if err != nil {
		return err
	}
	from, to := p.stretch(stretch)
	groups, size := pulse.Groups(p.PulseSearch), pulse.GroupSize(p.PulseSearch)
	var sizes []int
	for at := from; at < to; at += slabSamples {
		n := int(min(slabSamples, to-at))
		for group := range groups {
			first, end := pulse.GroupChannels(p.PulseSearch, group)
			sizes = append(sizes, 2*n*(end-first))
		}
		sizes = append(sizes, 4*n)
	}
	tiles, seal := p.keep(t, env, sizes...)
	slab := make([]pulse.Channel, len(channels))
	for at := from; at < to; at, tiles = at+slabSamples, tiles[groups+1:] {
		n := min(slabSamples, to-at)
		for i, c := range channels {
			c.Power, c.Levels = c.Part(at-from, at-from+n), signal.As[int16](tiles[i/size])[int64(i%size)*n:][:n]
			slab[i] = c
		}
		if err := pulse.MakeLevels(p.PulseSearch, slab, at, signal.As[int32](tiles[groups])); err != nil {
			return err
		}
	}
	seal()
	return nil
}

// fetchChannels returns the power of every channel in a stretch, with the moments of its baselineCells.
func (p *program) fetchChannels(ctx context.Context, env flow.Env, stretch, coherent int) ([]pulse.Channel, error) {
	first, end := p.baselineStretches(stretch)
	var parts []flow.Part
	for other := first; other < end; other++ {
		for cut := range p.regions.ChannelCuts {
			task := p.powerTask(other, coherent, cut)
			parts = append(parts, whole(task, momentsTile))
			if other == stretch {
				parts = append(parts, whole(task, powerTile), whole(task, weightsTile))
			}
		}
	}
	tiles, err := p.fetch(ctx, env, parts)
	if err != nil {
		return nil, err
	}
	next := func() (tile []byte) {
		tile, tiles = tiles[0], tiles[1:]
		return tile
	}
	firstCell, endCell := p.baselineCells(stretch)
	channels := make([]pulse.Channel, p.channels())
	for i := range channels {
		channels[i].Cells, channels[i].FirstCell = make([]pulse.Moments, endCell-firstCell), firstCell
	}
	for other := first; other < end; other++ {
		for cut := range p.regions.ChannelCuts {
			box, _ := p.regions.Of(coherent, other, cut)
			moments := asMoments(next())
			p.addMoments(channels, box, moments)
			if other == stretch {
				p.setPower(channels, box, moments, signal.As[float32](next()), signal.As[float32](next()))
			}
		}
	}
	return channels, nil
}

// addMoments adds those of a region to the cells that the channels have.
func (p *program) addMoments(channels []pulse.Channel, box signal.Box, moments []pulse.Moments) {
	first, end := p.cellsOver(box.From, box.To)
	for i := range box.Streams {
		c := &channels[p.Stream(box.Stream+i)]
		for cell := max(first, c.FirstCell); cell < min(end, c.FirstCell+int64(len(c.Cells))); cell++ {
			c.Cells[cell-c.FirstCell].Add(moments[int64(i)*(end-first)+cell-first])
		}
	}
}

// setPower gives the channels of a region their parts of its tiles.
func (p *program) setPower(channels []pulse.Channel, box signal.Box, moments []pulse.Moments, power, weights []float32) {
	n, cells := int(box.Len()), len(moments)/box.Streams
	for i := range box.Streams {
		c := &channels[p.Stream(box.Stream+i)]
		c.Values = power[i*n:][:n]
		switch weightingOf(moments[i*cells:][:cells], n) {
		case allOnes:
		case allZeros: // and so is its power
			c.Weights = c.Values
		case mixed:
			c.Weights, weights = weights[:n], weights[n:]
		}
	}
}
