package detect

import (
	"context"
	"sort"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// Accumulator sums the power of one task's Part. It is for one goroutine.
type Accumulator struct {
	d       *Detector
	task    int
	env     flow.Env
	part    Part
	groups  span
	results []partial // for each of the part's boxes
	tally   tally
	totals  totals
}

// partial is a task's sums for one result.
type partial struct {
	spans  []span
	before []int64   // cells before each span, then the cells of one group
	sums   []float64 // by group, cell and value
	last   int       // the span that was found last
}

// cell returns the place of an output sample among one group's cells.
func (p *partial) cell(sample int64) int64 {
	if s := p.spans[p.last]; sample < s.from || sample >= s.to {
		p.last = sort.Search(len(p.spans), func(i int) bool { return p.spans[i].to > sample })
		if p.last == len(p.spans) || sample < p.spans[p.last].from {
			panic("detect: samples outside the task's part")
		}
	}
	return p.before[p.last] + sample - p.spans[p.last].from
}

// group returns the sums of the task's i-th group.
func (p *partial) group(i int64, width int) []float64 {
	n := p.before[len(p.spans)] * int64(width)
	return p.sums[i*n:][:n]
}

// Begin starts a task. Finish will call env.Keep, so the task must not.
func (d *Detector) Begin(task int, env flow.Env) *Accumulator {
	a := &Accumulator{d: d, task: task, env: env, part: d.part(task)}
	a.groups = d.groupsOf(a.part)
	for i := range a.part.All() {
		box := d.covered(i, a.part)
		p := partial{spans: d.touched(i, box, d.bound(i, box)), before: []int64{0}}
		for j, s := range p.spans {
			p.before = append(p.before, p.before[j]+s.len())
		}
		p.sums = zeros(env, a.groups.len()*p.before[len(p.spans)]*int64(d.width))
		a.results = append(a.results, p)
	}
	return a
}

func (a *Accumulator) sumsOf(result int) *partial { return &a.results[result-a.part.Result] }

func zeros(env flow.Env, n int64) []float64 {
	values := signal.As[float64](env.Scratch(int(8 * n)))
	clear(values)
	return values
}

// Add takes some of one channel's voltages, from sample at of a result of Recipe.Voltages
// on. q is the second polarisation, or nil. Sums depend, by rounding, on the
// order of calls, so a task makes them in a fixed one.
func (a *Accumulator) Add(result, channel int, at int64, p, q []complex64) {
	d := a.d
	result, sharing := d.firstResults[result], d.firstResults[result+1]
	sums, frames := a.sumsOf(result), d.placed(result, channel, signal.Box{From: at, To: at + int64(len(p))})
	for result := result; result < sharing; result++ {
		a.tally.covered += mark(d.seed, result, channel, frames.To) - mark(d.seed, result, channel, frames.From)
	}
	if sharing > result+1 {
		a.addShared(result, sharing, channel, frames.From, p[:frames.Len()], q)
		return
	}
	cells := sums.group(int64(channel/d.Group)-a.groups.from, d.width)
	c := cursor{frame: frames.From, average: int64(d.Average), fold: d.fold(result)}
	for left := frames.Len(); left > 0; {
		sample, n := c.next(left)
		cell := cells[sums.cell(sample)*int64(d.width):][:d.width]
		if d.width > d.Products {
			cell[d.Products] += float64(n)
		}
		second := q[:min(int(n), len(q))]
		a.tally.energy += addSamples(cell[:d.Products], p[:n], second)
		p, q, left = p[n:], q[len(second):], left-n
	}
}

// termsInALane is how many products are added in float32. Equal terms round alike, so more would cost a tone its accuracy.
const termsInALane = 16

// addSamples adds the products of some samples, and returns their total power.
func addSamples(cell []float64, p, q []complex64) float64 {
	if len(cell) == 1 {
		total := energy(p) + energy(q)
		cell[0] += total
		return total
	}
	var pp, qq, re, im float64
	for len(q) >= fft.Lanes {
		var sums [4]float32
		n := min(len(q)/fft.Lanes*fft.Lanes, termsInALane*fft.Width())
		sumProducts(unsafe.Pointer(&sums), unsafe.Pointer(&p[:n][0]), unsafe.Pointer(&q[0]), n)
		pp, qq, re, im = pp+float64(sums[0]), qq+float64(sums[1]), re+float64(sums[2]), im+float64(sums[3])
		p, q = p[n:], q[n:]
	}
	for i, v := range p[:len(q)] {
		pr, pi, qr, qi := real(v), imag(v), real(q[i]), imag(q[i])
		pp += float64(pr*pr + pi*pi)
		qq += float64(qr*qr + qi*qi)
		re += float64(pr*qr + pi*qi)
		im += float64(pr*qi - pi*qr)
	}
	cell[0], cell[1], cell[2], cell[3] = cell[0]+pp, cell[1]+qq, cell[2]+re, cell[3]+im
	return pp + qq
}

func energy(x []complex64) (sum float64) {
	// A sum of squares doesn't mind which numbers are the real parts.
	if whole := len(x) / fft.Lanes * fft.Lanes; whole >= 4*fft.Lanes {
		sum, x = fft.Energy(fft.Vecs(signal.As[byte](x[:whole]))), x[whole:]
	}
	for _, v := range x {
		sum += float64(real(v)*real(v) + imag(v)*imag(v))
	}
	return sum
}

// Finish keeps the sums as one tile for each task of the last stage that takes
// any, and returns the proof to give to Check.
func (a *Accumulator) Finish(ctx context.Context) (flow.Proof, error) {
	d := a.d
	if d.weighted {
		if err := a.leaveOutGaps(ctx); err != nil {
			return nil, err
		}
		a.settleWeights()
	}
	each := d.routes().tiles
	layouts, sizes := make([]layout, len(a.results)*each), make([]int, len(a.results)*each)
	for result := range a.part.All() {
		for number, reducer := range d.reducersOf(result, a.part) {
			number += (result - a.part.Result) * each
			layouts[number] = d.layout(a.part, reducer)
			sizes[number] = layouts[number].bytes(d.width)
		}
	}
	for number, tile := range a.env.Keep(sizes) {
		if len(tile) == 0 {
			continue
		}
		l, out := layouts[number], signal.As[float32](tile[proof.SealBytes:])
		p := a.sumsOf(l.result)
		for group, s := range l.runs() {
			sums := p.group(group-a.groups.from, d.width)[p.cell(s.from)*int64(d.width):][:s.len()*int64(d.width)]
			for i, v := range sums {
				out[i] = float32(v)
			}
			weigh(&a.tally, d.form(), mark(d.seed, l.result, int(group), -1), s.from, out[:len(sums)])
			out = out[len(sums):]
		}
		proof.Seal(tile, int(d.seed), d.stage, a.task, l.reducer)
	}
	return a.tally.encode(), nil
}
