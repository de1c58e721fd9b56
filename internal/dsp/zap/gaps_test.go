package zap_test

import (
	"context"
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/zap"
)

// cell is the length of one, for complex samples in 16 MHz.
const cell = 1 << 18

var bySK = recipe.Interference{SK: true}

func noise(npol int, samples int64) flowtest.Signal {
	return sky{coding: signal.Complex64, bw: 16, nchan: 1, npol: npol, samples: samples}.record()
}

// verified dedisperses a signal that has some gaps, by default at a DM of 0, and checks the result against the reference.
func verified(t *testing.T, in flowtest.Signal, args recipe.Args, gaps ...signal.Gap) (flowtest.Signal, recipe.LeftOut) {
	t.Helper()
	if args.Op = recipe.Dedisperse; args.DMs == nil {
		args.DMs = []float64{0}
	}
	for _, g := range gaps {
		if !g.Swept {
			g.Clear(in.Data, in.Meta.Range(0, in.Meta.Samples), 8)
		}
	}
	r := must(recipe.Resolve(args, in.Meta, nil))
	if err := r.SetGaps(func(_ context.Context, box signal.Box) ([]signal.Gap, error) {
		return signal.ClipGaps(nil, gaps, box), nil
	}); err != nil {
		t.Fatal(err)
	}
	result, left := run(program(method.All[0], r, in, 2), r, in)
	if err := must(reference.Verify(t.Context(), r, 0, in.Read, nil, result.Read)).Err(); err != nil {
		t.Error(err)
	}
	if left == nil {
		return result, recipe.LeftOut{}
	}
	return result, *left
}

func meanPower(x []complex64) (sum float64) {
	for _, v := range x {
		sum += float64(real(v)*real(v)+imag(v)*imag(v)) / float64(len(x))
	}
	return sum
}

func addTone(x []complex64, amplitude, cycles float64) {
	for i := range x {
		x[i] += complex64(cmplx.Rect(amplitude, 2*math.Pi*cycles*float64(i)))
	}
}

func TestSKKeepsTheNoiseBesideASweptGap(t *testing.T) {
	for _, c := range []struct {
		dm           float64
		length, each int64
	}{{10, 160_000, 3 * cell}, {10, 100_000, 3 * cell}, {400, 300_000, 3 * cell}, {400, 2000, 20_000}} {
		var gaps []signal.Gap
		for from := int64(cell + 1000); from+c.length < 3*cell; from += c.each {
			gaps = append(gaps, signal.Gap{Streams: 1, From: from, To: from + c.length})
		}
		args := recipe.Args{DMs: []float64{c.dm}, Edges: recipe.Wrap}
		voltages, _ := verified(t, noise(1, 3*cell), args, gaps...)
		for i := range gaps {
			gaps[i].Inherited, gaps[i].Swept = true, true
		}
		args.Interference = bySK
		if _, left := verified(t, voltages, args, gaps...); left.Share > 0.005 || left.Warning != "" {
			t.Errorf("%+v: noise lost %v", c, left)
		}
		addTone(signal.As[complex64](voltages.Data), 2, 0.45)
		if _, left := verified(t, voltages, args, gaps...); left.Steady < 0.005 {
			t.Errorf("%+v: a carrier was missed: %v", c, left)
		}
	}
}

func TestSKKeepsTheNoiseBesideUnmarkedZeros(t *testing.T) {
	for _, zeros := range []int{cell * 38 / 100, cell * 55 / 100, cell} {
		in := noise(1, 2*cell)
		clear(signal.As[complex64](in.Data)[:zeros])
		if _, left := verified(t, in, recipe.Args{Interference: bySK}); left.Share > 0.005 {
			t.Errorf("beside %d zeros, noise lost %v", zeros, left)
		}
	}
}

func TestSKCleansOnePolarisationWhereTheOtherHasAGap(t *testing.T) {
	for _, gap := range []signal.Gap{{From: cell, To: 2 * cell}, {From: cell + 50_000, To: cell + 150_000}, {To: 2 * cell}} {
		in := noise(2, 2*cell)
		x, at := signal.As[complex64](in.Data)[:2*cell], cell+100_000
		for i := at; i < at+512; i++ {
			x[i] *= 1.5
		}
		addTone(x[cell:], 0.5, 0.123)
		gap.Stream, gap.Streams = 1, 1
		result, left := verified(t, in, recipe.Args{Interference: bySK}, gap)
		y := signal.As[complex64](result.Data)
		if impulse, rest := meanPower(y[at:at+512]), meanPower(y[cell:2*cell]); impulse > 0.01 || rest < 1.85 || rest > 2 || left.Share > 0.05 {
			t.Errorf("with %+v the impulse has a power of %.2f and noise of 2 has %.2f, and the job reports %v", gap, impulse, rest, left)
		}
	}
}

func TestSKDoesNotTestTheRoundingOfANarrowBand(t *testing.T) {
	for _, cycles := range []float64{0.05, 0.31, -0.2371} {
		in := noise(1, 1<<18)
		clear(in.Data)
		addTone(signal.As[complex64](in.Data), 30, cycles)
		verified(t, in, recipe.Args{DMs: []float64{1}, Interference: bySK, Selection: recipe.Selection{Band: "1398:1402"}, Output: signal.Filterbank, Average: 4096})
	}
}

func TestAListedBandLeavesAnOversampledNeighbour(t *testing.T) {
	const n = 1 << 15
	in := sky{coding: signal.Complex64, bw: 8, nchan: 2, npol: 1, samples: n}.record()
	in.Meta.Rate *= 32.0 / 27
	for channel := range 2 {
		addTone(signal.As[complex64](in.Data)[channel*n:][:n], 10, (1400.2-in.Meta.ChannelFreq(channel))*1e6/in.Meta.Rate)
	}
	for _, band := range []string{"1400.1:1400.3", "1400:1404"} {
		result, _ := verified(t, in, recipe.Args{Interference: recipe.Interference{ZapBand: band}})
		if power := meanPower(signal.As[complex64](result.Data)[:n]); power > 2 {
			t.Errorf("without %s, the lower channel's noise of 2 has %.1f", band, power)
		}
	}
}

func TestAListedImpulseDoesNotRingThroughANarrowBand(t *testing.T) {
	in := noise(1, 1<<17)
	for i := 48_000; i < 49_600; i++ {
		signal.As[complex64](in.Data)[i] *= 1000
	}
	args := recipe.Args{Output: signal.Filterbank, Average: 64, Selection: recipe.Selection{Band: "1398:1402"}, Interference: recipe.Interference{ZapTime: "0.003:0.0031"}}
	if result, left := verified(t, in, args); slices.Max(signal.As[float32](result.Data)) > 4 || left.Share > 0.05 {
		t.Errorf("noise of 2 reaches %g, and the job reports %v", slices.Max(signal.As[float32](result.Data)), left)
	}
	args.ZapTime = "-1:0,0.008192:1"
	if _, left := verified(t, in, args); left.Share > 0 {
		t.Errorf("times outside the signal took %v", left)
	}
}

func TestEachResultReportsItsOwnShare(t *testing.T) {
	in := noise(1, cell)
	shares := func(dms ...float64) []recipe.LeftOut {
		r := must(recipe.Resolve(recipe.Args{
			Op: recipe.Dedisperse, DMs: dms, Edges: recipe.Wrap, Output: signal.Filterbank, Channels: 64,
			Interference: recipe.Interference{ZapTime: "0.004:0.00401,0.01:0.01001", ZapBand: "1401:1402", ZapBy: recipe.ByFrames},
		}, in.Meta, nil))
		var metas []signal.Meta
		for _, result := range r.Results {
			metas = append(metas, result.Meta)
		}
		return zap.Report(r, must(flowtest.Run(program(method.All[0], r, in, 2), []flowtest.Signal{in}, metas, flowtest.Tamper{})).Proofs)
	}
	if together, apart := shares(0, 400), slices.Concat(shares(0), shares(400)); !slices.Equal(together, apart) || apart[1].Share < apart[0].Share+0.02 {
		t.Errorf("one job reports %v, and a job for each DM %v", together, apart)
	}
}

func TestGapsAreNotReportedAsInterference(t *testing.T) {
	_, left := verified(t, noise(1, cell), recipe.Args{Interference: recipe.Interference{ZapBand: "1403.1:1403.3"}}, signal.Gap{Streams: 1, From: 100_000, To: 160_000})
	if left.Share < 0.0125 || left.Share > 0.025 {
		t.Errorf("1.25%% of the band is reported as %v", left)
	}
}

func TestListedTimesAreNotKeptForEachChannel(t *testing.T) {
	in := sky{coding: complex8, bw: 64, nchan: 64, npol: 1, samples: 1024}.record()
	var times []string
	for i := 0; i < 1024; i += 4 {
		times = append(times, fmt.Sprintf("%de-6:%de-6", i, i+1))
	}
	r := must(recipe.Resolve(recipe.Args{Op: recipe.Dedisperse, DMs: []float64{0}, Interference: recipe.Interference{ZapTime: strings.Join(times, ",")}}, in.Meta, nil))
	p := program(method.All[0], r, in, 2)
	out := must(flowtest.Run(p, []flowtest.Signal{in}, []signal.Meta{r.Results[0].Meta}, flowtest.Tamper{}))
	if kept, billed := out.Used[0].KeepBytes, p.Stages()[0].KeepBytes; kept > billed || zap.Report(r, out.Proofs)[0].Share != 0.25 {
		t.Errorf("the survey keeps %d bytes and is billed for %d, and reports %v", kept, billed, zap.Report(r, out.Proofs))
	}
}

func TestAnyGapsAndZerosMatchTheReference(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			in := sky{signal.Complex64, 16, 1, 2, 2*cell + 77, 0, float64(random.IntN(3) * 10), 20, 0.2}.record()
			in.Meta.Dedispersed = &signal.Dedispersion{DM: float64(random.IntN(300)), ReferenceMHz: 1403, Constant: recipe.DispersionConstant}
			var gaps []signal.Gap
			for range 1 + random.IntN(4) {
				g := signal.Gap{Stream: random.IntN(2), From: random.Int64N(2048)*256 + random.Int64N(3), Swept: random.IntN(2) == 0}
				g.Streams, g.To = 1+random.IntN(2-g.Stream), min(g.From+[]int64{1, 255, 30_000, cell - 5000}[random.IntN(4)], in.Meta.Samples)
				if random.IntN(4) == 0 {
					g.Clear(in.Data, in.Meta.Range(0, in.Meta.Samples), 8)
				} else {
					gaps = append(gaps, g)
				}
			}
			args := recipe.Args{DMs: []float64{5}, Interference: recipe.Interference{SK: true, ZapTime: "0.016:0.0164"}}
			if random.IntN(2) == 0 {
				args.Output, args.Channels, args.Average = signal.Filterbank, 64, 64
			}
			if random.IntN(4) == 0 {
				args.Band = "1395:1407"
			}
			verified(t, in, args, gaps...)
		})
	}
}
