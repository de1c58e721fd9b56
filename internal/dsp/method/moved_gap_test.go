package method_test

import (
	"cmp"
	"fmt"
	"math"
	"math/cmplx"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// responseOf tabulates one, given its value at each frequency in cycles a sample.
func responseOf(bins int64, at func(u float64) complex128) flowtest.Signal {
	values := make([]complex64, bins)
	for bin := range bins {
		values[bin] = complex64(at(float64((bin+bins/2)%bins-bins/2) / float64(bins)))
	}
	return flowtest.Signal{Meta: signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, Samples: bins, NChan: 1, NPol: 1}, Data: signal.As[byte](values)}
}

func delayBy(samples float64) func(float64) complex128 {
	return func(u float64) complex128 { return cmplx.Rect(1, -2*math.Pi*u*samples) }
}

func chirpOver(samples float64) func(float64) complex128 {
	return func(u float64) complex128 { return cmplx.Rect(1, -math.Pi*u*u*samples) }
}

// through resolves a filter, and measures its delays as a driver does.
func (l link) through(t *testing.T, args recipe.Args, response flowtest.Signal) (step, error) {
	args.Op = recipe.Filter
	r, err := recipe.Resolve(args, l.Meta, &response.Meta)
	if err == nil && len(l.gaps) > 0 {
		err = r.SetGaps(l.readGaps)
	}
	if err == nil && r.NeedsDelays() {
		var delays recipe.Delays
		if delays, err = weight.MeasureDelays(t.Context(), r, response.Read); err == nil {
			err = r.SetDelays(delays)
		}
	}
	return step{r, []flowtest.Signal{l.Signal, response}}, err
}

func (l link) filtered(t *testing.T, args recipe.Args, at func(float64) complex128) link {
	t.Helper()
	s, err := l.through(t, args, responseOf(l.Meta.Samples, at))
	if err != nil {
		t.Fatal(err)
	}
	made := s.run(t)
	if err := s.verify(t, made); err != nil {
		t.Fatal(err)
	}
	return made
}

func TestAResponsesDelaysAreMeasured(t *testing.T) {
	for i, c := range []struct {
		bins              int64
		at                func(float64) complex128
		least, most, slop int64
	}{
		{1009, delayBy(100), 100, 100, 0},
		{7, delayBy(-2), -2, -2, 0},
		{1 << 14, func(float64) complex128 { return 1e-30i }, 0, 0, 0},
		{1 << 14, func(float64) complex128 { return 0 }, 0, 0, 0},
		{1 << 14, func(u float64) complex128 { return complex(math.Floor(u+1), 0) }, 0, 0, 0},
		{1 << 14, func(u float64) complex128 { return 1 + 0.2*delayBy(3000)(u) }, 0, 3000, 0},
		{1 << 14, delayBy(10.5), -10, 31, 2},
		{1 << 14, chirpOver(4000), -1980, 1980, 20},
		{1_500_001, func(u float64) complex128 {
			return delayBy(50_000)(u) * complex(math.Exp(-1e4*(u-0.3)*(u-0.3)), 0)
		}, 49_960, 50_040, 10},
	} {
		response := responseOf(c.bins, c.at)
		got, err := weight.MeasureDelays(t.Context(), &recipe.Recipe{Response: &response.Meta}, response.Read)
		if err != nil || max(got.Least-c.least, c.least-got.Least, got.Most-c.most, c.most-got.Most) > c.slop {
			t.Errorf("response %d has delays from %d to %d, and got %+v, %v", i, c.least, c.most, got, err)
		}
	}
}

func TestAGapThatAResponseDelaysGivesNoWrongWeights(t *testing.T) {
	const samples = 1 << 16
	for i, at := range []func(float64) complex128{delayBy(3000), delayBy(-7000), delayBy(0.5), chirpOver(3000)} {
		for _, c := range []struct{ earlier, dm float64 }{{0, 0}, {0, 30}, {30, 0}, {30, 10}} {
			t.Run(fmt.Sprint(i, c), func(t *testing.T) {
				t.Parallel()
				l, args := scan(1, samples, signal.Gap{Streams: 1, From: 5000, To: 8000}, signal.Gap{Streams: 1, From: samples - 4000, To: samples - 2000}), recipe.Args{}
				if c.earlier != 0 {
					l = l.then(t, dedisperse(c.earlier, recipe.Wrap))
				}
				if c.dm != 0 {
					args.DMs = []float64{c.dm}
				}
				made, short := l.filtered(t, args, at), dedisperse(cmp.Or(c.dm, c.earlier), recipe.Wrap)
				short.Output, short.Average = signal.Filterbank, 512
				made.then(t, short).expectLevel(t)

				var power, whole float64
				for i, w := range made.weights(t) {
					if w == 1 {
						power, whole = power+math.Pow(cmplx.Abs(complex128(signal.As[complex64](made.Data)[i])), 2), whole+1
					}
				}
				if math.Abs(power/whole/2-1) > 0.025 || whole < samples/2 {
					t.Errorf("%g samples have a weight of 1, and noise of 2 is %.3f in them", whole, power/whole)
				}
			})
		}
	}
}

func TestAPlainDelayMovesAGapAndLosesNothing(t *testing.T) {
	made := scan(1, 1<<14, signal.Gap{Streams: 1, From: 15_000, To: 15_500}).filtered(t, recipe.Args{}, delayBy(1000))
	if want := []signal.Gap{{Streams: 1, To: 116, Inherited: true}, {Streams: 1, From: 16_000, To: 1 << 14, Inherited: true}}; !slices.Equal(made.gaps, want) {
		t.Errorf("got %+v", made.gaps)
	}
}

func TestDerotatedNoiseKeepsItsLevelBesideASweptGap(t *testing.T) {
	const samples = 1 << 16
	var gaps []signal.Gap
	for at := int64(4000); at < samples; at += 16_384 {
		gaps = append(gaps, signal.Gap{Streams: 4, From: at, To: at + 3000})
	}
	l := scan(4, samples, gaps...)
	l.Meta.NChan, l.Meta.NPol, l.Meta.BWMHz, l.Meta.Header = 2, 2, 2, map[string]string{"FD_POLN": "LIN"}
	args := dedisperse(20, recipe.Wrap)
	l = l.then(t, args)
	args.RM, args.Output, args.Channels, args.Average = 1e6, signal.Filterbank, 128, 4
	made := l.then(t, args)
	var power, weights [2]float64 // of the values with little weight, and of those with much
	for i, w := range made.weights(t) {
		if half := int(2 * w); w < 1 {
			power[half], weights[half] = power[half]+float64(w*made.values()[i]), weights[half]+float64(w)
		}
	}
	for half := range power {
		if level := power[half] / weights[half] / 4; !(math.Abs(level-1) < 0.2) {
			t.Errorf("values whose weights begin at %g have %.2f of the noise's level", float64(half)/2, level)
		}
	}
}
