package fft

import (
	"strings"
	"unsafe"
)

// Width returns the number of float32s in the vectors that kernels use: 16, 8, 4 or 1.
func Width() int { return vectorBits / 32 }

// Kernels names the arithmetic in use, as a family and then any width. Kernels of one name give the same bits.
// Those of one family differ only in sums across the lanes of a vector, which no transform has.
func Kernels() string {
	return map[int]string{32: "scalar", 128: "NEON", 256: "x86 256-bit", 512: "x86 512-bit"}[vectorBits]
}

// Family returns the first part of a name that Kernels gave.
func Family(kernels string) string {
	family, _, _ := strings.Cut(kernels, " ")
	return family
}

// Factor returns what to store in a lane for a kernel to multiply by w, with emit's TimesFactor.
func Factor(lane int, w complex128) complex64 {
	if Width() >= 8 && lane%2 == 1 {
		return complex(float32(real(w)), -float32(imag(w)))
	}
	return complex64(w)
}

// Float64Place returns where to store number i of a run of float64s, for emit's LowWords to give them in order.
func Float64Place(i int) int {
	if Width() == 1 {
		return i
	}
	l := i % Width()
	return i - l + l%4/2*Width()/2 + l/4*2 + l%2
}

// Aligned returns n zero values that start on a cache line, as kernels prefer. T holds no pointers.
func Aligned[T any](n int) []T {
	const line = 64
	room := make([]byte, n*int(unsafe.Sizeof(*new(T)))+line)
	return unsafe.Slice((*T)(unsafe.Pointer(&room[-uintptr(address(room))%line])), n)
}

// AlignedCopy returns an Aligned copy of values.
func AlignedCopy[T any](values []T) []T { return append(Aligned[T](len(values))[:0], values...) }
