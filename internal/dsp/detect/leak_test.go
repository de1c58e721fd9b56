package detect_test

import (
	"math"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// recurring returns gaps of some length in a signal's streams, one in each period.
func recurring(streams int, samples, first, period, length int64) (gaps []signal.Gap) {
	for from := first; from+length <= samples; from += period {
		gaps = append(gaps, signal.Gap{Streams: streams, From: from, To: from + length})
	}
	return gaps
}

// unevenness returns how far white noise of some level strays from it, in deviations: the most in any value, and in any sum
// over the band. It also returns the mean weight. A cube root makes the mean of even a few powers nearly Gaussian.
func unevenness(made recording, level float64, framesInAWeight int) (value, band, meanWeight float64) {
	values, weights := made.rows()
	deviations := func(power, frames float64) float64 {
		frames = max(frames, 1)
		return math.Abs(math.Cbrt(power/level)-1+1/(9*frames)) * 3 * math.Sqrt(frames)
	}
	n := int(made.Meta.Samples)
	for sample := range n {
		var sum, all float64
		for i := sample; i < len(values); i += n {
			if frames := float64(weights[i]) * float64(framesInAWeight); frames > 0 {
				value, sum, all = max(value, deviations(float64(values[i]), frames)), sum+frames*float64(values[i]), all+frames
			}
			meanWeight += float64(weights[i]) / float64(len(values))
		}
		if all > 0 {
			band = max(band, deviations(sum/all, all))
		}
	}
	return value, band, meanWeight
}

func TestNoiseIsFlatBesideGapsThatRecur(t *testing.T) {
	const samples, period = 1 << 17, 512 // at 1 MHz
	fold := func(dm float64, channels, bins int) recipe.Args {
		return recipe.Args{DMs: []float64{dm}, Output: signal.Profile, Period: period / 1e6, Channels: channels, Bins: bins}
	}
	zapped := fold(0.01, 16, 32)
	zapped.ZapBand = "400.2:400.21"
	short, long := recurring(1, samples, 100, period, 30), recurring(1, samples, 100, period, 300)
	for name, c := range map[string]struct {
		coding signal.Coding
		nchan  int
		gaps   []signal.Gap
		args   recipe.Args
		kept   float64 // the least share of the weight
	}{
		"fine channels":          {signal.Complex64, 1, short, fold(0.01, 16, 32), 0.8},
		"a sweep of some frames": {signal.Complex64, 1, long, fold(1, 4, 128), 0.75},
		"a sweep of one turn":    {signal.Complex64, 1, recurring(1, samples, 100, period, 400), fold(126.3, 32, 16), 0},
		"a stop band":            {signal.Complex64, 1, short, zapped, 0.8},
		"the input's channel":    {signal.Complex64, 1, long, fold(0.01, 1, 512), 0.85},
		"channels added up":      {signal.Complex64, 2, recurring(2, samples, 100, period, 30), fold(0.01, 1, 512), 0.85},
		"real samples":           {signal.Float32, 1, recurring(1, samples, 200, 2*period, 600), fold(0.01, 4, 128), 0.85},
		"one turn without a gap": {signal.Complex64, 1, long[1:], fold(0.01, 4, 128), 0.85},
		"a filterbank":           {signal.Complex64, 1, recurring(1, samples, 1000, 10_000, 2000), recipe.Args{DMs: []float64{0}, Output: signal.Filterbank, Channels: 512, Average: 1}, 0.8},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			in, level := record(c.coding, c.nchan, 1, samples, steady, c.gaps...), 2.0
			const most = 5.5
			c.args.Definition = 4
			value, band, before := unevenness(in.run(t, method.All[0].Program, c.args), level, c.nchan)
			if max(value, band) < most {
				t.Errorf("definition 4 has lost its false pulse: %.1f deviations", max(value, band))
			}
			c.args.Definition = 0
			for _, m := range method.All {
				if value, band, weight := unevenness(in.run(t, m.Program, c.args), level, c.nchan); max(value, band) > most || weight < c.kept*before {
					t.Errorf("by %s a value is %.1f deviations out and the band %.1f, and %.2f of the weight is kept", m.Name, value, band, weight/before)
				}
			}
		})
	}
}

// What leaks past edges that fall at all phases cancels, however many they are.
func TestGapsAtAnotherPeriodCostAFoldNothing(t *testing.T) {
	const samples = 1 << 17
	in := record(signal.Complex64, 1, 1, samples, steady, recurring(1, samples, 100, 317, 90)...)
	args := recipe.Args{DMs: []float64{0.01}, Output: signal.Profile, Period: 512e-6, Channels: 8, Bins: 64}
	_, got := in.run(t, bySubbands, args).rows()
	args.Definition = 4
	if _, want := in.run(t, bySubbands, args).rows(); !slices.Equal(got, want) {
		t.Errorf("the weights are %v, and were %v", got, want)
	}
}
