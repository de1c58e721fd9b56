package fft

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/signal"
)

// sumRun is the most terms added in float32 before going on in float64. It keeps
// a sum's error near 2e-7 of the root of the sum of its squared terms.
const sumRun = 128

// Dot returns the sum of each column of p, with row i weighted by w[i].
func Dot(p []Vec, w []complex64) (sums [Lanes]complex128) {
	var part Vec
	for at := 0; at < len(p); at += sumRun {
		dot(&part, p[at:min(at+sumRun, len(p))], w[at:])
		for l := range sums {
			sums[l] += complex128(part.At(l))
		}
	}
	return sums
}

// Energy returns the sum of the squared magnitudes in p.
func Energy(p []Vec) (sum float64) {
	var part Vec
	for run := range slices.Chunk(p, sumRun) {
		squares(&part, run)
		var energy float64
		for l := range Lanes {
			energy += float64(part.Re[l]) + float64(part.Im[l])
		}
		if energy < 1e-24 || energy > 1e36 { // squares may have left the range of float32
			energy = wideSquares(unsafe.Slice(&run[0].Re[0], 2*Lanes*len(run)))
		}
		sum += energy
	}
	return sum
}

// wave holds exp(2 pi i step n) as a factor for each row and one for each lane.
type wave struct {
	step  Turn
	rows  []complex64
	lanes [Lanes]complex128
}

func newWave(step Turn, rows int, rowStart func(row int) int) wave {
	w := wave{step: step, rows: make([]complex64, rows)}
	for i := range w.rows {
		w.rows[i] = complex64(step.Times(int64(rowStart(i))).Phasor())
	}
	for l := range w.lanes {
		w.lanes[l] = step.Times(int64(l)).Phasor()
	}
	return w
}

// sum weighs a panel whose first number has index first.
func (w *wave) sum(p []Vec, first int) (sum complex128) {
	for l, column := range Dot(p, w.rows) {
		sum += column * w.lanes[l]
	}
	return sum * w.step.Times(int64(first)).Phasor()
}

// Probe weighs bin k of a Row's spectrum by exp(2 pi i step k).
type Probe struct{ wave }

// NewProbe returns a Probe for this row's pieces.
func (r *Row) NewProbe(step Turn) *Probe {
	apart := r.Len() / len(r.pieceOrder)
	return &Probe{newWave(step, len(r.pieceOrder), func(i int) int { return apart * int(r.pieceOrder[i]) })}
}

// Sum returns the piece's part of the weighted sum of its spectrum.
func (p Piece) Sum(probe *Probe) complex128 { return probe.sum(p.Data, p.first) }

// Tone weighs sample n by exp(2 pi i step n).
type Tone struct{ wave }

// NewTone returns a Tone.
func NewTone(step Turn) *Tone {
	return &Tone{newWave(step, sumRun, func(i int) int { return i * Lanes })}
}

// Sum returns the weighted sum of contiguous samples in a plain coding.
func (t *Tone) Sum(src []byte, c signal.Coding) complex128 {
	var sum [1]complex128
	Sums(sum[:], []*Tone{t}, src, c)
	return sum[0]
}

// Sums adds each tone's Sum to dst in one pass over the samples, and returns
// their energy.
func Sums(dst []complex128, tones []*Tone, src []byte, c signal.Coding) (energy float64) {
	size := int(c.Bytes(1))
	panel := panels.Get().(*[leafVecs]Vec)
	defer panels.Put(panel)
	for at, n := 0, len(src)/size; at < n; {
		rows, width := min(sumRun, (n-at)/Lanes), Lanes
		if rows == 0 {
			rows, width = 1, n-at
		}
		Load(panel[:rows], src[at*size:], c, Lanes, width)
		for i, t := range tones {
			dst[i] += t.sum(panel[:rows], at)
		}
		energy += Energy(panel[:rows])
		at += rows * width
	}
	return energy
}

// panels lends working space that fits the level-1 cache.
var panels = sync.Pool{New: func() any { return new([leafVecs]Vec) }}
