package generate

import (
	"bytes"
	"errors"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"testing"

	"gonum.org/v1/gonum/cmplxs"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

func mustNew(t testing.TB, c Config) *Pulsar {
	t.Helper()
	p, err := New(c)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func read(t *testing.T, p *Pulsar, box signal.Box) []byte {
	t.Helper()
	dst := make([]byte, p.Meta().Coding.BoxBytes(box))
	if err := p.Read(t.Context(), box, dst); err != nil {
		t.Fatal(err)
	}
	return dst
}

func compute(t *testing.T, p *Pulsar, args recipe.Args) (recipe.Result, []complex128) {
	t.Helper()
	r, err := recipe.Resolve(args, p.Meta(), nil)
	if err != nil {
		t.Fatal(err)
	}
	y, err := reference.Compute(t.Context(), r, 0, p.Read, nil)
	if err != nil {
		t.Fatal(err)
	}
	return r.Results[0], y
}

func TestDedispersionGathersEachPulse(t *testing.T) {
	for _, c := range []struct {
		Config
		peak float64 // over the noise power
	}{
		{Config{BWMHz: 16, DM: 10, NPol: 2}, 8000},
		{Config{BWMHz: -16, DM: 10, Float: true}, 8000},
		{Config{BWMHz: 16, DM: -10}, 8000},
		{Config{BWMHz: -32, DM: 30, NChan: 4}, 8000},
		{Config{FreqMHz: 600, BWMHz: 400, DM: 0.002}, 8000},
		{Config{BWMHz: 16, DM: 20, Period: 0.0002}, 2000},
		{Config{BWMHz: 16, DM: 0.02}, 200},
		{Config{}, 15},
	} {
		c.Samples = 1 << 16
		p := mustNew(t, c.Config)
		result, y := compute(t, p, recipe.Args{Op: recipe.Dedisperse, DMs: []float64{c.DM}})
		pulses := 0
		for k := int64(0); p.Pulse(k) < result.First+result.Samples; k++ {
			for at := p.Pulse(k) - result.First; p.Pulse(k) >= result.First && at < int64(len(y)); at += result.Samples {
				if power := math.Pow(cmplx.Abs(y[at]), 2) / (2 * sigma * sigma); power < c.peak {
					t.Errorf("%+v: pulse %d has %.0f times the noise power", c, k, power)
				}
				pulses++
			}
		}
		if pulses == 0 {
			t.Errorf("%+v: no pulse", c)
		}
	}
}

func TestSamplesDoNotDependOnTheBox(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	for _, c := range []Config{{DM: 0.5}, {DM: 3, Period: 1e-4, Float: true}, {DM: 0}, {DM: 3, Width: 1e-7}, {DM: 3, Real: true, Width: 1e-7, Float: true}} {
		c.Samples, c.NChan, c.NPol = 30000, 2, 2
		p := mustNew(t, c)
		all := p.Meta().Range(0, c.Samples)
		whole := read(t, p, all)
		for range 100 {
			box := signal.Box{Stream: rng.IntN(3), Streams: 1 + rng.IntN(2), From: rng.Int64N(c.Samples)}
			box.To = min(c.Samples, box.From+rng.Int64N(1<<rng.IntN(15)))
			if rng.IntN(2) == 0 {
				box.Stride, box.Offset, box.Run = 100, rng.Int64N(100), 1+rng.Int64N(100)
			}
			got := read(t, p, box)
			want := make([]byte, len(got))
			if signal.Copy(want, box, whole, all, p.Meta().Coding.Bytes(1)); !bytes.Equal(got, want) {
				t.Fatalf("%+v: %+v differs from the whole", c, box)
			}
		}
	}
}

func TestNoiseIsWhiteAndIndependent(t *testing.T) {
	const n = 1 << 16
	spectra := func(seed uint64) []complex128 {
		_, y := compute(t, mustNew(t, Config{Samples: n, NPol: 2, Period: 1, Seed: seed}), recipe.Args{Op: recipe.FFT})
		cmplxs.ScaleReal(1/math.Sqrt(n*2*sigma*sigma), y)
		return y
	}
	a, b := spectra(0), spectra(1)
	if mean, most := real(cmplxs.Dot(a, a))/(2*n), cmplx.Abs(cmplxs.MaxAbs(a)); math.Abs(mean-1) > 0.02 || most*most > 18 {
		t.Errorf("the bins' powers have mean %g and maximum %g", mean, most*most)
	}
	for _, other := range [][]complex128{a[n:], b[:n], b[n:]} {
		if r := cmplx.Abs(cmplxs.Dot(a[:n], other)) / n; r > 4/math.Sqrt(n) {
			t.Errorf("two streams have correlation %g", r)
		}
	}
}

func TestBadConfigs(t *testing.T) {
	nan := math.NaN()
	for _, c := range []Config{
		{Samples: -1}, {Samples: 1 << 43}, {NChan: -1}, {NChan: 1 << 30}, {NPol: 3}, {DM: nan}, {FreqMHz: nan}, {BWMHz: nan}, {FreqMHz: 32},
		{Period: nan}, {Period: -1}, {Period: math.Inf(1)}, {Period: 1e-9}, {DM: 1000, Period: 1e-5},
	} {
		if c.Samples == 0 {
			c.Samples = 1 << 20
		}
		if _, err := New(c); !errors.Is(err, errs.Invalid) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func BenchmarkRead(b *testing.B) {
	for name, c := range map[string]Config{"noise": {Period: 100}, "sweep": {DM: 500, Period: 0.097}, "float": {Period: 100, Float: true}} {
		b.Run(name, func(b *testing.B) {
			c.Samples = 1 << 30
			p := mustNew(b, c)
			dst := make([]byte, p.Meta().Coding.Bytes(1<<22))
			b.SetBytes(int64(len(dst)))
			for b.Loop() {
				_ = p.Read(b.Context(), p.Meta().Range(1<<28, 1<<28+1<<22), dst)
			}
		})
	}
}

func TestWidePulsesHaveTheirStatedPlaceAndEnergy(t *testing.T) {
	const period, width = 2000, 40 // complex samples
	for _, c := range []Config{{BWMHz: 16}, {BWMHz: -16, Real: true}} {
		c.Samples, c.DM, c.Period, c.Width = 1<<19, 2, period/16e6, width/16e6
		result, y := compute(t, mustNew(t, c), recipe.Args{Op: recipe.Dedisperse, DMs: []float64{c.DM}})
		var on, off, nOn, nOff float64
		for i, v := range y {
			power := real(v)*real(v) + imag(v)*imag(v)
			if from := math.Abs(float64((result.First+int64(i))%period) - pulsePhase*period); from < width {
				on, nOn = on+power, nOn+1
			} else if from > 5*width {
				off, nOff = off+power, nOff+1
			}
		}
		// A Gaussian's mean within one deviation is 0.856 of its peak.
		if got := on/nOn/(off/nOff) - 1; math.Abs(got-0.856*widePeak) > 0.04 {
			t.Errorf("%+v: the pulse is %.3f of the noise", c, got)
		}
	}
}
