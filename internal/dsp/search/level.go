package search

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/pulse"
)

// A task of the level stage cuts its stretch into slabs. For each slab in turn it keeps a tile
// with the levels of each group of channels (narrow.go), and then one with the sums over all channels.
const slabSamples = 2048

func (p *program) levelNeeds(task int) []flow.Need {
	stretch, coherent := task/p.coherentDMs(), task%p.coherentDMs()
	first, end := p.stretchesAround(stretch, 1)
	return []flow.Need{
		p.powerNeed(stretch, stretch+1, coherent),
		{Stage: p.markStage, From: p.stretchTask(p.markStage, first, coherent).Index, To: p.stretchTask(p.markStage, end-1, coherent).Index + 1},
	}
}

func (p *program) describeLevel() flow.Stage {
	channels := int64(p.channels())
	samples, moments := p.keptBytes()
	s := flow.Stage{Name: "level", Tasks: p.regions.TimeCuts * p.coherentDMs(), FetchBytes: 4 * p.allSamples(), KeepBytes: (2*channels + 4) * (p.allSamples() / channels)}
	s.Seconds = secondsPerByte * float64(s.FetchBytes+s.KeepBytes)
	s.Memory = (channels+1)*(samples+4*p.longestStretch()+moments) + 4*p.momentsAround(1)
	return p.along(s, p.longestStretch())
}

func (p *program) level(ctx context.Context, t flow.Task, env flow.Env) error {
	stretch := t.Index / p.coherentDMs()
	channels, marks, err := p.fetchChannels(ctx, env, stretch, t.Index%p.coherentDMs())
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
	var made [][]byte
	room := env.Scratch(int(to-from)*(2*len(channels)+4) + 64*len(sizes))
	for _, size := range sizes {
		made, room = append(made, room[:size]), room[(size+63)&^63:]
	}
	slab := make([]pulse.Channel, len(channels))
	for at, tiles := from, made; at < to; at, tiles = at+slabSamples, tiles[groups+1:] {
		n := min(slabSamples, to-at)
		for i, c := range channels {
			c.Power, c.Levels = c.Part(at-from, at-from+n), signal.As[int16](tiles[i/size])[int64(i%size)*n:][:n]
			slab[i] = c
		}
		if err := pulse.MakeLevels(p.PulseSearch, slab, at, marks[at-from:][:n], signal.As[int32](tiles[groups])); err != nil {
			return err
		}
	}
	for i, levels := range made {
		if i%(groups+1) < groups {
			sizes[i] = keptSize(levels)
		}
	}
	tiles, seal := p.keep(t, env, sizes...)
	for i, tile := range tiles {
		narrow(tile, made[i])
	}
	seal()
	return nil
}

// fetchChannels returns the power of every channel in a stretch, with the moments of its cells and their neighbours, and its marks.
func (p *program) fetchChannels(ctx context.Context, env flow.Env, stretch, coherent int) ([]pulse.Channel, []byte, error) {
	channels := p.newChannels(stretch, 1)
	if err := p.fetchPower(ctx, env, channels, stretch, coherent); err != nil { // first, since a task waits for that without a core
		return nil, nil, err
	}
	first, end := p.stretchesAround(stretch, 1)
	parts := []flow.Part{whole(p.stretchTask(p.markStage, stretch, coherent), marksTile)}
	for other := first; other < end; other++ {
		task := p.stretchTask(p.markStage, other, coherent)
		parts = append(parts, whole(task, momentsTile), whole(task, quietTile))
	}
	tiles, err := p.fetch(ctx, env, parts)
	if err != nil {
		return nil, nil, err
	}
	cells := int64(len(channels[0].Cells))
	quiet := make([]pulse.Quiet, int64(len(channels))*cells)
	for i := range end - first {
		from, to := p.stretch(first + i)
		box := signal.Box{Streams: len(channels), From: from, To: to}
		p.addMoments(channels, box, asMoments(tiles[1+2*i]))
		if parts := recordsIn[pulse.Quiet](tiles[2+2*i]); len(parts) > 0 {
			p.eachPart(channels, box, func(channel int, cell, part int64) { quiet[int64(channel)*cells+cell].Add(parts[part]) })
		}
	}
	for i, c := range channels {
		for cell, all := range c.Cells {
			c.Cells[cell] = quiet[i*len(c.Cells)+cell].Noise(all)
		}
	}
	return channels, tiles[0], nil
}
