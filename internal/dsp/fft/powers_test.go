package fft

import (
	"math/rand/v2"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestAddEnergies(t *testing.T) {
	const runs, n = 70, 128
	codes, values := make([]byte, runs*n), make([]float32, runs*n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(codes)
	signal.ComplexInt8.Decode(values, codes, 0)
	sums := make([]float64, runs)
	AddEnergies(sums, codes, signal.ComplexInt8, n)
	AddEnergies(sums, signal.As[byte](values), signal.Float32, n)
	for i, sum := range sums {
		if want := 2 * wideSquares(values[i*n:][:n]); sum != want {
			t.Fatalf("run %d has %g, not %g", i, sum, want)
		}
	}
}

func TestAddPowers(t *testing.T) {
	sums, p := make([]Vec, 3), make([]Vec, 3)
	for i := range 3 * Lanes {
		p[i/Lanes].Set(i%Lanes, complex(float32(i), 1))
	}
	AddPowers(sums, p)
	AddPowers(sums, p)
	for i := range 3 * Lanes {
		if got, power := sums[i/Lanes].At(i%Lanes), float64(i*i+1); got != complex64(complex(2*power, 2*power*power)) {
			t.Fatalf("number %d has the sums %g", i, got)
		}
	}
}
