package detect

import (
	"context"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

const (
	// A run is consecutive frames that go to one cell. Shorter ones than leastRun
	// are added frame by frame. Longer ones than MostRun are added in parts, since
	// float32 would not hold their sums well enough.
	leastRun = 6
	// mostNarrowAdds is how often a float32 may be added to. Its error is then
	// 2e-7 for noise, and under 2e-6 if all its roundings go one way.
	mostNarrowAdds = 128
)

// run returns the usual length of a run.
func (c *Collector) run() float64 {
	if c.Fold == nil {
		return float64(c.Average)
	}
	return 1 / (c.turns(1) * float64(c.Fold.Bins))
}

// mostAdds estimates how often a task adds to one cell.
func (c *Collector) mostAdds() float64 {
	run := min(c.run(), float64(c.cut.Step))
	adds := math.Ceil(run)
	if c.run() >= leastRun {
		adds = 1 + run/256 // blocks cut runs too, but are seldom shorter than this
	}
	if c.Fold != nil {
		adds *= 1 + c.turns(min(c.cut.Step, c.Fold.Subint))
	}
	return adds
}

// secondsPerFrame returns what Add takes for each frame.
func (c *Collector) secondsPerFrame() float64 {
	if c.run() < leastRun {
		return (1 + 0.4*float64(c.width)) * 1e-9
	}
	return (0.03*float64(c.Products) + (8+2*float64(c.Products))/c.run()) * 1e-9
}

// Sums holds what one task of the first stage has detected. It is for one goroutine.
type Sums struct {
	c        *Collector
	task     flow.Task
	share    Share
	env      flow.Env
	channels []channelSums // by result, then output channel
	tally    tally

	// Room for a batch of runs, or of frames: their cells, ends and sums.
	cells, ends [batch]int32
	runs        [4][batch]float32
}

const batch = 512

// channelSums holds the cells of one output channel, in narrow or in wide. Only
// those that its frames touch are set.
type channelSums struct {
	frames, samples span
	narrow          []float32
	wide            []float64
}

// Begin starts a task of the first stage. Finish will call env.Keep, so the task must not.
func (c *Collector) Begin(task flow.Task, env flow.Env) *Sums {
	s := &Sums{c: c, task: task, share: c.Share(task), env: env}
	outputs, width, values := c.outputs(s.share), int64(c.width), int64(0)
	for result := s.share.Results[0]; result < s.share.Results[1]; result++ {
		for output := outputs.from; output < outputs.to; output++ {
			frames := c.timeline(result, output).frames(s.share.Stretches)
			s.channels = append(s.channels, channelSums{frames: frames, samples: c.bound(result, frames)})
			values += c.bound(result, frames).len() * width
		}
	}
	var narrow []float32
	var wide []float64
	if c.wide {
		wide = zeros(env, values)
	} else {
		narrow = signal.As[float32](env.Scratch(int(4 * values)))
	}
	for i := range s.channels {
		ch := &s.channels[i]
		if n := ch.samples.len() * width; c.wide {
			ch.wide, wide = wide[:n], wide[n:]
		} else {
			ch.narrow, narrow = narrow[:n], narrow[n:]
			for _, t := range c.touched(s.share.Results[0]+i/int(outputs.len()), ch.frames, ch.samples) {
				clear(ch.narrow[(t.from-ch.samples.from)*width:][:t.len()*width])
			}
		}
	}
	return s
}

func (s *Sums) channel(result int, output int64) *channelSums {
	outputs := s.c.outputs(s.share)
	return &s.channels[int64(result-s.share.Results[0])*outputs.len()+output-outputs.from]
}

// Frames returns the frames [from, to) of an output channel that the task must Add.
func (s *Sums) Frames(result, output int) (from, to int64) {
	frames := s.channel(result, int64(output)).frames
	return frames.from, frames.to
}

// Add takes consecutive frames of an output channel, with one slice for each product,
// and their total power. Each slice must have fft.Lanes of spare capacity. Sums
// depend, by rounding, on the order of calls, so a task makes them in a fixed one.
func (s *Sums) Add(result, output int, first int64, products [][]float32, power float64) {
	c, ch, n := s.c, s.channel(result, int64(output)), len(products[0])
	s.tally.covered += mark(c.seed, result, output, first+int64(n)) - mark(c.seed, result, output, first)
	s.tally.energy += power
	at := cursor{frame: first, average: int64(c.Average), fold: c.fold(result)}
	var values [4][]float32
	for done := 0; done < n; {
		cells, ends := s.cells[:min(batch, n-done)], s.ends[:0]
		if c.run() < leastRun {
			at.each(cells, ch.samples.from)
			for i, p := range products {
				values[i] = p[done:]
			}
			done += len(cells)
		} else {
			end := 0
			for ; done+end < n && len(ends) < batch; ends = append(ends, int32(end)) {
				sample, frames := at.next(int64(min(n-done-end, MostRun)))
				cells[len(ends)], end = int32(sample-ch.samples.from), end+int(frames)
			}
			for i, p := range products {
				values[i] = s.runs[i][:len(ends)]
				SumRuns(values[i], p[done:], ends)
			}
			cells, done = cells[:len(ends)], done+end
		}
		if c.wide {
			addCells(ch.wide, c.width, cells, ends, values[:c.Products])
		} else {
			addCells(ch.narrow, c.width, cells, ends, values[:c.Products])
		}
	}
}

// addCells adds values[p][i] to product p of cells[i], and counts their frames.
// Each is a run that stops at ends[i], or one frame if there are no ends.
func addCells[T float32 | float64](sums []T, width int, cells, ends []int32, values [][]float32) {
	a := values[0][:len(cells)]
	frames := func(i int) T {
		switch {
		case len(ends) == 0:
			return 1
		case i == 0:
			return T(ends[0])
		}
		return T(ends[i] - ends[i-1])
	}
	if len(values) == 1 {
		for i, cell := range cells {
			if sums[int(cell)*width] += T(a[i]); width > 1 {
				sums[int(cell)*width+1] += frames(i)
			}
		}
		return
	}
	b, c, d := values[1][:len(cells)], values[2][:len(cells)], values[3][:len(cells)]
	for i, cell := range cells {
		to := (*[4]T)(sums[int(cell)*width:])
		to[0], to[1], to[2], to[3] = to[0]+T(a[i]), to[1]+T(b[i]), to[2]+T(c[i]), to[3]+T(d[i])
		if width > 4 {
			sums[int(cell)*width+4] += frames(i)
		}
	}
}

// Finish keeps the sums as tiles, and returns the proof to give to Check.
func (s *Sums) Finish(ctx context.Context) (flow.Proof, error) {
	c, width := s.c, int64(s.c.width)
	if c.recipe.Weighted() {
		if err := s.leaveOutGaps(ctx); err != nil {
			return nil, err
		}
	}
	frames := func(result int, output int64) span { return s.channel(result, output).frames }
	err := c.keep(s.task, s.env, frames, func(p place, output int64, samples span, dst []float32) error {
		ch := s.channel(p.result, output)
		if at := (samples.from - ch.samples.from) * width; c.wide {
			narrow(dst, ch.wide[at:])
		} else {
			copy(dst, ch.narrow[at:])
		}
		weigh(&s.tally, c.form(), mark(c.seed, p.result, int(output), -1), samples.from, dst)
		return nil
	})
	return s.tally.encode(), err
}

func (c *Collector) form() cellForm {
	return cellForm{width: c.width, streams: c.Products, powers: min(c.Products, 2)}
}

// narrow fills dst with the first of some sums.
func narrow(dst []float32, sums []float64) {
	for i, v := range sums[:len(dst)] {
		dst[i] = float32(v)
	}
}

// leaveOutGaps turns each cell's count of frames into the sum of their weights.
func (s *Sums) leaveOutGaps(ctx context.Context) error {
	c, npol, frame := s.c, s.c.recipe.Input.NPol, int64(s.c.Frame)
	_, bound := c.mostCells(1)
	// Losses are summed in float64, or their rounding would swamp a small remainder.
	lost, some := zeros(s.env, frame*bound), make([]bool, frame)
	for result := s.share.Results[0]; result < s.share.Results[1]; result++ {
		for channel := s.share.Channels[0]; channel < s.share.Channels[1]; channel++ {
			all := span{math.MaxInt64, math.MinInt64}
			for fine := range frame {
				if frames := s.channel(result, int64(channel)*frame+fine).frames; frames.len() > 0 {
					all = span{min(all.from, frames.from), max(all.to, frames.to)}
				}
			}
			if all.from >= all.to {
				continue
			}
			invalid, err := weight.Find(ctx, c.recipe, result, signal.Box{Stream: channel * npol, Streams: npol, From: all.from * frame, To: all.to * frame})
			if err != nil {
				return err
			}
			for fine, loss := range invalid.Losses(channel) {
				ch := s.channel(result, int64(channel)*frame+int64(fine))
				from, to := loss.Span()
				frames := span{max(from, 0), max(to, 0)}.cover(frame).clip(ch.frames)
				for at := (cursor{frame: frames.from, average: int64(c.Average), fold: c.fold(result)}); at.frame < frames.to; {
					sample, n := at.next(frames.to - at.frame)
					lost[int64(fine)*bound+sample-ch.samples.from] += loss.Of((at.frame-n)*frame, at.frame*frame) / float64(frame)
					some[fine] = true
				}
			}
			for fine := range frame {
				if ch := s.channel(result, int64(channel)*frame+fine); some[fine] && c.wide {
					takeLosses(ch.wide, c.width, lost[fine*bound:])
				} else if some[fine] {
					takeLosses(ch.narrow, c.width, lost[fine*bound:])
				}
			}
			if clear(some); ctx.Err() != nil {
				return ctx.Err()
			}
		}
	}
	return nil
}

// takeLosses lowers each cell's weight by its loss, and clears that.
func takeLosses[T float32 | float64](cells []T, width int, lost []float64) {
	for i, loss := range lost[:len(cells)/width] {
		if weight := &cells[(i+1)*width-1]; loss != 0 {
			*weight, lost[i] = T(max(0, float64(*weight)-loss)), 0
		}
	}
}

// keep makes the tiles of a task before the last stage. After its seal, a region's tile
// has, channel by channel, the cells that the task's frames touch there. fill sets them.
func (c *Collector) keep(task flow.Task, env flow.Env, frames func(result int, output int64) span,
	fill func(p place, output int64, samples span, dst []float32) error) error {
	type piece struct {
		output  int64
		samples span
	}
	share := c.Share(task)
	places := c.places(share)
	pieces, sizes := make([][]piece, len(places)), make([]int, len(places))
	for i, p := range places {
		sizes[i] = proof.SealBytes
		outputs, samples := c.region(p)
		for outputs = outputs.clip(c.outputs(share)); outputs.len() > 0; outputs.from++ {
			for _, t := range c.touched(p.result, frames(p.result, outputs.from), samples) {
				pieces[i], sizes[i] = append(pieces[i], piece{outputs.from, t}), sizes[i]+int(t.len()*c.sampleBytes())
			}
		}
	}
	for i, tile := range env.Keep(sizes) {
		values := signal.As[float32](tile[proof.SealBytes:])
		for _, piece := range pieces[i] {
			n := piece.samples.len() * int64(c.width)
			if err := fill(places[i], piece.output, piece.samples, values[:n]); err != nil {
				return err
			}
			values = values[n:]
		}
		proof.Seal(tile, int(c.seed), task.Stage, task.Index, i)
	}
	return nil
}
