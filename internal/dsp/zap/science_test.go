package zap_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"gonum.org/v1/gonum/stat"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

const bins = 80 // of which the pulse has 38 to 41

// fold returns a profile's values and weights, by channel and bin.
func fold(in flowtest.Signal, channels int, dm float64, leave recipe.Interference) (values, weights []float32, _ *recipe.LeftOut) {
	args := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{dm}, Output: signal.Profile, Period: period, Bins: bins, Channels: channels, Interference: leave}
	r := must(recipe.Resolve(args, in.Meta, nil))
	result, left := run(program(method.All[0], r, in, 2), r, in)
	all := signal.As[float32](result.Data)
	return all[:channels*bins], all[channels*bins:], left
}

// signalToNoise adds up a profile's channels, each over its own mean and by its weight.
func signalToNoise(values, weights []float32, _ *recipe.LeftOut) float64 {
	var sum, weight [bins]float64
	for at := 0; at < len(values); at += bins {
		var power, all float64
		for i := range bins {
			power, all = power+float64(weights[at+i]*values[at+i]), all+float64(weights[at+i])
		}
		for i := 0; i < bins && all > 0; i++ {
			sum[i], weight[i] = sum[i]+float64(weights[at+i]*values[at+i])/(power/all), weight[i]+float64(weights[at+i])
		}
	}
	var on, off []float64
	for i := range bins {
		if i >= 38 && i <= 41 {
			on = append(on, sum[i]/weight[i])
		} else if i < 36 || i > 43 {
			off = append(off, sum[i]/weight[i])
		}
	}
	mean, deviation := stat.MeanStdDev(off, nil)
	return (stat.Mean(on, nil) - mean) / deviation * math.Sqrt(float64(len(on)))
}

func TestKurtosisRecoversThePulsar(t *testing.T) {
	sk := recipe.Interference{SK: true}
	for _, coding := range []signal.Coding{complex8, real8, twoBit, realTwo} {
		t.Run(fmt.Sprint(coding.Bits, coding.Complex), func(t *testing.T) {
			s := sky{coding: coding, bw: 8, nchan: 1, npol: 1, samples: 1 << 21 / coding.Values(), pulse: 0.15}
			clean := s.record()
			values, weights, left := fold(clean, 1, 0, sk)
			want, kept := signalToNoise(fold(clean, 1, 0, recipe.Interference{})), signalToNoise(values, weights, left)
			s.carrier, s.impulses = 1, 50
			dirty := s.record()
			spoilt, mended := signalToNoise(fold(dirty, 1, 0, recipe.Interference{})), signalToNoise(fold(dirty, 1, 0, sk))
			dropped := signalToNoise(fold(dirty, 64, 0, sk))
			best := want
			if coding.Bits == 2 { // a carrier adds to the digitiser's noise, which nothing can take away
				s.impulses = 0
				band := map[bool]string{true: "1400.94:1401.04", false: "1397.92:1398.02"}[coding.Complex]
				best = signalToNoise(fold(s.record(), 1, 0, recipe.Interference{ZapBand: band}))
			}
			t.Logf("clean %.1f, with --sk %.1f (%v); dirty %.1f, filtered %.1f, by frames %.1f", want, kept, left, spoilt, mended, dropped)
			if kept < 0.97*want || left.Share > 0.005 || left.Warning != "" || spoilt > 0.5*want || mended < 0.9*best || dropped < 0.85*best {
				t.Fail()
			}
		})
	}
}

func TestStrongCarrierHidesNoImpulse(t *testing.T) {
	for _, c := range []struct {
		coding  signal.Coding
		carrier float64
	}{{signal.Complex64, 1000}, {signal.Float32, 1e5}} {
		s := sky{coding: c.coding, bw: 8, nchan: 1, npol: 1, samples: 1 << 21 / c.coding.Values(), pulse: 0.15}
		want := signalToNoise(fold(s.record(), 1, 0, recipe.Interference{}))
		s.carrier, s.impulses = c.carrier, 10
		if got := signalToNoise(fold(s.record(), 1, 0, recipe.Interference{SK: true})); got < 0.8*want {
			t.Errorf("under a carrier of %g the signal-to-noise is %.1f, and without it %.1f", c.carrier, got, want)
		}
	}
}

// A gap leaves the first cell 20 blocks, and the last none.
func TestNoCarrierPassesInACellThatCannotBeTested(t *testing.T) {
	const cell = 1 << 18
	in := sky{coding: signal.Complex64, bw: 8, nchan: 1, npol: 1, samples: 3 * cell, carrier: 100}.record()
	gaps := []signal.Gap{{Streams: 1, From: 20*256 + 7, To: cell + 100}, {Streams: 1, From: 2 * cell, To: 3 * cell}}
	for _, g := range gaps {
		g.Clear(in.Data, in.Meta.Range(0, in.Meta.Samples), 8)
	}
	for _, channels := range []int{1, 64} {
		r := withSK(in, recipe.Args{Output: signal.Filterbank, Channels: channels, Average: 4096 / channels})
		if err := r.SetGaps(func(_ context.Context, box signal.Box) ([]signal.Gap, error) {
			return signal.ClipGaps(nil, gaps, box), nil
		}); err != nil {
			t.Fatal(err)
		}
		result, left := run(program(method.All[0], r, in, 2), r, in)
		if err := must(reference.Verify(t.Context(), r, 0, in.Read, nil, result.Read)).Err(); err != nil {
			t.Error(err)
		}
		if most := slices.Max(signal.As[float32](result.Data)); most > 10 || left.Share > 0.05 {
			t.Errorf("in %d channels noise of 2 reaches %g, and the job reports %v", channels, most, left)
		}
	}
}

// The listed time fits the impulse closely, and ends where a cell does.
func TestAListedImpulseDoesNotRingThroughANotch(t *testing.T) {
	const cell = 1 << 18
	in := sky{coding: signal.Complex64, bw: 8, nchan: 1, npol: 1, samples: 2 * cell}.record()
	for i := cell - 250; i < cell; i++ {
		signal.As[complex64](in.Data)[i] *= 100
	}
	r := must(recipe.Resolve(recipe.Args{
		Op: recipe.Dedisperse, DMs: []float64{0}, Output: signal.Filterbank, Average: 256,
		Interference: recipe.Interference{ZapBand: "1401:1401.1", ZapTime: fmt.Sprint((cell-256)/8e6, ":", cell/8e6)},
	}, in.Meta, nil))
	result, _ := run(program(method.All[0], r, in, 2), r, in)
	if err := must(reference.Verify(t.Context(), r, 0, in.Read, nil, result.Read)).Err(); err != nil {
		t.Error(err)
	}
	if most := slices.Max(signal.As[float32](result.Data)); most > 4 {
		t.Errorf("noise of 2 reaches %g", most)
	}
}

func TestEveryChannelKeepsItsLevel(t *testing.T) {
	in := sky{coding: complex8, bw: 8, nchan: 1, npol: 1, samples: 1 << 21, carrier: 2, impulses: 20}.record()
	for _, by := range []string{recipe.ByFilter, recipe.ByFrames} {
		t.Run(by, func(t *testing.T) { checkLevels(t, in, by) })
	}
}

func checkLevels(t *testing.T, in flowtest.Signal, by string) {
	t.Helper()
	const channels, level = 64, 2*64 + 2.0/12
	values, weights, left := fold(in, channels, 100, recipe.Interference{SK: true, ZapBand: "1397.03:1398.21", ZapTime: "0.1:0.15", ZapBy: by})
	var total float64
	for channel := range channels {
		var power, weight, squares float64
		for i := channel * bins; i < (channel+1)*bins; i++ {
			v, w := float64(values[i])/level, float64(weights[i])
			power, weight, squares = power+w*v, weight+w, squares+w*(v-1)*(v-1)
		}
		switch total += weight; {
		case channel >= 9 && channel <= 16:
			if weight != 0 {
				t.Errorf("channel %d is in the listed band, and has a weight of %g", channel, weight)
			}
		case weight > 0 && (math.Abs(power/weight-1) > 4/math.Sqrt(weight) || squares > 1.6*bins):
			t.Errorf("channel %d has a level of %g with a weight of %g, and its bins a chi-squared of %g", channel, power/weight, weight, squares)
		}
	}
	_, whole, _ := fold(in, channels, 100, recipe.Interference{})
	var all float64
	for _, w := range whole {
		all += float64(w)
	}
	if lost := 1 - total/all; math.Abs(lost-left.Share) > 0.005 {
		t.Errorf("the weights fell by %g, and the job reports %v", lost, left)
	}
}

func TestBrightPulsarIsNotLostUnseen(t *testing.T) {
	in := sky{coding: complex8, bw: 8, nchan: 1, npol: 1, samples: 1 << 19, pulse: 3}.record()
	_, weights, left := fold(in, 1, 0, recipe.Interference{SK: true})
	if !strings.Contains(left.Warning, "near phase 0.50") || weights[40] > weights[0]/10 {
		t.Errorf("the pulse has a weight of %g against %g, and the job reports %v", weights[40], weights[0], left)
	}
	in = sky{coding: complex8, bw: 2, nchan: 1, npol: 1, samples: 1 << 19, impulses: 50}.record()
	if _, _, left := fold(in, 1, 0, recipe.Interference{SK: true}); left.Warning != "" || left.Impulses == 0 {
		t.Errorf("of mains impulses the job reports %v", left)
	}
}
