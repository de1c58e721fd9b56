package zap

import (
	"cmp"
	"context"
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
	recipe    *recipe.Recipe
	seed      uint64
	cells     int64 // in a task
	channels  int   // in a task
	groups    int   // tasks for each time
	room      int64 // the bytes of each channel that a task reads at a time; 0 if it reads none
	cellBytes int64 // of one channel, if tasks read only the cells whose carriers they must grade
	tables    func() *spectra
}

func newSurvey(r *recipe.Recipe, shape flow.Shape) *survey {
	in := r.Input
	from, to := r.Cell(r.Cells() - 1)
	s := &survey{recipe: r, seed: shape.Seed, channels: min(in.NChan, mostCells)}
	if bytes := in.Coding.Plain().Bytes(to-from) * int64(in.NPol); r.Args.SK {
		s.room = bytes
	} else if r.GradesCarriers() && len(r.Zap.Bands) > 0 || r.GuardsNarrowedBand() {
		s.cellBytes = bytes
	}
	if r.FindsDropouts() {
		s.room = max(s.room, dropoutBytes(r))
	}
	s.tables = sync.OnceValue(func() *spectra { return newSpectra(int(r.Zap.Block)) })
	s.cells = int64(mostCells / s.channels)
	if s.room > 0 {
		s.channels = int(max(1, min(min(surveyBytes, cmp.Or(shape.TaskMemory/2, surveyBytes))/s.room, int64(in.NChan))))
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
		Name: "survey", Tasks: int(fft.CeilDiv(r.Cells(), s.cells)) * s.groups, Memory: 1<<20 + s.cellBytes,
		KeepBytes: r.Cells() * int64(in.NChan*usualMarks*markBytes), Seconds: 1e-6 * float64(r.Cells()) * float64(in.NChan),
	}
	if s.room > 0 {
		all := in.Range(0, in.Samples)
		stage.AtData, stage.ReadBytes = true, in.Coding.BoxBytes(all)
		stage.Seconds += secondsPerSurveyed * float64(in.Samples*in.Coding.Values()) * float64(in.Streams())
		stage.Memory += int64(s.channels) * s.room
	} else if s.cellBytes > 0 { // it expects a listed band in one channel, and few gaps
		stage.ReadBytes = in.Coding.Bytes(min(in.Samples, int64(2+len(r.Zap.Times))*r.Zap.Cell)) * int64(in.NPol)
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
	box, _, _ := s.share(task)
	if s.room == 0 && !s.mayGrade(box) {
		return nil
	}
	return []flow.Read{{Box: box}}
}

// near returns a box with the times around it whose breaks can be guarded within it.
func (s *survey) near(box signal.Box) signal.Box {
	reach := (s.recipe.GuardBlocks(recipe.LoudestCarrier) + 1) * s.recipe.Zap.Block
	box.From, box.To = box.From-reach, box.To+reach
	return box
}

// mayGrade reports whether a listed band can have a break near a box.
func (s *survey) mayGrade(box signal.Box) bool {
	r, near := s.recipe, s.near(box)
	return s.cellBytes > 0 && (r.Zap.Gapped || r.FindsDropouts() || near.From <= 0 || near.To >= r.Input.Samples || len(recipe.Meeting(r.Zap.Times, near.From, near.To)) > 0)
}

// labels returns those of a task's seal. No stage of a method has the number -1.
func (s *survey) labels(task int) []int { return []int{int(s.seed), -1, task} }

// surveyor does one task.
type surveyor struct {
	*survey
	*tester // nil if no samples are tested or graded
	tally   tally
	spreads []int64 // as the function of that name gives them
}

// Narrowed is the Env of a task whose input is a part of one channel's band.
type Narrowed interface {
	// ChannelLevel returns the mean power of the whole channel behind a box of one stream.
	// The samples' rounding is in proportion to that.
	ChannelLevel(context.Context, signal.Box) (float64, error)
	// ReadChannel reads the whole channel. The box has the input's streams, and the stored signal's samples.
	ReadChannel(ctx context.Context, box signal.Box, dst []byte) error
}

func (s *survey) run(ctx context.Context, task int, env flow.Env) (flow.Proof, error) {
	r, in, w := s.recipe, s.recipe.Input, &surveyor{survey: s, spreads: spreads(s.recipe)}
	w.tally = newTally(w.recipe)
	all, first, end := s.share(task)
	var room []byte
	if s.room > 0 {
		room = env.Scratch(s.channels * int(s.room))
	}
	var lone []byte
	if s.mayGrade(all) {
		lone = env.Scratch(int(s.cellBytes))
	}
	if r.Args.SK || lone != nil {
		w.tester = newTester(s.tables(), in)
	}
	each := make([]findings, all.Streams/in.NPol)
	for i := first; i < end; i++ {
		box := all.Clip(r.Cell(i))
		size := in.Coding.Plain().Bytes(box.Len()) * int64(in.NPol)
		lost := make([][]span, len(each))
		if r.FindsDropouts() {
			var err error
			if lost, err = findDropouts(ctx, r, env, box, room); err != nil {
				return nil, err
			}
		}
		if r.Args.SK {
			if err := env.Read(ctx, flow.Read{Box: box}, room[:size*int64(len(each))]); err != nil {
				return nil, err
			}
		}
		sweeps, err := recipe.Sweeps(in, box)
		if err != nil {
			return nil, err
		}
		near := s.near(box)
		head, tail := sweeps.Reach()
		reached := near
		reached.From, reached.To = near.From-head, near.To+tail
		gaps, err := r.Gaps(ctx, reached)
		if err != nil {
			return nil, err
		}
		for k := range each {
			c := cell{span: span{From: box.From, To: box.To}, channel: all.Stream/in.NPol + k, pols: make([]polarisation, in.NPol)}
			if c.takeGaps(gaps, lost[k], near); sweeps != nil {
				c.sweep = sweeps.At(c.channel)
			}
			if c.load = func() error { return s.load(ctx, env, &c, lone[:size]) }; r.Args.SK {
				c.samples = room[int64(k)*size:][:size]
				if err := s.findLevels(ctx, env, &c); err != nil {
					return nil, err
				}
			}
			if err := w.judge(&c); err != nil {
				return nil, err
			}
			each[k].add(&c, lost[k], w.depths(r, &c))
		}
	}
	var found []mark
	for k := range each {
		found = each[k].appendMarks(found, all.Stream/in.NPol+k)
	}
	tile := env.Keep([]int{proof.SealBytes + len(found)*markBytes})[0]
	copy(tile[proof.SealBytes:], bytesOf(found))
	proof.Seal(tile, s.labels(task)...)
	return w.tally.encode()
}

// load reads a cell's samples into some room.
func (s *survey) load(ctx context.Context, env flow.Env, c *cell, room []byte) error {
	c.samples = room
	if err := env.Read(ctx, flow.Read{Box: signal.Box{Stream: c.channel * len(c.pols), Streams: len(c.pols), From: c.From, To: c.To}}, room); err != nil {
		return err
	}
	return s.findLevels(ctx, env, c)
}

// findLevels sets those of a cell's polarisations, if the job takes a part of a channel.
func (s *survey) findLevels(ctx context.Context, env flow.Env, c *cell) (err error) {
	for pol := 0; pol < len(c.pols) && s.recipe.Narrows() && err == nil; pol++ {
		c.pols[pol].level, err = env.(Narrowed).ChannelLevel(ctx, signal.Box{Stream: pol, Streams: 1, From: c.From, To: c.To})
	}
	return err
}

// findings is what a task has found in one channel's cells.
type findings struct {
	blanks, dropouts, guards []span
	notches, depths          []mark
}

func (f *findings) add(c *cell, dropouts []span, depths []mark) {
	f.blanks, f.dropouts, f.guards = append(f.blanks, c.blanks...), append(f.dropouts, dropouts...), append(f.guards, c.guards...)
	f.notches, f.depths = c.addNotches(f.notches), append(f.depths, depths...)
}

func (f *findings) appendMarks(marks []mark, channel int) []mark {
	for _, kind := range []struct {
		times []span
		stop  recipe.Passband
	}{{times: f.blanks}, {f.dropouts, dropoutStop}, {f.guards, guardStop}} {
		for _, s := range recipe.Joined(kind.times, 0) {
			marks = append(marks, mark{Channel: channel, From: s.From, To: s.To, Stop: kind.stop})
		}
	}
	return append(append(marks, f.notches...), f.depths...)
}
