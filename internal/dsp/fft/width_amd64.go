//go:build go1.27 && goexperiment.simd

package fft

import "simd/archsimd"

var vectorBits = usableBits()

// usableBits chooses kernels by the instructions that they use. Package simd's own
// choice won't do: it takes AVX as enough for a fused multiply-add, and gives wide
// vectors only to processors that also have VPCLMULQDQ.
func usableBits() int {
	switch x86 := archsimd.X86; {
	case !x86.AVX2() || !x86.FMA():
		return 32
	case x86.AVX512():
		return 512
	}
	return 256
}
