package detect

import (
	"context"
	"math"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

const (
	// A run is consecutive frames that go to one cell. Shorter ones than leastRun are added frame by frame.
	leastRun = 4
	// batch is how many runs, or frames, are added to their cells at a time.
	batch = 512
	// mostNarrowAdds is how often a float32 may be added to. Its error is then
	// 2e-7 for noise, and under 2e-6 if all its roundings go one way.
	mostNarrowAdds = 128
)

// run returns the usual length of a run in a result.
func (c *Collector) run(result int) float64 {
	if c.Fold == nil {
		return float64(c.Average)
	}
	return 1 / c.binsAFrame[result]
}

// mostAdds estimates how often a task adds to one cell.
func (c *Collector) mostAdds() (most float64) {
	for result := range c.recipe.Results {
		run := min(c.run(result), float64(c.cut.Step))
		adds := math.Ceil(run)
		if c.run(result) >= leastRun || c.shared(result) {
			adds = 1 + run/256 // blocks cut runs too, but are seldom shorter than this
		}
		if f := c.fold(result); f != nil {
			adds *= 1 + c.binsAFrame[result]/float64(f.Bins)*float64(min(c.cut.Step, f.Longest))
		}
		most = max(most, adds)
	}
	return most
}

// Repeats reports whether the task that has a result detects its frames for an earlier one, and Add then adds them to both.
func (c *Collector) Repeats(result int) bool {
	return result < len(c.recipe.Results) && c.recipe.Results[result].Repeats && result%c.cut.Results > 0
}

// shared reports whether a task adds the frames of a result to another too.
func (c *Collector) shared(result int) bool { return c.Repeats(result) || c.Repeats(result+1) }

// secondsPerFrame returns what Add takes for each frame of a result.
func (c *Collector) secondsPerFrame(result int) float64 {
	if c.shared(result) {
		return (0.1 + (1+0.5*float64(c.width))/c.run(result)) * 1e-9
	} else if c.run(result) < leastRun {
		return (1 + 0.4*float64(c.width)) * 1e-9
	}
	return (0.03*float64(c.Products) + (8+2*float64(c.Products))/c.run(result)) * 1e-9
}

// Sums holds what one task of the first stage has detected. It is for one goroutine.
type Sums struct {
	c        *Collector
	task     flow.Task
	share    Share
	env      flow.Env
	channels []channelSums // by result, then output channel
	tally    tally

	// The cells are in one of these. Only those that the task's frames touch are set.
	// Cell 0 takes the frames that are not to be kept.
	narrow []float32
	wide   []float64

	totals totals
	// Runs wait here, so that the processor can fetch many of their cells at once.
	runs struct {
		count  int
		cells  [batch]int64
		frames [batch]int32
		sums   [batch][4]float32
	}
	ends, samples [batch]int32
}

// channelSums says which frames a task has of one output channel, and where its cells are.
type channelSums struct {
	frames, samples span
	origin          int64 // the cell of sample 0
	dropped         []weight.Frames
}

// Begin starts a task of the first stage. Finish will call env.Keep, so the task must not.
func (c *Collector) Begin(ctx context.Context, task flow.Task, env flow.Env) (*Sums, error) {
	s := c.newSums(task, env)
	if c.recipe.DropsFrames() {
		return s, s.findDropped(ctx)
	}
	return s, nil
}

func (c *Collector) newSums(task flow.Task, env flow.Env) *Sums {
	s := &Sums{c: c, task: task, share: c.Share(task), env: env}
	outputs, width, cells := c.outputs(s.share), int64(c.width), int64(1)
	s.channels = make([]channelSums, 0, int(outputs.len())*c.cut.Results)
	var room [4]span
	for result := s.share.Results[0]; result < s.share.Results[1]; result++ {
		for output := outputs.from; output < outputs.to; output++ {
			// A channel has room only from the first cell that it touches to the last, so that all lie close.
			frames, samples := c.timeline(result, output).frames(s.share.Stretches), span{}
			if all := c.touched(room[:], result, frames, c.bound(result, frames)); len(all) > 0 {
				samples = span{all[0].from, all[len(all)-1].to}
			}
			s.channels, cells = append(s.channels, channelSums{frames: frames, samples: samples, origin: cells - samples.from}), cells+samples.len()
		}
	}
	if c.wide {
		s.wide = zeros(env, cells*width)
		return s
	}
	s.narrow = signal.As[float32](env.Scratch(int(4 * cells * width)))
	clear(s.narrow[:width])
	for i, ch := range s.channels {
		for _, t := range c.touched(room[:], s.share.Results[0]+i/int(outputs.len()), ch.frames, ch.samples) {
			clear(s.narrow[(ch.origin+t.from)*width:][:t.len()*width])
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

// Add takes frames [from, to) of some planes, of which the first is a frame of an output channel.
// It returns the power in all the planes' frames, for the caller to check, and may spoil them. Sums depend, by
// rounding, on the order of calls, so a task makes them in a fixed one.
func (s *Sums) Add(result, output int, first int64, p *Planes, from, to int) (power float64) {
	c, ch := s.c, s.channel(result, int64(output))
	sharing, byFrame := min(c.recipe.Sharing(result), s.share.Results[1]), c.run(result) < leastRun
	for result := result; result < sharing; result++ {
		s.tally.covered += mark(c.seed, result, output, first+int64(to-from)) - mark(c.seed, result, output, first)
	}
	if len(ch.dropped) > 0 {
		for run, dropped := range splitBy(ch.dropped, span{first, first + int64(to-from)}) {
			if dropped {
				power += p.drop(from+int(run.from-first), from+int(run.to-first))
			}
		}
	}
	if sharing > result+1 {
		return power + s.addShared(result, sharing, output, first, p, from, to)
	}
	at := cursor{frame: first, average: int64(c.Average), fold: c.fold(result)}
	for done, r := 0, &s.runs; done < p.Frames; {
		begun, start := r.count, done
		for done < p.Frames && r.count < batch {
			end := min(p.Frames, done+mostRun)
			if done < to {
				end = min(end, to)
			}
			if done < from {
				end = min(end, from)
			}
			n, origin := 1, int64(0)
			if r.cells[r.count], r.frames[r.count] = 0, int32(end-done); done >= from && done < to && !byFrame {
				n, origin = at.runs(r.cells[r.count:], r.frames[r.count:], int64(end-done)), ch.origin
			}
			for i := r.count; i < r.count+n; i++ {
				done += int(r.frames[i])
				r.cells[i], s.ends[i] = r.cells[i]+origin, int32(done)
			}
			r.count += n
		}
		ends := s.ends[begun:r.count]
		p.sumRuns(r.sums[begun:], start, ends)
		var kept, all float64
		for i, end := range ends {
			sum := float64(r.sums[begun+i][0] + r.sums[begun+i][1])
			if all += sum; int(end) > from && int(end) <= to {
				kept += sum
			}
		}
		if power, s.tally.energy = power+all, s.tally.energy+kept; r.count == batch {
			s.addRuns()
		}
	}
	for ; byFrame && from < to; from += batch {
		samples := s.samples[:min(batch, to-from)]
		if at.each(samples, ch.samples.from); c.wide {
			addFrames(s.wide[(ch.origin+ch.samples.from)*int64(c.width):], c.width, samples, p, from)
		} else {
			cells, done := s.narrow[(ch.origin+ch.samples.from)*int64(c.width):], 0
			if p.Products == 4 {
				done = p.addProducts(cells, c.width, samples, from)
				countFrames(cells, c.width, samples[:done])
			}
			addFrames(cells, c.width, samples[done:], p, from+done)
		}
	}
	return power
}

// addRuns adds the runs that are waiting to their cells.
func (s *Sums) addRuns() {
	if r := &s.runs; s.c.wide {
		addRuns(s.wide, s.c.form(), r.cells[:r.count], r.frames[:], r.sums[:])
	} else {
		addRuns(s.narrow, s.c.form(), r.cells[:r.count], r.frames[:], r.sums[:])
	}
	s.runs.count = 0
}

func addRuns[T float32 | float64](all []T, form cellForm, cells []int64, frames []int32, sums [][4]float32) {
	for _, cell := range cells {
		bank.FetchLine(unsafe.Pointer(&all[int(cell)*form.width]))
	}
	for i, cell := range cells {
		to, sum := all[int(cell)*form.width:], &sums[i]
		if to[0] += T(sum[0]); form.streams == 4 {
			to := (*[4]T)(to)
			to[1], to[2], to[3] = to[1]+T(sum[1]), to[2]+T(sum[2]), to[3]+T(sum[3])
		}
		if form.width > form.streams {
			to[form.streams] += T(frames[i])
		}
	}
}

// countFrames adds 1 to the weight of some cells of four products, if they have weights.
func countFrames(all []float32, width int, cells []int32) {
	for i := 0; i < len(cells) && width > 4; i++ {
		all[int(cells[i])*width+4]++
	}
}

// addFrames adds frames of some planes, from one on, to a cell each.
func addFrames[T float32 | float64](all []T, width int, cells []int32, p *Planes, from int) {
	a := p.plane(0)[from:][:len(cells)]
	if p.Products == 1 {
		for i, cell := range cells {
			if all[int(cell)*width] += T(a[i]); width > 1 {
				all[int(cell)*width+1]++
			}
		}
		return
	}
	b, c, d := p.plane(1)[from:][:len(cells)], p.plane(2)[from:][:len(cells)], p.plane(3)[from:][:len(cells)]
	for i, cell := range cells {
		to := (*[4]T)(all[int(cell)*width:])
		to[0], to[1], to[2], to[3] = to[0]+T(a[i]), to[1]+T(b[i]), to[2]+T(c[i]), to[3]+T(d[i])
		if width > 4 {
			all[int(cell)*width+4]++
		}
	}
}

// Finish keeps the sums as tiles, and returns the proof to give to Check.
func (s *Sums) Finish(ctx context.Context) (flow.Proof, error) {
	c, width := s.c, int64(s.c.width)
	if s.addRuns(); c.recipe.Weighted() {
		if err := s.leaveOutGaps(ctx); err != nil {
			return nil, err
		}
	}
	frames := func(result int, output int64) span { return s.channel(result, output).frames }
	err := c.keep(s.task, s.env, frames, func(p place, output int64, samples span, dst []float32) error {
		if at := (s.channel(p.result, output).origin + samples.from) * width; c.wide {
			narrow(dst, s.wide[at:])
		} else {
			copy(dst, s.narrow[at:])
		}
		weigh(&s.tally, c.form(), mark(c.seed, p.result, int(output), -1), samples.from, dst)
		return nil
	})
	return s.tally.encode(), err
}

func (c *Collector) form() cellForm { return cellForm{c.width, c.Products} }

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
	firstFine, endFine := c.Fines(s.share)
	fines := int64(endFine - firstFine)
	lost, some := zeros(s.env, fines*bound), make([]bool, fines)
	for result := s.share.Results[0]; result < s.share.Results[1]; result++ {
		for channel := s.share.Channels[0]; channel < s.share.Channels[1]; channel++ {
			all, first := span{math.MaxInt64, math.MinInt64}, int64(channel)*frame+int64(firstFine)
			for fine := range fines {
				if frames := s.channel(result, first+fine).frames; frames.len() > 0 {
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
			lose := func(fine int64, frames span, of func(from, to int64) float64) {
				origin := fine*bound - s.channel(result, first+fine).samples.from
				for at := (cursor{frame: frames.from, average: int64(c.Average), fold: c.fold(result)}); at.frame < frames.to; {
					sample, n := at.next(frames.to - at.frame)
					lost[origin+sample] += of((at.frame-n)*frame, at.frame*frame) / float64(frame)
					some[fine] = true
				}
			}
			for fine, loss := range invalid.Losses(channel, firstFine, endFine) {
				ch := s.channel(result, first+int64(fine))
				from, to := loss.Span()
				for run, dropped := range splitBy(ch.dropped, span{max(from, 0), max(to, 0)}.cover(frame).clip(ch.frames)) {
					if !dropped {
						lose(int64(fine), run, loss.Of)
					}
				}
			}
			for fine := range fines {
				ch := s.channel(result, first+fine)
				for _, run := range ch.dropped {
					lose(fine, span{run.From, run.To}, func(from, to int64) float64 { return float64(to - from) })
				}
				if at, lost := (ch.origin+ch.samples.from)*int64(c.width), lost[fine*bound:][:ch.samples.len()]; some[fine] && c.wide {
					takeLosses(s.wide[at:], c.width, lost)
				} else if some[fine] {
					takeLosses(s.narrow[at:], c.width, lost)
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
	for i, loss := range lost {
		if weight := &cells[(i+1)*width-1]; loss != 0 {
			*weight, lost[i] = T(float64(*weight)-loss), 0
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
	var room [4]span
	for i, p := range places {
		outputs, samples := c.region(p)
		outputs = outputs.clip(c.outputs(share))
		for pieces[i], sizes[i] = make([]piece, 0, outputs.len()), proof.SealBytes; outputs.len() > 0; outputs.from++ {
			for _, t := range c.touched(room[:], p.result, frames(p.result, outputs.from), samples) {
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
