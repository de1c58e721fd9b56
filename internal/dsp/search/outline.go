package search

import (
	"context"
	"slices"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/pulse"
)

// A task of the outline stage keeps a tile for each regular cell whose pulse.Outline reaches its stretch, with that part of it.
// If a whole outline does not fit in a task's memory, there are several, each with tileStrips of its strips.

const (
	pointBytes = int(unsafe.Sizeof(pulse.Point{}))
	// secondsPerOutlined is for each value of the power, in each outline that has it.
	secondsPerOutlined = 1e-9
)

// outlinesOver returns the regular cells [first, end) whose outlines have any of a stretch.
func (p *program) outlinesOver(stretch int) (first, end int64) {
	from, to := p.stretch(stretch)
	return p.cellsOver(max(0, from-p.Cell/2), to+p.Cell/2)
}

// outlineBytes returns those of so many samples of an outline.
func (p *program) outlineBytes(samples int64) int64 {
	return samples * int64(pointBytes*pulse.Strips(p.PulseSearch))
}

func (p *program) outlineNeeds(task int) []flow.Need {
	first, end := p.stretchesOver(p.samplesOf(p.outlinesOver(task / p.coherentDMs())))
	return []flow.Need{p.powerNeed(first, end, task%p.coherentDMs())}
}

func (p *program) describeOutline() flow.Stage {
	samples, moments := p.keptBytes()
	channels := int64(p.channels())
	s := flow.Stage{Name: "outline", Tasks: p.regions.TimeCuts * p.coherentDMs(), FetchBytes: 4 * p.allSamples(), KeepBytes: 2 * p.outlineBytes(p.allSamples()/channels)}
	s.Seconds = secondsPerByte*float64(s.FetchBytes+s.KeepBytes) + 2*secondsPerOutlined*float64(p.allSamples())
	s.Memory = (channels+1)*samples + 2*channels*moments*p.mostStretches(4*p.Cell) + 2*p.outlineBytes(p.longestStretch())
	return p.along(s, p.longestStretch())
}

func (p *program) outline(ctx context.Context, t flow.Task, env flow.Env) error {
	if !p.Strict {
		_, seal := p.keep(t, env, 0)
		seal()
		return nil
	}
	stretch, coherent := t.Index/p.coherentDMs(), t.Index%p.coherentDMs()
	first, end := p.outlinesOver(stretch)
	early, late := p.samplesOf(first, end)
	g := pulse.Cut(p.PulseSearch, early, late, nil)
	channels := p.newChannels(g)
	if err := p.fetchPower(ctx, env, channels, stretch, coherent); err != nil {
		return err
	}
	if err := p.fetchRegularMoments(ctx, env, g, channels, coherent); err != nil {
		return err
	}
	from, to := p.stretch(stretch)
	var sizes []int
	var starts []int64
	each := p.tilesOfOutline()
	for cell := first; cell < end; cell++ {
		early, late := pulse.OutlineSamples(p.PulseSearch, cell)
		starts, sizes = append(starts, max(early, from)), append(sizes, slices.Repeat([]int{int(p.outlineBytes(min(late, to)-max(early, from))) / each}, each)...)
	}
	tiles, seal := p.keep(t, env, sizes...)
	for i, start := range starts {
		var o pulse.Outline
		for _, tile := range tiles[i*each:][:each] {
			o = append(o, p.stripsIn(tile)...)
		}
		o.Draw(g, channels, i, start-from)
	}
	seal()
	return nil
}

// fetchRegularMoments gives the channels those that the filterbank's last stage measured. The grid has no steps, and ends only where a cell or a stretch does.
func (p *program) fetchRegularMoments(ctx context.Context, env flow.Env, g pulse.Grid, channels []pulse.Channel, coherent int) error {
	first, end := p.stretchesOver(g.Cells[0].From, g.Cells[len(g.Cells)-1].To)
	cuts := p.regions.ChannelCuts
	parts := make([]flow.Part, (end-first)*cuts)
	for i := range parts {
		parts[i] = whole(p.powerTask(first+i/cuts, coherent, i%cuts), momentsTile)
	}
	tiles, err := p.fetch(ctx, env, parts)
	for i := 0; err == nil && i < len(tiles); i++ {
		box, _ := p.regions.Of(coherent, first+i/cuts, i%cuts)
		p.addMoments(g, channels, box, pulse.Cut(p.PulseSearch, box.From, box.To, nil).Cells, asMoments(tiles[i]))
	}
	return err
}

func (p *program) tilesOfOutline() int { return pulse.Strips(p.PulseSearch) / p.tileStrips }

func (p *program) stripsIn(tile []byte) [][]pulse.Point {
	points := recordsIn[pulse.Point](tile)
	return slices.Collect(slices.Chunk(points, len(points)/p.tileStrips))
}

// cutOutline chooses the largest tiles that fit in memory.
func (p *program) cutOutline(shape flow.Shape) {
	p.tileStrips = pulse.Strips(p.PulseSearch)
	for p.tileStrips > 1 && shape.TaskMemory > 0 && p.describeMeasure().Memory > shape.TaskMemory {
		p.tileStrips /= 2
	}
}

// troubleMemory bounds what a task holds while it reads an outline.
func (p *program) troubleMemory() int64 {
	if !p.Strict {
		return 0
	}
	return pulse.TroubleMemory(p.PulseSearch) + pulse.LongestOutline(p.PulseSearch)*int64(pointBytes*p.tileStrips)
}

// outlineReader returns that of a regular cell. Whenever it needs other tiles, it frees all that the task has fetched.
func (p *program) outlineReader(ctx context.Context, env flow.Env, cell int64, coherent int) pulse.ReadStrip {
	var tiles [][]byte
	held := -1
	return func(strip int, points []pulse.Point) (err error) {
		if wanted := strip / p.tileStrips; wanted != held {
			var parts []flow.Part
			for stretch, end := p.stretchesOver(pulse.OutlineSamples(p.PulseSearch, cell)); stretch < end; stretch++ {
				first, _ := p.outlinesOver(stretch)
				parts = append(parts, whole(p.stretchTask(p.outlineStage, stretch, coherent), int(cell-first)*p.tilesOfOutline()+wanted))
			}
			env.Free()
			if tiles, err = p.fetch(ctx, env, parts); err != nil {
				return err
			}
			held = wanted
		}
		for _, tile := range tiles {
			points = points[copy(points, p.stripsIn(tile)[strip%p.tileStrips]):]
		}
		return nil
	}
}
