package proof

import (
	"math"
	"math/cmplx"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// Filter is a bank.Convolver with one shape, which checks each block as a Row and a Product
// do. The first frame and the energy of each end must be what the spectrum says. And one
// random bin must have been multiplied by what scalar float64 arithmetic gives.
type Filter struct {
	*bank.Convolver
	shape *bank.Shape

	frequency, gain float64 // of the bin
	byVec           []complex64
	byLane          [fft.Lanes]complex128
}

// NewFilter takes the arguments of NewShape. The gain must not be zero everywhere. Goroutines may share the result.
func NewFilter(c *bank.Convolver, centre float64, gain func(f float64) float64, seed uint64) *Filter {
	f, n, bin := &Filter{Convolver: c, shape: c.NewShape(centre, gain)}, c.Len(), 0
	for random := Rand(seed, n); f.gain < 0.01; f.gain = gain(f.frequency) {
		bin = random.IntN(n)
		f.frequency = math.Remainder(float64(bin)/float64(n)-centre, 1)
	}
	weight := func(frame int) complex128 { return bank.Phasor(-float64(bin*frame%n) / float64(n)) }
	for i := range c.Vecs() {
		f.byVec = append(f.byVec, complex64(weight(i*fft.Lanes)))
	}
	for lane := range f.byLane {
		f.byLane[lane] = weight(lane)
	}
	return f
}

// Dechirp is bank.Convolver.Dechirp, with the filter's shape. It returns errs.Corrupt if a check fails.
func (f *Filter) Dechirp(dst, src, work []fft.Vec, p bank.Phase) error {
	before := f.view(src)
	sums := f.Convolver.Dechirp(dst, src, work, f.shape, p)
	return f.compare(before, f.view(dst), sums, p)
}

// DechirpUnchecked gives the same bytes as Dechirp, for a caller that has another way to check them.
func (f *Filter) DechirpUnchecked(dst, src, work []fft.Vec, p bank.Phase) {
	f.Convolver.Dechirp(dst, src, work, f.shape, p)
}

func (f *Filter) compare(before, after view, sums bank.Sums, p bank.Phase) error {
	x := f.frequency
	factor := complex(f.gain, 0) * bank.Phasor(p.Constant+p.Slope*x+p.Curve*x*x/(1+p.Skew*x))
	largest := math.Sqrt(float64(f.Len())) * (math.Sqrt(after.energy) + cmplx.Abs(factor)*math.Sqrt(before.energy))
	if !Agree(after.bin, factor*before.bin, largest) || !before.matches(sums.SrcFirst, sums.SrcEnergy) || !after.matches(sums.DstFirst, sums.DstEnergy) {
		return Failed("a sub-band was filtered wrongly")
	}
	return nil
}

func (f *Filter) view(block []fft.Vec) view {
	lanes, energy := fft.Dot(block[:f.Vecs()], f.byVec)
	v := view{sample: complex128(block[0].At(0)), energy: energy}
	for lane, sum := range lanes {
		v.bin += sum * f.byLane[lane]
	}
	return v
}

// matches reports whether a block's view is what its spectrum says.
func (v view) matches(first complex128, energy float64) bool {
	// The spectrum's squares are float32s, which say nothing outside this range.
	const least, most = 1e-20, 1e24
	norm := math.Sqrt(v.energy)
	return Agree(v.sample, first, norm) && (v.energy < least || v.energy > most || Agree(complex(norm, 0), complex(math.Sqrt(energy), 0), 4*norm))
}
