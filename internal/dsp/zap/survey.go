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
	recipe   *recipe.Recipe
	seed     uint64
	cells    int64 // in a task
	channels int   // in a task
	groups   int   // tasks for each time
	room     int64 // the bytes of each channel that a task reads at a time; 0 if it reads none
	tables   func() *spectra
}

func newSurvey(r *recipe.Recipe, shape flow.Shape) *survey {
	in := r.Input
	from, to := r.Cell(r.Cells() - 1)
	s := &survey{recipe: r, seed: shape.Seed, channels: min(in.NChan, mostCells)}
	if r.Args.SK {
		s.room = in.Coding.Plain().Bytes(to-from) * int64(in.NPol)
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
		Name: "survey", Tasks: int(fft.CeilDiv(r.Cells(), s.cells)) * s.groups, Memory: 1 << 20,
		KeepBytes: r.Cells() * int64(in.NChan*usualMarks*markBytes), Seconds: 1e-6 * float64(r.Cells()) * float64(in.NChan),
	}
	if s.room > 0 {
		all := in.Range(0, in.Samples)
		stage.AtData, stage.ReadBytes = true, in.Coding.BoxBytes(all)
		stage.Seconds += secondsPerSurveyed * float64(in.Samples*in.Coding.Values()) * float64(in.Streams())
		stage.Memory += int64(s.channels) * s.room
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
	if s.room == 0 {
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
	if r.Args.SK {
		w.tester = newTester(s.tables(), in)
	}
	dropouts := make([][]span, all.Streams/in.NPol)
	blanks, notches := make([][]span, all.Streams/in.NPol), make([][]mark, all.Streams/in.NPol)
	for i := first; i < end; i++ {
		box := all.Clip(r.Cell(i))
		size := in.Coding.Plain().Bytes(box.Len()) * int64(in.NPol)
		lost := make([][]span, len(blanks))
		if r.FindsDropouts() {
			var err error
			if lost, err = findDropouts(ctx, r, env, box, room); err != nil {
				return nil, err
			}
		}
		if r.Args.SK {
			if err := env.Read(ctx, flow.Read{Box: box}, room[:size*int64(len(blanks))]); err != nil {
				return nil, err
			}
		}
		sweeps, err := recipe.Sweeps(in, box)
		if err != nil {
			return nil, err
		}
		near, reached := box, box
		head, tail := sweeps.Reach()
		near.From, near.To = box.From-r.GuardBlocks(true)*r.Zap.Block, box.To+(r.GuardBlocks(true)+1)*r.Zap.Block
		reached.From, reached.To = near.From-head, near.To+tail
		gaps, err := r.Gaps(ctx, reached)
		if err != nil {
			return nil, err
		}
		for k := range blanks {
			c := cell{span: span{From: box.From, To: box.To}, channel: all.Stream/in.NPol + k, pols: make([]polarisation, in.NPol)}
			dropouts[k] = append(dropouts[k], lost[k]...)
			if c.takeGaps(gaps, lost[k], near); sweeps != nil {
				c.sweep = sweeps.At(c.channel)
			}
			if r.Args.SK {
				c.samples = room[int64(k)*size:][:size]
			}
			for pol := 0; pol < in.NPol && r.Args.SK && r.View != nil && r.View.Narrowing != nil; pol++ {
				if c.pols[pol].level, err = env.(Narrowed).ChannelLevel(ctx, signal.Box{Stream: pol, Streams: 1, From: c.From, To: c.To}); err != nil {
					return nil, err
				}
			}
			if err := w.judge(&c); err != nil {
				return nil, err
			}
			blanks[k], notches[k] = append(blanks[k], c.blanks...), c.addNotches(notches[k])
		}
	}
	var found []mark
	for k := range blanks {
		for _, b := range recipe.Joined(blanks[k], 0) {
			found = append(found, mark{Channel: all.Stream/in.NPol + k, From: b.From, To: b.To})
		}
		for _, d := range recipe.Joined(dropouts[k], 0) {
			found = append(found, mark{Channel: all.Stream/in.NPol + k, From: d.From, To: d.To, Stop: dropoutStop})
		}
		found = append(found, notches[k]...)
	}
	tile := env.Keep([]int{proof.SealBytes + len(found)*markBytes})[0]
	copy(tile[proof.SealBytes:], bytesOf(found))
	proof.Seal(tile, s.labels(task)...)
	return w.tally.encode()
}
