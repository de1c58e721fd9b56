//go:build go1.27 && goexperiment.simd

package fft

const vectorBits = 128
