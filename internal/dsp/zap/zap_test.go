package zap_test

import (
	"cmp"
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
	"github.com/kestrel-ridge/chirpdb/internal/dsp/zap"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var (
	real8    = signal.Coding{Bits: 8}
	twoBit   = signal.Coding{Bits: 2, Complex: true, Levels: []float32{-3.3359, -1, 1, 3.3359}}
	realTwo  = signal.Coding{Bits: 2, Levels: twoBit.Levels}
	complex8 = signal.ComplexInt8
)

const period = 1.7e-3

// sky is noise at 1400 MHz, in 16 MHz of which a DM of 1 sweeps 774 samples. The rest are powers, over the noise's.
type sky struct {
	coding      signal.Coding
	bw          float64
	nchan, npol int
	samples     int64

	pulse    float64 // for a twentieth of each period, with no dispersion
	carrier  float64 // in the first channel
	impulses float64 // for 30 µs in every 10 ms
	bursts   float64 // of a second carrier, for a tenth of the time
}

func (s sky) record() flowtest.Signal {
	m := signal.Meta{
		Kind: signal.Voltage, Coding: s.coding, Samples: s.samples, NChan: s.nchan, NPol: s.npol,
		FreqMHz: 1400, BWMHz: s.bw, Rate: math.Abs(s.bw) * 2e6 / float64(s.coding.Values()) / float64(s.nchan),
	}
	random, parts := rand.New(rand.NewPCG(1, 2)), int(s.coding.Values())
	values := make([]float32, 0, int(s.samples)*m.Streams()*parts)
	for stream := range m.Streams() {
		for i := range s.samples {
			t, power := float64(i)/m.Rate, 1.0
			if math.Abs(math.Mod(t/period, 1)-0.5) < 0.025 {
				power += s.pulse
			}
			if math.Mod(t+0.00363, 0.01) < 30e-6 {
				power += s.impulses
			}
			x := complex(random.NormFloat64(), random.NormFloat64()) * complex(math.Sqrt(power), 0)
			if stream < s.npol && s.carrier > 0 {
				x += cmplx.Rect(math.Sqrt(2*s.carrier), 2*math.Pi*0.1234*float64(i))
			}
			if stream < s.npol && i%30011 < 3001 && s.bursts > 0 {
				x += cmplx.Rect(math.Sqrt(2*s.bursts), 2*math.Pi*0.4991*float64(i))
			}
			values = append(values, []float32{float32(real(x)), float32(imag(x))}[:parts]...)
		}
	}
	data := signal.As[byte](values)
	for i, v := range values {
		switch threshold := float32(0.9674 * math.Sqrt(1+s.carrier)); s.coding.Bits {
		case 8:
			data[i], data = byte(int8(max(-127, min(math.Round(8*float64(v)), 127)))), data[:len(values)]
		case 2:
			values[i] = float32(math.Copysign(1, float64(v)))
			if v*v > threshold*threshold {
				values[i] *= s.coding.Levels[3]
			}
		}
	}
	return flowtest.Signal{Meta: m, Data: data}
}

func program(m method.Method, r *recipe.Recipe, in flowtest.Signal, tasks int) flow.Program {
	shape := flow.Shape{Tasks: tasks, TaskMemory: 1 << 28, Seed: 1, Stored: [][]signal.Box{in.Boxes(in.Meta.Samples/int64(tasks) + 1)}}
	return view.Silenced(must(view.Program(r.View, shape, func(shape flow.Shape) (flow.Program, error) { return zap.Program(r, shape, m.New) })), r)
}

func run(p flow.Program, r *recipe.Recipe, in flowtest.Signal) (flowtest.Signal, *recipe.LeftOut) {
	out := must(flowtest.Run(p, []flowtest.Signal{in}, []signal.Meta{r.Results[0].Meta}, flowtest.Tamper{}))
	if all := zap.Report(r, out.Proofs); all != nil {
		return out.Results[0], &all[0]
	}
	return out.Results[0], nil
}

func TestDedispersedInputWithGapsMatchesTheReference(t *testing.T) {
	in := sky{signal.Complex64, 16, 1, 2, 1 << 15, 0, 5, 0, 0}.record()
	in.Meta.Dedispersed = &signal.Dedispersion{DM: 5, ReferenceMHz: 1400, Constant: recipe.DispersionConstant}
	gaps := []signal.Gap{{Streams: 2, From: 9000, To: 12000, Inherited: true, Swept: true}, {Streams: 1, From: 11000, To: 11100}}
	for _, by := range []string{recipe.ByFilter, recipe.ByFrames} {
		r := must(recipe.Resolve(recipe.Args{
			Op: recipe.Dedisperse, DMs: []float64{1, 9}, Edges: recipe.Wrap, Output: signal.Filterbank, Channels: 8, Products: 4, Average: 4,
			Interference: recipe.Interference{SK: true, ZapBand: "1396:1397.5", ZapTime: "0:1e-4", ZapBy: by},
		}, in.Meta, nil))
		if err := r.SetGaps(func(_ context.Context, box signal.Box) ([]signal.Gap, error) {
			return signal.ClipGaps(nil, gaps, box), nil
		}); err != nil {
			t.Fatal(err)
		}
		for _, m := range method.All {
			out := must(flowtest.Run(program(m, r, in, 2), []flowtest.Signal{in}, []signal.Meta{r.Results[0].Meta, r.Results[1].Meta}, flowtest.Tamper{}))
			for i, result := range out.Results {
				if err := must(reference.Verify(t.Context(), r, i, in.Read, nil, result.Read)).Err(); err != nil {
					t.Errorf("DM %d by %s and %s: %v", i, by, m.Name, err)
				}
			}
		}
	}
}

func TestTwoBitLevelsBesideListedTimesMatchTheReference(t *testing.T) {
	in := sky{coding: twoBit, bw: 16, nchan: 1, npol: 1, samples: 1 << 14}.record()
	r := must(recipe.Resolve(recipe.Args{
		Op: recipe.Dedisperse, DMs: []float64{1}, Output: signal.Filterbank, Average: 16, Interference: recipe.Interference{ZapTime: "0.0003:0.0004"},
	}, in.Meta, nil))
	for _, m := range method.All {
		result, _ := run(program(m, r, in, 2), r, in)
		if err := must(reference.Verify(t.Context(), r, 0, in.Read, nil, result.Read)).Err(); err != nil {
			t.Errorf("%s: %v", m.Name, err)
		}
	}
}

func TestLongSweepsMatchTheReference(t *testing.T) {
	in := sky{complex8, 2, 1, 1, 1 << 20, 0, 5, 50, 0}.record()
	for _, args := range []recipe.Args{
		{Channels: 1}, {Channels: 256, Interference: recipe.Interference{ZapBy: recipe.ByFrames}}, {Channels: 256, Edges: recipe.Wrap, Reference: "1403"},
	} {
		args.Op, args.DMs, args.SK, args.Output, args.Average = recipe.Dedisperse, []float64{25000}, true, signal.Filterbank, 1<<14/args.Channels
		r := must(recipe.Resolve(args, in.Meta, nil))
		result, _ := run(program(method.All[0], r, in, 16), r, in)
		if err := must(reference.Verify(t.Context(), r, 0, in.Read, nil, result.Read)).Err(); err != nil {
			t.Errorf("%+v: %v", r.Args, err)
		}
	}
}

func TestJobsMatchTheReference(t *testing.T) {
	sk, all := recipe.Interference{SK: true}, recipe.Interference{SK: true, ZapBand: "1391:1392.3,1402:1404,1406.1:1406.2", ZapTime: "0.001:0.0011,0.0163:0.0165"}
	lists := all
	lists.SK = false
	for i, c := range []struct {
		sky  sky
		args recipe.Args
		gap  signal.Gap
	}{
		{sky{complex8, 16, 1, 2, 530_000, 0, 5, 50, 0.2}, recipe.Args{Interference: all}, signal.Gap{Stream: 1, Streams: 1, From: 262_000, To: 262_100}},
		{sky{real8, -16, 1, 1, 200_001, 0, 5, 50, 0.2}, recipe.Args{Interference: all, Edges: recipe.Pad}, signal.Gap{Streams: 1, From: 70_001, To: 71_000}},
		{sky{twoBit, -16, 8, 1, 1 << 15, 0, 1, 50, 0}, recipe.Args{Interference: all, Edges: recipe.Wrap}, signal.Gap{}},
		{sky{signal.Complex64, 16, 2, 1, 1 << 16, 0, 1e4, 1e5, 10}, recipe.Args{Interference: sk, Reference: recipe.Channel}, signal.Gap{}},
		{sky{signal.Float32, 16, 1, 2, 1 << 16, 0, 1000, 5, 0}, recipe.Args{Interference: sk}, signal.Gap{Streams: 1, From: 30_001, To: 31_000}},
		{sky{realTwo, 16, 1, 1, 1 << 17, 0, 0, 0, 0}, recipe.Args{Interference: lists, Selection: recipe.Selection{From: "0.0005"}}, signal.Gap{}},
		{sky{complex8, 16, 8, 2, 1 << 13, 0, 0, 0, 0}, recipe.Args{Interference: recipe.Interference{ZapBand: "1402:1404", ZapTime: "0.001:0.0011"}}, signal.Gap{}},
		{sky{complex8, 16, 1, 1, 1 << 17, 0, 5, 50, 0}, recipe.Args{Interference: all, Selection: recipe.Selection{Band: "1399:1407"}}, signal.Gap{}},
	} {
		in := c.sky.record()
		c.gap.Clear(in.Data, in.Meta.Range(0, in.Meta.Samples), in.Meta.Coding.Plain().Bytes(1))
		for k, output := range []recipe.Args{
			{}, {Output: signal.Filterbank, Channels: 1, Average: 1000}, {Output: signal.Filterbank, Channels: 1024, Average: 4},
			{Output: signal.Profile, Period: period, Bins: 16, Channels: 32},
			{Output: signal.Profile, Period: period, Bins: 16, Channels: 128, Interference: recipe.Interference{ZapBy: recipe.ByFrames}},
		} {
			args := c.args
			args.Op, args.DMs = recipe.Dedisperse, []float64{3}
			args.Output, args.Channels, args.Average, args.Period, args.Bins = output.Output, output.Channels, output.Average, output.Period, output.Bins
			args.ZapBy = cmp.Or(output.ZapBy, recipe.ByFilter)
			r := must(recipe.Resolve(args, in.Meta, nil))
			if err := r.SetGaps(func(_ context.Context, box signal.Box) ([]signal.Gap, error) {
				return signal.ClipGaps(nil, []signal.Gap{c.gap}, box), nil
			}); err != nil {
				t.Fatal(err)
			}
			var first *recipe.LeftOut
			for n, m := range method.All {
				t.Run(fmt.Sprint(i, k, m.Name), func(t *testing.T) {
					result, left := run(program(m, r, in, 2+n), r, in)
					report := must(reference.Verify(t.Context(), r, 0, in.Read, nil, result.Read))
					if report.Err() != nil {
						t.Error(report.Err())
					}
					if first == nil {
						first = left
					}
					if left.Share == 0 || math.Abs(left.Share-first.Share) > 1e-6 {
						t.Errorf("it left out %+v, and another method %+v", left, first)
					}
				})
			}
		}
	}
}
