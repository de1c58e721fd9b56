package fft

// Kernels names the vector instructions in use.
func Kernels() string {
	return map[int]string{32: "scalar", 128: "NEON", 256: "AVX (256-bit)", 512: "AVX-512"}[vectorBits]
}
