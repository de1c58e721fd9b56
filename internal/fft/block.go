package fft

import "unsafe"

const (
	// Block is the number of neighbouring columns that share a scale when they
	// are packed. A shared scale costs the smaller numbers digits, so the block
	// is short: whatever they are, their relative L2 error is under 7e-7.
	Block = 4 * Lanes
	// PackedBytes is the size of a packed block: three bytes for each real number,
	// and the scale.
	PackedBytes = 3*VecBytes + 4

	// fullScale is what a block's largest number becomes. It stops short of 2^31
	// so that rounding can't overflow.
	fullScale = 1<<31 - 1<<10
	// leastScale is the smallest normal float32, whose reciprocal is finite.
	leastScale = 1 << 23
)

// Pack writes one row of some panels, which lie end to end with so many rows
// each, as one packed block for every four panels. The numbers must be finite.
// The packed form is the same on every machine.
func Pack(dst []byte, panels []Vec, rows, row int) {
	for at := 0; len(panels) > 0; at, panels = at+PackedBytes, panels[4*rows:] {
		packBlock(address(dst[at:at+PackedBytes]), unsafe.Pointer(&panels[:4*rows][:rows][row]), rows*VecBytes)
	}
}

// Unpack undoes Pack.
func Unpack(panels []Vec, src []byte, rows, row int) {
	for at := 0; len(panels) > 0; at, panels = at+PackedBytes, panels[4*rows:] {
		unpackBlock(unsafe.Pointer(&panels[:4*rows][:rows][row]), address(src[at:at+PackedBytes]), rows*VecBytes)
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
		part, squares := weighBlocks(address(run), outer[:len(run)/Block], w)
		if squares < 1e-24 || squares > 1e36 { // squares may have left the range of float32
			squares = 0
			for _, x := range run {
				squares += float64(real(x))*float64(real(x)) + float64(imag(x))*float64(imag(x))
			}
		}
		sum, energy = sum+part, energy+squares
		z, outer = z[min(len(run), len(z)):], outer[len(run)/Block:]
	}
	return sum, energy
}
