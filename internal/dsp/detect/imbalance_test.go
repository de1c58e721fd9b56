package detect_test

import (
	"math"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// sloped returns noise whose power rises through each channel, and from each channel to the next.
func sloped(nchan int, samples int64, gaps ...signal.Gap) recording {
	in := record(signal.Complex64, nchan, 1, samples, steady)
	x := signal.As[complex64](in.Data)
	for i := len(x) - 1; i > 0; i-- {
		x[i] = (x[i] + 0.2i*x[i-1]) * complex(1+0.1*float32(int64(i)/samples), 0)
	}
	for _, g := range gaps {
		g.Clear(in.Data, in.Meta.Range(0, samples), 8)
	}
	in.gaps = gaps
	return in
}

// worstDrift returns the greatest departure of a value from its channel's mean, in deviations of its noise, and the share of the values that have weight.
func worstDrift(made recording, framesInAWeight int) (deviations, kept float64) {
	values, weights := made.rows()
	for n := int(made.Meta.Samples); len(values) > 0; values, weights = values[n:], weights[n:] {
		var sum, weight float64
		for i, w := range weights[:n] {
			sum, weight = sum+float64(w*values[i]), weight+float64(w)
		}
		for i, w := range weights[:n] {
			deviations = max(deviations, math.Abs(float64(values[i])*weight/sum-1)*math.Sqrt(float64(w)*float64(framesInAWeight)))
			if w > 0 {
				kept += 1 / float64(n*made.Meta.NChan)
			}
		}
	}
	return deviations, kept
}

func TestABandpassDoesNotMoveTheLevelBesideAGap(t *testing.T) {
	const samples, average = 1 << 19, 8192
	filterbank := recipe.Args{DMs: []float64{400}, Output: signal.Filterbank, Channels: 1, Average: average}
	padded, halves, still := filterbank, filterbank, filterbank
	padded.Edges, halves.Channels, halves.DMs, still.DMs = recipe.Pad, 2, []float64{800}, []float64{0}
	long := signal.Gap{Streams: 1, From: 200_000, To: 280_000}
	for name, c := range map[string]struct {
		in     recording
		args   recipe.Args
		frames int
	}{
		"a long gap":       {sloped(1, samples, long), filterbank, average},
		"a short gap":      {sloped(1, samples, signal.Gap{Streams: 1, From: 200_000, To: 220_000}), filterbank, average},
		"padded ends":      {sloped(1, samples), padded, average},
		"two channels":     {sloped(1, samples, long), halves, average},
		"four made one":    {sloped(4, samples, signal.Gap{Streams: 4, From: 0, To: 130_000}), filterbank, 4 * average},
		"one of four lost": {sloped(4, samples, long), still, 4 * average},
		"one of four dead": {sloped(4, samples, signal.Gap{Streams: 1, From: 50_000, To: samples}), still, 4 * average},
		"a single turn":    {sloped(1, samples, long), recipe.Args{DMs: []float64{400}, Output: signal.Profile, Period: 0.5, Bins: 64}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			if drift, kept := worstDrift(c.in.run(t, bySubbands, c.args), c.frames); drift > 4.5 || kept < 0.5 {
				t.Errorf("a value is %.1f deviations out, and %.2f of them are kept", drift, kept)
			}
			c.args.Definition = 2
			if drift, _ := worstDrift(c.in.run(t, bySubbands, c.args), c.frames); drift < 4.5 {
				t.Errorf("definition 2 has lost its drift: %.1f deviations", drift)
			}
		})
	}
}

// A sweep of many turns takes the same from every bin, so nothing need be cleared.
func TestAProfileOfManyTurnsKeepsAllItsBins(t *testing.T) {
	in := sloped(4, 1<<18, signal.Gap{Streams: 4, From: 30_000, To: 90_000}, signal.Gap{Streams: 1, From: 150_000, To: 200_000})
	args := recipe.Args{DMs: []float64{200}, Output: signal.Profile, Channels: 1, Period: 0.001, Bins: 8, Subint: 0.05}
	_, got := in.run(t, bySubbands, args).rows()
	args.Definition = 2
	if _, want := in.run(t, bySubbands, args).rows(); !slices.Equal(got, want) {
		t.Errorf("the weights are %v, and were %v", got, want)
	}
}

// The gap is a little shorter than those that definition 3 cleared.
func TestAShortGapThatASteepBandpassWouldMakeABurstIsCleared(t *testing.T) {
	const samples, average = 1 << 19, 16_384
	in := record(signal.Complex64, 1, 1, samples, steady)
	in.gaps = []signal.Gap{{Streams: 1, From: 250_000, To: 253_500}}
	in.gaps[0].Clear(in.Data, in.Meta.Range(0, samples), 8)
	for definition, kept := range map[int]bool{3: true, 4: false} {
		_, weights := in.run(t, bySubbands, recipe.Args{DMs: []float64{400}, Output: signal.Filterbank, Average: average, Definition: definition}).rows()
		if slices.Contains(weights, 0) == kept {
			t.Errorf("by definition %d the weights are %v", definition, weights)
		}
	}
}
