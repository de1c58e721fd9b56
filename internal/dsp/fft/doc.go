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
// The files named *_simd.go hold the kernels, written once for any vector width.
// They take raw addresses, which their callers have checked. They work only on one
// goroutine's buffers, so they leave out the race detector's costly checks. A pointer
// may step past the end of its buffer only as its loop ends, where the collector can't
// see it.
//
// The files with twin in their names are generated from those: for package onelane,
// which is scalar, and for the types of AVX-512 and AVX2. Only arm64 builds the originals.
// The function f calls the copy of fKernel that width_*.go chose. The only other file that
// knows a processor is shuffle_amd64.go, which moves numbers between lanes.
package fft

//go:generate go run ./twin
