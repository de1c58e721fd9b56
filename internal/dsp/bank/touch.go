package bank

import (
	"sync/atomic"
	"unsafe"
)

// Go has no prefetch instruction, and the kernels are too long for the processor to have more than a
// few of their misses in flight. So memory is fetched beforehand, by loops that do nothing else.

const lineBytes = 64

// Fetch reads from each cache line of some bytes.
//
//go:norace
//go:nocheckptr
func Fetch(p unsafe.Pointer, bytes int) {
	i := int(-uintptr(p) % 4)
	for ; i+8*lineBytes <= bytes; i += 8 * lineBytes {
		at := unsafe.Add(p, i)
		FetchLine(at)
		FetchLine(unsafe.Add(at, lineBytes))
		FetchLine(unsafe.Add(at, 2*lineBytes))
		FetchLine(unsafe.Add(at, 3*lineBytes))
		FetchLine(unsafe.Add(at, 4*lineBytes))
		FetchLine(unsafe.Add(at, 5*lineBytes))
		FetchLine(unsafe.Add(at, 6*lineBytes))
		FetchLine(unsafe.Add(at, 7*lineBytes))
	}
	for ; i+4 <= bytes; i += lineBytes {
		FetchLine(unsafe.Add(p, i))
	}
}

// FetchLine reads from an address that is a multiple of 4. The compiler keeps an atomic
// load whose value nothing uses. Adding up the values, to keep plain loads, fills the processor's queues.
func FetchLine(p unsafe.Pointer) { atomic.LoadUint32((*uint32)(p)) }

// Claim is Fetch for bytes that are about to be overwritten. Stores keep more misses in flight than loads.
//
//go:norace
//go:nocheckptr
func Claim(p unsafe.Pointer, bytes int) {
	for i := 0; i < bytes; i += lineBytes {
		*(*byte)(unsafe.Add(p, i)) = 0
	}
}
