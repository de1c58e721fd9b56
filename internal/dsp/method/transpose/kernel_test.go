package transpose

import (
	"math"
	"math/cmplx"
	"testing"

	"gonum.org/v1/gonum/dsp/fourier"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

func TestTheKernelIsAChirpWhereItIsUsed(t *testing.T) {
	for _, length := range []int64{1, 7, 22, 1009, 30011} {
		const rows = 3
		size := fft.CeilDiv(convolutionSize(length), rows) * rows
		for !fft.Smooth(int64(size)) {
			size += rows
		}
		bins, row := make([]complex128, size), make([]complex64, size/rows)
		for first := range rows {
			kernelBins(row, make([]complex64, 1000), first, rows, -1, length)
			for j, x := range row {
				bins[first+rows*j] = complex128(x)
			}
		}
		kernel := fourier.NewCmplxFFT(size).Sequence(nil, bins)
		for n := 1 - length; n < length; n++ {
			want := cmplx.Rect(1, -math.Pi*float64(n*n%(2*length))/float64(length))
			if got := kernel[(int(n)+size)%size]; cmplx.Abs(got-want) > 5e-7 {
				t.Fatalf("length %d: sample %d is %g, want %g", length, n, got, want)
			}
		}
	}
}

// A row's bins must be the same whether it is made alone or as every so many of a longer one.
func TestTheKernelKeepsItsDigitsAtAnyLength(t *testing.T) {
	const length, n = 1<<42 - 11, 1 << 15
	stride := fft.CeilDiv(convolutionSize(length), n) &^ 63
	long, short, spare := make([]complex64, n), make([]complex64, n/64), make([]complex64, n)
	kernelBins(long, spare, 12345, stride, 1, length)
	kernelBins(short, spare[:1], 12345, 64*stride, 1, length)
	for j, want := range short {
		if got := long[64*j]; cmplx.Abs(complex128(got-want)) > 1e-6*math.Sqrt(length)/float64(stride*n) {
			t.Fatalf("bin %d is %g, want %g", j, got, want)
		}
	}
}
