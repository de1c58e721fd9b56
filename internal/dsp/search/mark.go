package search

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/pulse"
)

// A task of the mark stage keeps what the measure stage did, without the samples that it marks.

func (p *program) markNeeds(task int) []flow.Need {
	stretch := task / p.coherentDMs()
	return []flow.Need{p.powerNeed(stretch, stretch+1, task%p.coherentDMs()), p.measuredNeed(flow.Task{Stage: p.measureStage, Index: task}, p.Echo)}
}

func (p *program) describeMark() flow.Stage {
	s := flow.Stage{Name: "mark", Tasks: p.regions.TimeCuts * p.coherentDMs(), FetchBytes: p.usualMoments(p.Echo), KeepBytes: p.allMoments() + p.allSamples()/int64(p.channels())}
	s.Seconds = secondsPerByte * float64(s.FetchBytes+s.KeepBytes)
	s.Memory = p.powerBytes() + p.measuredAround(p.Echo, momentsBytes) + 2*p.ownBytes(momentsBytes+quietBytes)
	return p.along(s, p.longestStretch())
}

func (p *program) mark(ctx context.Context, t flow.Task, env flow.Env) error {
	stretch, channels := t.Index/p.coherentDMs(), make([]pulse.Channel, p.channels())
	own, g, err := p.fetchMeasured(ctx, env, flow.Task{Stage: p.measureStage, Index: t.Index}, p.Echo, channels)
	if err != nil {
		return err
	}
	from, to := p.stretch(stretch)
	marks := make([]byte, to-from)
	copy(marks, own.marks)
	own.moments, own.marks = slices.Clone(own.moments), marks
	for k, samples := range own.cells {
		cell, start, end := g.Find(samples.From), samples.From-from, samples.To-from
		disturbed := pulse.Disturbed(g, channels, cell)
		if len(disturbed) > 0 && len(own.quiet) == 0 {
			own.quiet = make([]pulse.Quiet, len(own.moments))
			if err := p.fetchPower(ctx, env, channels, stretch, t.Index%p.coherentDMs()); err != nil {
				return err
			}
			pulse.Blank(p.PulseSearch, channels, own.blanks)
		}
		if len(disturbed) > 0 {
			pulse.Mark(p.PulseSearch, channels, disturbed, cell, start, own.marks[start:end])
		}
		part := func(channel int) int { return p.Stream(channel)*len(own.cells) + k }
		for _, i := range disturbed {
			own.moments[part(i)], own.quiet[part(i)] = channels[i].Remeasure(g, samples.From, start, own.marks[start:end])
		}
	}
	for part, silent := range own.silent {
		if silent {
			own.moments[part] = pulse.Moments{}
		}
	}
	p.keepMeasured(t, env, own)
	return nil
}
