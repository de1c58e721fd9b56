package fft

import (
	"fmt"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Taps is the number of a Decimator's outputs that each sample adds to.
const Taps = 8

// tapsAtOnce is how many a kernel takes. A filter that uses no more is twice as fast.
const tapsAtOnce = Taps / 2

// Decimator is a filter with real weights that gives one output for every
// factor samples.
type Decimator struct {
	factor  int
	weights [][Taps][Lanes]float32
	// All taps outside [firstTap, endTap) have weights of zero.
	firstTap, endTap int
}

// NewDecimator returns a filter in which sample q*factor + i, for i < factor,
// adds to output q + tap with weight(i, tap). factor is a multiple of Lanes.
func NewDecimator(factor int, weight func(i, tap int) float64) *Decimator {
	if factor < Lanes || factor%Lanes != 0 {
		panic(fmt.Sprintf("fft: cannot decimate by %d", factor))
	}
	d := &Decimator{factor, Aligned[[Taps][Lanes]float32](factor / Lanes), Taps - tapsAtOnce, 0}
	for i := range factor {
		for tap := range Taps {
			if w := float32(weight(i, tap)); w != 0 {
				d.weights[i/Lanes][tap][i%Lanes] = w
				d.firstTap, d.endTap = min(d.firstTap, tap), max(d.endTap, tap+1)
			}
		}
	}
	if d.endTap-d.firstTap > tapsAtOnce {
		d.firstTap = 0 // so that the second group ends at Taps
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
			kernel, from := filterTaps, unsafe.Pointer(panel)
			switch whole := lane == 0 && rows > 0; {
			case whole && c.Bits == 8 && c.Complex:
				n, kernel, from = rows*Lanes, filterTapsInt8, address(src[(at-skip)*size:])
			case whole:
				n = rows * Lanes
				Load(panel[:rows], src[(at-skip)*size:], c, Lanes, Lanes)
			default:
				rows, n = 1, min(Lanes-lane, stop-at)
				var padded [VecBytes]byte
				copy(padded[lane*size:], src[(at-skip)*size:][:n*size])
				Load(panel[:1], padded[:], c, Lanes, Lanes)
			}
			for tap := d.firstTap; tap < d.endTap; tap += tapsAtOnce {
				kernel(&ring, q, tap, from, d.weights[at%d.factor/Lanes:][:rows])
			}
			at += n
		}
		sums := &ring[q%Taps]
		dst[q], *sums = complex64(complex(addLanes(&sums.Re), addLanes(&sums.Im))), Vec{}
	}
}
