// Package fft computes single-precision Fourier transforms of any length
// 2^a 3^b 5^c, and what goes around them: unpacking, twiddles, chirps and
// weighted sums.
//
// Forward transforms have the kernel exp(-2 pi i k n / N). Inverses have the
// other sign and are not scaled. Plans never change once made, so goroutines
// may share them. A wrong length is a programmer's error, and panics.
//
// All arithmetic is on panels: slices of Vec, with one column in each lane and
// real and imaginary parts apart, so that butterflies need no shuffles. Spectra
// stay in a scrambled order, which is the same on every machine.
//
// The kernels are described in ./gen, which writes the files gen_*.go with package emit,
// once for each vector width. The files width_*.go choose among them.
package fft

//go:generate go run ./gen
