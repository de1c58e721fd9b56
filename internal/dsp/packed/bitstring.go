package packed

import (
	"math/bits"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// bitWords is the size of the longest coded block.
const bitWords = numbers * 16 / 64

// bitString is the bits of a coded block, which are put or taken from the lowest up. Past its end it reads as zeros.
type bitString struct {
	words [bitWords + 2]uint64
	at    uint
}

func (s *bitString) bytes() []byte { return signal.As[byte](s.words[:bitWords]) }

// put appends n bits, which are all that value has.
func (s *bitString) put(value uint64, n int) {
	s.words[s.at/64] |= value << (s.at % 64)
	s.words[s.at/64+1] = value >> 1 >> (63 - s.at%64)
	s.at += uint(n)
}

func (s *bitString) peek() uint64 {
	word := min(s.at/64, bitWords)
	return s.words[word]>>(s.at%64) | s.words[word+1]<<1<<(63-s.at%64)
}

func (s *bitString) take(n int) uint64 {
	value := s.peek() & (1<<uint(n) - 1)
	s.at += uint(n)
	return value
}

// takeOnes counts the ones before the next zero, and takes that too.
func (s *bitString) takeOnes() uint64 {
	from := s.at
	for run := 64; run == 64; s.at += uint(run) {
		run = bits.TrailingZeros64(^s.peek())
	}
	s.at++
	return uint64(s.at - from - 1)
}
