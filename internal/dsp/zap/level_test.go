package zap_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestACarrierThatIsLeftOutDoesNotRingBesideManyGaps(t *testing.T) {
	const samples, channels = cell / 2, 256
	var gaps []signal.Gap
	for at := int64(3000); at < samples; at += 5000 {
		gaps = append(gaps, signal.Gap{Streams: 1, From: at, To: at + 64})
	}
	band := "1401.59:1401.61"
	for _, c := range []struct {
		amplitude float64
		recipe.Interference
		each      int // of the gaps, one in so many is kept
		leastKept float64
	}{
		{0, recipe.Interference{ZapBand: band}, 1, 0.95},
		{10, recipe.Interference{ZapBand: band}, 1, 0.7},
		{60, recipe.Interference{ZapBand: band}, 1, 0.6},
		{5000, recipe.Interference{ZapBand: band}, 1, 0.5},
		{5000, bySK, 1, 0.4},
		{60, recipe.Interference{ZapBand: band, ZapBy: recipe.ByFrames}, 8, 0.5},
		{5000, recipe.Interference{ZapBand: band, ZapBy: recipe.ByFrames}, 8, 0.4},
		{5000, recipe.Interference{SK: true, ZapBy: recipe.ByFrames}, 8, 0.3},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			in, args := noise(1, samples), recipe.Args{Output: signal.Filterbank, Channels: channels, Average: 1, Interference: c.Interference}
			addTone(signal.As[complex64](in.Data), c.amplitude, 0.1)
			if args.ZapBy == "" {
				args.ZapBy = recipe.ByFilter
			}
			var some []signal.Gap
			for i := 0; i < len(gaps); i += c.each {
				some = append(some, gaps[i])
			}
			result, _ := verified(t, in, args, some...)
			all := signal.As[float32](result.Data)
			var peak, kept float64
			for i, w := range all[samples:] {
				peak, kept = max(peak, float64(all[i]*w)/2), kept+float64(w)/samples
			}
			if peak > 14 || kept < c.leastKept {
				t.Errorf("the filterbank reaches %.0f times the noise, and keeps %.2f of the input", peak, kept)
			}
		})
	}
}

func TestStopBandsThatComeAndGoLeaveWideChannelsLevel(t *testing.T) {
	for _, c := range []struct {
		coding          signal.Coding
		nchan, channels int
		cycles          []float64
	}{
		{signal.Complex64, 1, 1, []float64{0.2, 0.23, 0.26, 0.29}},
		{signal.Complex64, 1, 1, []float64{-0.2, -0.23, -0.26, -0.29}},
		{signal.Complex64, 1, 2, []float64{0.02, 0.04, 0.06, -0.2, -0.23}},
		{signal.Complex64, 2, 1, []float64{0.2, 0.23, 0.26, 0.29}},
		{signal.Float32, 1, 1, []float64{0.02, 0.035, 0.05, 0.065}},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			each := int64(cell) * (3 - c.coding.Values())
			in := sky{coding: c.coding, bw: 16 * float64(c.nchan), nchan: c.nchan, npol: 1, samples: 2 * each}.record()
			if c.coding.Complex { // the first channel's bandpass is highest at a quarter of a cycle a sample
				x := signal.As[complex64](in.Data)[:2*each]
				for i := len(x) - 1; i > 0; i-- {
					x[i] += 0.9i * x[i-1]
				}
				for _, cycles := range c.cycles {
					addTone(x[:each], 0.7, cycles)
				}
			} else {
				x := signal.As[float32](in.Data)
				for i := len(x) - 1; i > 0; i-- {
					x[i] += 0.9 * x[i-1]
				}
				for i := range x[:each] {
					for _, cycles := range c.cycles {
						x[i] += float32(0.7 * math.Cos(2*math.Pi*cycles*float64(i)))
					}
				}
			}
			result, left := verified(t, in, recipe.Args{Output: signal.Filterbank, Channels: c.channels, Average: cell / c.channels, Interference: bySK})
			for levels := range slices.Chunk(signal.As[float32](result.Data)[:2*c.channels], 2) {
				if math.Abs(float64(levels[0]/levels[1])-1) > 0.01 || left.Steady < 0.01 {
					t.Errorf("the level is %g while carriers are left out, and then %g; the job reports %v", levels[0], levels[1], left)
				}
			}
		})
	}
}

func TestAModestCarrierNeedsNoGuardsBesideBriefGaps(t *testing.T) {
	var gaps []signal.Gap
	for at := int64(100); at < cell/2; at += 640 {
		gaps = append(gaps, signal.Gap{Streams: 1, From: at, To: at + 16})
	}
	in := noise(1, cell/2)
	addTone(signal.As[complex64](in.Data), 2, 0.1)
	result, left := verified(t, in, recipe.Args{Output: signal.Filterbank, Average: cell / 2, Interference: bySK}, gaps...)
	if level := signal.As[float32](result.Data)[0]; left.Share > 0.05 || math.Abs(float64(level)/2-1) > 0.02 {
		t.Errorf("noise of 2 is %.3f, and the job reports %v", level, left)
	}
}

func TestACarrierOnTheBandpassSkirtIsGuardedByTheNoiseThere(t *testing.T) {
	const samples, channels = cell / 2, 64
	in := noise(1, samples)
	x := signal.As[complex64](in.Data)
	for i := len(x) - 1; i > 0; i-- { // at -0.25 cycles a sample, which is 1396 MHz, the noise is 22 dB down
		x[i] += 0.9i * x[i-1]
	}
	addTone(x, 1.7, -0.25)
	args := recipe.Args{Output: signal.Filterbank, Channels: channels, Average: 16, Interference: recipe.Interference{ZapBand: "1395.99:1396.01", ZapBy: recipe.ByFilter}}
	result, _ := verified(t, in, args, signal.Gap{Streams: 1, From: 50_000, To: 54_096}, signal.Gap{Streams: 1, From: 90_100, To: 94_196})
	for row := range slices.Chunk(signal.As[float32](result.Data)[:samples/16], samples/16/channels) {
		if sorted := slices.Sorted(slices.Values(row)); sorted[len(row)-1] > 5*sorted[len(row)/2] {
			t.Errorf("a channel of median %g reaches %g", sorted[len(row)/2], sorted[len(row)-1])
		}
	}
}
