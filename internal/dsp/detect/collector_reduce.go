package detect

import (
	"cmp"
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// source is a tile that is being added up, channel by channel.
type source struct {
	share  Share
	values []float32 // of the channels that are still to come
}

// fetch returns the tiles that a task adds up for each of some regions.
func (c *Collector) fetch(ctx context.Context, task flow.Task, env flow.Env, places []place) (map[place][]source, error) {
	var parts []flow.Part
	var wanted []place
	times, groups := c.sources(task)
	for _, p := range places {
		for time := times.from; time < times.to; time++ {
			for group := groups.from; group < groups.to; group++ {
				from := flow.Task{Stage: task.Stage - 1, Index: int(time)*c.groups + int(group)}
				if tile := c.tileOf(c.Share(from), p); tile >= 0 {
					parts, wanted = append(parts, flow.Part{Task: from, Tile: tile, Bytes: flow.Rest}), append(wanted, p)
				}
			}
		}
	}
	tiles, err := env.Fetch(ctx, parts)
	if err != nil {
		return nil, err
	}
	sources := make(map[place][]source, len(places))
	for i, part := range parts {
		data, err := proof.Open(tiles[i], int(c.seed), part.Stage, part.Index, part.Tile)
		if err != nil {
			return nil, err
		}
		sources[wanted[i]] = append(sources[wanted[i]], source{c.Share(part.Task), signal.As[float32](data)})
	}
	return sources, nil
}

// addUp sets sums to the cells that a region has of its next output channel.
func (c *Collector) addUp(sums []float64, p place, output int64, sources []source) error {
	_, samples := c.region(p)
	line, width := c.timeline(p.result, output), int64(c.width)
	var room [4]span
	clear(sums)
	for i := range sources {
		from := &sources[i]
		if !c.outputs(from.share).has(output) {
			continue
		}
		for _, t := range c.touched(room[:], p.result, line.frames(from.share.Stretches), samples) {
			n := t.len() * width
			if n > int64(len(from.values)) {
				return proof.Failed("a tile of power sums is cut short")
			}
			addTo(sums[(t.from-samples.from)*width:], from.values[:n])
			from.values = from.values[n:]
		}
	}
	return nil
}

// usedUp fails if addUp has left values in any of a region's tiles.
func usedUp(sources []source) error {
	if slices.ContainsFunc(sources, func(s source) bool { return len(s.values) > 0 }) {
		return proof.Failed("a tile of power sums is too long")
	}
	return nil
}

// Run does one task of a stage after the first.
func (c *Collector) Run(ctx context.Context, task flow.Task, env flow.Env) (flow.Proof, error) {
	sums := zeros(env, c.regionSamples*int64(c.width))
	if task.Stage <= c.merges {
		return nil, c.merge(ctx, task, env, sums)
	}
	return c.reduce(ctx, task, env, sums)
}

// merge keeps the sums of some neighbours' tiles.
func (c *Collector) merge(ctx context.Context, task flow.Task, env flow.Env, sums []float64) error {
	share := c.Share(task)
	sources, err := c.fetch(ctx, task, env, c.places(share))
	if err != nil {
		return err
	}
	frames := func(result int, output int64) span { return c.timeline(result, output).frames(share.Stretches) }
	var summed place
	summedOutput := int64(-1)
	err = c.keep(task, env, frames, func(p place, output int64, samples span, dst []float32) (err error) {
		if p != summed || output != summedOutput {
			summed, summedOutput, err = p, output, c.addUp(sums, p, output, sources[p])
		}
		narrow(dst, sums[(samples.from-p.timeCut*c.regionSamples)*int64(c.width):])
		return err
	})
	for _, tiles := range sources {
		err = cmp.Or(err, usedUp(tiles))
	}
	return err
}

// reduce stores the means of one region.
func (c *Collector) reduce(ctx context.Context, task flow.Task, env flow.Env, sums []float64) (flow.Proof, error) {
	var t tally
	p := c.placeOf(task.Index)
	outputs, samples := c.region(p)
	if samples.len() == 0 {
		return t.encode(), nil
	}
	sources, err := c.fetch(ctx, task, env, []place{p})
	if err != nil {
		return nil, err
	}
	n, channels := int(samples.len()), int(outputs.len())
	box := region{outputs, samples}.box(c.Products)
	out := signal.As[float32](env.Scratch(4 * channels * n * c.width))
	values, weights := out[:box.Streams*n], out[box.Streams*n:]
	sums = sums[:n*c.width]
	for i := range channels {
		if err := c.addUp(sums, p, outputs.from+int64(i), sources[p]); err != nil {
			return nil, err
		}
		weigh(&t, c.form(), mark(c.seed, p.result, int(outputs.from)+i, -1), samples.from, sums)
		means(c.recipe.Results[p.result].Detection, values[i*c.Products*n:], weights[min(i*n, len(weights)):], sums, c.width, 1)
	}
	if err := usedUp(sources[p]); err != nil {
		return nil, err
	}
	return t.encode(), store(ctx, env, c.recipe, p.result, box, out)
}

// Check takes the proofs of all the program's tasks. It returns errs.Corrupt unless
// every frame was added once and all its power reached the results.
func (c *Collector) Check(proofs [][]flow.Proof) error {
	var covered uint64
	for i := range c.recipe.Results {
		for output := range c.recipe.Input.NChan * c.Frame {
			from, to := c.recipe.Results[i].Frames(output/c.Frame, output%c.Frame)
			covered += mark(c.seed, i, output, to) - mark(c.seed, i, output, from)
		}
	}
	return checkTallies(proofs[0], proofs[len(proofs)-1], covered)
}
