package recipe

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// With 16 samples to a bin, every 16th lies exactly on an edge.
func TestConstantPeriodBinsAsDecimalsWould(t *testing.T) {
	args := Args{Op: Dedisperse, DMs: []float64{50}, Output: signal.Profile, Period: 0.001, Bins: 1000}
	result := mustResolve(t, args, voltages(1400, 16, 1, 1<<33)).Results[0]
	f, rng := result.Detection.Fold, rand.New(rand.NewPCG(1, 1))
	for range 10000 {
		frame := rng.Int64N(result.Samples)
		if phase, _, _ := f.Piece(frame); int64(f.Bin(phase)) != (result.First+frame)%16000/16 {
			t.Fatalf("frame %d is in bin %d", frame, f.Bin(phase))
		}
	}
}

func TestPolycoPhase(t *testing.T) {
	// The blocks are out of order, and meet 337.5 s after midnight, 0.009 of a turn apart.
	const text = "a b c 58244.0078125\n7.5 600 x 12 3 1440\n-0.05 1 0.01\na b c 58244.0\n3.25 600 x 12 3 1440\n0.5 -2 0.02\n"
	for reference, mhz := range map[string]float64{Band: 1400, Channel: 1400, "1407": 1407} {
		args := Args{Op: Dedisperse, DMs: []float64{71}, Reference: reference, Output: signal.Profile, Channels: 8, Polyco: text}
		result := mustResolve(t, args, voltages(1400, 16, 1, 1<<33)).Results[0]
		rng := rand.New(rand.NewPCG(1, 1))
		for range 1000 {
			frame := rng.Int64N(result.Samples / 8)
			// What reaches the reference frequency now reached 1440 MHz earlier.
			seconds := (float64(result.First+8*frame)+3.5)/16e6 - 71/2.41e-4*(1/(mhz*mhz)-1/1440.0/1440)
			m := seconds / 60
			want := 3.25 + 600*seconds + 0.5 - 2*m + 0.02*m*m
			if m -= 11.25; seconds >= 337.5 {
				want = 7.5 + 36000*m - 0.05 + m + 0.01*m*m
			}
			phase, _, end := result.Detection.Fold.Piece(frame)
			if off := math.Remainder(float64(phase)/(1<<64)-want, 1); math.Abs(off) > 3e-9 || end <= frame {
				t.Fatalf("%s: frame %d is off by %g turns, and its piece ends at %d", reference, frame, off, end)
			}
		}
	}
}

// SQL has no client to run tempo2, so the refusal says what to run.
func TestAnEphemerisAloneNamesItsPredictor(t *testing.T) {
	m := signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, Samples: 1e6, NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: -1, Rate: 1e6, Start: signal.FromMJD(60000, 0)}
	_, err := Resolve(Args{Op: Dedisperse, Par: "PSRJ J0900-4500\nRAJ 09:00\nDECJ -45:00\nF0 10\nPEPOCH 60000\nDM 5\n", Site: "pks"}, m, nil)
	if err == nil || !strings.Contains(err.Error(), `-pred "pks 59999.998611 60000.001389 1399.5 1400.5 12 2 1200"`) {
		t.Error(err)
	}
}
