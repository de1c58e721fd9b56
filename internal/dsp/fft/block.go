package fft

import (
	"fmt"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	// Block is the number of neighbouring columns that share a scale when they
	// are packed. A shared scale costs the smaller numbers digits, so the block
	// is short: whatever they are, their relative L2 error is under 7e-7.
	Block = 4 * Lanes
	// PackedBytes is the size of a packed block: three bytes for each real number,
	// and the scale.
	PackedBytes = 3*VecBytes + 4
)

// Pack writes some panels, which lie end to end, as one packed block for every
// four of them. order lists all their rows, and rows[i] takes row order[i], from
// byte at on. The numbers must be finite. The packed form is the same on every machine.
func Pack(rows [][]byte, at int, panels []Vec, order []int32) {
	pairBlocks(rows, at, panels, order, true)
}

// Unpack undoes Pack.
func Unpack(panels []Vec, order []int32, rows [][]byte, at int) {
	pairBlocks(rows, at, panels, order, false)
}

// blockRun is the most blocks that a kernel takes.
const blockRun = 16

// BlockPair holds the addresses of a packed block and of the first of its four Vecs.
type BlockPair struct{ Packed, Vecs unsafe.Pointer }

// PackBlocks packs up to 16 blocks, each of whose Vecs are stride bytes apart. It checks no bounds.
func PackBlocks(blocks []BlockPair, stride int) { packBlocks(blocks, -stride) }

// UnpackRun fills dst, which is whole blocks, from packed blocks that lie end to end.
func UnpackRun(dst []Vec, src []byte) {
	blocks := len(dst) / 4
	if len(dst)%4 != 0 || len(src) < blocks*PackedBytes {
		panic(fmt.Sprintf("fft: %d Vecs do not match %d packed bytes", len(dst), len(src)))
	}
	unpackRun(address(dst), address(src), blocks)
}

// InnerPacked returns the sum of the real numbers in a few packed blocks, each times the weight in its place in a block w.
func InnerPacked(w []Vec, src []byte) float64 {
	var total [4]float32
	innerPacked(&total, address(front(w, 4)), address(src), len(src)/PackedBytes)
	return float64(total[0])
}

// PackNarrow is PackBlocks at 16 or 8 bits a number, for Vecs that lie end to end. For each block,
// it returns the largest number, and the sum of the numbers' squares in units of its step.
func PackNarrow(blocks []BlockPair, bits int) (peaks, energies [blockRun]float32) {
	if bits == 8 {
		packNarrow8(blocks, &peaks, &energies)
	} else {
		packNarrow16(blocks, &peaks, &energies)
	}
	return peaks, energies
}

// UnpackNarrow undoes PackNarrow.
func UnpackNarrow(blocks []BlockPair, bits int) {
	if bits == 8 {
		unpackNarrow8(blocks)
	} else {
		unpackNarrow16(blocks)
	}
}

func pairBlocks(rows [][]byte, at int, panels []Vec, order []int32, pack bool) {
	var run [blockRun]BlockPair
	n, height, blocks := 0, len(order), len(panels)/(4*len(order))
	if 4*blocks*height != len(panels) {
		panic(fmt.Sprintf("fft: %d Vecs are not whole blocks of %d rows", len(panels), height))
	}
	for i, row := range front(order, len(rows)) {
		packed := front(rows[i][at:], blocks*PackedBytes)
		for b := range blocks {
			run[n] = BlockPair{unsafe.Pointer(&packed[b*PackedBytes]), unsafe.Pointer(&panels[4*b*height:][:height][row])}
			if n++; n < blockRun && (i < len(rows)-1 || b < blocks-1) {
				continue
			}
			if pack {
				packBlocks(run[:n], -height*VecBytes)
			} else {
				unpackBlocks(run[:n], -height*VecBytes)
			}
			n = 0
		}
	}
}

// Weights holds a weight for each sample of a block.
type Weights struct {
	// Multiplied number by number with interleaved samples, these give the terms
	// of the real and imaginary parts of the weighted sum.
	toRe, toIm [Block]complex64
}

// Set sets one weight.
func (w *Weights) Set(i int, weight complex128) {
	re, im := float32(real(weight)), float32(imag(weight))
	w.toRe[i], w.toIm[i] = complex(re, -im), complex(im, re)
}

// Sum returns the sum of z[i] * outer[i/Block] * w[i%Block], and the sum of the
// squared magnitudes of z.
func (w *Weights) Sum(z, outer []complex64) (sum complex128, energy float64) {
	var padded [Block]complex64
	for len(z) > 0 {
		run := z[:min(len(z), sumRun*Block)/Block*Block]
		if len(run) == 0 {
			copy(padded[:], z)
			run = padded[:]
		}
		var part Vec
		var powers [Lanes]float32
		weighBlocks(&part, &powers, address(run), front(outer, len(run)/Block), w)
		for l := range Lanes {
			sum += complex128(part.At(l))
		}
		energy += totalPower(addLanes(&powers), signal.As[float32](run))
		z, outer = z[min(len(run), len(z)):], outer[len(run)/Block:]
	}
	return sum, energy
}

// wideSquares returns the sum of the squares of an even number of values, in
// float64. It is quick over zeros, which is what it is nearly always given.
func wideSquares(values []float32) (sum float64) {
	const magnitudes = 1<<63 - 1 - 1<<31
	for i, pair := range signal.As[uint64](values) {
		if pair&magnitudes != 0 {
			a, b := float64(values[2*i]), float64(values[2*i+1])
			sum += a*a + b*b
		}
	}
	return sum
}
