//go:build !race

package bank

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// The race detector makes pools drop what they are given.
func TestDechirpAllocatesNothing(t *testing.T) {
	c := NewConvolver(2048)
	block, shape := fft.Aligned[fft.Vec](c.Vecs()), c.NewShape(0.2, Weight)
	if n := testing.AllocsPerRun(10, func() { c.Dechirp(block, block, block, shape, Phase{0.1, 3, 500, 1e-3}) }); n > 0 {
		t.Errorf("a block took %v allocations", n)
	}
}
