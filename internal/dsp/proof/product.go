package proof

import (
	"math"
	"math/cmplx"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// Product checks one row's multiplication by a chirp, piece by piece. One bin is
// compared with scalar float64 arithmetic, which sees a wrong chirp. And since all
// of a chirp has one modulus, it must scale the energy, which sees a wild number.
type Product struct {
	vec, lane        int
	factor           complex128
	right, unchecked bool
	before, after    float64
}

// NewProduct expects a bin, which should be random, to be multiplied by factor.
func (r *Row) NewProduct(bin int, factor complex128) *Product {
	p := &Product{factor: factor, unchecked: r.unchecked, right: r.unchecked}
	p.vec, p.lane = r.Locate(bin)
	return p
}

// Do runs multiply, which sets piece to the product with from. They may be the same.
func (p *Product) Do(piece fft.Piece, from []fft.Vec, multiply func()) {
	if p.unchecked {
		multiply()
		return
	}
	i := p.vec - piece.At
	here := 0 <= i && i < len(from)
	var want complex128
	if here {
		want = p.factor * complex128(from[i].At(p.lane))
	}
	p.before += fft.Energy(from)
	multiply()
	p.after += fft.Energy(piece.Data)
	if here { // at a billion turns, two float64 phases can differ by half the usual tolerance
		p.right = Agree(complex128(piece.Data[i].At(p.lane)), want, 10*cmplx.Abs(want))
	}
}

// Err gives the verdict, once every piece has been multiplied. The transforms' own
// errors come first, since they know input that is not finite.
func (p *Product) Err() error {
	norm := math.Sqrt(p.before) * cmplx.Abs(p.factor)
	if !p.right || !Agree(complex(norm, 0), complex(math.Sqrt(p.after), 0), 4*norm) {
		return Failed("a row was multiplied by the wrong response")
	}
	return nil
}
