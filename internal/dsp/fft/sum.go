package fft

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// sumRun is the most terms added in float32 before going on in float64. It keeps
// a sum's error near 2e-7 of the root of the sum of its squared terms.
const sumRun = 128

// Dot returns the sum of each column of p, with row i weighted by w[i], and the
// Energy of p.
func Dot(p []Vec, w []complex64) (sums [Lanes]complex128, energy float64) {
	var part Vec
	var powers [Lanes]float32
	w = front(w, len(p))
	for at := 0; at < len(p); at += sumRun {
		run := p[at:min(at+sumRun, len(p))]
		dot(&part, &powers, run, w[at:])
		for l := range sums {
			sums[l] += complex128(part.At(l))
		}
		energy += totalPower(addLanes(&powers), numbers(run))
	}
	return sums, energy
}

// Energy returns the sum of the squared magnitudes in p.
func Energy(p []Vec) (sum float64) {
	var powers [Lanes]float32
	for run := range slices.Chunk(p, sumRun) {
		squares(&powers, run)
		sum += totalPower(addLanes(&powers), numbers(run))
	}
	return sum
}

// AddEnergies adds to each of sums the squares of the next n real values of src, whose coding is plain.
// n is a multiple of 64, and at most 2,048.
func AddEnergies(sums []float64, src []byte, c signal.Coding, n int) {
	var parts [batch][4]float32
	size := n * c.Bits / 8
	for some := range slices.Chunk(sums, batch) {
		run, values := front(src, len(some)*size), []float32(nil) // the squares of int8s stay in range
		if c.Bits == 8 {
			runSquaresInt8(parts[:len(some)], address(run), n)
		} else {
			runSquaresFloat32(parts[:len(some)], address(run), n)
		}
		for i := range some {
			if c.Bits != 8 {
				values = signal.As[float32](run[i*size:][:size])
			}
			some[i] += totalPower(float64(parts[i][0]), values)
		}
		src = src[len(run):]
	}
}

// AddPowers adds the squared magnitude of each number of p to the real part of its sum, and the square of that to the imaginary part.
func AddPowers(sums, p []Vec) { addPowers(sums, front(p, len(sums))) }

func numbers(p []Vec) []float32 { return unsafe.Slice(&p[0].Re[0], 2*Lanes*len(p)) }

// Inner returns the sum of x[i] * w[i%len(w)] over the real values x of some samples in a plain
// coding, and the sum of their squares. The length of w is a multiple of 64.
func Inner(w []float32, src []byte, c signal.Coding) (sum, energy float64) {
	const unit = 64
	size, shift := c.Bits/8, c.Bits/16
	if !c.IsPlain() || len(w) == 0 || len(w)%unit != 0 {
		panic("fft: an inner product needs plain samples, and a multiple of 64 weights")
	}
	var parts [2][4]float32
	for at := 0; len(src) >= size; {
		most := min(len(src)>>shift&-unit, 4*sumRun*Width())
		n, periods := min(most, len(w)-at), 1
		if n == len(w) {
			periods = most / n
		}
		run := src[:n*periods*size]
		if n == 0 {
			n, run = unit, make([]byte, unit*size)
			copy(run, src)
		}
		if size > 1 {
			innerFloat32(&parts, address(w[at:]), address(run), n, periods)
		} else {
			innerInt8(&parts, address(w[at:]), address(run), n, periods)
		}
		sum += float64(parts[0][0])
		var values []float32 // the squares of int8s stay in range
		if size > 1 {
			values = signal.As[float32](run)
		}
		energy += totalPower(float64(parts[1][0]), values)
		if src, at = src[min(len(run), len(src)):], at+n; at == len(w) {
			at = 0
		}
	}
	return sum, energy
}

// totalPower returns the sum of the squares of some values, given a kernel's sum of them.
func totalPower(sum float64, values []float32) float64 {
	if sum < 1e-24 || sum > 1e36 { // squares may have left the range of float32
		return wideSquares(values)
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
func (w *wave) sum(p []Vec, first int) (sum complex128, energy float64) {
	columns, energy := Dot(p, w.rows)
	for l := range columns {
		sum += columns[l] * w.lanes[l]
	}
	return sum * w.step.Times(int64(first)).Phasor(), energy
}

// Probe weighs bin k of a Row's spectrum by exp(2 pi i step k).
type Probe struct{ wave }

// NewProbe returns a Probe for this row's pieces.
func (r *Row) NewProbe(step Turn) *Probe {
	apart := r.Len() / len(r.pieceOrder)
	return &Probe{newWave(step, len(r.pieceOrder), func(i int) int { return apart * int(r.pieceOrder[i]) })}
}

// Sum returns the piece's part of the weighted sum of its spectrum, and its energy.
func (p Piece) Sum(probe *Probe) (sum complex128, energy float64) { return probe.sum(p.Data, p.first) }

// toneRun is how many real values a Tone has weights for.
const toneRun = 2048

// Tone weighs sample n by exp(2 pi i step n).
type Tone struct {
	step Turn
	// For real samples and for complex ones, these give the weights of a run's values in the sum's two parts.
	weights [2]func() [2][]float32
}

// NewTone returns a Tone.
func NewTone(step Turn) *Tone {
	t := &Tone{step: step}
	for i := range t.weights {
		t.weights[i] = sync.OnceValue(func() [2][]float32 { return t.tabulate(i + 1) })
	}
	return t
}

// tabulate returns the weights for samples of so many values.
func (t *Tone) tabulate(values int) [2][]float32 {
	re, im := Aligned[float32](toneRun), Aligned[float32](toneRun)
	for i, w, turn := 0, complex128(1), t.step.Phasor(); i < toneRun; i, w = i+values, w*turn {
		re[i], im[i] = float32(real(w)), float32(imag(w))
		if values == 2 {
			re[i+1], im[i+1] = -im[i], re[i]
		}
	}
	return [2][]float32{re, im}
}

// Sum returns the weighted sum of contiguous samples in a plain coding, and their energy.
func (t *Tone) Sum(src []byte, c signal.Coding) (sum complex128, energy float64) {
	weights, factor, turn := t.weights[c.Values()-1](), complex128(1), t.step.Times(toneRun/c.Values()).Phasor()
	for run := range slices.Chunk(src, toneRun*c.Bits/8) {
		re, power := Inner(weights[0], run, c)
		im, _ := Inner(weights[1], run, c)
		sum, energy, factor = sum+factor*complex(re, im), energy+power, factor*turn
	}
	return sum, energy
}

// panels lends working space that fits the level-1 cache.
var panels = sync.Pool{New: func() any { return new([leafVecs]Vec) }}

// addLanes adds up some parts in float64. It adds pairs, so that few additions wait for others.
func addLanes(p *[Lanes]float32) float64 {
	four := func(i int) float64 { return (float64(p[i]) + float64(p[i+1])) + (float64(p[i+2]) + float64(p[i+3])) }
	return (four(0) + four(4)) + (four(8) + four(12))
}
