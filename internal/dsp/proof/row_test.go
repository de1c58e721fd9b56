package proof

import (
	"errors"
	"math"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

func TestRowSeesOneWildNumber(t *testing.T) {
	const n = 1 << 14
	for seed := range uint64(5) {
		row, random := NewRow(n, seed), Rand(seed)
		spec, x := make([]fft.Vec, row.Size()), make([]complex64, n)
		for i := range x {
			x[i] = complex(float32(random.NormFloat64()), float32(random.NormFloat64()))
		}
		if err := row.Filter(x, signal.As[byte](x), signal.Complex64, spec, func(fft.Piece) {}); err != nil {
			t.Fatal(err)
		}
		if err := row.Forward(spec, signal.As[byte](x), signal.Complex64, nil); err != nil {
			t.Fatal(err)
		}
		// The first piece has been summed by the time that the second is visited.
		err := row.Inverse(x, spec, func(piece fft.Piece) {
			if piece.At == len(piece.Data) {
				spec[0].Set(3, spec[0].At(3)*1024)
			}
		})
		if !errors.Is(err, errs.Corrupt) {
			t.Errorf("seed %d: a flipped exponent: %v", seed, err)
		}
		x[9] = complex(float32(math.NaN()), 0)
		if err := row.Forward(spec, signal.As[byte](x), signal.Complex64, nil); !errors.Is(err, errs.Invalid) {
			t.Errorf("seed %d: NaN: %v", seed, err)
		}
	}
}

// Every term of a sum is equal for a tone in the checked bin, or a pulse at the
// checked time. Rounding errors are then as large as they can be.
func TestRowRaisesNoAlarmForWhatItLooksAt(t *testing.T) {
	const n = 1 << 14
	for seed := range uint64(40) {
		row, random := NewRow(n, seed), Rand(seed)
		spec, x := make([]fft.Vec, row.Size()), make([]complex64, n)
		size := fft.Turn(random.Uint64()).Phasor() * complex(math.Exp(10*random.NormFloat64()/4), 0)
		for _, inTime := range []bool{true, false} {
			clear(x)
			x[row.time] = complex64(size)
			for i := 0; i < n && !inTime; i++ {
				x[i] = complex64(size * fft.Ratio(int64(i*row.bin), n).Phasor())
			}
			if err := row.Filter(x, signal.As[byte](x), signal.Complex64, spec, func(fft.Piece) {}); err != nil {
				t.Errorf("seed %d, pulse %t: %v", seed, inTime, err)
			}
		}
	}
}
