package replica

import (
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// BenchmarkThreeBytes stores the same samples at four bytes a number, and packed at three.
func BenchmarkThreeBytes(b *testing.B) {
	c, made := newDiskCluster(b), make([]byte, benchStep)
	numbers := signal.As[float32](made)
	for i := range numbers {
		numbers[i] = float32(rand.NormFloat64())
	}
	for i, name := range []string{"four/two", "three/two", "four/one", "three/one"} {
		step := []int{benchStep, benchStep / 512 * 388}[i%2]
		size := int64(benchPiece / benchStep * step)
		b.Run(name, func(b *testing.B) {
			c.eachCore(b, func(s *Store) error {
				w, err := s.StreamPiece(c.ctx, "job", Blob(size).Box, size, Hints{Alone: i >= 2})
				c.must(err)
				for range benchPiece / benchStep {
					if room, _ := w.Next(step); step == benchStep {
						copy(room, made)
					} else {
						bank.Pack(room, unsafe.Slice((*fft.Vec)(unsafe.Pointer(&made[0])), benchStep/128))
					}
				}
				p, err := w.Close()
				for _, held := range p.Copies {
					c.must(c.stores[held.Node].segments[held.Segment].Remove(c.ctx, held.File))
				}
				return err
			})
		})
	}
}
