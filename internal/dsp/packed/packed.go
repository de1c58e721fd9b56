// Package packed is the form in which computed voltages are stored: three bytes a number.
//
// A row is cut into blocks of 64 samples, whose numbers are 24-bit fractions of the largest
// of them. The samples after its last whole block stay complex64. Whatever the signal, that
// adds a relative L2 error of under 7e-7, and for noise 1.1e-7. The bytes are the same on
// every machine. journal/three-byte-results.md has the measurements.
package packed

import (
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

const (
	// Block is the number of samples that share a scale.
	Block      = fft.Block
	blockBytes = fft.PackedBytes
	// runBlocks is the most blocks that a kernel takes. They fit the level-1 cache.
	runBlocks = fft.Lanes
)

// Suits reports whether a result is stored packed. Spectra and power are not, since
// their neighbouring values may differ by any factor.
func Suits(result signal.Meta) bool { return result.Kind == signal.Voltage && result.Coding.Complex }

// RowBytes returns the size of a row of n samples.
func RowBytes(n int64) int64 { return n/Block*blockBytes + n%Block*8 }

// MostRowBytes returns the greatest size of a row of up to n samples. One that stops short of a block is larger than the block.
func MostRowBytes(n int64) int64 { return max(RowBytes(n), RowBytes(max(0, n-n%Block-1))) }

// BoxBytes returns the size of all the rows of a box.
func BoxBytes(b signal.Box) int64 { return int64(b.Streams) * RowBytes(b.Len()) }

// StoredBytes returns the size in which a job stores a box of a result.
func StoredBytes(result signal.Meta, b signal.Box) int64 {
	if Suits(result) {
		return BoxBytes(b)
	}
	return result.Coding.BoxBytes(b)
}

// Span returns the bytes that are needed for samples [from, to) of a row of n.
func Span(from, to, n int64) (start, end int64) {
	whole := n - n%Block
	if from < whole {
		from -= from % Block
	}
	if to < whole {
		to += -to & (Block - 1)
	}
	return RowBytes(from), RowBytes(to)
}

// Unpack fills dst with the samples of a row of n, from number from on. src has the bytes that Span names.
func Unpack(dst []complex64, src []byte, from, n int64) {
	for whole := n - n%Block; len(dst) > 0 && from < whole; {
		blocks, made := min(len(dst)/Block, runBlocks), 0
		if skip := from % Block; skip > 0 || blocks == 0 {
			var block [Block]complex64
			unpackRun(block[:], src)
			blocks, made = 1, copy(dst, block[skip:])
		} else {
			made = blocks * Block
			unpackRun(dst[:made], src)
		}
		dst, src, from = dst[made:], src[blocks*blockBytes:], from+int64(made)
	}
	copy(signal.As[byte](dst), src)
}

// packRun and unpackRun convert up to runBlocks whole blocks.
func packRun(dst []byte, src []complex64) {
	run := pairs(dst, src)
	fft.PackBlocks(run[:len(src)/Block], fft.VecBytes)
}

func unpackRun(dst []complex64, src []byte) {
	run := pairs(src, dst)
	fft.UnpackBlocks(run[:len(dst)/Block], fft.VecBytes)
}

func pairs(packed []byte, samples []complex64) (run [runBlocks]fft.BlockPair) {
	for i := range len(samples) / Block {
		run[i] = fft.BlockPair{Packed: unsafe.Pointer((*[blockBytes]byte)(packed[i*blockBytes:])), Vecs: unsafe.Pointer(&samples[i*Block])}
	}
	return run
}
