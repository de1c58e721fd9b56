package signal

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

var integerCodings = []Coding{
	{Bits: 1, Levels: []float32{-1, 1}}, {Bits: 2, Levels: []float32{-3, -1, 1, 3}}, {Bits: 2}, {Bits: 4},
	{Bits: 8, Levels: As[float32](randomBytes(4*256, 0x3f))}, {Bits: 8}, {Bits: 16},
}

func randomBytes(n int, mask byte) []byte {
	random, data := rand.New(rand.NewPCG(1, 2)), make([]byte, n)
	for i := range data {
		data[i] = byte(random.Uint32()) & mask
	}
	return data
}

func TestDecodeMatchesReadingBitByBit(t *testing.T) {
	src := randomBytes(1<<15, 0xff)
	for _, c := range integerCodings {
		for _, n := range []int{0, 1, 7, 9, 300, 9999} {
			for first := range 10 {
				dst := make([]float32, n)
				c.Decode(dst, src[:c.Bytes(int64(first+n))], int64(first))
				for i, got := range dst {
					code := 0
					for b := range c.Bits {
						at := (first+i)*c.Bits + b
						code |= int(src[at/8]>>(at%8)&1) << b
					}
					want := float32(code - code>>(c.Bits-1)<<c.Bits)
					if c.Levels != nil {
						want = c.Levels[code]
					}
					if got != want {
						t.Fatalf("%d bits, %d values from %d: value %d is %v, want %v", c.Bits, n, first, i, got, want)
					}
				}
			}
		}
	}
}

func BenchmarkDecode(b *testing.B) {
	src, dst := randomBytes(1<<17, 0xff), make([]float32, 1<<16)
	for _, c := range integerCodings {
		b.Run(fmt.Sprintf("%dbit-%dlevels", c.Bits, len(c.Levels)), func(b *testing.B) {
			b.SetBytes(c.Bytes(int64(len(dst))))
			for b.Loop() {
				c.Decode(dst, src, 0)
			}
		})
	}
}
