package fft

import (
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Taps is the number of a Decimator's outputs that each sample adds to.
const Taps = 8

// Decimator is a filter with real weights that gives one output for every
// factor samples.
type Decimator struct {
	factor  int
	weights [][Taps][Lanes]float32
}

// NewDecimator returns a filter in which sample q*factor + i, for i < factor,
// adds to output q + tap with weight(i, tap). factor is a multiple of Lanes.
func NewDecimator(factor int, weight func(i, tap int) float64) *Decimator {
	if factor < Lanes || factor%Lanes != 0 {
		panic(fmt.Sprintf("fft: cannot decimate by %d", factor))
	}
	d := &Decimator{factor, make([][Taps][Lanes]float32, factor/Lanes)}
	for i := range factor {
		for tap := range Taps {
			d.weights[i/Lanes][tap][i%Lanes] = float32(weight(i, tap))
		}
	}
	return d
}

// Decimate filters samples in a plain coding, which follow skip < factor zeros. dst
// has one output for each factor samples or part of that, and Taps-1 more.
func (d *Decimator) Decimate(dst []complex64, src []byte, c signal.Coding, skip int) {
	size := int(c.Bytes(1))
	end := skip + len(src)/size
	panel := panels.Get().(*[leafVecs]Vec)
	defer panels.Put(panel)
	var ring [Taps]Vec // output q gathers in ring[q%Taps], lane by lane
	for q := range front(dst, CeilDiv(end, d.factor)+Taps-1) {
		for at, stop := max(skip, q*d.factor), min(end, (q+1)*d.factor); at < stop; {
			lane := at % Lanes
			rows, n := min(sumRun/2, (stop-at)/Lanes), 0
			if lane == 0 && rows > 0 {
				n = rows * Lanes
				Load(panel[:rows], src[(at-skip)*size:], c, Lanes, Lanes)
			} else {
				rows, n = 1, min(Lanes-lane, stop-at)
				var padded [VecBytes]byte
				copy(padded[lane*size:], src[(at-skip)*size:][:n*size])
				Load(panel[:1], padded[:], c, Lanes, Lanes)
			}
			filterTaps(&ring, q, panel[:rows], d.weights[at%d.factor/Lanes:])
			at += n
		}
		var sum complex128
		for l := range Lanes {
			sum += complex128(ring[q%Taps].At(l))
		}
		dst[q], ring[q%Taps] = complex64(sum), Vec{}
	}
}
