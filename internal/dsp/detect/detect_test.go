package detect

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// program stands in for a method: its tasks hand over voltages made in advance.
type program struct {
	*Detector
	input    flowtest.Signal
	voltages [][]complex64 // by result, laid out as a signal of length[result]
	length   []int64
	tasks    int
	skip     int // a task that leaves out its voltages
}

func (p *program) Stages() []flow.Stage { return []flow.Stage{{Tasks: p.tasks}, p.Stage()} }

func (p *program) Reads(flow.Task) []flow.Read { return nil }

func (p *program) Needs(t flow.Task) []flow.Need {
	if t.Stage == 0 {
		return nil
	}
	return p.Detector.Needs(t.Index)
}

func (p *program) Check(proofs [][]flow.Proof) error { return p.Detector.Check(proofs[0], proofs[1]) }

func (p *program) Run(ctx context.Context, t flow.Task, env flow.Env) (flow.Proof, error) {
	if t.Stage == 1 {
		return p.Detector.Run(ctx, t.Index, env)
	}
	a, part, npol := p.Begin(t.Index, env), p.part(t.Index), p.input.Meta.NPol
	for result, box := range part.Boxes {
		for channel := part.Channel; channel < part.Channel+part.Channels && t.Index != p.skip; channel++ {
			for from, to := range box.Runs() {
				var pols [2][]complex64
				for pol := range npol {
					pols[pol] = p.voltages[result][int64(channel*npol+pol)*p.length[result]:][from:to]
				}
				a.Add(result, channel, from, pols[0], pols[1])
			}
		}
	}
	return a.Finish(ctx)
}

func noise(nchan, npol int, samples int64) flowtest.Signal {
	m := signal.Meta{
		Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: samples, NChan: nchan, NPol: npol,
		FreqMHz: 1400, BWMHz: -float64(nchan) / 8, Rate: 125e3, Start: signal.FromMJD(60000, 43200),
	}
	s := flowtest.Signal{Meta: m, Data: make([]byte, 2*samples*int64(m.Streams()))}
	_, _ = rand.NewChaCha8([32]byte{}).Read(s.Data)
	return s
}

// cutting says how a test's tasks share the voltages.
type cutting struct {
	channels, times int
	run             int64 // frames in a strided run; 0 for contiguous parts
	shape           flow.Shape
}

func newProgram(t testing.TB, args recipe.Args, in flowtest.Signal, c cutting) *program {
	t.Helper()
	rec, err := recipe.Resolve(args, in.Meta, nil)
	if err != nil {
		t.Fatal(args, err)
	}
	p := &program{input: in, tasks: c.channels * c.times, skip: -1}
	for i, result := range rec.Voltages().Results {
		// A channel's voltages begin at its first frame.
		var y []complex128
		whole := *rec
		whole.Results = []recipe.Result{{Meta: in.Meta, Samples: rec.Length}}
		m := &whole.Results[0].Meta
		m.Coding, m.Samples, m.Dedispersed = signal.Complex64, rec.Length, result.Meta.Dedispersed
		whole.Args.Output = signal.Voltage
		period, err := reference.Compute(t.Context(), &whole, 0, in.Read, nil)
		if err != nil {
			t.Fatal(err)
		}
		for stream := range in.Meta.Streams() {
			from, _ := rec.Results[i].Frames(stream/in.Meta.NPol, 0)
			for n := range result.Samples {
				y = append(y, period[int64(stream)*rec.Length+((rec.Results[i].First+from+n)%rec.Length+rec.Length)%rec.Length])
			}
		}
		narrow := make([]complex64, len(y))
		for j, v := range y {
			narrow[j] = complex64(v)
		}
		p.voltages, p.length = append(p.voltages, narrow), append(p.length, result.Samples)
	}
	p.Detector = New(rec, c.shape, 0, p.tasks, func(task int) Part {
		i, j, times := task%c.channels, int64(task/c.channels), int64(c.times)
		part := Part{Channel: i * in.Meta.NChan / c.channels}
		part.Channels = (i+1)*in.Meta.NChan/c.channels - part.Channel
		for _, r := range rec.Voltages().Results {
			box := signal.Box{From: r.Samples * j / times, To: r.Samples * (j + 1) / times}
			if c.run > 0 {
				box = signal.Box{To: r.Samples, Stride: c.run * times, Offset: c.run*j - 1, Run: c.run}
			}
			part.Boxes = append(part.Boxes, box)
		}
		return part
	})
	return p
}

func (p *program) run(tamper flowtest.Tamper) (*flowtest.Outcome, error) {
	var metas []signal.Meta
	for _, r := range p.recipe.Results {
		metas = append(metas, r.Meta)
	}
	return flowtest.Run(p, []flowtest.Signal{p.input}, metas, tamper)
}

// Two blocks that meet 25 ms into the test's signal, 0.015 of a turn apart.
const polyco = `J0 25-FEB-23 113000.00 60000.47916695602 10.0 0 0
 1234567.25 31.25 1 60 3 1410.0
 0.1 2.0 3.0D-02
J0 25-FEB-23 123000.00 60000.52083362268 10.0 0 0
 1347067.5 31.25 1 60 3 1410.0
 -0.135 2.5 -3.0D-02
`

func TestMatchesReference(t *testing.T) {
	rng := rand.New(rand.NewPCG(7, 7))
	pick := func(from ...int) int { return from[rng.IntN(len(from))] }
	for range 60 {
		in := noise(pick(1, 1, 2, 6), pick(1, 2, 2), 5500+rng.Int64N(1000))
		nchan := in.Meta.NChan
		args := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{900, 0, 300}[:pick(1, 1, 3)]}
		args.Channels = pick(1, (nchan+1)/2, nchan, nchan)
		args.Products = pick(1, in.Meta.NPol*in.Meta.NPol)
		if rng.IntN(2) == 0 {
			args.Output, args.Average = signal.Filterbank, pick(0, 1, 3, 16, 35)
		} else {
			args.Output, args.Bins, args.Subint = signal.Profile, pick(0, 1, 7), float64(pick(0, 7, 30))/1000
			if args.Period = float64(pick(0, 0, 16, 64, 700)) / 1000; args.Period == 0 {
				args.Polyco = polyco
			}
		}
		c := cutting{pick(1, nchan, (nchan+2)/2), pick(1, 3, 40), int64(pick(0, 0, 1, 5, 32)), flow.Shape{Tasks: 8, TaskMemory: int64(pick(1<<30, 1<<19)), Seed: rng.Uint64()}}
		p := newProgram(t, args, in, c)
		out, err := p.run(flowtest.Tamper{})
		if err != nil {
			t.Fatalf("%+v, %+v: %v", args, c, err)
		}
		for i, result := range out.Results {
			if report, err := reference.Verify(t.Context(), p.recipe, i, in.Read, nil, result.Read); err != nil || report.RelL2 > 3e-7 {
				t.Fatalf("%+v, %+v: result %d: %+v, %v", args, c, i, report, err)
			}
		}
		if out.Used[0].Memory > p.Cost().Memory || out.Used[1].Memory > p.Stage().Memory {
			t.Errorf("%+v, %+v: used %+v, but declared %+v and %+v", args, c, out.Used, p.Cost(), p.Stage())
		}
	}
}

func TestContiguousPartsSendAboutTheOutput(t *testing.T) {
	args := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{10}, Output: signal.Filterbank, Average: 8}
	p := newProgram(t, args, noise(1, 2, 1<<17), cutting{1, 8, 0, flow.Shape{Tasks: 8}})
	first, err := p.run(flowtest.Tamper{})
	again, err2 := p.run(flowtest.Tamper{})
	if err != nil || err2 != nil {
		t.Fatal(err, err2)
	}
	if used := first.Used[1]; used.FetchBytes > used.StoreBytes*11/10 || len(first.Boxes[0]) != 1 {
		t.Errorf("%+v in %d boxes", used, len(first.Boxes[0]))
	}
	if !bytes.Equal(first.Results[0].Data, again.Results[0].Data) {
		t.Error("two runs gave different sums")
	}
}

func TestSelfCheck(t *testing.T) {
	args := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{10}, Output: signal.Profile, Period: 0.001}
	p := newProgram(t, args, noise(1, 2, 20000), cutting{1, 4, 0, flow.Shape{Tasks: 4}})
	fetched := func(change func([][]byte)) flowtest.Tamper {
		return flowtest.Tamper{Fetched: func(_ flow.Task, _ []flow.Part, tiles [][]byte) { change(tiles) }}
	}
	for name, tamper := range map[string]flowtest.Tamper{
		"flipped bit":   fetched(func(tiles [][]byte) { tiles[1][40] ^= 1 }),
		"swapped tiles": fetched(slices.Reverse[[][]byte]),
		"lost tile":     fetched(func(tiles [][]byte) { tiles[2] = nil }),
		"changed rows":  {Stored: func(_ flow.Task, _ signal.Box, data []byte) { data[0] ^= 1 }},
		"wrong sum under a good seal": fetched(func(tiles [][]byte) {
			signal.As[float32](tiles[1][proof.SealBytes:])[10] *= 2
			proof.Seal(tiles[1], 0, 0, 1, 0)
		}),
	} {
		if _, err := p.run(tamper); !errors.Is(err, errs.Corrupt) {
			t.Errorf("%s: %v", name, err)
		}
	}
	p.skip = 2
	if _, err := p.run(flowtest.Tamper{}); !errors.Is(err, errs.Corrupt) {
		t.Errorf("voltages left out: %v", err)
	}
	p.skip, p.voltages[0][9] = -1, complex(math.MaxFloat32, 0)
	if _, err := p.run(flowtest.Tamper{}); !errors.Is(err, errs.Invalid) {
		t.Errorf("overflow: %v", err)
	}
}

// arena is an Env that reuses its memory, as a node's does.
type arena struct {
	flow.Env
	memory []byte
	used   int
}

func (a *arena) Scratch(n int) []byte {
	b := a.memory[a.used:][:n]
	a.used += (n + 63) &^ 63
	return b
}

func (a *arena) Keep(sizes []int) (tiles [][]byte) {
	for _, n := range sizes {
		tiles = append(tiles, a.Scratch(n))
	}
	return tiles
}

func BenchmarkAccumulate(b *testing.B) {
	in := noise(1, 2, 1<<20)
	for _, args := range []recipe.Args{
		{Average: 1024}, {Average: 1}, {Period: 4.1}, {Period: 0.0123},
	} {
		for _, args.Products = range []int{1, 4} {
			args.Op, args.DMs, args.Output = recipe.Dedisperse, []float64{0}, signal.Filterbank
			if args.Period != 0 {
				args.Output = signal.Profile
			}
			b.Run(fmt.Sprintf("channels=%d/average=%d/period=%g/products=%d", args.Channels, args.Average, args.Period, args.Products), func(b *testing.B) {
				p, env := newProgram(b, args, in, cutting{1, 1, 0, flow.Shape{Tasks: 1}}), &arena{memory: make([]byte, 1<<26)}
				for b.Loop() {
					env.used = 0
					_, _ = p.Run(b.Context(), flow.Task{}, env)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/(2<<20), "ns/sample")
			})
		}
	}
}
