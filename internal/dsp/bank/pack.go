package bank

import (
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// PackedBytes is the size of a packed batch of one series: three bytes for each real number,
// and a scale that they share.
const PackedBytes = fft.PackedBytes

// Pack packs whole batches of a series. The numbers must be finite.
func Pack(dst []byte, src []fft.Vec) {
	eachRun(dst, src, true)
}

// Unpack fills dst, which is whole batches, from a packed series. That should be in cache, as it is once its seal has been opened.
func Unpack(dst []fft.Vec, src []byte) {
	eachRun(src, dst, false)
}

func eachRun(packed []byte, vecs []fft.Vec, pack bool) {
	batches := len(vecs) / BatchVecs
	if len(vecs)%BatchVecs != 0 || len(packed) < batches*PackedBytes {
		panic(fmt.Sprintf("bank: %d Vecs do not match %d packed bytes", len(vecs), len(packed)))
	}
	var run [fft.Lanes]fft.BlockPair
	for first := 0; first < batches; first += len(run) {
		n := min(len(run), batches-first)
		for i := range n {
			run[i] = fft.BlockPair{Packed: address(packed[(first+i)*PackedBytes:]), Vecs: address(vecs[(first+i)*BatchVecs:])}
		}
		if pack {
			fft.PackBlocks(run[:n], fft.VecBytes)
		} else {
			fft.UnpackBlocks(run[:n], fft.VecBytes)
		}
	}
}
