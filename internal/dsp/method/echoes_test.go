package method_test

import (
	"errors"
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// realResponse tabulates one, and scales it so that noise keeps its level.
func realResponse(bins int64, at func(u float64) float64) flowtest.Signal {
	values, energy := make([]float32, bins), 0.0
	for bin := range bins {
		h := at(float64((bin+bins/2)%bins-bins/2) / float64(bins))
		values[bin], energy = float32(h), energy+h*h
	}
	for i := range values {
		values[i] /= float32(math.Sqrt(energy / float64(bins)))
	}
	return flowtest.Signal{Meta: signal.Meta{Kind: signal.Voltage, Coding: signal.Float32, Samples: bins, NChan: 1, NPol: 1}, Data: signal.As[byte](values)}
}

// ripple puts 14% of an impulse's energy so many samples to each side.
func ripple(delay float64) func(float64) float64 {
	return func(u float64) float64 { return 1 + 0.9*math.Cos(2*math.Pi*delay*u) }
}

func randomMask(share float64) func(float64) float64 {
	random := rand.New(rand.NewPCG(3, 4))
	return func(float64) float64 { return math.Floor(random.Float64() + 1 - share) }
}

// periodicGaps is noise that loses the first quarter of every 4,096 samples.
func periodicGaps(samples int64) link {
	var gaps []signal.Gap
	for at := int64(0); at < samples; at += 4096 {
		gaps = append(gaps, signal.Gap{Streams: 1, From: at, To: at + 1024})
	}
	return scan(1, samples, gaps...)
}

// foldOf folds at the period of those gaps.
func foldOf(args recipe.Args) recipe.Args {
	args.Output, args.Period, args.Bins, args.Edges = signal.Profile, 4096e-6, 16, recipe.Wrap
	return args
}

// unevenFold returns an error if a profile of noise has a bin further from 2 than its weight explains, or too few bins with any weight.
func (l link) unevenFold(t *testing.T, leastKept int) error {
	kept := 0
	for i, w := range l.weights(t) {
		if v := float64(l.values()[i]); w > 0 {
			if kept++; math.Abs(v/2-1) > 5/math.Sqrt(float64(w)) {
				return fmt.Errorf("noise of 2 is %.3f in bin %d, whose weight is %g", v, i, w)
			}
		}
	}
	if kept < leastKept {
		return fmt.Errorf("only %d bins have any weight", kept)
	}
	return nil
}

func TestNoiseFoldsFlatThroughARealResponsesEchoes(t *testing.T) {
	const samples = 1 << 18
	l := periodicGaps(samples)
	for name, c := range map[string]struct {
		at   func(float64) float64
		kept int
	}{
		"echoes":                  {ripple(512), 8},
		"echoes between two bins": {ripple(700), 6},
		"smooth":                  {func(u float64) float64 { return math.Exp(-u * u) }, 12},
	} {
		t.Run(name, func(t *testing.T) {
			run := func(args recipe.Args) link {
				s, err := l.through(t, args, realResponse(samples, c.at))
				if err != nil {
					t.Fatal(err)
				}
				made := s.run(t)
				if err := s.verify(t, made); err != nil {
					t.Fatal(err)
				}
				return made
			}
			if err := run(foldOf(recipe.Args{})).unevenFold(t, c.kept); err != nil {
				t.Error("in one job:", err)
			}
			if err := run(recipe.Args{}).then(t, foldOf(dedisperse(0, ""))).unevenFold(t, c.kept); err != nil {
				t.Error("by way of voltages:", err)
			}
		})
	}
}

func TestARealResponseWidensAGapOnlyByItsEchoes(t *testing.T) {
	for i, c := range []struct {
		bins, most int64
		at         func(float64) float64
	}{
		{1 << 16, 0, func(float64) float64 { return 1 }},
		{1 << 16, 0, randomMask(0.05)},
		{1 << 16, 3000, ripple(3000)},
		{1<<21 + 1, 0, func(float64) float64 { return 1 }},
		{1<<21 + 1, 1, ripple(1)},
	} {
		l := scan(1, 0, signal.Gap{Streams: 1})
		l.Meta.Samples = c.bins
		s, err := l.through(t, recipe.Args{}, realResponse(c.bins, c.at))
		if err != nil {
			t.Fatal(err)
		}
		if got := s.GapDelays(); got.Least != -c.most || got.Most != c.most {
			t.Errorf("response %d has echoes at %d, and got %+v", i, c.most, got)
		}
	}
}

func TestEchoesThatWeightsCannotFollowAreRefused(t *testing.T) {
	const samples = 1 << 16
	for _, args := range []recipe.Args{
		{Output: signal.Filterbank, Average: 1},
		{Output: signal.Filterbank, Channels: 64, Interference: recipe.Interference{ZapTime: "0.01:0.02", ZapBy: recipe.ByFrames}},
	} {
		if _, err := periodicGaps(samples).through(t, args, realResponse(samples, ripple(20_000))); !errors.Is(err, errs.Invalid) {
			t.Errorf("%+v: got %v", args, err)
		}
	}
}

// within returns a response that is another in a sixteenth of the band, and flat elsewhere.
func within(at func(float64) float64) func(float64) float64 {
	return func(u float64) float64 {
		if 0 <= u && u < 1.0/16 {
			return at(u)
		}
		return 1
	}
}

func TestAMaskOfSingleBinsIsRefusedWhereGapsWouldShiftTheLevel(t *testing.T) {
	const samples = 1 << 18
	for name, at := range map[string]func(float64) float64{"the whole band": randomMask(0.3), "a part": within(randomMask(0.1))} {
		for _, args := range []recipe.Args{{}, foldOf(recipe.Args{Channels: 16})} {
			if _, err := periodicGaps(samples).through(t, args, realResponse(samples, at)); !errors.Is(err, errs.Invalid) {
				t.Errorf("in %s, for %q: got %v", name, args.Output, err)
			}
		}
	}
	s, err := scan(1, samples, signal.Gap{Streams: 1, From: 5000, To: 6000}).through(t, recipe.Args{}, realResponse(samples, randomMask(0.3)))
	if err != nil {
		t.Fatal(err)
	}
	if err := s.run(t).then(t, foldOf(dedisperse(0, ""))).unevenFold(t, 16); err != nil {
		t.Error("with one short gap, by way of voltages:", err)
	}
}

func TestNoiseFoldsFlatThroughAnEchoInAPartOfTheBand(t *testing.T) {
	const samples = 1 << 21
	levelled := func(u float64) float64 { return ripple(512)(u) / math.Sqrt(1.405) }
	s, err := periodicGaps(samples).through(t, foldOf(recipe.Args{Channels: 16}), realResponse(samples, within(levelled)))
	if err != nil {
		t.Fatal(err)
	}
	if err := s.run(t).unevenFold(t, 6*16); err != nil {
		t.Error(err)
	}
	narrow := func(u float64) float64 { return map[bool]float64{true: levelled(u), false: 1}[0 <= u && u < 1.0/64] }
	if s, err = periodicGaps(samples).through(t, recipe.Args{}, realResponse(samples, narrow)); err != nil || s.GapDelays().Most < 512 {
		t.Errorf("voltages have their gaps widened by %+v: %v", s.GapDelays(), err)
	}
}

func TestNoiseFoldsFlatBesideACarrierOutsideTheBand(t *testing.T) {
	const samples = 1 << 19
	for _, amplitude := range []float64{5, 100} {
		l := periodicGaps(samples)
		for i, values := 0, signal.As[complex64](l.Data); i < samples; i++ {
			if values[i] != 0 {
				values[i] += complex64(cmplx.Rect(amplitude, 2*math.Pi*float64(i*5%16)/16))
			}
		}
		band := dedisperse(0, recipe.Trim)
		band.Band = fmt.Sprint(l.Meta.FreqMHz-l.Meta.BWMHz/4, ":", l.Meta.FreqMHz+l.Meta.BWMHz/4)
		if err := l.then(t, foldOf(band)).unevenFold(t, 4); err != nil {
			t.Errorf("a carrier of %g: %v", amplitude, err)
		}
	}
}

func TestNoiseFoldsFlatBesideAWeakCarrierJustOutsideANarrowBand(t *testing.T) {
	const samples, period = 1 << 22, 1 << 17
	var gaps []signal.Gap
	for at := int64(period / 2); at < samples; at += period {
		gaps = append(gaps, signal.Gap{Streams: 1, From: at, To: at + period/8})
	}
	l := scan(1, samples, gaps...)
	for i, values := 0, signal.As[complex64](l.Data); i < samples; i++ {
		if values[i] != 0 {
			values[i] += complex64(cmplx.Rect(1.2, 2*math.Pi*1.05/128*float64(i)))
		}
	}
	args := foldOf(dedisperse(0, ""))
	args.Period, args.Bins, args.Band = period*1e-6, 256, fmt.Sprint(l.Meta.FreqMHz-l.Meta.BWMHz/128, ":", l.Meta.FreqMHz+l.Meta.BWMHz/128)
	if err := l.then(t, args).unevenFold(t, 64); err != nil {
		t.Error(err)
	}
}
