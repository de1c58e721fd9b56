package search

import (
	"context"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/pulse"
)

// A task of the mark stage keeps a momentsTile of all streams, without the samples that it marks, and two more tiles.
// It fetches power only if channels are disturbed.
const (
	marksTile = 1 + iota
	quietTile // a pulse.Quiet for each of those moments, or nothing if no channel is disturbed
)

const quietBytes = int(unsafe.Sizeof(pulse.Quiet{}))

func (p *program) markNeeds(task int) []flow.Need {
	first, end := p.stretchesAround(task/p.coherentDMs(), p.Echo)
	return []flow.Need{p.powerNeed(first, end, task%p.coherentDMs())}
}

func (p *program) describeMark() flow.Stage {
	samples, moments := p.keptBytes()
	channels, tasks := int64(p.channels()), int64(p.regions.TimeCuts*p.coherentDMs())
	fetched, kept := p.momentsAround(p.Echo), channels*moments+p.longestStretch()
	s := flow.Stage{Name: "mark", Tasks: int(tasks), FetchBytes: p.usualMoments(p.Echo), KeepBytes: p.allMoments() + p.allSamples()/channels}
	s.Seconds = secondsPerByte * float64(s.FetchBytes+s.KeepBytes)
	s.Memory = (channels+1)*samples + fetched + 7*kept
	return p.along(s, p.longestStretch())
}

func (p *program) mark(ctx context.Context, t flow.Task, env flow.Env) error {
	stretch, coherent := t.Index/p.coherentDMs(), t.Index%p.coherentDMs()
	channels, own, err := p.fetchFirstMoments(ctx, env, stretch, coherent)
	if err != nil {
		return err
	}
	from, to := p.stretch(stretch)
	firstCell, endCell := p.cellsOver(from, to)
	marks := make([]byte, to-from)
	var quiet []pulse.Quiet
	for cell := firstCell; cell < endCell; cell++ {
		start, end := p.CellSamples(cell)
		start, end = max(start, from)-from, min(end, to)-from
		disturbed := pulse.Disturbed(p.PulseSearch, channels, cell)
		if len(disturbed) > 0 && quiet == nil {
			quiet = make([]pulse.Quiet, len(own))
			if err := p.fetchPower(ctx, env, channels, stretch, coherent); err != nil {
				return err
			}
		}
		if len(disturbed) > 0 {
			pulse.Mark(p.PulseSearch, channels, disturbed, cell, start, marks[start:end])
		}
		part := func(channel int) int64 { return int64(p.Stream(channel))*(endCell-firstCell) + cell - firstCell }
		for _, i := range disturbed {
			own[part(i)], quiet[part(i)] = channels[i].Remeasure(p.PulseSearch, from+start, start, marks[start:end])
		}
		for i := range channels {
			if channels[i].Silent(p.PulseSearch, cell) {
				own[part(i)] = pulse.Moments{}
			}
		}
	}
	tiles, seal := p.keep(t, env, momentsBytes*len(own), len(marks), quietBytes*len(quiet))
	copy(recordsIn[pulse.Quiet](tiles[quietTile]), quiet)
	copy(asMoments(tiles[momentsTile]), own)
	copy(tiles[marksTile], marks)
	seal()
	return nil
}

// fetchFirstMoments returns channels with the cells around a stretch, as they were first measured, and the stretch's own parts of those by stream.
func (p *program) fetchFirstMoments(ctx context.Context, env flow.Env, stretch, coherent int) (_ []pulse.Channel, own []pulse.Moments, _ error) {
	first, end := p.stretchesAround(stretch, p.Echo)
	cuts := p.regions.ChannelCuts
	parts := make([]flow.Part, (end-first)*cuts)
	for i := range parts {
		parts[i] = whole(p.powerTask(first+i/cuts, coherent, i%cuts), momentsTile)
	}
	tiles, err := p.fetch(ctx, env, parts)
	if err != nil {
		return nil, nil, err
	}
	channels := p.newChannels(stretch, p.Echo)
	for i, tile := range tiles {
		box, _ := p.regions.Of(coherent, first+i/cuts, i%cuts)
		p.addMoments(channels, box, asMoments(tile))
		if first+i/cuts == stretch {
			own = append(own, asMoments(tile)...)
		}
	}
	return channels, own, nil
}
