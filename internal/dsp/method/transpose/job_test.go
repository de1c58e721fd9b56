package transpose

import (
	"math"
	"math/cmplx"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// job is a test case. Its band is 16 MHz at 1400 MHz, in which a DM of 1 sweeps
// one channel by 774 samples.
type job struct {
	args   recipe.Args
	inputs []flowtest.Signal
	shape  flow.Shape
}

// waveform gives sample n of a stream.
type waveform func(stream int, n int64) complex128

func noise(seed uint64, size float64) waveform {
	random := rand.New(rand.NewPCG(seed, 1))
	return func(int, int64) complex128 { return complex(size*random.NormFloat64(), size*random.NormFloat64()) }
}

func tone(size, cycles float64) waveform {
	return func(_ int, n int64) complex128 { return cmplx.Rect(size, 2*math.Pi*math.Mod(cycles*float64(n), 1)) }
}

func pulse(size float64, at int64) waveform {
	return func(_ int, n int64) complex128 {
		if n != at {
			return 0
		}
		return complex(size, 0)
	}
}

func (w waveform) plus(o waveform) waveform {
	return func(stream int, n int64) complex128 { return w(stream, n) + o(stream, n) }
}

func record(c signal.Coding, samples int64, nchan, npol int, w waveform) flowtest.Signal {
	meta := signal.Meta{
		Kind: signal.Voltage, Coding: c, Samples: samples, NChan: nchan, NPol: npol,
		FreqMHz: 1400, BWMHz: 16, Rate: 32e6 / float64(int64(nchan)*c.Values()),
	}
	data := make([]byte, int64(meta.Streams())*c.Bytes(samples))
	for i := range int64(meta.Streams()) * samples {
		x := w(int(i/samples), i%samples)
		for part, v := range []float64{real(x), imag(x)}[:c.Values()] {
			if at := i*c.Values() + int64(part); c.Bits == 8 {
				data[at] = byte(int8(max(-128, min(127, math.Round(v)))))
			} else {
				signal.As[float32](data)[at] = float32(v)
			}
		}
	}
	return flowtest.Signal{Meta: meta, Data: data}
}

func dedisperse(edges string, dms ...float64) recipe.Args {
	return recipe.Args{Op: recipe.Dedisperse, DMs: dms, Edges: edges}
}

func newJob(args recipe.Args, tasks int, inputs ...flowtest.Signal) job {
	j := job{args, inputs, flow.Shape{Tasks: tasks, Seed: 7}}
	for _, in := range inputs {
		j.shape.Stored = append(j.shape.Stored, in.Boxes(in.Meta.Samples/3+1))
	}
	return j
}

func (j job) resolve() (*recipe.Recipe, error) {
	var response *signal.Meta
	if len(j.inputs) > 1 {
		response = new(j.inputs[1].Meta)
		response.FreqMHz, response.BWMHz = 0, 0 // a plain array
	}
	return recipe.Resolve(j.args, j.inputs[0].Meta, response)
}

func (j job) build(t testing.TB) *program {
	t.Helper()
	recipe, err := j.resolve()
	if err != nil {
		t.Fatal(err)
	}
	p, err := New(recipe, j.shape)
	if err != nil {
		t.Fatal(err)
	}
	return p.(*program)
}

func (j job) run(p *program, tamper flowtest.Tamper) (*flowtest.Outcome, error) {
	var results []signal.Meta
	whole, _ := p.recipe.Whole()
	for _, r := range whole.Results {
		results = append(results, r.Meta)
	}
	return flowtest.Run(p, j.inputs, results, tamper)
}

// verify runs the job, and holds it to the reference and to its own description.
// It returns the worst error too.
func (j job) verify(t testing.TB) (outcome *flowtest.Outcome, worst float64) {
	t.Helper()
	p := j.build(t)
	outcome, err := j.run(p, flowtest.Tamper{})
	if err != nil {
		t.Fatal(err)
	}
	whole, _ := p.recipe.Whole()
	for i, result := range outcome.Results {
		report, err := reference.Verify(t.Context(), whole, i, j.inputs[0].Read, j.inputs[len(j.inputs)-1].Read, result.Read)
		if err == nil {
			err = report.Err()
		}
		if err != nil {
			t.Errorf("result %d of a matrix of %v by %v: %v", i, p.bands, p.panels, err)
		}
		worst = max(worst, report.RelL2)
	}
	for i, said := range p.Stages() {
		if used := outcome.Used[i]; used.Memory > said.Memory || j.shape.TaskMemory > 0 && said.Memory > j.shape.TaskMemory {
			t.Errorf("%s held %d bytes, said %d, and may hold %d", said.Name, used.Memory, said.Memory, j.shape.TaskMemory)
		}
	}
	return outcome, worst
}
