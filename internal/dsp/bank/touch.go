package bank

import "unsafe"

// Go has no prefetch instruction, and the kernels are too long for the processor to have more than a
// few of their misses in flight. So memory is fetched beforehand, by loops that do nothing else.

const lineBytes = 64

// Fetch reads from each cache line of some bytes. It returns something so that the reads are kept.
//
//go:noinline
//go:norace
//go:nocheckptr
func Fetch(p unsafe.Pointer, bytes int) (junk byte) {
	for i := 0; i < bytes; i += lineBytes {
		junk += *(*byte)(unsafe.Add(p, i))
	}
	return junk
}

// Claim is Fetch for bytes that are about to be overwritten. Stores keep more misses in flight than loads.
//
//go:norace
//go:nocheckptr
func Claim(p unsafe.Pointer, bytes int) {
	for i := 0; i < bytes; i += lineBytes {
		*(*byte)(unsafe.Add(p, i)) = 0
	}
}
