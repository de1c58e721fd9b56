package zap

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const (
	// surveyBytes is about how much of the input a task reads at a time.
	surveyBytes = 8 << 20
	mostPieces  = 4 // in a task
	// mostCells bounds the cells of all a task's channels, and so the size of its tile.
	mostCells = 256
	// secondsPerSurveyed is what --sk takes for each real value, from this package's benchmark.
	secondsPerSurveyed = 0.25e-9
)

// span is the samples [From, To).
type span = recipe.Range[int64]

// survey is the first stage. Each task takes some cells of some channels, and those of one time are neighbours.
type survey struct {
	recipe          *recipe.Recipe
	seed            uint64
	cells           int64 // in a task
	channels        int   // in a task
	groups          int   // tasks for each time
	longestCellSize int64 // in bytes, for one channel
	spread          int64 // the samples that a blank costs beyond its own
	tables          func() *spectra
}

func newSurvey(r *recipe.Recipe, shape flow.Shape) *survey {
	in := r.Input
	from, to := r.Cell(r.Cells() - 1)
	s := &survey{recipe: r, seed: shape.Seed, channels: min(in.NChan, mostCells), longestCellSize: in.Coding.Plain().Bytes(to-from) * int64(in.NPol)}
	s.tables = sync.OnceValue(func() *spectra { return newSpectra(int(r.Zap.Block)) })
	if r.DropsFrames() {
		s.spread = r.Results[0].DropSpread() * r.Step()
	}
	s.cells = int64(mostCells / s.channels)
	if r.Args.SK {
		s.channels = int(max(1, min(min(surveyBytes, cmp.Or(shape.TaskMemory/2, surveyBytes))/s.longestCellSize, int64(in.NChan))))
		// A task has little to do for each byte, so it takes several pieces, if those are on one node.
		var piece int64
		if len(shape.Stored) > 0 && len(shape.Stored[0]) > 0 {
			middle := shape.Stored[0][len(shape.Stored[0])/3]
			piece = middle.To - middle.From
		}
		each := max(1, piece/r.Zap.Cell)
		pieces := max(1, min(int64(shape.Run), mostPieces, r.Cells()/each/int64(max(1, shape.Tasks/2))))
		s.cells = min(pieces*each, int64(max(1, mostCells/s.channels)))
	}
	s.groups = fft.CeilDiv(in.NChan, s.channels)
	return s
}

func (s *survey) stage() flow.Stage {
	const usualMarks = 4 // in a cell
	r, in := s.recipe, s.recipe.Input
	stage := flow.Stage{
		Name: "survey", Tasks: int(fft.CeilDiv(r.Cells(), s.cells)) * s.groups, Memory: 1 << 20,
		KeepBytes: r.Cells() * int64(in.NChan*usualMarks*markBytes), Seconds: 1e-6 * float64(r.Cells()) * float64(in.NChan),
	}
	if r.Args.SK {
		all := in.Range(0, in.Samples)
		stage.AtData, stage.ReadBytes = true, in.Coding.BoxBytes(all)
		stage.Seconds += secondsPerSurveyed * float64(in.Samples*in.Coding.Values()) * float64(in.Streams())
		stage.Memory += int64(s.channels) * s.longestCellSize
	}
	return stage
}

// during returns the tasks that can have marks among the samples [from, to).
func (s *survey) during(from, to int64) flow.Need {
	z := s.recipe.Zap
	timeOf := func(sample int64) int { return int(min(max(sample, 0)/z.Cell, s.recipe.Cells()-1) / s.cells) }
	return flow.Need{From: timeOf(from-z.Margin) * s.groups, To: (timeOf(to-1+z.Margin) + 1) * s.groups}
}

// tasksOf lists, in order, those of them that have any of the channels [first, end).
func (s *survey) tasksOf(first, end int, from, to int64) (tasks []int) {
	for all := s.during(from, to); all.From < all.To; all.From += s.groups {
		for group := first / s.channels; group <= (end-1)/s.channels; group++ {
			tasks = append(tasks, all.From+group)
		}
	}
	return tasks
}

// share returns a task's samples, and its cells [first, end).
func (s *survey) share(task int) (box signal.Box, first, end int64) {
	r, channel := s.recipe, task%s.groups*s.channels
	first = int64(task/s.groups) * s.cells
	end = min(first+s.cells, r.Cells())
	box.Stream, box.Streams = channel*r.Input.NPol, min(s.channels, r.Input.NChan-channel)*r.Input.NPol
	box.From, _ = r.Cell(first)
	_, box.To = r.Cell(end - 1)
	return box, first, end
}

func (s *survey) reads(task int) []flow.Read {
	if !s.recipe.Args.SK {
		return nil
	}
	box, _, _ := s.share(task)
	return []flow.Read{{Box: box}}
}

// labels returns those of a task's seal. No stage of a method has the number -1.
func (s *survey) labels(task int) []int { return []int{int(s.seed), -1, task} }

// surveyor does one task.
type surveyor struct {
	*survey
	*tester // nil without --sk
	tally   tally
}

func (s *survey) run(ctx context.Context, task int, env flow.Env) (flow.Proof, error) {
	r, in, w := s.recipe, s.recipe.Input, &surveyor{survey: s}
	all, first, end := s.share(task)
	var room []byte
	if r.Args.SK {
		w.tester, room = newTester(s.tables(), in), env.Scratch(s.channels*int(s.longestCellSize))
	}
	blanks, notches := make([][]span, all.Streams/in.NPol), make([][]mark, all.Streams/in.NPol)
	for i := first; i < end; i++ {
		box := all.Clip(r.Cell(i))
		size := in.Coding.Plain().Bytes(box.Len()) * int64(in.NPol)
		if r.Args.SK {
			if err := env.Read(ctx, flow.Read{Box: box}, room[:size*int64(len(blanks))]); err != nil {
				return nil, err
			}
		}
		near := box
		near.From, near.To = box.From-r.Zap.Block, box.To+2*r.Zap.Block
		gaps, err := r.Gaps(ctx, near)
		if err != nil {
			return nil, err
		}
		for k := range blanks {
			c := cell{span: span{From: box.From, To: box.To}, channel: all.Stream/in.NPol + k, spread: s.spread}
			if r.Args.SK {
				c.samples = room[int64(k)*size:][:size]
			}
			for _, g := range signal.ClipGaps(nil, gaps, signal.Box{Stream: c.channel * in.NPol, Streams: in.NPol, From: near.From, To: near.To}) {
				if !g.Swept {
					c.gaps = append(c.gaps, span{From: g.From, To: g.To})
				}
			}
			if err := w.judge(&c); err != nil {
				return nil, err
			}
			blanks[k], notches[k] = append(append(blanks[k], c.blanks...), c.impulses...), c.addNotches(notches[k])
		}
	}
	var found []mark
	for k := range blanks {
		for _, b := range recipe.Joined(blanks[k], 0) {
			found = append(found, mark{Channel: all.Stream/in.NPol + k, From: b.From, To: b.To})
		}
		found = append(found, notches[k]...)
	}
	tile := env.Keep([]int{proof.SealBytes + len(found)*markBytes})[0]
	copy(tile[proof.SealBytes:], bytesOf(found))
	proof.Seal(tile, s.labels(task)...)
	return binary.Append(nil, binary.LittleEndian, w.tally)
}

// A cell is some time of one channel.
type cell struct {
	span
	channel int
	samples []byte // of each polarisation in turn, for --sk
	gaps    []span // in it, or near it
	spread  int64  // as the survey's

	// These are what judge finds.
	blanks   []span
	impulses []span // which are among the blanks, but whose margins may reach beyond the cell
	stops    []band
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

// blank adds some times to the cell's blanks, and returns how many samples are new.
func (c *cell) blank(more []span) float64 {
	before := c.blanked()
	for _, s := range more {
		if s.From, s.To = max(s.From, c.From), min(s.To, c.To); s.From < s.To {
			c.blanks = append(c.blanks, s)
		}
	}
	c.blanks = recipe.Joined(c.blanks, 0)
	return c.blanked() - before
}

// outsideGaps returns the cell's times that are in no gap. Some of the spans may be empty.
func (c *cell) outsideGaps() (valid []span) {
	from := c.From
	for _, g := range recipe.Joined(slices.Clone(c.gaps), 0) {
		valid, from = append(valid, span{From: from, To: g.From}), g.To
	}
	return append(valid, span{From: from, To: c.To})
}

// blanked returns how many samples the blanks cost.
func (c *cell) blanked() (samples float64) {
	end := c.From
	for _, b := range c.blanks {
		from := max(end, b.From-c.spread/2)
		end = min(b.To+c.spread/2, c.To)
		samples += float64(end - from)
	}
	return samples
}

// judge finds a cell's blanks and stop bands, and enters them in the tally.
func (w *surveyor) judge(c *cell) (err error) {
	r, block, t := w.recipe, w.recipe.Zap.Block, &w.tally
	listed, whole := r.ListedBands(c.channel)
	if whole {
		t.Listed += float32(c.blank([]span{c.span}))
		return nil
	}
	times := r.Zap.Times[sort.Search(len(r.Zap.Times), func(i int) bool { return r.Zap.Times[i].To > c.From-block }):]
	times = times[:sort.Search(len(times), func(i int) bool { return times[i].From >= c.To+2*block })]
	t.Listed += float32(c.blank(times))
	var found verdict
	if w.tester != nil {
		if found, err = w.test(c, r.Zap.Margin); err != nil {
			return err
		}
		t.Impulses += float32(c.blank(found.impulses))
		c.impulses = found.impulses
		// What little a gap leaves of a cell could hold a carrier at full strength.
		if !found.tested && r.Cells() > 1 {
			t.Impulses += float32(c.blank(c.outsideGaps()))
		}
	}

	// A carrier that starts or stops at once spreads beyond its notch, and what a listed time holds
	// rings through one. So there, the blocks around gaps, listed times and ends go too.
	var guards []span
	for _, g := range slices.Concat(c.gaps, times, []span{{From: -1}, {From: r.Input.Samples, To: r.Input.Samples + 1}}) {
		guards = append(guards, span{From: (max(g.From, 0)/block - 1) * block, To: (fft.CeilDiv(g.To, block) + 1) * block})
	}
	var bands []band
	var before float64
	for _, cause := range []struct {
		bands []band
		total *float32
	}{{listed, &t.Listed}, {found.steady, &t.Steady}, {found.bursts, &t.Bursts}} {
		if len(cause.bands) > 0 {
			bands = append(bands, cause.bands...)
			c.stops = stopBands(bands, r)
			guarded, lost := c.blank(guards), bandShare(r, c.stops)
			*cause.total += float32(guarded + (lost-before)*(float64(c.To-c.From)-c.blanked()))
			before = lost
		}
	}
	t.addFleeting(r, c, found)
	return nil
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
