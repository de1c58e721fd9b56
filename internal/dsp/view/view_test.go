package view_test

import (
	"context"
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/view"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// noise has 8-bit samples at 1400 MHz. In 16 MHz, a DM of 1 sweeps 774 of them.
func noise(coding signal.Coding, bw float64, nchan, npol int, samples int64) flowtest.Signal {
	m := signal.Meta{
		Kind: signal.Voltage, Coding: coding, Samples: samples, NChan: nchan, NPol: npol,
		FreqMHz: 1400, BWMHz: bw, Rate: math.Abs(bw) * 2e6 / float64(coding.Values()) / float64(nchan),
	}
	s := flowtest.Signal{Meta: m, Data: make([]byte, coding.Bytes(samples)*int64(m.Streams()))}
	_, _ = rand.NewChaCha8([32]byte{1}).Read(s.Data)
	return s
}

// run computes a job by a method, verifies it, and returns its results and how many samples it read.
func run(t *testing.T, m method.Method, r *recipe.Recipe, in flowtest.Signal) (_ []flowtest.Signal, read int64) {
	t.Helper()
	shape := flow.Shape{Tasks: 3, TaskMemory: 1 << 28, Seed: 1, Stored: [][]signal.Box{in.Boxes(in.Meta.Samples/7 + 1)}}
	program := must(view.Program(r.View, shape, func(shape flow.Shape) (flow.Program, error) { return m.New(r, shape) }))
	for stage, s := range program.Stages() {
		for index := range s.Tasks {
			for _, part := range program.Reads(flow.Task{Stage: stage, Index: index}) {
				if read += part.Box.Len(); r.Reads().Overlap(part.Box) != part.Box.Len()*int64(part.Box.Streams) {
					t.Errorf("a task reads %+v, beyond %+v", part.Box, r.Reads())
				}
			}
		}
	}
	var metas []signal.Meta
	for _, result := range r.Results {
		metas = append(metas, result.Meta)
	}
	out := must(flowtest.Run(program, []flowtest.Signal{in}, metas, flowtest.Tamper{}))
	for i, result := range out.Results {
		if err := must(reference.Verify(t.Context(), r, i, in.Read, nil, result.Read)).Err(); err != nil {
			t.Error(err)
		}
	}
	return out.Results, read
}

func TestJobsOnViewsMatchTheReference(t *testing.T) {
	real8 := signal.Coding{Bits: 8}
	for i, c := range []struct {
		in   flowtest.Signal
		args recipe.Args
	}{
		{noise(signal.ComplexInt8, 16, 1, 2, 1<<18), recipe.Args{Selection: recipe.Selection{From: "0.005", Duration: 0.003}}},
		{noise(real8, -16, 1, 1, 1<<18), recipe.Args{Selection: recipe.Selection{From: "0.0030001", Duration: 0.003}, Edges: recipe.Wrap}},
		{noise(signal.ComplexInt8, -16, 8, 2, 1<<15), recipe.Args{Selection: recipe.Selection{Duration: 0.01, Band: "1394:1402"}, Edges: recipe.Pad}},
		{noise(signal.ComplexInt8, 16, 1, 2, 1<<18), recipe.Args{Selection: recipe.Selection{From: "0.004", Band: "1393:1395.8"}}},
		{noise(real8, -16, 2, 1, 1<<18), recipe.Args{Selection: recipe.Selection{Band: "1392:1394"}}},
	} {
		for _, output := range []signal.Kind{signal.Voltage, signal.Filterbank, signal.Profile} {
			args := c.args
			args.Op, args.DMRange, args.Output = recipe.Dedisperse, "1:3:2", output
			if output == signal.Profile {
				args.Period, args.Bins = 1e-3, 16
			}
			if output.Detected() {
				args.Channels = 4
			}
			r := must(recipe.Resolve(args, c.in.Meta, nil))
			if a, b := r.Results[0].Meta, r.Results[1].Meta; a.Start != b.Start || a.Samples != b.Samples {
				t.Errorf("the DMs have different time axes: %+v and %+v", a, b)
			}
			if alone := must(recipe.Resolve(r.ArgsOf(0), c.in.Meta, nil)); alone.Reads() != r.Reads() || alone.Results[0].First != r.Results[0].First {
				t.Errorf("the first DM's record makes another result")
			}
			gap := signal.Gap{Streams: c.in.Meta.Streams(), From: c.in.Meta.Samples * 2 / 5, To: c.in.Meta.Samples*2/5 + 999}
			gap.Clear(c.in.Data, c.in.Meta.Range(0, c.in.Meta.Samples), c.in.Meta.Coding.Bytes(1))
			if err := r.SetGaps(func(_ context.Context, box signal.Box) ([]signal.Gap, error) {
				return signal.ClipGaps(nil, []signal.Gap{gap}, box), nil
			}); err != nil {
				t.Fatal(err)
			}
			for _, m := range method.All {
				t.Run(fmt.Sprint(i, output, m.Name), func(t *testing.T) { run(t, m, r, c.in) })
			}
		}
	}
}

func TestStretchIsThatOfTheWholeResult(t *testing.T) {
	in, args := noise(signal.Coding{Bits: 8}, 16, 1, 1, 1<<20), recipe.Args{Op: recipe.Dedisperse, DMs: []float64{5}}
	whole := must(recipe.Resolve(args, in.Meta, nil))
	want := must(reference.Compute(t.Context(), whole, 0, in.Read, nil))[160001-whole.Results[0].First:]
	args.From, args.Duration = "0.0100000625", 0.001
	r := must(recipe.Resolve(args, in.Meta, nil))
	results, read := run(t, method.All[0], r, in)
	got := signal.As[complex64](results[0].Data)
	if start := r.Results[0].Meta.Start.Sub(in.Meta.Start); len(got) != 16000 || math.Abs(start-0.0100000625) > 1e-12 || read > 3*40000 {
		t.Fatalf("%d samples from %g s, for which it read %d", len(got), start, read)
	}
	var wrong, norm float64
	for i, v := range got {
		wrong, norm = wrong+math.Pow(cmplx.Abs(complex128(v)-want[i]), 2), norm+math.Pow(cmplx.Abs(want[i]), 2)
	}
	if wrong > 1e-3*norm { // they differ by the ringing of the band's edges
		t.Errorf("off by %g", math.Sqrt(wrong/norm))
	}
}

func TestNarrowBandHoldsOnlyItsTones(t *testing.T) {
	const n, inside, outside = 1 << 17, 1403.7, 1405.1
	for _, coding := range []signal.Coding{signal.Complex64, signal.Float32} {
		for _, bw := range []float64{16, -16} {
			in := noise(coding, bw, 1, 1, n)
			values := signal.As[float32](in.Data)
			for i := range n {
				var x complex128
				for _, mhz := range []float64{inside, outside} {
					cycles := (mhz - 1400) / bw
					if !coding.Complex {
						cycles = cycles/2 + 0.25
					}
					x += cmplx.Rect(1, 2*math.Pi*cycles*float64(i))
				}
				copy(values[int64(i)*coding.Values():], []float32{float32(real(x)), float32(imag(x))}[:coding.Values()])
			}
			v := must(recipe.Selection{Band: "1401:1405"}.ViewOf(in.Meta))
			m, got := v.Meta, make([]complex64, v.Meta.Samples)
			if m.FreqMHz != 1403 || m.BWMHz != bw/4 || m.Rate != 4e6 {
				t.Fatalf("the view is %+v", m)
			}
			if err := view.NewReader(v, in.Read)(t.Context(), m.Range(0, m.Samples), signal.As[byte](got)); err != nil {
				t.Fatal(err)
			}
			// Noise keeps its level, so a tone gains as the band narrows.
			gain := math.Sqrt(4 / (1 - 1.0/128))
			for i := 1100; i < len(got)-1100; i++ {
				if want := cmplx.Rect(gain, 2*math.Pi*(inside-1403)/m.BWMHz*float64(i)); cmplx.Abs(complex128(got[i])-want) > 1e-5 {
					t.Fatalf("%v, %g MHz: sample %d is %v, not %v", coding, bw, i, got[i], want)
				}
			}
		}
	}
}

// twoBit returns real 2-bit noise whose second half has 4 times the power, as read with fixed levels.
func twoBit(samples int64) flowtest.Signal {
	in, random := noise(signal.Float32, 16, 1, 1, samples), rand.New(rand.NewPCG(1, 2))
	in.Meta.Coding = signal.Coding{Bits: 2, Levels: []float32{-3.316505, -1, 1, 3.316505}}
	for i, values := 0, signal.As[float32](in.Data); i < len(values); i++ {
		x := random.NormFloat64() * float64(1+2*i/len(values))
		if values[i] = float32(math.Copysign(1, x)); math.Abs(x) > 0.9674 {
			values[i] *= 3.316505
		}
	}
	return in
}

func TestNarrowBandOfTwoBitsFollowsThePower(t *testing.T) {
	in := twoBit(1 << 20)
	args := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{0}, Output: signal.Filterbank, Average: 1 << 15}
	args.Band, args.From, args.Duration = "1401:1405", "0.008192", 0.016384
	for _, m := range method.All {
		results, _ := run(t, m, must(recipe.Resolve(args, in.Meta, nil)), in)
		if power := signal.As[float32](results[0].Data); math.Abs(float64(power[1]/power[0])-4) > 0.15 {
			t.Errorf("%s: the power goes from %g to %g, and should rise 4 times", m.Name, power[0], power[1])
		}
	}
}

// Rounding is in proportion to the whole channel, however little of it the band holds.
func TestNarrowBandBesideAStrongToneVerifies(t *testing.T) {
	in := noise(signal.ComplexInt8, 16, 1, 1, 1<<16)
	for i := range in.Data {
		in.Data[i] = 100
	}
	for _, output := range []signal.Kind{signal.Voltage, signal.Filterbank} {
		args := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{1}, Output: output}
		args.Band, args.From, args.Duration = "1401:1405", "0.002", 0.0002
		run(t, method.All[0], must(recipe.Resolve(args, in.Meta, nil)), in)
	}
}
