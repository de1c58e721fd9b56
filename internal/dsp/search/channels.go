package search

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/pulse"
)

// Tasks of the mark and level stages each have every channel of one stretch, at one coherent DM, and the moments of the cells around it.

// stretchTask returns a task of one of those stages.
func (p *program) stretchTask(stage, stretch, coherent int) flow.Task {
	return flow.Task{Stage: stage, Index: stretch*p.coherentDMs() + coherent}
}

// cellsAround returns the cells [first, end) of a stretch, with some more on either side.
func (p *program) cellsAround(stretch int, more int64) (first, end int64) {
	first, end = p.cellsOver(p.stretch(stretch))
	return max(0, first-more), min(end+more, p.Cells())
}

// stretchesAround returns the stretches [first, end) that have parts of those cells.
func (p *program) stretchesAround(stretch int, more int64) (first, end int) {
	firstCell, endCell := p.cellsAround(stretch, more)
	from, _ := p.CellSamples(firstCell)
	_, to := p.CellSamples(endCell - 1)
	return p.stretchesOver(from, to)
}

// momentsAround bounds the bytes of those stretches' moments, and of their sums.
func (p *program) momentsAround(more int64) int64 {
	_, moments := p.keptBytes()
	return 2 * int64(p.channels()) * moments * min((2*more+3)*p.Cell/p.longestStretch()+3, int64(p.regions.TimeCuts))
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

// newChannels returns channels with room for the cellsAround a stretch.
func (p *program) newChannels(stretch int, more int64) []pulse.Channel {
	first, end := p.cellsAround(stretch, more)
	channels := make([]pulse.Channel, p.channels())
	for i := range channels {
		channels[i].Cells, channels[i].FirstCell = make([]pulse.Moments, end-first), first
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

// eachPart visits those of a region's moments that are of the cells that the channels have. It gives a cell's place among those.
func (p *program) eachPart(channels []pulse.Channel, box signal.Box, visit func(channel int, cell, part int64)) {
	first, end := p.cellsOver(box.From, box.To)
	for i := range box.Streams {
		channel := p.Stream(box.Stream + i)
		c := &channels[channel]
		for cell := max(first, c.FirstCell); cell < min(end, c.FirstCell+int64(len(c.Cells))); cell++ {
			visit(channel, cell-c.FirstCell, int64(i)*(end-first)+cell-first)
		}
	}
}

// addMoments adds those of a region to the cells that the channels have.
func (p *program) addMoments(channels []pulse.Channel, box signal.Box, moments []pulse.Moments) {
	p.eachPart(channels, box, func(channel int, cell, part int64) { channels[channel].Cells[cell].Add(moments[part]) })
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
