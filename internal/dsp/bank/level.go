package bank

import (
	"math"
	"sync"
	"unsafe"
)

// A level splits a transform into radix shorter ones, by decimation in frequency.
// No spectrum is ever put in order.
type level struct {
	radix, rows int // rows is the length of each shorter one, in a bank's rows or a convolver's Vecs
	twiddles    unsafe.Pointer
}

// newLevels splits a transform of some rows until each part has one row.
func newLevels(rows int) (levels []level) {
	for rows > 1 {
		radix := min(8, rows)
		switch {
		case rows%5 == 0:
			radix = 5
		case rows%3 == 0:
			radix = 3
		case rows == 16:
			radix = 4
		}
		rows /= radix
		levels = append(levels, level{radix: radix, rows: rows})
	}
	return levels
}

// firstBin returns the lowest bin of the part that the levels leave at a row.
func firstBin(levels []level, row int) int {
	if len(levels) == 0 {
		return 0
	}
	l := &levels[0]
	return row/l.rows + l.radix*firstBin(levels[1:], row%l.rows)
}

const coarseSteps = 1024

var coarsePhasors = sync.OnceValue(func() (p *[coarseSteps]complex128) {
	p = new([coarseSteps]complex128)
	for i := range p {
		sin, cos := math.Sincos(2 * math.Pi * float64(i) / coarseSteps)
		p[i] = complex(cos, sin)
	}
	return p
})

// Phasor returns exp(2 pi i turns), to within 5e-9, several times as fast as package math.
func Phasor(turns float64) complex128 {
	const round = 3 << 51 // adding it leaves the nearest integer in the low bits
	whole := turns*coarseSteps + round
	x := (turns*coarseSteps - (whole - round)) * (2 * math.Pi / coarseSteps)
	return coarsePhasors()[math.Float64bits(whole)%coarseSteps] * complex(1-x*x/2, x)
}

func address[T any](s []T) unsafe.Pointer { return unsafe.Pointer(unsafe.SliceData(s)) }

// front returns s[:n]. Unlike that expression, it panics if s is shorter, whatever its capacity.
func front[T any](s []T, n int) []T { return s[:n:len(s)] }
