package plot

import (
	"math"
	"math/rand/v2"
	"testing"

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
