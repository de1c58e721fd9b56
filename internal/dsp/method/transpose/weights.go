package transpose

import (
	"math"
	"math/cmplx"

	"gonum.org/v1/gonum/dsp/fourier"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// weights makes one sum cover a stage of column transforms, their twiddles, and
// the exchange beside them.
//
// Let a[k] and b[c] be random phases, A the DFT of a, and w = exp(-2 pi i / N).
// If z[k][c] is bin k of column c of x, times the twiddle w^(kc), then
//
//	sum A[r] b[c] x[r][c] = sum a[k] b[c] w^(-kc) z[k][c]
//
// Tasks that hold columns enter the left side, and tasks that hold rows enter the
// right. The way back is the same, since the inverse only scales x by R.
//
// No weight is small or orderly. So the sums see damage of any shape, and no tone
// or pulse can pile its rounding errors up in them, as it can in a single bin.
type weights struct {
	a    []complex128
	bigA []complex64
	// b[c] is outer[c/Block] * inner[c%Block], and b[c] w^(-kc) factors likewise.
	outer    []complex64
	inner    [fft.Block]complex128
	perBlock fft.Weights // inner again
	size     int64
}

// newWeights gives no weight to the rows past those that are carried.
func newWeights(rows, carried, columns int, seed uint64) *weights {
	random := proof.Rand(seed, rows, columns)
	phase := func() complex128 { return cmplx.Rect(1, 2*math.Pi*random.Float64()) }
	w := &weights{a: make([]complex128, rows), size: int64(rows) * int64(columns)}
	for k := range carried {
		w.a[k] = phase()
	}
	// Another library, in float64, so that the check shares no code with its subject.
	for _, bin := range fourier.NewCmplxFFT(rows).Coefficients(nil, w.a) {
		w.bigA = append(w.bigA, complex64(bin))
	}
	for range fft.CeilDiv(columns, fft.Block) {
		w.outer = append(w.outer, complex64(phase()))
	}
	for i := range w.inner {
		w.inner[i] = phase()
		w.perBlock.Set(i, w.inner[i])
	}
	return w
}

// strip returns the left side, and its energy, for Lanes columns of x.
func (w *weights) strip(x []fft.Vec, column int) (sum complex128, energy float64) {
	dots, energy := fft.Dot(x, w.bigA)
	for lane, dot := range dots {
		sum += dot * w.inner[column%fft.Block+lane]
	}
	return sum * complex128(w.outer[column/fft.Block]), energy * float64(len(x))
}

// panel returns the left side, and its energy, for a panel of R times x that
// starts at the first column of a block.
func (w *weights) panel(x []complex64, column int) (sum complex128, energy float64) {
	for r, weight := range w.bigA {
		part, squares := w.perBlock.Sum(nth(x, r, len(x)/len(w.a)), w.outer[column/fft.Block:])
		sum, energy = sum+part*complex128(weight), energy+squares
	}
	return sum / complex(float64(len(w.a)), 0), energy / float64(len(w.a))
}

// row returns the right side, and its energy, for row k of z. Scratch must be as
// long as w.outer.
func (w *weights) row(z []complex64, k int, scratch []complex64) (sum complex128, energy float64) {
	turn := fft.Ratio(int64(k), w.size)
	var inner fft.Weights
	power, step := complex128(1), turn.Phasor()
	for i, b := range w.inner {
		inner.Set(i, b*power)
		power *= step
	}
	power, step = w.a[k], turn.Times(fft.Block).Phasor()
	for i, b := range w.outer {
		scratch[i] = complex64(complex128(b) * power)
		power *= step
	}
	return inner.Sum(z, scratch)
}
