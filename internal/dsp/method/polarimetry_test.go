package method

import (
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// These tests judge by what was put into a recording, since the reference could share a mistake.

// linearNoise returns 16 MHz at 600 MHz from linear feeds, with a total power of 4.
func linearNoise(samples int64) flowtest.Signal {
	m := signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, Samples: samples, NChan: 1, NPol: 2, FreqMHz: 600, BWMHz: 16, Rate: 16e6, Header: map[string]string{"FD_POLN": "LIN"}}
	random, values := rand.New(rand.NewPCG(2, 20)), make([]float32, 4*samples)
	for i := range values {
		values[i] = float32(random.NormFloat64())
	}
	return flowtest.Signal{Meta: m, Data: signal.As[byte](values)}
}

// verified returns a job's result, which must match the reference.
func verified(t *testing.T, args recipe.Args, in flowtest.Signal, gaps ...signal.Gap) flowtest.Signal {
	t.Helper()
	r := resolved(t, args, in.Meta, gaps...)
	made := runAll(t, All[0], r, in, flow.Shape{Tasks: 3, TaskMemory: 1 << 26})[0]
	if report, err := reference.Verify(t.Context(), r, 0, in.Read, nil, made.Read); err != nil || report.Err() != nil {
		t.Errorf("%+v: %+v, %v", args, report, err)
	}
	return made
}

func TestWhatAZappedTimeHoldsChangesNothing(t *testing.T) {
	quiet, sparked := linearNoise(1<<16), linearNoise(1<<16)
	for i := 2 * 30_000; i < 2*30_020; i++ {
		signal.As[float32](sparked.Data)[i] *= 3000
	}
	for name, change := range map[string]func(*recipe.Args){
		"a rotation":    func(a *recipe.Args) { a.RM, a.ZapBy = 20_000, recipe.ByFilter },
		"a feed delay":  func(a *recipe.Args) { a.FeedDelay, a.ZapBy = []float64{30}, recipe.ByFilter },
		"frames":        func(a *recipe.Args) { a.ZapBy = recipe.ByFrames },
		"a stop band":   func(a *recipe.Args) { a.ZapBand, a.ZapBy = "601:602", recipe.ByFilter },
		"a narrow band": func(a *recipe.Args) { a.Band = "598:602" },
	} {
		args := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{0.5}, Output: signal.Filterbank, Channels: 64, Average: 4}
		args.ZapTime = fmt.Sprint(29_995/16e6, ":", 30_025/16e6)
		change(&args)
		if !slices.Equal(verified(t, args, quiet).Data, verified(t, args, sparked).Data) {
			t.Errorf("with %s, a zapped spark changes the filterbank", name)
		}
	}
}

func TestASparkThatIsFoundDoesNotRingBeyondItsFrames(t *testing.T) {
	in := linearNoise(1 << 17)
	for i := 2 * 30_000; i < 2*30_020; i++ {
		signal.As[float32](in.Data)[i] *= 10_000
	}
	args := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{0.5}, Output: signal.Filterbank, Channels: 64, Average: 16}
	args.SK, args.ZapBy = true, recipe.ByFrames
	if peak := slices.Max(signal.As[float32](verified(t, args, in).Data)); peak > 5*4 {
		t.Errorf("the filterbank peaks at %g times the noise", peak/4)
	}
}

// The rotation moves the circular polarisations by 210 samples each way.
func TestDerotatedNoiseKeepsItsLevelBesideGapsAndEnds(t *testing.T) {
	in, gap := linearNoise(1<<14), signal.Gap{Streams: 2, From: 8000, To: 9000}
	gap.Clear(in.Data, in.Meta.Range(0, in.Meta.Samples), 8)
	for _, edges := range []string{recipe.Trim, recipe.Pad, recipe.Wrap} {
		for _, args := range []recipe.Args{{Output: signal.Filterbank, Average: 128}, {Output: signal.Profile, Period: 1 << 14 / 16e6, Bins: 128}} {
			args.Op, args.DMs, args.Edges, args.RM = recipe.Dedisperse, []float64{0}, edges, 1e5
			made := verified(t, args, in, gap)
			values := signal.As[float32](made.Data)
			weights := values[made.Meta.Samples:]
			for i, weight := range weights {
				if level := values[i] / 4; weight > slices.Max(weights)/2 && level < 0.7 {
					t.Errorf("with --edges %s, sample %d of a %s has %.2f of the noise's level, and weight %g", edges, i, args.Output, level, weight)
				}
			}
		}
	}
}

func TestPolarimetryIsNotUndoneTwice(t *testing.T) {
	in := linearNoise(1 << 14)
	args := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{0}, Edges: recipe.Pad}
	args.Polarimetry = recipe.Polarimetry{RM: 300, FeedGain: []float64{2}, FeedPhase: []float64{50}, FeedDelay: []float64{3}}
	once := verified(t, args, in)
	for _, rm := range []float64{300, 320} {
		args.RM = rm
		want, wrong := signal.As[complex64](verified(t, args, in).Data), 0.0
		again := verified(t, args, once)
		for i, got := range signal.As[complex64](again.Data) {
			wrong += math.Pow(cmplx.Abs(complex128(got-want[i])), 2) / float64(len(want))
		}
		if wrong > 0.01 || again.Meta.RemovedRM() != rm {
			t.Errorf("--rm %g in two jobs differs from one by a power of %.2g, and records %g", rm, wrong, again.Meta.RemovedRM())
		}
	}
}

func TestAnRMIsNotTakenFromOneThatIsNoNumber(t *testing.T) {
	for _, p := range []recipe.Polarimetry{{RM: 300}, {ZeroRM: true}, {}} {
		for _, removed := range []string{"abc", "nan"} {
			in := linearNoise(1 << 10).Meta
			in.Header = map[string]string{"FD_POLN": "LIN", signal.RemovedRMKey: removed}
			_, err := recipe.Resolve(recipe.Args{Op: recipe.Dedisperse, DMs: []float64{0}, Polarimetry: p}, in, nil)
			if refused := err != nil && strings.Contains(err.Error(), signal.RemovedRMKey); refused != (p.RM != 0 || p.ZeroRM) {
				t.Errorf("%+v after %s gave %v", p, removed, err)
			}
		}
	}
}

func TestPolarimetryThatWouldBeAGuessIsRefused(t *testing.T) {
	args := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{0}, Polarimetry: recipe.Polarimetry{RM: 300, FeedGain: []float64{2}}}
	for _, c := range []struct {
		header map[string]string
		named  string
	}{
		{nil, "FD_POLN"}, {map[string]string{"FD_POLN": "RL"}, "FD_POLN"}, {map[string]string{"BASIS": "Linear", "FD_HAND": "left"}, "FD_HAND"},
		{map[string]string{"FD_POLN": "LIN", signal.RemovedRMKey: "300"}, "before the rotation"},
		{map[string]string{"FD_POLN": "LIN", signal.RemovedGainKey: "3"}, "another --feed-gain"},
	} {
		in := linearNoise(1 << 10).Meta
		in.Header = c.header
		if _, err := recipe.Resolve(args, in, nil); err == nil || !strings.Contains(err.Error(), c.named) {
			t.Errorf("%v gave %v", c.header, err)
		}
	}
}

// withCarrier adds a tone at a tenth of a cycle a sample, which is 601.6 MHz.
func withCarrier(in flowtest.Signal, amplitude float64) flowtest.Signal {
	for i := range signal.As[complex64](in.Data) {
		signal.As[complex64](in.Data)[i] += complex64(cmplx.Rect(amplitude, 0.2*math.Pi*float64(i)))
	}
	return in
}

func TestAZappedTimeDoesNotSpreadAZappedCarrier(t *testing.T) {
	args := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{0.1}, Output: signal.Filterbank, Channels: 256, Average: 1}
	args.ZapTime, args.ZapBand = "0.002:0.0021", "601.59:601.61"
	for _, args.ZapBy = range []string{recipe.ByFilter, recipe.ByFrames} {
		made := verified(t, args, withCarrier(linearNoise(1<<16), 400))
		powers := slices.Sorted(slices.Values(signal.As[float32](made.Data)[:int64(made.Meta.Streams())*made.Meta.Samples]))
		kept := slices.DeleteFunc(powers, func(p float32) bool { return p == 0 })
		if peak := kept[len(kept)-1] / kept[len(kept)/2]; peak > 14 {
			t.Errorf("by %s, the filterbank peaks at %g times its median", args.ZapBy, peak)
		}
	}
}

func TestShortGapsBesideAWeakCarrierCostOnlyThemselves(t *testing.T) {
	for amplitude, guarded := range map[float64]bool{0.3: false, 3: true} {
		in := withCarrier(linearNoise(1<<16), amplitude)
		var gaps []signal.Gap
		for at := int64(100); at < in.Meta.Samples; at += 1024 {
			gaps = append(gaps, signal.Gap{Streams: 2, From: at, To: at + 16})
			gaps[len(gaps)-1].Clear(in.Data, in.Meta.Range(0, in.Meta.Samples), 8)
		}
		args := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{0}, Output: signal.Filterbank, Average: 1 << 16}
		args.SK = true
		if kept := signal.As[float32](verified(t, args, in, gaps...).Data)[1]; guarded && kept > 0.3 || !guarded && kept < 0.9 {
			t.Errorf("beside a carrier of amplitude %g, %.2f of the input is kept", amplitude, kept)
		}
	}
}

func TestAListedBandLeavesMostOfARecordingWithManyGaps(t *testing.T) {
	var gaps []signal.Gap
	for at := int64(100); at < 1<<17; at += 2048 {
		gaps = append(gaps, signal.Gap{Streams: 2, From: at, To: at + 64})
	}
	args := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{0}, Output: signal.Filterbank, Average: 1 << 17}
	args.ZapBand = "601:601.02"
	if kept := signal.As[float32](verified(t, args, linearNoise(1<<17), gaps...).Data)[1]; kept < 0.55 {
		t.Errorf("%.2f of the input is kept", kept)
	}
}
