package proof

import (
	"math"
	"math/rand/v2"

	"gonum.org/v1/gonum/dsp/fourier"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// A split and a join are linear. So a randomly weighted sum of what one makes equals a sum of
// what it was given, whose weights the adjoint makes once for the whole job. Every number on
// both sides has a weight, and every batch has the same ones.

// balance is the state of such a check.
type balance struct {
	difference float64 // between the two sides
	energy     float64 // of both, in the units of the sums
	batches    int
}

// settle compares the two sides, and starts afresh. If the signal repeats from batch to
// batch then so do its rounding errors, and the scale allows for their adding up.
func (b *balance) settle(what string) error {
	defer func() { *b = balance{} }()
	if !Agree(complex(b.difference, 0), 0, math.Sqrt(b.energy*float64(b.batches))) {
		return Failed("%s disagree", what)
	}
	return nil
}

// weightOf returns a number from 1/2 to 1 in size, of either sign.
func weightOf(bits uint32) float64 {
	return float64(int32(bits))/(1<<32) + math.Copysign(0.5, float64(int32(bits)))
}

func randomWeight(random *rand.Rand) complex128 {
	bits := random.Uint64()
	return complex(weightOf(uint32(bits)), weightOf(uint32(bits>>32)))
}

// Weights returns n random weights from 1/2 to 1 in size, aligned for kernels.
func Weights(random *rand.Rand, n int) []float32 {
	weights := fft.Aligned[float32](n)
	for i := range weights {
		weights[i] = float32(weightOf(random.Uint32()))
	}
	return weights
}

func floats(vecs []fft.Vec) []float32 { return signal.As[float32](fft.Bytes(vecs)) }

// Split checks the batches of a bank.Splitter. Each goroutine needs its own copy.
type Split struct {
	// Frames has a weight for each frame of a batch. A series' weights are those times a factor of its own.
	Frames  []fft.Vec
	factors []float32
	coding  signal.Coding
	step    float64
	samples []float32 // a weight for each value that a batch reads
	balance
}

// NewSplit returns the check for a bank, and samples in a plain coding.
func NewSplit(b *bank.Bank, c signal.Coding, seed uint64) Split {
	random, byFrame := Rand(seed, b.Bands), [bank.Batch]complex128{}
	s := Split{Frames: fft.Aligned[fft.Vec](bank.BatchVecs), factors: Weights(random, b.Bands), coding: c, step: float64(b.Step)}
	for t := range byFrame {
		w := complex64(randomWeight(random))
		s.Frames[t/fft.Lanes].Set(t%fft.Lanes, w)
		byFrame[t] = complex128(w)
	}
	s.samples = sampleWeights(b, c, s.factors, &byFrame)
	if !c.Complex && b.Design == bank.Voltages { // the imaginary parts of series 0 are the real series at the top of the band
		for n := range 2*b.Len() - 1 {
			tap := float32(1-n%2*2) * b.Window(float64(n)/2)
			for t, w := range byFrame {
				s.samples[2*t*b.Step+n] += float32(imag(w)) * s.factors[0] * tap
			}
		}
	}
	return s
}

// sampleWeights returns a weight for each value that a batch of a split reads. Their sum equals that of the
// series, each number weighted by the product of a weight for its series and one for its frame.
// They come from the bank's definition, in float64, and not from its kernels.
func sampleWeights(b *bank.Bank, c signal.Coding, bySeries []float32, byFrame *[bank.Batch]complex128) []float32 {
	each := 2 / int(c.Values()) // recorded samples for each complex one
	period, lowest := each*b.Bands, b.Centre(0)
	if !c.Complex { // their band starts at 0, and they are twice as frequent
		lowest = (lowest + 0.5) / 2
	}
	tones := make([]complex128, period)
	for i, factor := range bySeries {
		tones[i] = complex(float64(factor), 0)
	}
	tones = fourier.NewCmplxFFT(period).Sequence(nil, tones)
	taps, sums := make([]complex128, each*(b.Len()-1)+1), make([]complex128, each*b.Reach())
	for n := range taps {
		taps[n] = tones[n%period] * bank.Phasor(lowest*float64(n)) * complex(float64(b.Window(float64(n)/float64(each))), 0)
	}
	for t, w := range byFrame {
		at := sums[t*each*b.Step:][:len(taps)]
		for n, tap := range taps {
			at[n] += w * tap
		}
	}
	weights := fft.Aligned[float32](fft.CeilDiv(2*b.Reach(), 64) * 64) // as fft.Inner needs
	for n, sum := range sums {
		if weights[n*2/each] = float32(real(sum)); c.Complex {
			weights[2*n+1] = float32(imag(sum))
		}
	}
	return weights
}

// Samples enters what one batch was made from.
func (s *Split) Samples(src []byte) {
	sum, energy := fft.Inner(s.samples, src, s.coding)
	s.difference, s.energy, s.batches = s.difference+sum, s.energy+energy/s.step, s.batches+1
}

// Series enters the same batches of one series.
func (s *Split) Series(series int, frames []fft.Vec) {
	sum, _ := fft.Inner(floats(s.Frames), fft.Bytes(frames), signal.Float32)
	s.difference -= sum * float64(s.factors[series])
}

// Packed is Series for a few packed batches.
func (s *Split) Packed(series int, packed []byte) {
	s.difference -= fft.InnerPacked(s.Frames, packed) * float64(s.factors[series])
}

// Sums enters one batch of every series, as the inner products of its values with those of Frames.
func (s *Split) Sums(bySeries []float32) {
	sum, _ := fft.Inner(s.factors, signal.As[byte](bySeries), signal.Float32)
	s.difference -= sum
}

// Settle returns errs.Corrupt unless the series that have been entered since the last call
// are those of the samples, or errs.Invalid if those are not Finite.
func (s *Split) Settle() error {
	if err := Finite(s.energy); err != nil {
		return err
	}
	return s.settle("samples and their sub-bands")
}

// Join checks a run of a bank.Joiner's batches. Each goroutine needs its own copy.
type Join struct {
	step    float64
	samples []float32 // a weight for each value of a batch
	// A batch of weights for each series: for the batch of history, for the last, and for those between.
	first, last, middle []fft.Vec
	balance
}

// NewJoin returns the check for a bank of Voltages. Its weights come from a split.
func NewJoin(b *bank.Bank, seed uint64) Join {
	n, random := bank.Batch*b.Step, Rand(seed, b.Step)
	padded := fft.Aligned[complex64](2*n + b.Len())
	for i := range n {
		padded[n+i] = complex64(randomWeight(random))
	}
	splitter := b.NewSplitter(signal.Complex64, fft.Aligned[byte](b.SplitterBytes()))
	split := func(from int) []fft.Vec {
		all, series := fft.Aligned[fft.Vec](b.Bands*bank.BatchVecs), make([][]fft.Vec, b.Bands)
		for i := range series {
			series[i] = all[i*bank.BatchVecs:]
		}
		splitter.Split(series, 0, signal.As[byte](padded[from:]))
		return all
	}
	j := Join{step: float64(b.Step), samples: signal.As[float32](padded[n:][:n]), first: split(0), last: split(n)}
	j.middle = fft.AlignedCopy(j.first)
	for i, w := range floats(j.last) {
		floats(j.middle)[i] += w
	}
	return j
}

// Series enters one series, or a term of it: the batch of history, and each batch after that.
func (j *Join) Series(series int, frames []fft.Vec) {
	const n = bank.BatchVecs
	enter := func(weights, frames []fft.Vec) {
		sum, energy := fft.Inner(floats(weights[series*n:][:n]), fft.Bytes(frames), signal.Float32)
		j.difference, j.energy = j.difference+j.step*sum, j.energy+j.step*energy
	}
	enter(j.first, frames[:n])
	enter(j.middle, frames[n:len(frames)-n])
	enter(j.last, frames[len(frames)-n:])
}

// Samples enters one batch that was made.
func (j *Join) Samples(samples []complex64) {
	sum, _ := fft.Inner(j.samples, signal.As[byte](samples), signal.Float32)
	j.difference, j.batches = j.difference-sum, j.batches+1
}

// Settle returns errs.Corrupt unless the samples that have been entered since the last call are the join of the series.
func (j *Join) Settle() error { return j.settle("sub-bands and their sum") }
