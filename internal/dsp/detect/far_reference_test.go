package detect_test

import (
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"testing"

	"gonum.org/v1/gonum/dsp/fourier"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// withBurst adds an impulse that was dispersed by a DM, and reaches 400 MHz at a sample, to one channel of 1 MHz there.
func (in recording) withBurst(dm, sample float64) recording {
	x := signal.As[complex64](in.Data)
	n := len(x)
	bins := make([]complex128, n)
	for k := range bins {
		u := float64(k)/float64(n) - float64(2*k/n)
		f := 400 - u // the band is inverted
		bins[k] = cmplx.Rect(1000/float64(n), 2*math.Pi*(-1e6*recipe.DispersionConstant*dm*f*(1.0/400-1/f)*(1.0/400-1/f)-u*sample))
	}
	for i, v := range fourier.NewCmplxFFT(n).Sequence(nil, bins) {
		x[i] += complex64(v)
	}
	return in
}

// brightest returns the seconds after a time at which a result has the most power, summed over its channels.
func (in recording) brightest(since signal.Time) float64 {
	power := make([]float32, in.Meta.Samples)
	values, _ := in.rows()
	if in.Meta.Coding.Complex {
		values = signal.As[float32](in.Data)
	}
	for i, v := range values {
		power[i/int(in.Meta.Coding.Values())%len(power)] += v * v
	}
	return in.Meta.Start.Sub(since) + float64(slices.Index(power, slices.Max(power)))/in.Meta.Rate
}

func TestAReferenceOutsideTheBandKeepsABurstAtItsTime(t *testing.T) {
	const samples, dm, at = 1 << 13, 2, 3000 // the sweep is 260 samples, and from infinite frequency 52,000
	in := record(signal.Complex64, 1, 1, samples, steady).withBurst(dm, at)
	for _, mhz := range []float64{1e9, 420, 380, 200} {
		arrival := at/1e6 + recipe.DispersionConstant*dm*(1/(mhz*mhz)-1.0/(400*400))
		for name, c := range map[string]struct {
			args    recipe.Args
			seconds float64
		}{
			"trimmed":      {recipe.Args{}, (samples - 260) / 1e6},
			"padded":       {recipe.Args{Edges: recipe.Pad}, samples / 1e6},
			"a stretch":    {recipe.Args{Selection: recipe.Selection{From: fmt.Sprint(arrival - 0.001), Duration: 0.002}}, 0.002},
			"a beginning":  {recipe.Args{Selection: recipe.Selection{Duration: 0.004}}, 0.004 - 260/1e6},
			"a filterbank": {recipe.Args{Output: signal.Filterbank, Channels: 4, Average: 1}, (samples - 260) / 1e6},
		} {
			c.args.DMs, c.args.Reference = []float64{dm}, fmt.Sprint(mhz)
			for _, m := range method.All {
				made := in.run(t, m.Program, c.args)
				if seconds := float64(made.Meta.Samples) / made.Meta.Rate; seconds < c.seconds-1e-5 || seconds > c.seconds+270e-6 {
					t.Errorf("%s at %g MHz by %s lasts %g s, not %g", name, mhz, m.Name, seconds, c.seconds)
				}
				if late := made.brightest(in.Meta.Start) - arrival; math.Abs(late) > 1/made.Meta.Rate {
					t.Errorf("%s at %g MHz by %s has its burst %g s late", name, mhz, m.Name, late)
				}
			}
		}
	}
	made := in.run(t, bySubbands, recipe.Args{DMs: []float64{dm}, Reference: "420", Definition: 4})
	if made.Meta.Start != in.Meta.Start || made.Meta.Samples > samples/2 {
		t.Errorf("definition 4 has %d samples from %v", made.Meta.Samples, made.Meta.Start)
	}
}

func TestMovedResultsAndTheirGapsMatchReference(t *testing.T) {
	for seed := range uint64(*cases) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 6))
			nchan, npol := pick(random, 1, 2), pick(random, 1, 2)
			gaps := []signal.Gap{{Streams: nchan * npol, From: 100, To: 150}, {Streams: 1, From: 5000, To: 5300}}
			in, m := record(pick(random, signal.Complex64, signal.Float32), nchan, npol, 12_000, steady, gaps...), pick(random, method.All...)
			draw := func() recipe.Args {
				args := recipe.Args{DMs: []float64{pick(random, 1.0, -1) * random.Float64()}, Edges: pick(random, recipe.Trim, recipe.Pad), Reference: pick(random, "1e9", "410", "250", "")}
				args.ZapTime = pick(random, "", "0.003:0.0031")
				return args
			}
			if random.IntN(2) == 0 {
				in = in.run(t, m.Program, draw())
			}
			args := draw()
			switch args.Output = pick(random, signal.Voltage, signal.Filterbank, signal.Profile); args.Output {
			case signal.Filterbank:
				args.Channels = pick(random, 1, 8)
			case signal.Profile:
				args.Channels, args.Period = pick(random, 1, 8), 0.0011
			}
			args.Duration = pick(random, 0, 0.004)
			in.run(t, m.Program, args)
		})
	}
}
