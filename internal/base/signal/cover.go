package signal

import (
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
)

// Tiles returns an error unless the boxes hold each sample of whole exactly
// once, and nothing else.
func Tiles(boxes []Box, whole Box) error {
	t := NewTiling(whole)
	for _, b := range boxes {
		if err := t.Add(b); err != nil {
			return err
		}
	}
	return t.Check()
}

// Tiling is Tiles for boxes that come one at a time.
//
// Comparing boxes in pairs is quadratic, and walking their runs takes millions
// of steps. So each sample (s, i) stands for the term y^s x^i, at a random x
// and y modulo a prime. A box is then a few geometric series, and the boxes
// must sum to the whole. A wrong cover passes with a chance of about
// samples / 2^61.
type Tiling struct {
	whole     Box
	x, y, sum uint64
	samples   int64
}

// NewTiling returns a tiling of whole, with no boxes yet.
func NewTiling(whole Box) *Tiling {
	return &Tiling{whole: whole, x: 2 + rand.Uint64N(prime-2), y: 2 + rand.Uint64N(prime-2)}
}

// Add refuses a box that lies outside the whole.
func (t *Tiling) Add(b Box) error {
	if b.From < t.whole.From || b.To > t.whole.To || b.To < b.From || b.Streams < 0 ||
		b.Stream < t.whole.Stream || b.Stream+b.Streams > t.whole.Stream+t.whole.Streams {
		return fmt.Errorf("box %+v lies outside %+v", b, t.whole)
	}
	t.samples += int64(b.Streams) * b.Len()
	t.sum = (t.sum + b.terms(t.x, t.y)) % prime
	return nil
}

// Check returns an error unless the boxes hold each sample exactly once.
func (t *Tiling) Check() error {
	if want := int64(t.whole.Streams) * t.whole.Len(); t.samples != want {
		return fmt.Errorf("the boxes hold %d samples, not %d", t.samples, want)
	}
	if t.sum != t.whole.terms(t.x, t.y) {
		return errors.New("the boxes overlap and leave a hole")
	}
	return nil
}

const prime = 1<<61 - 1

// terms sums y^s x^i over the box.
func (b Box) terms(x, y uint64) uint64 {
	inTime := series(x, b.From, b.To)
	if b.Stride != 0 {
		// Whole strides lie between the partial ones at each end.
		_, within := b.locate(b.From)
		first := min(b.To, b.From-within+b.Stride)
		strides := (b.To - first) / b.Stride
		inTime = times(series(x, first, first+b.Run), series(power(x, b.Stride), 0, strides))
		for _, end := range []Box{b.Clip(b.From, first), b.Clip(first+strides*b.Stride, b.To)} {
			for from, to := range end.Runs() {
				inTime = (inTime + series(x, from, to)) % prime
			}
		}
	}
	return times(inTime, series(y, int64(b.Stream), int64(b.Stream+b.Streams)))
}

// series sums x^i for i in [from, to), by doubling.
func series(x uint64, from, to int64) uint64 {
	sum, next, block := uint64(0), power(x, from), uint64(1)
	for n := to - from; n > 0; n >>= 1 {
		if n&1 == 1 {
			sum, next = (sum+times(next, block))%prime, times(next, x)
		}
		block, x = times(block, 1+x), times(x, x)
	}
	return sum
}

func power(x uint64, n int64) uint64 {
	result := uint64(1)
	for ; n > 0; n >>= 1 {
		if n&1 == 1 {
			result = times(result, x)
		}
		x = times(x, x)
	}
	return result
}

func times(a, b uint64) uint64 {
	hi, lo := bits.Mul64(a, b)
	return ((hi<<3 | lo>>61) + lo&prime) % prime
}
