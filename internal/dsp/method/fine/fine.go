// Package fine computes filterbanks and profiles whose channels are finer than the input's.
//
// Such channels have smooth windows, so each depends only on the input within its own sweep
// and the ringing of its tapers. A task therefore takes a stretch of the input, and needs
// nothing from any other. Each channel's frames come out at their own delay, which is only an
// index: detect.Collector folds them, or regroups them by time.
//
// The stretch is cut into overlapping blocks. For each block and channel, the task multiplies
// the channel's bins by its window and chirp, inverts them to two samples a frame, and detects.
// The bins come from one of three kinds of layout, whichever is cheapest:
//
//   - One transform of the samples gives every channel's bins. That suits short sweeps.
//   - A polyphase bank first splits the band into series, and the transform of a block of
//     one series gives the bins of one channel or several.
//   - The bank makes several series for each channel. Each is taken at its own delay, and
//     their bins are joined under ramps. That suits few channels and long sweeps.
//
// The split and both transforms are checked by randomly weighted sums, and detection by its energy.
// A random bin of each block's product is checked against the definition.
package fine

import (
	"context"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

type program struct {
	cut
	*detect.Collector
	seed   uint64
	stages []flow.Stage
	tables func() *tables
}

// New returns the program for a recipe that makes several channels from each of its input's.
func New(r *recipe.Recipe, shape flow.Shape) (flow.Program, error) {
	if r.Response != nil {
		return nil, errs.Invalid.Errorf("sub-bands can't apply a stored response: use --method transpose")
	}
	p, err := choose(r, shape, slices.Collect(layouts(r)))
	if err != nil {
		return nil, err
	}
	return p, nil
}

func newProgram(c cut, shape flow.Shape) *program {
	p := &program{cut: c, Collector: c.collector(shape), seed: shape.Seed}
	p.tables = sync.OnceValue(func() *tables { return newTables(&p.grid, p.seed) })
	p.stages = slices.Clone(p.Collector.Stages())
	first, in := &p.stages[0], c.recipe.Input
	recorded := min(1, float64(in.Samples)/float64(c.recipe.Length*c.valuesEach())) // the rest is padding
	samples := int64(recorded*min(c.readSamples(), float64(c.stretches*c.shares)*float64(c.recipe.Length))) * c.valuesEach()
	first.ReadBytes = in.Coding.Bytes(samples) * int64(in.Streams()*fft.CeilDiv(len(c.recipe.Results), c.results))
	first.Seconds += c.seconds()
	first.Memory += c.workBytes() + c.groupBytes()
	if !shape.Frugal {
		// A worker may read remote rows all at once. That is not worth shorter tasks, which repeat more.
		if first.Ahead = c.readBytes(); shape.TaskMemory > 0 {
			first.Ahead = min(first.Ahead, max(0, shape.TaskMemory-first.Memory))
		}
		first.Memory += first.Ahead
	}

	// Stored pieces go round the nodes, so a node's unbroken stretch has few of its own. Tasks
	// that are no longer than a piece, and whose sums need no merging, can run where it is.
	// So can those within a run of pieces, if the nodes can hold all their sums until the end.
	// A search frees its sums as it goes, and so do merges. So they stay along the signal, unless its channels lie apart and the sums can be held.
	pieces, streaming := int64(1), c.recipe.FeedsSearch() || len(p.stages) > 2
	if first.KeepBytes/int64(max(shape.Tasks, 1)) <= shape.TaskMemory/2 {
		pieces, streaming = int64(max(shape.Run, 1)), streaming && !liesApart(c.recipe, shape)
	}
	if !streaming && c.stride*int64(c.channels)*c.valuesEach() <= usualPiece(shape).Len()*pieces*9/8 {
		for i := range p.stages {
			s := &p.stages[i]
			s.Along, s.Margins, s.Reach = false, [2]float64{}, 0
		}
	}
	return p
}

func (p *program) Stages() []flow.Stage { return p.stages }

func (p *program) Reads(task flow.Task) (reads []flow.Read) {
	if task.Stage > 0 {
		return nil
	}
	share, r := p.Share(task), p.recipe
	from := p.firstSample(share.Stretches[0]*int64(p.blocks)) - int64(p.spread*p.tileSamples())
	to := p.firstSample(share.Stretches[1]*int64(p.blocks)-1) + int64(p.bins()+p.window())
	slip := p.slip(share) * int64(p.channels)
	if from, to = from+slip-page, to+slip+page; to-from >= r.Length {
		from, to = 0, r.Length
	}
	box := signal.Box{Stream: share.Channels[0] * r.Input.NPol, Streams: (share.Channels[1] - share.Channels[0]) * r.Input.NPol}
	for from < to {
		var n int64
		if box.From, box.To, n = p.stored(from, to); box.Len() > 0 {
			reads = append(reads, flow.Read{Box: box})
		}
		from += n
	}
	return reads
}

func (p *program) Run(ctx context.Context, task flow.Task, env flow.Env) (flow.Proof, error) {
	if task.Stage > 0 {
		return p.Collector.Run(ctx, task, env)
	}
	sums, err := p.Begin(ctx, task, env)
	if err != nil {
		return nil, err
	}
	w, share := newWorker(p, task, sums, detect.Input(p.recipe, p.inGroups(env, p.Reads(task)))), p.Share(task)
	for input := share.Channels[0]; input < share.Channels[1]; input++ {
		if err := w.run(ctx, input, share.Results); err != nil {
			return nil, err
		}
	}
	return w.sums.Finish(ctx)
}
