package fft

import (
	"math"
	"math/bits"
)

// Turn is an angle in units of 2^-64 of a turn. Whole turns wrap away, so sums
// and multiples stay accurate where a float64 angle would lose its fraction.
type Turn uint64

// Ratio returns num/den turns, for den > 0. Its multiple by k is off by less than
// k/2^64 turns.
func Ratio(num, den int64) Turn {
	if num %= den; num < 0 {
		num += den
	}
	t, _ := bits.Div64(uint64(num), 0, uint64(den))
	return Turn(t)
}

// Times returns k times t.
func (t Turn) Times(k int64) Turn { return t * Turn(k) }

// Phasor returns exp(2 pi i t).
func (t Turn) Phasor() complex128 {
	sin, cos := math.Sincos(2 * math.Pi * t.turns())
	return complex(cos, sin)
}

// turns returns t as a number from -1/2 to 1/2.
func (t Turn) turns() float64 { return float64(int64(t)) / (1 << 64) }

// short rounds t to units of 2^-32 of a turn.
func (t Turn) short() uint32 { return uint32((t + 1<<31) >> 32) }

// phases holds a short Turn for each lane.
type phases [Lanes]uint32

// batch is the number of Vecs whose phases are worked out at a time.
const batch = 32

var laneNumbers = phases{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}

// ones is a panel to rotate when the phasors themselves are wanted.
var ones = func() (p [leafVecs]Vec) {
	for i := range leafVecs * Lanes {
		p[i/Lanes].Re[i%Lanes] = 1
	}
	return p
}()
