package method

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// noisy returns two polarisations of 8-bit noise.
func noisy(nchan int, samples int64, mhz float64) flowtest.Signal {
	m := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: samples, NChan: nchan, NPol: 2, FreqMHz: 1400, BWMHz: mhz, Rate: 1e6 * math.Abs(mhz) / float64(nchan)}
	data := make([]byte, m.Coding.BoxBytes(m.Range(0, samples)))
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data) // it never fails
	return flowtest.Signal{Meta: m, Data: data}
}

func runAll(t testing.TB, method Method, r *recipe.Recipe, in flowtest.Signal, shape flow.Shape) []flowtest.Signal {
	t.Helper()
	shape.Stored = [][]signal.Box{in.Boxes(in.Meta.Samples/3 + 1)}
	program, err := method.Program(r, shape)
	if err != nil {
		t.Fatal(err)
	}
	var metas []signal.Meta
	for _, result := range r.Results {
		metas = append(metas, result.Meta)
	}
	out, err := flowtest.Run(program, []flowtest.Signal{in}, metas, flowtest.Tamper{})
	if err != nil {
		t.Fatal(err)
	}
	for i, stage := range program.Stages() {
		if used := out.Used[i].Memory; used > stage.Memory*5/4+1<<18 {
			t.Errorf("%s took %d bytes, and said %d", stage.Name, used, stage.Memory)
		}
	}
	return out.Results
}

// Each result is held to the reference of the job that its record names, which has only its own pulsar.
func TestEachOfSeveralPulsarsGetsItsOwnJobsResult(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 7))
	for n := range 24 {
		in := noisy(4, 30_000, -4)
		args := recipe.Args{
			Op: recipe.Dedisperse, Output: signal.Profile, DMs: []float64{20, 35}[:1+random.IntN(2)], Channels: []int{2, 4, 32}[n%3],
			Products: 1 + 3*random.IntN(2), Edges: []string{recipe.Trim, recipe.Trim, recipe.Pad, recipe.Wrap}[random.IntN(4)],
		}.WithFoldings(recipe.Folding{Period: 1.01e-4}, recipe.Folding{Period: 0.047}, recipe.Folding{Period: 0.0031})
		if args.Turns = []int{0, 0, 1, 7}[n%4]; n%4 == 1 {
			args.Subint, args.Duration = 0.004, 0.02
		}
		var gaps []signal.Gap
		if random.IntN(3) == 0 {
			gaps = []signal.Gap{{Stream: 2, Streams: 3, From: 9000, To: 11_000}}
			gaps[0].Clear(in.Data, in.Meta.Range(0, in.Meta.Samples), 2)
		}
		shape := flow.Shape{Tasks: 1 + random.IntN(30), TaskMemory: 1 << 26}
		for _, method := range All {
			t.Run(fmt.Sprint(n, method.Name), func(t *testing.T) {
				t.Parallel()
				r, names := resolved(t, args, in.Meta, gaps...), map[string]bool{}
				for i, made := range runAll(t, method, r, in, shape) {
					own := resolved(t, r.ArgsOf(i), in.Meta, gaps...)
					if names[r.Name(i, "{pulsar}", "x", "ann", nil)] = true; len(own.Results) != 1 || !reflect.DeepEqual(own.Results[0].Meta, made.Meta) {
						t.Fatalf("result %d is %+v, and alone %+v", i, made.Meta, own.Results)
					}
					if report, err := reference.Verify(t.Context(), own, 0, in.Read, nil, made.Read); err != nil || report.Err() != nil {
						t.Errorf("result %d of %+v: %+v, %v", i, args, report, err)
					}
				}
				if len(names) != 3*len(args.DMs) {
					t.Errorf("the results are %v", names)
				}
			})
		}
	}
}

func BenchmarkPulsars(b *testing.B) {
	for _, nchan := range []int{1, 128} {
		in := noisy(nchan, 1<<25/int64(nchan), 100)
		for _, products := range []int{1, 4} {
			for _, pulsars := range []int{1, 16} {
				args := recipe.Args{Op: recipe.Dedisperse, Output: signal.Profile, DMs: []float64{24}, Channels: 128, Products: products, Period: 0.0057}
				for i := 1; i < pulsars; i++ {
					args.OtherPulsars = append(args.OtherPulsars, recipe.Folding{Period: 0.0017 + 0.00037*float64(i)})
				}
				b.Run(fmt.Sprintf("recorded%d/products%d/pulsars%d", nchan, products, pulsars), func(b *testing.B) {
					r, err := recipe.Resolve(args, in.Meta, nil)
					if err != nil {
						b.Fatal(err)
					}
					for b.Loop() {
						runAll(b, All[0], r, in, flow.Shape{Tasks: 1, TaskMemory: 1 << 28})
					}
				})
			}
		}
	}
}

// Only the higher of these DMs sweeps too far for frames to be dropped.
func TestAPulsarAmongOthersHasItsOwnJobsDefaults(t *testing.T) {
	in := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 1 << 21, NChan: 1, NPol: 2, FreqMHz: 400, BWMHz: 4, Rate: 4e6, Start: signal.FromMJD(58244, 0)}
	pulsar := func(name string, dm int) recipe.Folding {
		return recipe.Folding{Par: fmt.Sprintf("F0 50\nDM %d\n", dm), Polyco: name + " b c 58244.0 0 0 -6\n0 50 7 60 2 400\n0 0\n", Pulsar: name}
	}
	args := recipe.Args{Op: recipe.Dedisperse, Channels: 64, Interference: recipe.Interference{ZapTime: "0.2:0.21"}}
	pulsars := []recipe.Folding{pulsar("a", 10), pulsar("b", 40)}
	both := resolved(t, args.WithFoldings(pulsars...), in)
	for i, one := range pulsars {
		if got, want := both.ArgsOf(i), resolved(t, args.WithFoldings(one), in).ArgsOf(0); !reflect.DeepEqual(got, want) || got.ZapBy != both.Args.ZapBy {
			t.Errorf("a pass with --zap-by %s records\n%+v\nand the pulsar's own job\n%+v", both.Args.ZapBy, got, want)
		}
	}
}
