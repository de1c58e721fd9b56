package method

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

const (
	// mostCopied is the most samples in a task's file, and copiedAtOnce the most that it holds before they are packed.
	mostCopied, copiedAtOnce = 1 << 22, 1 << 17
	copySeconds              = 1e-9 // a sample
)

// copying stores a job's input as its result. It serves taps with no DM, whose Convolution has done all the work.
// Each task takes a stretch of some streams, in whole blocks of that if they fit.
type copying struct {
	*recipe.Recipe
	early, length   int64 // the first stretch begins so long before the result
	streams, groups int
	stage           flow.Stage
}

func newCopying(r *recipe.Recipe, shape flow.Shape) (flow.Program, error) {
	m, form, hop := r.Results[0].Meta, r.Args.Form(), r.Convolution.Hop()
	c := &copying{Recipe: r, early: r.Results[0].First}
	if r.View != nil {
		c.early += r.View.First
	}
	c.early %= hop
	all := int64(m.Streams())
	for each := min(max(hop, (m.Samples+c.early)*all/int64(max(1, shape.Tasks))), mostCopied); ; each /= 2 {
		c.length = min(each, max(1, each/all/hop)*hop)
		c.groups = int(fft.CeilDiv(all, each/min(c.length, m.Samples)))
		c.streams = fft.CeilDiv(m.Streams(), c.groups)
		c.groups = fft.CeilDiv(m.Streams(), c.streams)
		longest := min(c.length, m.Samples)
		c.stage.Memory = int64(c.streams)*form.MostRowBytes(longest) + c.workBytes()
		if shape.TaskMemory <= 0 || c.stage.Memory <= shape.TaskMemory {
			break
		} else if each <= hop/16 || each == 1 {
			return nil, errs.Invalid.Errorf("a task of this job needs %d MiB more than it may have: give the nodes more memory", (c.stage.Memory-shape.TaskMemory)>>20+1)
		}
	}
	c.early %= c.length
	stretches := fft.CeilDiv(m.Samples+c.early, c.length)
	c.stage.Name, c.stage.Along, c.stage.Tasks = "convolve", true, int(stretches)*c.groups
	c.stage.ReadBytes, c.stage.StoreBytes = all*r.Input.Coding.Bytes(m.Samples), all*form.RowBytes(m.Samples)
	c.stage.Seconds = float64(all*m.Samples) * copySeconds
	return c, nil
}

// workBytes has room for samples that are real, as they are read and as they are stored.
func (c *copying) workBytes() int64 { return (8 + 4) * min(c.length, copiedAtOnce) }

// box returns a task's part of the result.
func (c *copying) box(task int) signal.Box {
	m, stream, from := c.Results[0].Meta, task%c.groups*c.streams, int64(task/c.groups)*c.length-c.early
	return signal.Box{Stream: stream, Streams: min(c.streams, m.Streams()-stream), From: max(0, from), To: min(from+c.length, m.Samples)}
}

func (c *copying) Stages() []flow.Stage { return []flow.Stage{c.stage} }

func (c *copying) Needs(flow.Task) []flow.Need { return nil }

func (c *copying) Reads(t flow.Task) []flow.Read {
	return []flow.Read{{Box: c.box(t.Index).Moved(0, c.Results[0].First)}}
}

func (c *copying) Run(ctx context.Context, t flow.Task, env flow.Env) (flow.Proof, error) {
	box, coding, most := c.box(t.Index), c.Input.Coding, min(c.length, copiedAtOnce)
	out, work := flow.NewStreams(ctx, env, 0, []signal.Box{box}, c.Args.Form()), env.Scratch(int(c.workBytes()))
	for stream := box.Stream; stream < box.Stream+box.Streams; stream++ {
		for from := box.From; from < box.To; from += most {
			part := signal.Box{Stream: stream, Streams: 1, From: from, To: min(from+most, box.To)}
			samples, raw := signal.As[complex64](work[:8*part.Len()]), work[:8*part.Len()]
			if !coding.Complex {
				raw = work[8*most:][:4*part.Len()]
			}
			if err := env.Read(ctx, flow.Read{Box: part.Moved(0, c.Results[0].First)}, raw); err != nil {
				return nil, err
			}
			if !coding.Complex {
				weight.DecodeComplex(samples, raw, coding)
			}
			if err := out.Write(0, samples); err != nil {
				return nil, err
			}
		}
	}
	return nil, out.Close()
}

// Check has nothing to do, since each transform has checked itself.
func (c *copying) Check([][]flow.Proof) error { return nil }
