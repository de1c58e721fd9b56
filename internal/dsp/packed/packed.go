// Package packed has the forms in which computed voltages are stored: 24 bits a number, or if a job asks, 16 or 8.
//
// A row is cut into blocks of 64 samples, whose numbers are fractions of the largest of them, so none is
// ever clipped. The samples after its last whole block stay complex64. At 24 bits that adds a relative
// L2 error of under 7e-7 whatever the signal, and the bytes are the same on every machine.
//
// At 16 or 8 bits, a bright pulse or carrier would leave no digits for the noise beside it.
// Such a block is coded instead, in the same number of bytes: see coded.go.
//
// journal/three-byte-results.md and journal/narrow-results.md have the measurements.
package packed

import (
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

const (
	// Block is the number of samples that share a scale.
	Block = fft.Block
	// numbers is how many real numbers those have.
	numbers    = 2 * Block
	scaleBytes = 4
	// runBlocks is the most blocks that a kernel takes. They fit the level-1 cache.
	runBlocks = fft.Lanes
)

// Form is the bits of a stored number.
type Form int

// Default is the form of a result whose job asks for none.
const Default Form = 24

// Forms lists all the forms.
var Forms = []Form{Default, 16, 8}

// Suits reports whether a result is stored packed. Spectra and power are not, since
// their neighbouring values may differ by any factor.
func Suits(result signal.Meta) bool { return result.Kind == signal.Voltage && result.Coding.Complex }

// FormOf returns the form of a stored box, which its size tells, or 0 if it is not packed.
// Rows too short for a block are the same packed or not, and don't count.
func FormOf(c signal.Coding, b signal.Box, size int64) Form {
	if c.Bits != 32 || !c.Complex || b.Len() < Block {
		return 0
	}
	for _, f := range Forms {
		if size == f.BoxBytes(b) {
			return f
		}
	}
	return 0
}

// Fits reports whether a stored box of some size is whole, in a signal of this form.
// A signal of the default form may be one that is not packed.
func (f Form) Fits(c signal.Coding, b signal.Box, size int64) bool {
	return FormOf(c, b, size) == f || size == c.BoxBytes(b) && (f == Default || b.Len() < Block)
}

func (f Form) blockBytes() int { return numbers*int(f)/8 + scaleBytes }

// RowBytes returns the size of a row of n samples.
func (f Form) RowBytes(n int64) int64 { return n/Block*int64(f.blockBytes()) + n%Block*8 }

// MostRowBytes returns the greatest size of a row of up to n samples. One that stops short of a block is larger than the block.
func (f Form) MostRowBytes(n int64) int64 { return max(f.RowBytes(n), f.RowBytes(max(0, n-n%Block-1))) }

// BoxBytes returns the size of all the rows of a box.
func (f Form) BoxBytes(b signal.Box) int64 { return int64(b.Streams) * f.RowBytes(b.Len()) }

// StoredBytes returns the size in which a job stores a box of a result.
func (f Form) StoredBytes(result signal.Meta, b signal.Box) int64 {
	if Suits(result) {
		return f.BoxBytes(b)
	}
	return result.Coding.BoxBytes(b)
}

// Span returns the bytes that are needed for samples [from, to) of a row of n.
func (f Form) Span(from, to, n int64) (start, end int64) {
	whole := n - n%Block
	if from < whole {
		from -= from % Block
	}
	if to < whole {
		to += -to & (Block - 1)
	}
	return f.RowBytes(from), f.RowBytes(to)
}

// Unpack fills dst with the samples of a row of n, from number from on. src has the bytes that Span names.
func (f Form) Unpack(dst []complex64, src []byte, from, n int64) {
	for whole := n - n%Block; len(dst) > 0 && from < whole; {
		blocks, made := min(len(dst)/Block, runBlocks), 0
		if skip := from % Block; skip > 0 || blocks == 0 {
			var block [Block]complex64
			f.unpackRun(block[:], src)
			blocks, made = 1, copy(dst, block[skip:])
		} else {
			made = blocks * Block
			f.unpackRun(dst[:made], src)
		}
		dst, src, from = dst[made:], src[blocks*f.blockBytes():], from+int64(made)
	}
	copy(signal.As[byte](dst), src)
}

// packRun packs up to runBlocks whole blocks, and codes none. A narrow form returns what fft.PackNarrow does.
func (f Form) packRun(dst []byte, src []complex64) (peaks, energies [runBlocks]float32) {
	run := f.pairs(dst, src)
	if f != Default {
		return fft.PackNarrow(run[:len(src)/Block], int(f))
	}
	fft.PackBlocks(run[:len(src)/Block], fft.VecBytes)
	return peaks, energies
}

func (f Form) unpackRun(dst []complex64, src []byte) {
	if f == Default {
		fft.UnpackRun(fft.Vecs(signal.As[byte](dst)), src)
		return
	}
	run, blocks := f.pairs(src, dst), len(dst)/Block
	fft.UnpackNarrow(run[:blocks], int(f))
	for i := range blocks {
		if block := f.block(src, i); isCoded(block) {
			decode(numbersOf(dst, i), block)
		}
	}
}

func (f Form) block(run []byte, i int) []byte {
	return run[i*f.blockBytes() : (i+1)*f.blockBytes() : len(run)]
}

func numbersOf(run []complex64, block int) *[numbers]float32 {
	return (*[numbers]float32)(signal.As[float32](run[block*Block:]))
}

func (f Form) pairs(packed []byte, samples []complex64) (run [runBlocks]fft.BlockPair) {
	for i := range len(samples) / Block {
		run[i] = fft.BlockPair{Packed: unsafe.Pointer(&f.block(packed, i)[0]), Vecs: unsafe.Pointer(&samples[i*Block])}
	}
	return run
}
