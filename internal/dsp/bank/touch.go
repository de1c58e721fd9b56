package bank

import (
	"sync/atomic"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// Go has no prefetch instruction, and the kernels are too long for the processor to have more than a
// few of their misses in flight. So memory is fetched beforehand, by loops that do nothing else.
// The fewer instructions lie between their accesses, the more are in flight.

const lineBytes = 64

// Fetch reads from each cache line of some bytes.
//
//go:norace
//go:nocheckptr
func Fetch(p unsafe.Pointer, bytes int) {
	skip := int(-uintptr(p) % 4)
	for p, bytes = unsafe.Add(p, skip), bytes-skip; bytes > batchBytes; p, bytes = unsafe.Add(p, batchBytes), bytes-batchBytes {
		fetchBatch(p)
	}
	for i := 0; i+4 <= bytes; i += lineBytes {
		FetchLine(unsafe.Add(p, i))
	}
}

// FetchBatches is Fetch for n batches at each of some places, which are minus their offsets from p.
//
//go:norace
//go:nocheckptr
func FetchBatches(p unsafe.Pointer, places []int, n int) {
	for _, place := range places {
		at := unsafe.Add(p, -place)
		fetchBatch(at)
		for range n - 1 {
			at = unsafe.Add(at, batchBytes)
			fetchBatch(at)
		}
	}
}

// fetchEach is Fetch for the batch at a frame of each series.
//
//go:norace
//go:nocheckptr
func fetchEach(series [][]fft.Vec, frame int) {
	back := frame / fft.Lanes * -fft.VecBytes
	for _, s := range series { // in order of address, which the processor can follow
		fetchBatch(unsafe.Add(address(s), -back))
	}
}

func fetchBatch(p unsafe.Pointer) {
	lines := (*[batchBytes / lineBytes][lineBytes / 4]uint32)(p)
	atomic.LoadUint32(&lines[0][0])
	atomic.LoadUint32(&lines[1][0])
	atomic.LoadUint32(&lines[2][0])
	atomic.LoadUint32(&lines[3][0])
	atomic.LoadUint32(&lines[4][0])
	atomic.LoadUint32(&lines[5][0])
	atomic.LoadUint32(&lines[6][0])
	atomic.LoadUint32(&lines[7][0])
}

// FetchLine reads from an address that is a multiple of 4. The compiler keeps an atomic
// load whose value nothing uses. Adding up the values, to keep plain loads, fills the processor's queues.
func FetchLine(p unsafe.Pointer) { atomic.LoadUint32((*uint32)(p)) }
