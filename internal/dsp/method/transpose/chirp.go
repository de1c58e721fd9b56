package transpose

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// chirp returns a result's chirp for one of the current unit's streams. It also
// rotates the result to start at sample 0, so that whatever is trimmed, frames
// and stripes start together.
func (t *task) chirp(result, stream int) (c recipe.Chirp) {
	r := &t.recipe.Results[result]
	if r.Chirps != nil {
		c = r.Chirps.At(t.stream(stream) / t.recipe.Input.NPol)
	}
	c.Shift += r.First
	return c
}

// overBins returns gain times a chirp, for every stride'th bin from the first'th on.
func (t *task) overBins(c recipe.Chirp, first, stride int, gain float32) fft.Chirp {
	return fft.Chirp{
		A: c.A, B: c.B, Phase: c.Phase, Delay: c.Delay, Shift: c.Shift,
		Length: t.recipe.Length, First: int64(first), Stride: int64(stride), Gain: gain,
	}
}

// rowChirp multiplies one row's spectrum by a chirp and 1/Length, and checks the product.
type rowChirp struct {
	fft.Chirp
	*proof.Product
	flat []fft.Vec // 1/Length in every lane, if there is no chirp
}

func (t *task) newRowChirp(plan *proof.Row, result, stream, row int) *rowChirp {
	c, n := t.chirp(result, stream), t.recipe.Length
	r := &rowChirp{Chirp: t.overBins(c, row, t.rows, 1/float32(n))}
	if c == (recipe.Chirp{}) {
		r.flat = t.flat()
	}
	bin := proof.Rand(t.seed, result, t.stream(stream), row).IntN(plan.Len())
	r.Product = plan.NewProduct(bin, c.At(r.First+r.Stride*int64(bin), n)/complex(float64(n), 0))
	return r
}

// flatResponse returns a piece's worth of some gain.
func flatResponse(gain float32) []fft.Vec {
	var v fft.Vec
	for lane := range fft.Lanes {
		v.Re[lane] = gain
	}
	return slices.Repeat([]fft.Vec{v}, fft.PieceVecs)
}

func (r *rowChirp) apply(piece fft.Piece, from []fft.Vec) {
	r.Do(piece, from, func() {
		if r.flat != nil {
			piece.Times(from, r.flat)
		} else {
			piece.Chirp(from, &r.Chirp)
		}
	})
}
