package weight

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const (
	// carriedAtOnce is how many weights are copied at a time, and leastRow how many of those are of one channel.
	carriedAtOnce = 1 << 18
	leastRow      = 1 << 10
	// carryBytes is the room for them, as they are read and as they are stored.
	carryBytes = 2 * 8 * carriedAtOnce
)

// carrying is a program whose last stage also copies the input's stored weights to the result.
// They are cut into boxes, which the tasks take in turn.
type carrying struct {
	flow.Program
	recipe  *recipe.Recipe
	stages  []flow.Stage
	samples int64 // in a box
	streams int
}

// Carrying builds a program, and has it store the input's weights if the recipe says so. The program must read the stored signal, not a view.
func Carrying(r *recipe.Recipe, shape flow.Shape, build func(flow.Shape) (flow.Program, error)) (flow.Program, error) {
	if !r.CarriesWeights() {
		return build(shape)
	}
	shape.TaskMemory -= min(carryBytes, shape.TaskMemory/2)
	inner, err := build(shape)
	if err != nil {
		return nil, err
	}
	m := r.Results[0].Meta
	c := &carrying{Program: inner, recipe: r, stages: slices.Clone(inner.Stages()), samples: min(m.Samples, max(leastRow, carriedAtOnce/int64(m.NChan)))}
	c.streams = min(m.NChan, int(carriedAtOnce/c.samples))
	last := &c.stages[len(c.stages)-1]
	last.Memory += carryBytes
	last.StoreBytes += m.Coding.BoxBytes(m.WeightsOf(m.Range(0, m.Samples)))
	return c, nil
}

func (c *carrying) Stages() []flow.Stage { return c.stages }

func (c *carrying) Run(ctx context.Context, t flow.Task, env flow.Env) (flow.Proof, error) {
	if t.Stage == len(c.stages)-1 {
		m := c.recipe.Results[0].Meta
		groups, room := int64(fft.CeilDiv(m.NChan, c.streams)), env.Scratch(carryBytes)
		for i := int64(t.Index); i < groups*fft.CeilDiv(m.Samples, c.samples); i += int64(c.stages[t.Stage].Tasks) {
			channel, from := int(i%groups)*c.streams, i/groups*c.samples
			box := signal.Box{Stream: channel * m.NPol, Streams: min(c.streams, m.NChan-channel) * m.NPol, From: from, To: min(from+c.samples, m.Samples)}
			if err := c.carry(ctx, env, box, room); err != nil {
				return nil, err
			}
		}
	}
	return c.Program.Run(ctx, t, env)
}

// carry copies the weights of a box of samples, unless they are all 1.
func (c *carrying) carry(ctx context.Context, env flow.Env, box signal.Box, room []byte) error {
	in, source := c.recipe.Stored(box)
	m := c.recipe.Results[0].Meta
	source, box = in.WeightsOf(source), m.WeightsOf(box)
	read, stored := room[:in.Coding.BoxBytes(source)], room[len(room)/2:][:m.Coding.BoxBytes(box)]
	if err := env.Read(ctx, flow.Read{Box: source}, read); err != nil {
		return err
	}
	from, to := signal.As[float32](read), signal.As[float32](stored)
	if !slices.ContainsFunc(from, func(w float32) bool { return w != 1 }) {
		return nil
	}
	for i := range int64(len(to)) {
		to[i] = from[i/m.Coding.Values()*in.Coding.Values()]
	}
	return proof.Store(ctx, env, 0, box, stored)
}
