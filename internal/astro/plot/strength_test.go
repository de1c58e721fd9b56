package plot

import (
	"math"
	"math/rand/v2"
	"testing"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestAProfilesStrengthTakesEverySubintegration(t *testing.T) {
	const bins, subints, channels, first, width, height = 1024, 600, 2, 256, 16, 0.5
	m := signal.Meta{Kind: signal.Profile, Coding: signal.Float32, Samples: bins * subints, Bins: bins, NChan: channels, NPol: 1, FreqMHz: 1400, BWMHz: -16, Rate: bins}
	random, noise := rand.New(rand.NewPCG(1, 2)), make([]float64, channels*m.Samples)
	for i := range noise {
		noise[i] = 100 + random.NormFloat64()
	}
	for _, height := range []float64{height, 0} {
		got, err := StrengthOf(t.Context(), formula(m, func(stream int, i int64) complex128 {
			value := noise[int64(stream)*m.Samples+i]
			if bin := i % bins; first <= bin && bin < first+width {
				value += height
			}
			return complex(value, 0)
		}))
		want := height * math.Sqrt(subints*channels*width)
		if err != nil || got.Seen != (height > 0) {
			t.Fatalf("a pulse of S/N %.1f gave %+v: %v", want, got, err)
		}
		if got.Seen && (math.Abs(got.SNR/want-1) > 0.08 || math.Abs(got.Phase*bins-first-width/2) > 2 || math.Abs(got.Width*bins-width) > 3) {
			t.Errorf("a pulse of S/N %.1f gave %+v", want, got)
		}
	}
}

// Each value is the mean of some powers of noise in one polarisation, and a pulse may add to the first bin.
func TestNoiseHasNoPulseHoweverFewItsBinsOrSpectra(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, c := range []struct{ bins, channels, spectra, lost int }{
		{4, 64, 100, 0}, {8, 64, 100, 0}, {32, 16, 100, 0}, {8, 1, 1000, 0}, {16, 1, 1000, 0}, {256, 1, 1, 0}, {8, 1, 1000, 15_000},
	} {
		m := signal.Meta{
			Kind: signal.Profile, Coding: signal.Float32, Samples: int64(c.bins), Bins: c.bins, NChan: c.channels, NPol: 1,
			FreqMHz: 1400, BWMHz: float64(c.channels), Rate: 1e6 / float64(c.spectra+c.lost),
		}
		powers := distuv.Gamma{Alpha: float64(c.spectra), Beta: float64(c.spectra), Src: random}
		measure := func(snr float64) Strength {
			values := make([]float64, c.bins*c.channels)
			for i := range values {
				values[i] = powers.Rand()
				if i%c.bins == 0 {
					values[i] += snr / math.Sqrt(float64(c.channels*c.spectra))
				}
			}
			got, err := StrengthOf(t.Context(), weighed(formula(m, func(stream int, i int64) complex128 { return complex(values[stream*c.bins+int(i)], 0) }),
				func(int, int64) float64 { return float64(c.spectra) }))
			if err != nil {
				t.Fatal(err)
			}
			return got
		}
		for range 300 {
			if got := measure(0); got.Seen {
				t.Fatalf("%+v: noise gave %+v", c, got)
			}
		}
		if got := measure(50); !got.Seen || got.SNR < 25 || got.SNR > 75 && c.lost == 0 {
			t.Errorf("%+v: a pulse of S/N 50 gave %+v", c, got)
		}
	}
}
