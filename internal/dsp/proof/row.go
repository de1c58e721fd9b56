package proof

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// Row is an fft.Row that checks each transform in three ways. The spectrum must
// sum to the sample at one random time, which sees damage in a narrow band. The
// samples must sum to one random bin, which sees damage in a short time. And the
// two must have the same energy, which sees a wild number in between.
//
// Its methods return errs.Invalid if the numbers are not Finite, and
// errs.Corrupt if a check fails. What visit does to a piece is not checked.
type Row struct {
	*fft.Row
	time, bin int
	vec, lane int // of the bin
	probe     *fft.Probe
	tone      *fft.Tone
	// These are the tone again, for complex64 samples, which need no unpacking.
	inBlock fft.Weights
	byBlock []complex64

	unchecked bool
}

// Unchecked returns a Row that gives the same bytes and checks nothing, for a caller that has another way to check them.
func (r *Row) Unchecked() *Row {
	same := *r
	same.unchecked = true
	return &same
}

// NewRow plans checked transforms of length n. Goroutines may share the plan.
func NewRow(n int, seed uint64) *Row {
	random := Rand(seed, n)
	r := &Row{Row: fft.NewRow(n), time: random.IntN(n), bin: random.IntN(n)}
	r.vec, r.lane = r.Locate(r.bin)
	r.probe = r.NewProbe(fft.Ratio(int64(r.time), int64(n)))
	step := fft.Ratio(-int64(r.bin), int64(n))
	r.tone = fft.NewTone(step)
	for i := range fft.Block {
		r.inBlock.Set(i, step.Times(int64(i)).Phasor())
	}
	for i := 0; i < n; i += fft.Block {
		r.byBlock = append(r.byBlock, complex64(step.Times(int64(i)).Phasor()))
	}
	return r
}

// Forward is fft.Row.Forward.
func (r *Row) Forward(spec []fft.Vec, src []byte, c signal.Coding, visit func(fft.Piece)) error {
	var before view
	samples := r.samples(src, c, 1)
	r.Row.Forward(spec, src, c, func(piece fft.Piece) {
		r.add(&before, piece)
		if visit != nil {
			visit(piece)
		}
	})
	return r.compare(samples, before)
}

// Inverse is fft.Row.Inverse.
func (r *Row) Inverse(dst []complex64, spec []fft.Vec, visit func(fft.Piece)) error {
	return r.back(r.Row.Inverse, dst, spec, visit)
}

// Build is fft.Row.Build.
func (r *Row) Build(dst []complex64, spec []fft.Vec, fill func(fft.Piece)) error {
	return r.back(r.Row.Build, dst, spec, fill)
}

func (r *Row) back(inverse func([]complex64, []fft.Vec, func(fft.Piece)), dst []complex64, spec []fft.Vec, visit func(fft.Piece)) error {
	var after view
	inverse(dst, spec, func(piece fft.Piece) {
		if visit != nil {
			visit(piece)
		}
		r.add(&after, piece)
	})
	return r.compare(r.output(dst), after)
}

// Filter is fft.Row.Filter.
func (r *Row) Filter(dst []complex64, src []byte, c signal.Coding, spec []fft.Vec, visit func(fft.Piece)) error {
	var before, after view
	samples := r.samples(src, c, 1)
	r.Row.Filter(dst, src, c, spec, func(piece fft.Piece) {
		r.add(&before, piece)
		visit(piece)
		r.add(&after, piece)
	})
	if err := r.compare(samples, before); err != nil {
		return err
	}
	return r.compare(r.output(dst), after)
}

// view is what can be seen of a row both from its samples x and from its
// spectrum X: n x[time], X[bin], and the energy of X.
type view struct {
	sample, bin complex128
	energy      float64
}

func (r *Row) add(v *view, piece fft.Piece) {
	if r.unchecked {
		return
	}
	sum, energy := piece.Sum(r.probe)
	v.sample, v.energy = v.sample+sum, v.energy+energy
	if i := r.vec - piece.At; 0 <= i && i < len(piece.Data) {
		v.bin = complex128(piece.Data[i].At(r.lane))
	}
}

// samples views the row that is gain times src.
func (r *Row) samples(src []byte, c signal.Coding, gain float64) view {
	if r.unchecked {
		return view{}
	}
	var x [2]float32
	var bin complex128
	n := float64(r.Len())
	c.Decode(x[:c.Values()], src, int64(r.time)*c.Values())
	var energy float64
	if src = src[:c.Bytes(int64(r.Len()))]; c.Complex && c.Bits == 32 {
		bin, energy = r.inBlock.Sum(signal.As[complex64](src), r.byBlock)
	} else {
		bin, energy = r.tone.Sum(src, c)
	}
	return view{complex(float64(x[0])*gain*n, float64(x[1])*gain*n), bin * complex(gain, 0), energy * gain * gain * n}
}

// output views the result of an inverse transform, which is not scaled.
func (r *Row) output(dst []complex64) view {
	return r.samples(signal.As[byte](dst), signal.Complex64, 1/float64(r.Len()))
}

func (r *Row) compare(samples, spectrum view) error {
	if Finite(samples.energy) != nil && Finite(spectrum.energy) != nil {
		return Finite(samples.energy)
	}
	// Sums of squares get more room, because their rounding errors never cancel.
	norm := math.Sqrt(samples.energy)
	if !Agree(samples.sample, spectrum.sample, norm*math.Sqrt(float64(r.Len()))) ||
		!Agree(samples.bin, spectrum.bin, norm) ||
		!Agree(complex(norm, 0), complex(math.Sqrt(spectrum.energy), 0), 4*norm) {
		return Failed("a row and its spectrum disagree")
	}
	return nil
}
