package method_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// drawn is noise in a plain coding.
func drawn(random *rand.Rand, c signal.Coding, samples int64, nchan, npol int) flowtest.Signal {
	m := signal.Meta{Kind: signal.Voltage, Coding: c, Samples: samples, NChan: nchan, NPol: npol}
	data := make([]byte, c.BoxBytes(m.Range(0, samples)))
	for i := range len(data) * 8 / c.Bits {
		if v := max(-127, min(20*random.NormFloat64(), 127)); c.Bits == 8 {
			data[i] = byte(int8(v))
		} else {
			signal.As[float32](data)[i] = float32(v)
		}
	}
	return flowtest.Signal{Meta: m, Data: data}
}

func numbersOf(s flowtest.Signal, stream int) []complex64 {
	values := make([]complex64, s.Meta.Samples)
	weight.DecodeComplex(values, s.Data[int64(stream)*s.Meta.Coding.Bytes(s.Meta.Samples):], s.Meta.Coding)
	return values
}

// byTaps resolves a filter of a link.
func (l link) byTaps(t *testing.T, args recipe.Args, taps flowtest.Signal) (step, error) {
	args.Taps = "taps"
	return l.through(t, args, taps)
}

// declaring fails a task that reads what its program has not declared.
type declaring struct {
	flow.Program
}

type declaredEnv struct {
	flow.Env
	reads []flow.Read
}

func (p declaring) Run(ctx context.Context, task flow.Task, env flow.Env) (flow.Proof, error) {
	return p.Program.Run(ctx, task, declaredEnv{env, p.Reads(task)})
}

func (e declaredEnv) Read(ctx context.Context, r flow.Read, dst []byte) error {
	if !slices.ContainsFunc(e.reads, func(d flow.Read) bool {
		return d.Input == r.Input && d.Box.Overlap(r.Box) == r.Box.Len()*int64(r.Box.Streams)
	}) {
		return fmt.Errorf("read %+v, which is not within %+v", r, e.reads)
	}
	return e.Env.Read(ctx, r, dst)
}

func TestTapsMatchTheSumThatDefinesThem(t *testing.T) {
	codings := []signal.Coding{signal.ComplexInt8, signal.Complex64, signal.Int8, signal.Float32}
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		pick := func(choices ...int) int { return choices[random.IntN(len(choices))] }
		samples, count, nchan, npol := int64(pick(1, 7, 300, 20_011)), int64(pick(1, 2, 257, 1500)), pick(1, 3), pick(1, 2)
		x := drawn(random, codings[pick(0, 1, 2, 3)], samples, nchan, npol)
		h := drawn(random, codings[pick(0, 1, 2, 3)], count, pick(1, nchan), pick(1, npol))
		edges, first := []string{recipe.Wrap, recipe.Pad, recipe.Trim}[seed%3], int64(0)
		s, err := link{Signal: x}.byTaps(t, recipe.Args{Edges: edges}, h)
		if edges == recipe.Trim {
			if first = count - 1; first >= samples && errors.Is(err, errs.Invalid) {
				continue
			}
		}
		if err != nil {
			t.Fatal(seed, err)
		}
		made := s.runBy(t, &method.All[0], pick(1, 5, 40))
		if err := s.verify(t, made); err != nil || made.Meta.Samples != samples-first {
			t.Fatalf("seed %d made %d samples: %v", seed, made.Meta.Samples, err)
		}
		for stream := range x.Meta.Streams() {
			in, out := numbersOf(x, stream), numbersOf(made.Signal, stream)
			taps := numbersOf(h, min(stream/npol, h.Meta.NChan-1)*h.Meta.NPol+min(stream%npol, h.Meta.NPol-1))
			for _, n := range []int64{first, samples - 1, first + random.Int64N(samples-first)} {
				var want complex128
				for k, tap := range taps {
					if at := n - int64(k); at >= 0 || edges == recipe.Wrap {
						want += complex128(tap) * complex128(in[(at%samples+samples)%samples])
					}
				}
				if got := complex128(out[n-first]); cmplx.Abs(got-want) > 1e-5*800*math.Sqrt(float64(count)) {
					t.Fatalf("seed %d, %s: sample %d of stream %d is %v, not %v", seed, edges, n, stream, got, want)
				}
			}
		}
	}
}

func TestTapsMeetOtherOptions(t *testing.T) {
	const samples = 1 << 15
	dm := []float64{3}
	for i, args := range []recipe.Args{
		{DMs: dm},
		{DMs: []float64{3, 1}, Edges: recipe.Pad, Bits: 16},
		{DMs: dm, Edges: recipe.Wrap, Output: signal.Filterbank, Channels: 32},
		{DMs: dm, Edges: recipe.Pad, Output: signal.Filterbank},
		{DMs: dm, Output: signal.Profile, Period: 1e-3, Bins: 8, Products: 4},
		{DMs: dm, Selection: recipe.Selection{From: "0.0002", Duration: 0.02, Band: "400:401"}},
		{DMs: dm, Interference: recipe.Interference{ZapBand: "400.2:400.3", SK: true}},
		{DMs: dm, Edges: recipe.Wrap, Output: signal.Filterbank, Channels: 256, Interference: recipe.Interference{ZapTime: "0.0325:1"}},
		{Selection: recipe.Selection{From: "0.0002", Duration: 0.02, Band: "400:401"}},
		{Edges: recipe.Trim, Selection: recipe.Selection{From: "0.01"}},
		{Edges: recipe.Pad, Output: signal.Filterbank, Channels: 32},
		{Output: signal.Filterbank},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(i), 2))
			for _, c := range [][2]signal.Coding{{signal.ComplexInt8, signal.Complex64}, {signal.Int8, signal.Float32}} {
				l := link{Signal: drawn(random, c[0], samples*(3-c[0].Values()), 2, 2)}
				l.Meta.FreqMHz, l.Meta.BWMHz, l.Meta.Rate = 400, 2, 1e6*float64(3-c[0].Values())
				if !c[0].Complex && args.Channels > 0 && args.DMs == nil {
					continue // such channels would not tile the band
				}
				if i%2 == 0 {
					l.gaps = []signal.Gap{{Stream: 1, Streams: 1, From: 9000, To: 9500}, {Streams: 4, From: l.Meta.Samples - 100, To: l.Meta.Samples}}
					for _, g := range l.gaps {
						g.Clear(l.Data, l.Meta.Range(0, l.Meta.Samples), c[0].Bytes(1))
					}
				}
				s, err := l.byTaps(t, args, drawn(random, c[1], 700, 2, 1))
				if err != nil {
					t.Fatal(err)
				}
				for m := range method.All {
					if m == 0 && args.DMs == nil && args.Output != "" {
						continue // only a transpose detects with no DM
					}
					if err := s.verify(t, s.runBy(t, &method.All[m], 3)); err != nil {
						t.Errorf("%s of %+v: %v", method.All[m].Name, c[0], err)
					}
				}
			}
		})
	}
}

// echoTaps put half of an impulse's energy so many samples after it.
func echoTaps(delay int64) flowtest.Signal {
	taps := make([]float32, delay+1)
	taps[0], taps[delay] = math.Sqrt2/2, math.Sqrt2/2
	return flowtest.Signal{Meta: signal.Meta{Kind: signal.Voltage, Coding: signal.Float32, Samples: delay + 1, NChan: 1, NPol: 1}, Data: signal.As[byte](taps)}
}

func TestNoiseKeepsItsLevelThroughTapsBesideGapsAndEnds(t *testing.T) {
	const samples = 1 << 16
	for _, edges := range []string{recipe.Wrap, recipe.Pad, recipe.Trim} {
		for _, c := range []struct {
			earlier, dm float64
			zap         string
		}{{0, 0, ""}, {0, 10, ""}, {10, 0, ""}, {10, 5, ""}, {0, 0, "0.03:0.033,0.064:0.0655"}} {
			t.Run(fmt.Sprint(edges, c), func(t *testing.T) {
				t.Parallel()
				l := scan(1, samples, signal.Gap{Streams: 1, From: 9000, To: 12_000}, signal.Gap{Streams: 1, From: samples - 2500, To: samples - 500})
				if c.zap != "" {
					l = scan(1, samples)
				}
				if c.earlier != 0 {
					l = l.then(t, dedisperse(c.earlier, recipe.Wrap))
				}
				args := recipe.Args{Edges: edges, Interference: recipe.Interference{ZapTime: c.zap}}
				if c.dm != 0 {
					args.DMs = []float64{c.dm}
				}
				run := func(args recipe.Args) link {
					s, err := l.byTaps(t, args, echoTaps(3000))
					if err != nil {
						t.Fatal(err)
					}
					made := s.run(t)
					if err := s.verify(t, made); err != nil {
						t.Fatal(err)
					}
					return made
				}
				detected := args
				detected.Output, detected.Average = signal.Filterbank, 512
				made := run(detected)
				if made.expectLevel(t); len(slices.DeleteFunc(made.weights(t), func(w float32) bool { return w < 1 })) < 64 {
					t.Errorf("under half of the samples have their whole weight")
				}
				if edges != recipe.Pad && c.zap == "" { // padding is no gap of voltages
					short := dedisperse(cmp.Or(c.dm, c.earlier), recipe.Wrap)
					short.Output, short.Average = signal.Filterbank, 512
					run(args).then(t, short).expectLevel(t)
				}
			})
		}
	}
}

func TestTapsThatCannotBeRightAreRefused(t *testing.T) {
	for cause, change := range map[string]func(a *recipe.Args, in, h *signal.Meta){
		"use filter":         func(a *recipe.Args, _, _ *signal.Meta) { a.Op = recipe.Search },
		"definition 4":       func(a *recipe.Args, _, _ *signal.Meta) { a.Definition = 4 },
		"1 to 1048576":       func(_ *recipe.Args, _, h *signal.Meta) { h.Samples = recipe.MaxTaps + 1 },
		"are a spectrum":     func(_ *recipe.Args, _, h *signal.Meta) { h.Kind = signal.Spectrum },
		"filters voltages":   func(_ *recipe.Args, in, _ *signal.Meta) { in.Kind = signal.Filterbank },
		"have 3 channels":    func(_ *recipe.Args, _, h *signal.Meta) { h.NChan = 3 },
		"sampled at 2e+06":   func(_ *recipe.Args, _, h *signal.Meta) { h.Rate = 2e6 },
		"must stay real":     func(a *recipe.Args, in, _ *signal.Meta) { a.DMs, in.Coding = []float64{1}, signal.Int8 },
		"with --rm":          func(a *recipe.Args, _, _ *signal.Meta) { a.RM = 5 },
		"within one channel": func(a *recipe.Args, _, _ *signal.Meta) { a.Band = "399.9:400.1" },
		"none would be":      func(a *recipe.Args, _, h *signal.Meta) { a.Edges, h.Samples = recipe.Trim, 1<<16+1 },
	} {
		args, in, h := recipe.Args{Op: recipe.Filter, Taps: "taps"}, scan(1, 0).Meta, signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, Samples: 9, NChan: 1, NPol: 1}
		in.Samples = 1 << 16
		change(&args, &in, &h)
		if _, err := recipe.Resolve(args, in, &h); !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v", cause, err)
		}
	}
}
