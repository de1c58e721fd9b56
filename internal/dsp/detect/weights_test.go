package detect_test

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method/transpose"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

var bySubbands = method.All[0].New

// recording is a signal with gaps.
type recording struct {
	flowtest.Signal
	gaps []signal.Gap
}

var twoBits = []float32{-3.316505, -1, 1, 3.316505}

// record makes Gaussian noise whose deviation at each sample is given, in any coding of 2 or 32 bits.
func record(c signal.Coding, nchan, npol int, samples int64, deviation func(int64) float64, gaps ...signal.Gap) recording {
	m := signal.Meta{
		Kind: signal.Voltage, Coding: c, Samples: samples, NChan: nchan, NPol: npol,
		FreqMHz: 400, BWMHz: -float64(nchan), Rate: 2e6 / float64(c.Values()), Start: signal.FromMJD(60000, 0),
	}
	rng, values := rand.New(rand.NewPCG(1, 2)), make([]float32, samples*c.Values()*int64(m.Streams()))
	for i := range values {
		v := rng.NormFloat64() * deviation(int64(i)/c.Values()%samples)
		if c.Bits == 2 {
			v = float64(twoBits[int(max(0, min(3, math.Floor(v/0.9674)+2)))])
		}
		values[i] = float32(v)
	}
	for _, g := range gaps {
		if !g.Inherited {
			g.Clear(signal.As[byte](values), m.Range(0, samples), c.Plain().Bytes(1))
		}
	}
	return recording{flowtest.Signal{Meta: m, Data: signal.As[byte](values)}, gaps}
}

func steady(int64) float64 { return 1 }

func (in recording) readGaps(_ context.Context, box signal.Box) ([]signal.Gap, error) {
	return signal.MergeGaps(signal.ClipGaps(nil, in.gaps, box)), nil
}

// run does a job, checks it against the reference, and returns its first result with the gaps that it inherits.
func (in recording) run(t *testing.T, method func(*recipe.Recipe, flow.Shape) (flow.Program, error), args recipe.Args) recording {
	t.Helper()
	args.Op = recipe.Dedisperse
	r, err := recipe.Resolve(args, in.Meta, nil)
	if err == nil && in.gaps != nil {
		err = r.SetGaps(in.readGaps)
	}
	if err != nil {
		t.Fatal(args, err)
	}
	program, err := method(r, flow.Shape{Tasks: 5, TaskMemory: 1 << 28, Stored: [][]signal.Box{in.Boxes(5000)}})
	if err != nil {
		t.Fatal(args, err)
	}
	var metas []signal.Meta
	for _, result := range r.Results {
		metas = append(metas, result.Meta)
	}
	out, err := flowtest.Run(program, []flowtest.Signal{in.Signal}, metas, flowtest.Tamper{})
	if err != nil {
		t.Fatal(args, err)
	}
	for i, result := range out.Results {
		if report, err := reference.Verify(t.Context(), r, i, in.Read, nil, result.Read); err != nil || report.Err() != nil {
			t.Fatalf("%+v of %+v with gaps %v: %+v, %v", args, in.Meta, in.gaps, report, err)
		}
	}
	made := recording{Signal: out.Results[0]}
	for _, box := range out.Boxes[0] {
		gaps, err := weight.Inherited(t.Context(), r, 0, box)
		if err != nil {
			t.Fatal(err)
		}
		made.gaps = append(made.gaps, gaps...)
	}
	made.gaps = signal.MergeGaps(made.gaps)
	return made
}

// rows returns a detected result's values and its weights.
func (in recording) rows() (values, weights []float32) {
	all, n := signal.As[float32](in.Data), int(in.Meta.Samples)*in.Meta.Streams()
	return all[:n], all[n:]
}

func TestGapsAndLevelsMatchReference(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	pick := func(from ...int) int { return from[rng.IntN(len(from))] }
	codings := []signal.Coding{signal.Complex64, signal.Float32, {Bits: 2, Complex: true, Levels: twoBits}, {Bits: 2, Levels: twoBits}}
	for range 80 {
		c, nchan, npol, samples := codings[rng.IntN(4)], pick(1, 1, 4), pick(1, 2), int64(pick(18000, 20480, 18001))
		var gaps []signal.Gap
		for range pick(0, 1, 3, 12) {
			g := signal.Gap{Streams: nchan * npol, From: max(0, rng.Int64N(samples+999)-999)}
			if g.To = min(samples, g.From+int64(pick(1, 77, 1500, 6000))); rng.IntN(3) == 0 {
				g.Stream, g.Streams = rng.IntN(g.Streams), 1
			}
			gaps = append(gaps, g)
		}
		args := recipe.Args{
			DMs: [][]float64{{0}, {0.2}, {-3}, {7, 1}}[rng.IntN(4)], Edges: []string{"trim", "pad", "wrap"}[rng.IntN(3)],
			Channels: pick(1, nchan, 2*nchan, 16*nchan), Products: pick(1, npol*npol), Output: signal.Filterbank, Average: pick(1, 5, 64),
		}
		if rng.IntN(2) == 0 {
			args.Output, args.Average, args.Period, args.Subint = signal.Profile, 0, 0.0011, float64(pick(0, 1, 3))/1000
		}
		if samples%2 == 1 && args.Edges == "wrap" {
			args.Edges = "pad"
		}
		method := transpose.New
		if c.Complex && rng.IntN(2) == 0 {
			method = bySubbands
		}
		record(c, nchan, npol, samples, steady, gaps...).run(t, method, args)
	}
}

func TestAGapLeavesNoDipInAProfile(t *testing.T) {
	in := record(signal.Complex64, 1, 2, 1<<18, steady, signal.Gap{Streams: 2, From: 100_000, To: 112_000})
	args := recipe.Args{DMs: []float64{50}, Edges: "wrap", Output: signal.Profile, Period: 0.065536, Bins: 16}
	for _, args.Channels = range []int{4, 1} {
		values, weights := in.run(t, bySubbands, args).rows()
		if low, high := slices.Min(values), slices.Max(values); low < 3.8 || high > 4.2 {
			t.Errorf("noise of power 4 folds to between %g and %g", low, high)
		}
		var frames float64
		for _, w := range weights {
			frames += float64(w)
		}
		if want := float64(1<<18 - 12_000); math.Abs(frames-want) > 0.1 {
			t.Errorf("the weights add up to %g valid frames, not %g", frames, want)
		}
	}
	args.Definition = recipe.FirstDefinition
	if values, _ := in.run(t, bySubbands, args).rows(); slices.Min(values) > 3.3 {
		t.Errorf("the first definition has lost its dip: %g", slices.Min(values))
	}
}

func TestVoltagesPassOnTheirGaps(t *testing.T) {
	// The first gap lies wholly in what is trimmed, and still touches the result.
	in := record(signal.Complex64, 2, 1, 40_000, steady, signal.Gap{Streams: 2, From: 100, To: 200}, signal.Gap{Stream: 1, Streams: 1, From: 20_001, To: 20_400})
	for _, edges := range []string{"trim", "wrap"} {
		for _, method := range []func(*recipe.Recipe, flow.Shape) (flow.Program, error){bySubbands, transpose.New} {
			args := recipe.Args{DMs: []float64{9}, Edges: edges}
			voltages := in.run(t, method, args)
			got := make([]float32, 2*voltages.Meta.Samples)
			signal.FillOnes(got)
			if err := weight.Apply(t.Context(), voltages.Meta, voltages.readGaps, voltages.Meta.Range(0, voltages.Meta.Samples), got); err != nil {
				t.Fatal(err)
			}
			args.Output, args.Average = signal.Filterbank, 1
			_, want := in.run(t, method, args).rows()
			_, again := voltages.run(t, method, args).rows()
			for i, w := range want {
				if math.Abs(float64(got[i]-w)) > 1e-6 && w > 0 || math.Abs(float64(again[i]-w)) > 1e-6 {
					t.Fatalf("%s: sample %d has weight %g if detected at once, %g as a voltage and %g if detected later", edges, i, w, got[i], again[i])
				}
			}
			if slices.Min(want[:1000]) == 1 || slices.Min(want) > 0.8 {
				t.Errorf("%s: a gap took no weight", edges)
			}
		}
	}
}

// Dedispersed voltages have swept gaps, which may overlap their ends and their own gaps.
// What is lost in two ways must count once. Definition 2 shows all of the ramps, however imbalanced. The default may only clear some.
func TestWeightsOfDedispersedVoltagesFollowTheDefinition(t *testing.T) {
	const n, done, average, channels = 6000, 9, 25, 2
	swept := []signal.Gap{{From: -700, To: 150}, {From: 2500, To: 2900}, {From: n - 100, To: n + 300}}
	plain := signal.Gap{Streams: 1, From: 2800, To: 3100}
	in := record(signal.Complex64, 1, 1, n, steady, plain)
	in.Meta.Dedispersed = &signal.Dedispersion{DM: done, ReferenceMHz: 400, Constant: recipe.DispersionConstant}
	for _, g := range swept {
		in.gaps = append(in.gaps, signal.Gap{Streams: 1, From: g.From, To: g.To, Inherited: true, Swept: true})
	}
	within := func(g signal.Gap, at float64) bool { return at >= float64(g.From) && at < float64(g.To) }
	for _, edges := range []string{recipe.Trim, recipe.Pad, recipe.Wrap} {
		for _, dm := range []float64{done, 0, 14} {
			args := recipe.Args{DMs: []float64{dm}, Edges: edges, Output: signal.Filterbank, Channels: channels, Average: average}
			_, byDefault := in.run(t, bySubbands, args).rows()
			args.Definition = 2
			made := in.run(t, bySubbands, args)
			_, weights := made.rows()
			if !slices.EqualFunc(byDefault, weights, func(got, ramp float32) bool { return got == ramp || got == 0 && ramp < 1 }) {
				t.Errorf("%s at DM %g: the default's weights are %v, and definition 2's %v", edges, dm, byDefault, weights)
			}
			first, samples := made.Meta.Start.Sub(in.Meta.Start)*1e6, int(made.Meta.Samples)
			for i, got := range weights {
				const points = 2000
				var want float64
				for k := range points {
					mhz := 400.5 - (float64(i/samples)+(float64(k)+0.5)/points)/channels
					late := 1e6 * recipe.DispersionConstant * (1/(mhz*mhz) - 1.0/(400*400))
					at := first + (float64(i%samples)+math.Mod(float64(k)*math.Phi, 1))*channels*average + (dm-done)*late
					if edges == recipe.Wrap {
						at = math.Mod(at+n, n)
					}
					if at >= 0 && at < n && !within(plain, at) && !slices.ContainsFunc(swept, func(g signal.Gap) bool { return within(g, at+done*late) }) {
						want += 1.0 / points
					}
				}
				if math.Abs(float64(got)-want) > 0.005 && (got != 0 || want > recipe.MinWeight+0.005) {
					t.Errorf("%s at DM %g: sample %d of channel %d has weight %g, not %g", edges, dm, i%samples, i/samples, got, want)
					break
				}
			}
		}
	}
}

func TestLevelsFollowThePower(t *testing.T) {
	in := record(signal.Coding{Bits: 2, Complex: true, Levels: twoBits}, 1, 1, 1<<17, func(i int64) float64 { return float64(1 + i>>16) })
	values, _ := in.run(t, bySubbands, recipe.Args{DMs: []float64{0}, Output: signal.Filterbank, Average: 1 << 16}).rows()
	// Fixed levels give the first half 8.67, and the second 1.7 times as much.
	if ratio := values[1] / values[0]; math.Abs(float64(values[0])-8.67) > 0.2 || math.Abs(float64(ratio)-4) > 0.15 {
		t.Errorf("a power of %g rose %g times, and should be 8.67 and rise 4 times", values[0], ratio)
	}
}

func BenchmarkFollowPower(b *testing.B) {
	in := record(signal.Coding{Bits: 2, Complex: true, Levels: twoBits}, 1, 1, 1<<16, steady)
	values := make([]float32, 2<<16)
	for b.Loop() {
		copy(values, signal.As[float32](in.Data))
		detect.FollowPower(values, in.Meta.Coding)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/(1<<16), "ns/sample")
}
