package search

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/pulse"
)

// A task of the level stage cuts its stretch into slabs. For each slab in turn it keeps a tile
// with the levels of each group of channels (narrow.go), and then one with the sums over all channels, and their pulse.Losses if they have any.
const slabSamples = 2048

func (p *program) levelNeeds(task int) []flow.Need {
	stretch := task / p.coherentDMs()
	return []flow.Need{p.powerNeed(stretch, stretch+1, task%p.coherentDMs()), p.measuredNeed(flow.Task{Stage: p.markStage, Index: task}, 1)}
}

func (p *program) describeLevel() flow.Stage {
	channels := int64(p.channels())
	s := flow.Stage{Name: "level", Tasks: p.regions.TimeCuts * p.coherentDMs(), FetchBytes: 4 * p.allSamples(), KeepBytes: (2*channels + 4) * (p.allSamples() / channels)}
	s.Seconds = secondsPerByte * float64(s.FetchBytes+s.KeepBytes)
	s.Memory = p.powerBytes() + 4*(channels+4)*p.longestStretch() + p.measuredAround(1, momentsBytes+quietBytes)
	return p.along(s, p.longestStretch())
}

func (p *program) level(ctx context.Context, t flow.Task, env flow.Env) error {
	stretch, channels := t.Index/p.coherentDMs(), make([]pulse.Channel, p.channels())
	if err := p.fetchPower(ctx, env, channels, stretch, t.Index%p.coherentDMs()); err != nil { // first, since a task waits for that without a core
		return err
	}
	own, g, err := p.fetchMeasured(ctx, env, flow.Task{Stage: p.markStage, Index: t.Index}, 1, channels)
	if err != nil {
		return err
	}
	if err := p.checkCarriers(g, channels, own.cells); err != nil {
		return err
	}
	pulse.Blank(p.PulseSearch, channels, own.blanks)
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
	losses := make([][]pulse.Loss, len(made))
	for at, tiles := from, made; at < to; at, tiles = at+slabSamples, tiles[groups+1:] {
		n := min(slabSamples, to-at)
		for i, c := range channels {
			c.Power, c.Levels = c.Part(at-from, at-from+n), signal.As[int16](tiles[i/size])[int64(i%size)*n:][:n]
			slab[i] = c
		}
		if err := pulse.MakeLevels(g, slab, at, own.marks[at-from:][:n], signal.As[int32](tiles[groups])); err != nil {
			return err
		}
		losses[len(made)-len(tiles)+groups] = pulse.Losses(g, slab, at, own.marks[at-from:][:n])
	}
	for i, levels := range made {
		sizes[i] += 4 * len(losses[i])
		if i%(groups+1) < groups {
			sizes[i] = keptSize(levels)
		}
	}
	tiles, seal := p.keep(t, env, sizes...)
	for i, tile := range tiles {
		kept := len(tile) - 4*len(losses[i])
		narrow(tile[:kept], made[i])
		copy(recordsIn[pulse.Loss](tile[kept:]), losses[i])
	}
	seal()
	return nil
}
