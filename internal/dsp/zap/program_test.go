package zap_test

import (
	"bytes"
	"errors"
	"math"
	"math/cmplx"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/zap"
)

func withSK(in flowtest.Signal, args recipe.Args) *recipe.Recipe {
	args.Op, args.DMs, args.SK = recipe.Dedisperse, []float64{3}, true
	return must(recipe.Resolve(args, in.Meta, nil))
}

func TestSectionsAndTwinsGiveTheSameBytes(t *testing.T) {
	in := sky{complex8, 16, 1, 1, 1 << 20, 0, 5, 50, 0.2}.record()
	for _, args := range []recipe.Args{{}, {Output: signal.Filterbank}, {Output: signal.Profile, Period: period, Bins: 16, Channels: 64}} {
		r := withSK(in, args)
		p := program(method.All[0], r, in, 8)
		want, left := run(p, r, in)
		if got, again := run(flow.Twice(p), r, in); !bytes.Equal(got.Data, want.Data) || *again != *left {
			t.Errorf("twins change the %s", r.Args.Output)
		}
		shape := flow.Shape{TaskMemory: 1 << 28, Twice: true}
		for s, stage := range p.Stages() {
			if !stage.Along || s == len(p.Stages())-1 {
				shape.Passes = append(shape.Passes, flow.Pass{Stage: s, Sections: min(3, stage.Tasks)})
			}
		}
		cut := must(flowtest.RunSections(p, shape, []flowtest.Signal{in}, []signal.Meta{want.Meta}))
		if !bytes.Equal(cut.Results[0].Data, want.Data) || zap.Report(r, cut.Proofs)[0] != *left {
			t.Errorf("sections change the %s", r.Args.Output)
		}
	}
}

func TestDamagedMarksFailTheSelfCheck(t *testing.T) {
	in := sky{complex8, 16, 1, 1, 1 << 15, 0, 5, 0, 0}.record()
	r := withSK(in, recipe.Args{})
	_, err := flowtest.Run(program(method.All[0], r, in, 1), []flowtest.Signal{in}, []signal.Meta{r.Results[0].Meta}, flowtest.Tamper{
		Kept: func(task flow.Task, tiles [][]byte) {
			if task.Stage == 0 {
				tiles[0][len(tiles[0])-3] ^= 1
			}
		},
	})
	if !errors.Is(err, errs.Corrupt) {
		t.Errorf("got %v", err)
	}
}

// TestDecisionsOnTheirLimits scales some interference until float32 can't tell on which side of a limit it is.
func TestDecisionsOnTheirLimits(t *testing.T) {
	base := sky{coding: signal.Complex64, bw: 16, nchan: 1, npol: 1, samples: 1 << 13}.record()
	for name, add := range map[string]func(i int) complex128{
		"impulse": func(i int) complex128 { return complex(float64(max(0, 1-(i/256-9)*(i/256-9))*(i*i%7-3)), 0) },
		"steady":  func(i int) complex128 { return cmplx.Rect(0.3, 2*math.Pi*float64(i)/8) },
		"burst":   func(i int) complex128 { return cmplx.Rect(float64(max(0, 1-i/256)), 2*math.Pi*float64(i)/8) },
		"impulse beside a carrier": func(i int) complex128 {
			return complex(float64(max(0, 1-(i/32-79)*(i/32-79))*(i*i%7-3)), 0)
		},
	} {
		carrier := map[string]float64{"impulse beside a carrier": 100}[name]
		shares := func(scale float64, verify bool) float64 {
			in := flowtest.Signal{Meta: base.Meta, Data: slices.Clone(base.Data)}
			for i, x := range signal.As[complex64](in.Data) {
				signal.As[complex64](in.Data)[i] = complex64(complex128(x) + complex(scale, 0)*add(i) + cmplx.Rect(carrier, 0.77*float64(i)))
			}
			r := must(recipe.Resolve(recipe.Args{Op: recipe.Dedisperse, DMs: []float64{0}, Interference: recipe.Interference{SK: true}}, in.Meta, nil))
			result, left := run(program(method.All[0], r, in, 1), r, in)
			if verify {
				if err := must(reference.Verify(t.Context(), r, 0, in.Read, nil, result.Read)).Err(); err != nil {
					t.Errorf("%s of %.12g: %v", name, scale, err)
				}
			}
			return left.Share
		}
		low, high := 0.0, 4.0
		quiet := shares(low, false)
		if quiet != 0 && carrier == 0 || shares(high, false) == quiet {
			t.Fatalf("the %s crosses no limit", name)
		}
		for step := range 32 {
			if middle := (low + high) / 2; shares(middle, step > 20) == quiet {
				low = middle
			} else {
				high = middle
			}
		}
	}
}

func TestAnHourStaysSmall(t *testing.T) {
	m := signal.Meta{Kind: signal.Voltage, Coding: complex8, Samples: 3600 * 400e6, NChan: 1, NPol: 2, FreqMHz: 1400, BWMHz: 400, Rate: 400e6}
	r := withSK(flowtest.Signal{Meta: m}, recipe.Args{Output: signal.Profile, Period: period, Channels: 512, Subint: 10})
	shape := flow.Shape{Tasks: 600, TaskMemory: 1 << 28, Stored: [][]signal.Box{{m.Range(0, 1<<21)}}}
	p := must(zap.Program(r, shape, method.All[0].New))
	if survey := p.Stages()[0]; survey.Memory > 16<<20 || survey.KeepBytes > 1<<30 {
		t.Errorf("the survey is %+v", survey)
	}
	shape.Passes = flow.Passes(p, 60, 0)
	for _, number := range []int{0, flow.Sections(shape.Passes) / 2} {
		for _, stage := range flow.NewSection(p, shape, number).Stages() {
			if stage.Tasks > flow.MostSectionTasks || stage.Memory > shape.TaskMemory {
				t.Errorf("section %d has %+v", number, stage)
			}
		}
	}
}

func TestSamplesThatAreNotFiniteAreRefused(t *testing.T) {
	in := sky{coding: signal.Complex64, bw: 16, nchan: 1, npol: 1, samples: 1 << 14}.record()
	signal.As[float32](in.Data)[1<<14] = float32(math.NaN())
	r := withSK(in, recipe.Args{})
	if _, err := flowtest.Run(program(method.All[0], r, in, 1), []flowtest.Signal{in}, []signal.Meta{r.Results[0].Meta}, flowtest.Tamper{}); !errors.Is(err, errs.Invalid) {
		t.Errorf("got %v", err)
	}
}

func BenchmarkSurvey(b *testing.B) {
	in := sky{coding: complex8, bw: 64, nchan: 1, npol: 2, samples: 1 << 21, carrier: 5, impulses: 50}.record()
	p := surveyOnly{program(method.All[0], withSK(in, recipe.Args{}), in, 1)}
	for b.Loop() {
		must(flowtest.Run(p, []flowtest.Signal{in}, nil, flowtest.Tamper{}))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/(1<<22), "ns/sample")
}

type surveyOnly struct{ flow.Program }

func (p surveyOnly) Stages() []flow.Stage { return p.Program.Stages()[:1] }

func (surveyOnly) Check([][]flow.Proof) error { return nil }

func BenchmarkFold(b *testing.B) {
	for _, c := range []struct {
		name    string
		carrier float64
		leave   recipe.Interference
	}{
		{"plain", 5, recipe.Interference{}},
		{"frames", 5, recipe.Interference{SK: true}},
		{"filter", 5, recipe.Interference{SK: true, ZapBy: recipe.ByFilter}},
	} {
		b.Run(c.name, func(b *testing.B) {
			in := sky{coding: complex8, bw: 64, nchan: 1, npol: 2, samples: 1 << 23, carrier: c.carrier, impulses: 10 * c.carrier}.record()
			r := must(recipe.Resolve(recipe.Args{
				Op: recipe.Dedisperse, DMs: []float64{10}, Output: signal.Profile, Period: 0.01, Channels: 256, Interference: c.leave,
			}, in.Meta, nil))
			p := program(method.All[0], r, in, 2)
			for b.Loop() {
				run(p, r, in)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/(1<<24), "ns/sample")
		})
	}
}
