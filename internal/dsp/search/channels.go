package search

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/pulse"
)

// Tasks of the stages from outline to level each have every channel of one stretch, at one coherent DM, and the moments of the cells around it.

// stretchTask returns a task of one of those stages.
func (p *program) stretchTask(stage, stretch, coherent int) flow.Task {
	return flow.Task{Stage: stage, Index: stretch*p.coherentDMs() + coherent}
}

// stretchNeed is for the stretches [first, end) of one of those stages.
func (p *program) stretchNeed(stage, first, end, coherent int) flow.Need {
	return flow.Need{Stage: stage, From: p.stretchTask(stage, first, coherent).Index, To: p.stretchTask(stage, end-1, coherent).Index + 1}
}

// samplesOf returns those of the regular cells [first, end).
func (p *program) samplesOf(first, end int64) (from, to int64) {
	from, _ = p.CellSamples(first)
	_, to = p.CellSamples(end - 1)
	return from, to
}

// mostStretches bounds those that have any of one stretch, or of so many samples around it.
func (p *program) mostStretches(around int64) int64 {
	return min(around/p.longestStretch()+3, int64(p.regions.TimeCuts))
}

// allMoments returns about how many bytes of moments a stage keeps.
func (p *program) allMoments() int64 {
	return int64(momentsBytes*p.channels()*p.coherentDMs()) * (p.Cells() + int64(p.regions.TimeCuts))
}

// usualMoments returns about how many of those a stage fetches, whose tasks look at so many more cells on either side.
func (p *program) usualMoments(more int64) int64 {
	first, end := p.stretchesAround(p.regions.TimeCuts/2, more)
	return int64(end-first) * p.allMoments()
}

// powerNeed is for the stretches [first, end). Its one range also spans the other coherent DMs, whose power is made at the same time.
func (p *program) powerNeed(first, end, coherent int) flow.Need {
	return flow.Need{Stage: p.powerStage, From: p.powerTask(first, coherent, 0).Index, To: p.powerTask(end-1, coherent+1, 0).Index}
}

// newChannels returns channels with room for the cells of a grid.
func (p *program) newChannels(g pulse.Grid) []pulse.Channel {
	channels := make([]pulse.Channel, p.channels())
	for i := range channels {
		channels[i].Cells = make([]pulse.Moments, len(g.Cells))
	}
	return channels
}

// fetchPower gives every channel its power in a stretch.
func (p *program) fetchPower(ctx context.Context, env flow.Env, channels []pulse.Channel, stretch, coherent int) error {
	var parts []flow.Part
	for cut := range p.regions.ChannelCuts {
		task := p.powerTask(stretch, coherent, cut)
		parts = append(parts, whole(task, momentsTile), whole(task, powerTile), whole(task, weightsTile))
	}
	tiles, err := p.fetch(ctx, env, parts)
	for cut := 0; err == nil && cut < p.regions.ChannelCuts; cut, tiles = cut+1, tiles[weightsTile+1:] {
		box, _ := p.regions.Of(coherent, stretch, cut)
		p.setPower(channels, box, asMoments(tiles[momentsTile]), signal.As[float32](tiles[powerTile]), signal.As[float32](tiles[weightsTile]))
	}
	return err
}

// addMoments adds a region's, which are of some parts of cells, to those of the cells that a grid has.
func (p *program) addMoments(g pulse.Grid, channels []pulse.Channel, box signal.Box, parts []pulse.Cell, moments []pulse.Moments) {
	for k, part := range parts {
		if cell := g.Find(part.From); cell < len(g.Cells) && part.From >= g.Cells[0].From {
			for i := range box.Streams {
				channels[p.Stream(box.Stream+i)].Cells[cell].Add(moments[i*len(parts)+k])
			}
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
