package transpose

import (
	"context"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// The inputs of a job.
const (
	theSignal = iota
	theResponse
)

// gather is the first stage. Each task reads one stored box, and deals it out.
type gather struct {
	reads  []flow.Read
	inputs [2]input

	recorded, plain, largest int64 // bytes read in all, and by one task
}

// input is one of the signals that a job reads.
type input struct {
	meta  signal.Meta
	tasks flow.Need // that read it
	cut   cut
}

func newGather(r *recipe.Recipe, shape flow.Shape) (*gather, error) {
	g := &gather{}
	metas := []signal.Meta{r.Input}
	if r.Response != nil {
		metas = append(metas, *r.Response)
	}
	if len(shape.Stored) < len(metas) {
		return nil, errs.Internal.Errorf("transpose: the shape lists the stored boxes of %d inputs, not %d", len(shape.Stored), len(metas))
	}
	for i, meta := range metas {
		first := len(g.reads)
		g.reads = slices.Grow(g.reads, len(shape.Stored[i]))
		for _, box := range shape.Stored[i] {
			// A task holds its box twice: as it was read, and as tiles.
			g.add(flow.Read{Input: i, Box: box.Clip(0, meta.Samples)}, meta.Coding, shape.TaskMemory/5*2)
		}
		g.inputs[i] = input{meta: meta, tasks: flow.Need{From: first, To: len(g.reads)}}
	}
	return g, nil
}

// add makes tasks that read a box, halving it until each has at most so many bytes.
func (g *gather) add(read flow.Read, c signal.Coding, most int64) {
	box, n := read.Box, read.Box.Len()
	bytes := int64(box.Streams) * c.Plain().Bytes(n)
	if bytes > most && n > 1 {
		middle := (box.From + box.To) / 2
		g.add(flow.Read{Input: read.Input, Box: box.Clip(0, middle)}, c, most)
		g.add(flow.Read{Input: read.Input, Box: box.Clip(middle, math.MaxInt64)}, c, most)
	} else if bytes > 0 {
		g.reads = append(g.reads, read)
		g.recorded, g.plain, g.largest = g.recorded+int64(box.Streams)*c.Bytes(n), g.plain+bytes, max(g.largest, bytes)
	}
}

func (g *gather) stage(relay bool) flow.Stage {
	stage := flow.Stage{
		Name: "gather", Tasks: len(g.reads), AtData: !relay, Relay: relay,
		ReadBytes: g.recorded, KeepBytes: g.plain, Seconds: float64(g.plain) * copySeconds,
	}
	for _, in := range g.inputs {
		if tasks := int64(in.tasks.To - in.tasks.From); tasks > 0 {
			seals := int64(in.cut.tiles()) * proof.SealBytes
			stage.KeepBytes += tasks * seals
			stage.Tiles += tasks * int64(in.cut.tiles())
			stage.Memory = max(stage.Memory, 2*g.largest+seals)
		}
	}
	return stage
}

// gatherAs has an input dealt out in these stripes.
func (p *program) gatherAs(i int, columns split) {
	in := &p.gather.inputs[i]
	streams := p.groups.times(p.width)
	if i == theResponse {
		// A unit is a channel. All of them may share one response.
		if streams = p.groups.times(in.meta.NPol); in.meta.NChan == 1 {
			streams = split{in.meta.NPol, in.meta.NPol}
		}
	}
	in.cut = cut{streams, columns, in.meta.Samples, int(in.meta.Coding.Plain().Bytes(1))}
}

func (p *program) runGather(ctx context.Context, id flow.Task, env flow.Env) error {
	read := p.gather.reads[id.Index]
	c, box := &p.gather.inputs[read.Input].cut, read.Box
	each := int(box.Len()) * c.size
	data := env.Scratch(box.Streams * each)
	if err := env.Read(ctx, read, data); err != nil {
		return err
	}
	tiles, contents := keepUnsealed(env, c.sizes(box))
	for i := range box.Streams {
		c.deal(contents, box, box.Stream+i, nth(data, i, each))
	}
	p.seal(id, tiles)
	return nil
}

// source has a task's stripe of an input, for each stream of the current unit.
type source struct {
	coding signal.Coding
	size   int                                                   // of a sample
	parts  func(stream int, put func(at int, part []byte)) error // as collect returns
}

// fill fills dst with the stripe, and then with zeros.
func (s source) fill(dst []byte, stream int) error {
	filled := 0
	err := s.parts(stream, func(at int, part []byte) { filled += copy(dst[at:], part) })
	clear(dst[filled:])
	return err
}

// gathered declares a task's share of an input.
func (t *task) gathered(i int) source {
	in := &t.gather.inputs[i]
	collect := t.collect(&in.cut, t.group%in.cut.streams.parts(), in.tasks, func(task int) signal.Box { return t.gather.reads[task].Box })
	return source{in.meta.Coding.Plain(), in.cut.size, func(stream int, put func(int, []byte)) error {
		if stream = t.stream(stream); i == theResponse {
			stream = t.recipe.ResponseStream(stream)
		}
		return collect(stream, put)
	}}
}
