package fine

import (
	"context"
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// job is a test case. Its band is 16 MHz at 1400 MHz, in which a DM of 1 sweeps one channel by 774 samples.
type job struct {
	args  recipe.Args
	input flowtest.Signal
	gaps  []signal.Gap
	shape flow.Shape
	// kind, if it is not nil, picks the layouts from which to choose.
	kind func(layout) bool
}

// The kinds of layout.
var kinds = map[string]func(layout) bool{
	"whole":  func(l layout) bool { return l.bands == 1 && !l.circular },
	"split":  func(l layout) bool { return l.bands > 1 && !l.joins() },
	"joined": layout.joins,
}

// waveform gives sample n of a stream.
type waveform func(stream int, n int64) complex128

func noise(seed uint64, size float64) waveform {
	random := rand.New(rand.NewPCG(seed, 1))
	return func(int, int64) complex128 { return complex(size*random.NormFloat64(), size*random.NormFloat64()) }
}

func tone(size, cycles float64) waveform {
	return func(stream int, n int64) complex128 {
		return cmplx.Rect(size, float64(stream)+2*math.Pi*math.Mod(cycles*float64(n), 1))
	}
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

var twoBits = []float32{-3.3359, -1, 1, 3.3359}

// record samples a waveform in a plain coding, or in one of two bits.
func record(c signal.Coding, samples int64, nchan, npol int, w waveform) flowtest.Signal {
	meta := signal.Meta{
		Kind: signal.Voltage, Coding: c, Samples: samples, NChan: nchan, NPol: npol,
		FreqMHz: 1400, BWMHz: 16, Rate: 32e6 / float64(int64(nchan)*c.Values()),
	}
	data := make([]byte, int64(meta.Streams())*c.Plain().Bytes(samples))
	for i := range int64(meta.Streams()) * samples {
		x := w(int(i/samples), i%samples)
		for part, v := range []float64{real(x), imag(x)}[:c.Values()] {
			switch at := i*c.Values() + int64(part); c.Bits {
			case 2:
				signal.As[float32](data)[at] = twoBits[int(max(0, min(3, v/20+2)))]
			case 8:
				data[at] = byte(int8(max(-128, min(127, math.Round(v)))))
			default:
				signal.As[float32](data)[at] = float32(v)
			}
		}
	}
	return flowtest.Signal{Meta: meta, Data: data}
}

func filterbank(channels, average, products int, dms ...float64) recipe.Args {
	return recipe.Args{Op: recipe.Dedisperse, DMs: dms, Output: signal.Filterbank, Channels: channels, Average: average, Products: products}
}

func profile(channels, bins, products int, period float64, dms ...float64) recipe.Args {
	return recipe.Args{Op: recipe.Dedisperse, DMs: dms, Output: signal.Profile, Channels: channels, Bins: bins, Products: products, Period: period}
}

func (j job) String() string {
	m := j.input.Meta
	m.Coding.Levels = nil
	return fmt.Sprintf("%+v of %d x %d x %d %+v at %g MHz, %g wide, gaps %v, %+v", j.args, m.NChan, m.NPol, m.Samples, m.Coding, m.FreqMHz, m.BWMHz, j.gaps, j.shape)
}

func (j job) build() (*program, error) {
	r, err := recipe.Resolve(j.args, j.input.Meta, nil)
	if err != nil {
		return nil, err
	}
	if j.gaps != nil {
		for _, g := range j.gaps {
			g.Clear(j.input.Data, j.input.Meta.Range(0, j.input.Meta.Samples), j.input.Meta.Coding.Plain().Bytes(1))
		}
		if err := r.SetGaps(func(_ context.Context, box signal.Box) ([]signal.Gap, error) {
			return signal.ClipGaps(nil, j.gaps, box), nil
		}); err != nil {
			return nil, err
		}
	}
	return choose(r, j.shape, slices.DeleteFunc(slices.Collect(layouts(r)), func(l layout) bool { return j.kind != nil && !j.kind(l) }))
}

func (j job) mustBuild(t testing.TB) *program {
	t.Helper()
	p, err := j.build()
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func (j job) run(p *program, tamper flowtest.Tamper) (*flowtest.Outcome, error) {
	var results []signal.Meta
	for _, r := range p.recipe.Results {
		results = append(results, r.Meta)
	}
	return flowtest.Run(p, []flowtest.Signal{j.input}, results, tamper)
}

// verify runs a program, and holds it to the reference and to its own description.
func (j job) verify(t testing.TB, p *program) *flowtest.Outcome {
	t.Helper()
	outcome, err := j.run(p, flowtest.Tamper{})
	if err != nil {
		t.Fatalf("%v in %+v: %v", j, p.layout, err)
	}
	for i, result := range outcome.Results {
		report, err := reference.Verify(t.Context(), p.recipe, i, j.input.Read, nil, result.Read)
		if err == nil {
			err = report.Err()
		}
		if t.Logf("%+v, halo %d: error %.2g", p.layout, p.halo, report.RelL2); err != nil {
			t.Errorf("result %d of %v in %+v: %v", i, j, p.layout, err)
		}
	}
	for i, said := range p.Stages() {
		if used := outcome.Used[i]; used.Memory > said.Memory || j.shape.TaskMemory > 0 && said.Memory > j.shape.TaskMemory {
			t.Errorf("%v in %+v: %s held %d bytes, said %d, and may hold %d", j, p.layout, said.Name, used.Memory, said.Memory, j.shape.TaskMemory)
		}
	}
	return outcome
}
