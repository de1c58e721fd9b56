package search

import (
	"context"
	"slices"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/pulse"
)

// A task of the measure or the mark stage keeps a momentsTile of all streams, for its stretch's part of each cell, and these tiles.
// It fetches power only if those moments differ from the earlier stage's.
const (
	cellsTile  = 1 + iota // those parts
	quietTile             // a pulse.Quiet for each of the moments, or nothing if no channel is known to be disturbed
	blanksTile            // the stretch's pulse.Trouble.Blanks, or nothing
	marksTile             // its marks, or nothing, which the mark stage adds to
)

const (
	cellBytes  = int(unsafe.Sizeof(pulse.Cell{}))
	quietBytes = int(unsafe.Sizeof(pulse.Quiet{}))
	// secondsPerPoint is the time to find the trouble in an outline.
	secondsPerPoint = 60e-9
)

// measured is what such a task keeps.
type measured struct {
	cells   []pulse.Cell
	moments []pulse.Moments // by stream, and then by cell
	quiet   []pulse.Quiet
	blanks  []uint16
	marks   []byte
	silent  []bool // like moments, and never kept
}

func (p *program) keepMeasured(t flow.Task, env flow.Env, m measured) {
	tiles, seal := p.keep(t, env, momentsBytes*len(m.moments), cellBytes*len(m.cells), quietBytes*len(m.quiet), 2*len(m.blanks), len(m.marks))
	copy(asMoments(tiles[momentsTile]), m.moments)
	copy(recordsIn[pulse.Cell](tiles[cellsTile]), m.cells)
	copy(recordsIn[pulse.Quiet](tiles[quietTile]), m.quiet)
	copy(recordsIn[uint16](tiles[blanksTile]), m.blanks)
	copy(tiles[marksTile], m.marks)
	seal()
}

// fetchMeasured returns what one of those stages kept for a stretch, and the channels' noise in its cells and their neighbours.
// It goes by the stretchesAround that. Of the measure stage, it also says which parts are silent.
func (p *program) fetchMeasured(ctx context.Context, env flow.Env, t flow.Task, more int64, channels []pulse.Channel) (own measured, g pulse.Grid, _ error) {
	stretch, coherent := t.Index/p.coherentDMs(), t.Index%p.coherentDMs()
	first, end := p.stretchesAround(stretch, more)
	parts := []flow.Part{whole(t, blanksTile), whole(t, marksTile)}
	for other := first; other < end; other++ {
		task := p.stretchTask(t.Stage, other, coherent)
		parts = append(parts, whole(task, momentsTile), whole(task, cellsTile), whole(task, quietTile))
	}
	tiles, err := p.fetch(ctx, env, parts)
	if err != nil {
		return own, g, err
	}
	g.PulseSearch = p.PulseSearch
	var all []measured
	for some := range slices.Chunk(tiles[2:], quietTile+1) {
		m := measured{cells: recordsIn[pulse.Cell](some[cellsTile]), moments: asMoments(some[momentsTile]), quiet: recordsIn[pulse.Quiet](some[quietTile])}
		all = append(all, m)
		g.Extend(m.cells)
	}
	own = all[stretch-first]
	own.blanks, own.marks, own.silent = recordsIn[uint16](tiles[0]), tiles[1], make([]bool, len(own.moments))
	ownCell := g.Find(own.cells[0].From)
	early, late := max(0, ownCell-1), min(ownCell+len(own.cells)+1, len(g.Cells))
	cells, quiet := make([]pulse.Moments, len(g.Cells)), make([]pulse.Quiet, len(g.Cells))
	for i := range channels {
		clear(cells)
		clear(quiet)
		for _, m := range all {
			cell, part := g.Find(m.cells[0].From), p.Stream(i)*len(m.cells)
			for k := range m.cells {
				cells[cell+k].Add(m.moments[part+k])
				if len(m.quiet) > 0 {
					quiet[cell+k].Add(m.quiet[part+k])
				}
			}
		}
		for cell := range cells {
			cells[cell] = quiet[cell].Noise(cells[cell])
		}
		for k := 0; k < len(own.cells) && t.Stage == p.measureStage; k++ {
			own.silent[p.Stream(i)*len(own.cells)+k] = (&pulse.Channel{Cells: cells}).Silent(g, ownCell+k)
		}
		channels[i].Cells = slices.Clone(cells[early:late])
	}
	g.Cells = g.Cells[early:late]
	return own, g, nil
}

// measuredNeed is that of fetchMeasured.
func (p *program) measuredNeed(t flow.Task, more int64) flow.Need {
	first, end := p.stretchesAround(t.Index/p.coherentDMs(), more)
	return p.stretchNeed(t.Stage, first, end, t.Index%p.coherentDMs())
}

// stretchesAround returns the stretches [first, end) that have the whole of a stretch's cells, and of those whose homes are up to so many more away.
func (p *program) stretchesAround(stretch int, more int64) (first, end int) {
	from, to := p.stretch(stretch)
	slack := pulse.Slack(p.PulseSearch)
	firstHome, endHome := p.cellsOver(max(0, from-slack), to+slack)
	from, to = p.samplesOf(max(0, firstHome-more), min(endHome+more, p.Cells()))
	return p.stretchesOver(from-slack, to+slack)
}

// measuredAround bounds the bytes that fetchMeasured holds, given those of each part of a cell.
func (p *program) measuredAround(more int64, partBytes int) int64 {
	beyond := (2*more + 4) * p.Cell
	cells := pulse.MostCells(p.PulseSearch, p.longestStretch()+beyond)
	own := pulse.MostCells(p.PulseSearch, p.longestStretch())
	parts := cells + 2*own + p.mostStretches(beyond) // the first stretch and the last go further
	return int64(p.channels()+2)*(parts*int64(partBytes)+(own+2)*int64(momentsBytes+1)) + 3*p.longestStretch()
}

// troublesOver returns the regular cells [first, end) whose pulse.Trouble bears on a stretch.
func (p *program) troublesOver(stretch int) (first, end int64) {
	from, to := p.stretch(stretch)
	reach := pulse.StepReach(p.PulseSearch)
	return p.cellsOver(max(0, from-reach), to+reach)
}

func (p *program) measureNeeds(task int) []flow.Need {
	stretch, coherent := task/p.coherentDMs(), task%p.coherentDMs()
	firstCell, endCell := p.troublesOver(stretch)
	from, _ := pulse.OutlineSamples(p.PulseSearch, firstCell)
	_, to := pulse.OutlineSamples(p.PulseSearch, endCell-1)
	first, end := p.stretchesOver(from, to)
	return []flow.Need{p.powerNeed(stretch, stretch+1, coherent), p.stretchNeed(p.outlineStage, first, end, coherent)}
}

func (p *program) describeMeasure() flow.Stage {
	first, end := p.troublesOver(p.regions.TimeCuts / 2)
	s := flow.Stage{Name: "measure", Tasks: p.regions.TimeCuts * p.coherentDMs(), KeepBytes: p.allMoments()}
	outlines := int64(s.Tasks) * (end - first) * p.outlineBytes(min(2*p.Cell, p.Samples))
	s.FetchBytes = outlines + p.allMoments()
	s.Seconds = secondsPerByte*float64(s.FetchBytes+s.KeepBytes) + secondsPerPoint*float64(outlines)/float64(pointBytes)
	s.Memory = max(p.troubleMemory(), p.powerBytes()+3*p.ownBytes(momentsBytes)) + 3*p.longestStretch()
	return p.along(s, p.longestStretch()+2*p.Cell)
}

// ownBytes bounds what a task keeps, given the bytes for each part of a cell.
func (p *program) ownBytes(partBytes int) int64 {
	return int64((p.channels()+1)*partBytes)*pulse.MostCells(p.PulseSearch, p.longestStretch()) + 3*p.longestStretch()
}

// powerBytes bounds the power of a stretch, with its weights.
func (p *program) powerBytes() int64 {
	samples, moments := p.keptBytes()
	return int64(p.channels()+1) * (samples + moments)
}

func (p *program) measure(ctx context.Context, t flow.Task, env flow.Env) error {
	stretch, coherent := t.Index/p.coherentDMs(), t.Index%p.coherentDMs()
	trouble, err := p.findTrouble(ctx, env, stretch, coherent)
	if err != nil {
		return err
	}
	from, to := p.stretch(stretch)
	g := pulse.Cut(p.PulseSearch, from, to, trouble.Steps)
	channels, regular := p.newChannels(g), trouble.Steps == nil && trouble.Blanks == nil
	if regular {
		err = p.fetchRegularMoments(ctx, env, g, channels, coherent)
	} else {
		err = p.fetchPower(ctx, env, channels, stretch, coherent)
	}
	if err != nil {
		return err
	}
	pulse.Blank(p.PulseSearch, channels, trouble.Blanks)
	own := measured{cells: g.Cells, blanks: trouble.Blanks, marks: trouble.Marks}
	for stream := range channels {
		c := &channels[p.Stream(stream)]
		for i := 0; !regular && i < len(g.Cells); i++ {
			c.Cells[i] = pulse.Measure(c.Part(g.Cells[i].From-from, g.Cells[i].To-from), g.Cells[i].From)
		}
		own.moments = append(own.moments, c.Cells...)
	}
	p.keepMeasured(t, env, own)
	return nil
}

// findTrouble returns the steps near a stretch, and its own blanks and marks.
func (p *program) findTrouble(ctx context.Context, env flow.Env, stretch, coherent int) (all pulse.Trouble, _ error) {
	from, to := p.stretch(stretch)
	blanks, marks := make([]uint16, to-from), make([]byte, to-from)
	for cell, end := p.troublesOver(stretch); cell < end && p.Strict; cell++ {
		found, err := pulse.FindTrouble(p.PulseSearch, cell, p.Filterbank.Args.DMs[coherent], p.outlineReader(ctx, env, cell, coherent))
		if err != nil {
			return all, err
		}
		env.Free()
		all.Steps = append(all.Steps, found.Steps...)
		if early, late := p.CellSamples(cell); found.Blanks != nil && early < to && from < late {
			copy(blanks[max(0, early-from):], found.Blanks[max(0, from-early):])
			copy(marks[max(0, early-from):], found.Marks[max(0, from-early):])
		}
	}
	if slices.Max(blanks) > 0 {
		all.Blanks = blanks
	}
	if slices.Max(marks) > 0 {
		all.Marks = marks
	}
	return all, nil
}
