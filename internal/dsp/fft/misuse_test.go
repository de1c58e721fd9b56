package fft

import (
	"math"
	"math/cmplx"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Each short slice has capacity to spare, which must not count as its own.
func TestWrongLengthsPanic(t *testing.T) {
	row := NewRow(4096)
	vecs, samples, packed := make([]Vec, row.Size()), make([]complex64, row.Len()), make([]byte, PackedBytes)
	raw := signal.As[byte](samples)
	for name, call := range map[string]func(){
		"Dot":               func() { Dot(vecs[:16], samples[:1]) },
		"Pack, a short row": func() { Pack([][]byte{packed[:1]}, 0, vecs[:4], []int32{0}) },
		"Pack, 3 panels":    func() { Pack([][]byte{packed}, 0, vecs[:3], []int32{0}) },
		"Weights":           func() { new(Weights).Sum(samples[:4*Block], samples[:1]) },
		"Forward":           func() { row.Forward(vecs[:row.Size()-1], raw, signal.Complex64, nil) },
		"Inverse":           func() { row.Inverse(samples[:row.Len()-1], vecs, nil) },
		"Times":             func() { row.Forward(vecs, raw, signal.Complex64, func(p Piece) { p.Times(p.Data, vecs[:1]) }) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("no panic")
				}
			}()
			call()
		})
	}
}

func TestWholeTurnsOfPhaseChangeNothing(t *testing.T) {
	for _, whole := range []float64{0, 1e6, -3e8} {
		run := []complex64{1}
		Chirp{Phase: whole + 0.25, Length: 16, Stride: 1, Gain: 1}.Apply(run)
		if want := cmplx.Rect(1, math.Pi/2); cmplx.Abs(complex128(run[0])-want) > 1e-6 {
			t.Errorf("%g turns and a quarter gave %v", whole, run[0])
		}
	}
}
