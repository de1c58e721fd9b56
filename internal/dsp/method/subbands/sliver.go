package subbands

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// The sliver is the part of the band within 1/(4 factor) cycles a sample of its
// edge. The edge series, with one sample in every factor, holds twice that width.
// In this file, frequencies are distances from the edge in cycles for each sample
// of that series, so the sliver ends at 1/4.

// taperRinging is how long edgeTaper rings, in samples of the edge series. Its
// transform falls as exp(-(pi t / 32)^2) / (pi t), which is 3e-8 by then.
const taperRinging = 36

// edgeTaper is the share of the response that the edge series carries. It falls
// from 1 at the edge to 0 at 1/4, to within 1e-8.
func edgeTaper(f float64) float64 { return math.Erfc((math.Abs(f)-1.0/8)*32) / 2 }

// The sliver is filtered out, and put back, with a Kaiser-Bessel window fft.Taps samples
// of the series long. That is not flat, but its gain is known and is divided out in the
// edge stage. What matters is that its main lobe ends at 3/4, the nearest
// frequency that folds into the sliver: aliases are then under 1e-7.
const (
	beta = math.Pi * fft.Taps * 3 / 4
	// early is how far a decimated run starts before the run does.
	early = fft.Taps/2 - 1
)

// kaiser returns the window's weight at t samples of the series from its centre.
func kaiser(t float64) float64 {
	quarterSquare := beta * beta / 4 * (1 - 4*t*t/(fft.Taps*fft.Taps))
	sum, term := 1.0, 1.0
	for k := 1.0; term > 1e-12*sum; k++ { // the Bessel function I0
		term *= quarterSquare / (k * k)
		sum += term
	}
	return sum / kaiserArea
}

// kaiserGain is the transform of kaiser, for |f| < 3/4.
func kaiserGain(f float64) float64 {
	x := math.Sqrt(beta*beta - math.Pi*math.Pi*fft.Taps*fft.Taps*f*f)
	return fft.Taps * math.Sinh(x) / x / kaiserArea
}

var kaiserArea = fft.Taps * math.Sinh(beta) / beta

// spline is the cubic B-spline, which is the window of the first of two steps. The sliver is then within 1/64
// of a cycle a sample, where aliases are (1/63)^4 at most, so it does as well as kaiser with half the taps.
func spline(t float64) float64 {
	outer, inner := max(0, 2-math.Abs(t)), max(0, 1-math.Abs(t))
	return (outer*outer*outer - 4*inner*inner*inner) / 6
}

// splineGain is the transform of spline.
func splineGain(f float64) float64 {
	if f == 0 {
		return 1
	}
	sinc := math.Sin(math.Pi*f) / (math.Pi * f)
	return sinc * sinc * sinc * sinc
}

// window returns that of one of the decimations.
func (c *cut) window(step int) func(t float64) float64 {
	if step == 0 && len(c.decimations()) > 1 {
		return spline
	}
	return kaiser
}

// digestFactor is the most by which the vector kernels thin samples. Their series then takes 0.05% of 8-bit
// samples' bytes, and a node remembers it as a digest, from which a job of any greater factor makes its own.
const digestFactor = 512 * fft.Lanes

// digested returns the cut whose edge series is this one's digests.
func (c *cut) digested() *cut { return &cut{job: c.job, factor: min(c.factor, digestFactor)} }

// decimations returns the factors by which samples are thinned in turn. The digest
// is made in two steps, so that the window for the first stays in the level-1 cache.
func (c *cut) decimations() []int64 {
	switch {
	case c.factor < digestFactor:
		return []int64{c.factor}
	case c.factor == digestFactor:
		return []int64{digestFactor / fft.Lanes, fft.Lanes}
	}
	return []int64{digestFactor / fft.Lanes, fft.Lanes, c.factor / digestFactor}
}

// sliverGain returns the gain of those steps together.
func (c *cut) sliverGain(f float64) float64 {
	switch {
	case c.factor < digestFactor:
		return kaiserGain(f)
	case c.factor == digestFactor:
		return kaiserGain(f) * splineGain(f/fft.Lanes)
	}
	return kaiserGain(f) * c.digested().sliverGain(f*digestFactor/float64(c.factor))
}

// decimated returns the samples of the edge series to which some recorded samples add.
// None is before -sliverLead.
func (c *cut) decimated(from, to int64) (first, n int64) {
	from, to = from/c.recorded, fft.CeilDiv(to, c.recorded)
	for _, factor := range c.decimations() {
		from, to = floorTo(from, factor)/factor-early, ceilTo(to, factor)/factor+fft.Taps-1-early
	}
	return from, to - from
}

const sliverLead = 2 * early

// witnesses is the number of random frequencies at which samples and their series
// can be compared. Damage to the series shows at nearly every frequency. Rounding
// can pass the tolerance only at the few where a strong tone gathers it, because
// its total is bounded. So the check passes if any witness agrees, and almost
// always the first does.
const witnesses = 4

// sliver filters the edge of the band out of complex samples, where it is at half their rate.
//
// The band of real samples has two edges, at zero and at half their rate. Taken in pairs, as the
// parts of complex samples, they have both at zero, and the edge stage tells them apart.
type sliver struct {
	*cut      // as it is digested
	pairs     signal.Coding
	filters   []*fft.Decimator
	witnesses [witnesses]witness
	rest      interpolator // the weights from a digest to the edge series; nil if those are the same
}

// witness is a frequency in the sliver.
type witness struct {
	tone *fft.Tone // for the samples
	step fft.Turn  // from one of those to the next
	gain float64
}

func (c *cut) newSliver() *sliver {
	s := &sliver{cut: c.digested(), pairs: signal.Coding{Bits: c.coding.Bits, Complex: true}}
	if c.factor > digestFactor {
		s.rest = newInterpolator(c.factor / digestFactor)
	}
	c = s.cut
	edge := 2 - c.recorded // in half cycles a sample
	for step, factor := range c.decimations() {
		window := c.window(step)
		s.filters = append(s.filters, fft.NewDecimator(int(factor), func(i, tap int) float64 {
			weight := window(float64(i)/float64(factor) + early - float64(tap))
			if edge == 1 && step == 0 && i%2 == 1 { // alternating signs move it to zero frequency
				return -weight
			}
			return weight
		}))
	}
	for w := range witnesses {
		const parts = 1 << 30
		f := proof.Rand(c.Seed, decimateStage, w).Int64N(parts/4) - parts/8
		step := fft.Ratio(edge, 2) - fft.Ratio(f, parts*c.factor)
		s.witnesses[w] = witness{fft.NewTone(step), step, c.sliverGain(float64(f) / parts)}
	}
	return s
}

// decimate returns what the samples from time at on add to the series, and where.
// Filters are linear, so runs need no halo: their series overlap and are added.
func (s *sliver) decimate(work []complex64, src []byte, at int64) (first int64, series []complex64, _ error) {
	from, coding, first := src, s.pairs, at
	for step, factor := range s.decimations() {
		skip := first - floorTo(first, factor)
		n := fft.CeilDiv(skip+int64(len(from))/coding.Bytes(1), factor) + fft.Taps - 1
		series, work = work[:n], work[n:]
		s.filters[step].Decimate(series, from, coding, int(skip))
		from, coding, first = signal.As[byte](series), signal.Complex64, (first-skip)/factor-early
	}
	gathering := s.gathering(int64(len(src)) / s.pairs.Bytes(1))
	for _, w := range s.witnesses {
		samples, energy := w.tone.Sum(src, s.pairs)
		if err := proof.Finite(energy); err != nil {
			return 0, nil, err
		}
		var sum complex128
		var inSliver float64 // the series' energy, to which its own rounding is in proportion
		weight, turn := w.step.Times(first*s.factor-at).Phasor()/complex(w.gain, 0), w.step.Times(s.factor).Phasor()
		for _, x := range series {
			sum += complex128(x) * weight
			weight *= turn
			inSliver += float64(real(x))*float64(real(x)) + float64(imag(x))*float64(imag(x))
		}
		if proof.Agree(samples, sum, math.Sqrt(energy)*gathering+math.Sqrt(inSliver)) {
			return first, series, nil
		}
	}
	return 0, nil, proof.Failed("samples and their edge series disagree")
}

// accumulate adds the series of the samples from time at on to sums, which begins with the series' sample first.
// It takes them in steps that end at multiples of one, so the sums don't depend on how whole steps are dealt among calls.
func (s *sliver) accumulate(sums []complex64, first int64, work []complex64, src []byte, at, step int64) error {
	for len(src) > 0 {
		n := min(int64(len(src)), s.pairs.Bytes(step-at%step))
		from, series, err := s.decimate(work, src[:n], at)
		if err != nil {
			return err
		}
		addTo(sums[from-first:], series)
		src, at = src[n:], at+step-at%step
	}
	return nil
}

// finish adds a digest's series, which begins with its sample at, to sums of the edge series, which begin with its sample first.
func (s *sliver) finish(sums []complex64, first int64, digest []complex64, at int64) {
	if s.rest == nil {
		addTo(sums[at-first:], digest)
		return
	}
	factor := int64(len(s.rest))
	for i, x := range digest {
		whole := floorTo(at+int64(i), factor)
		to := sums[whole/factor-early-first:][:fft.Taps]
		for tap, weight := range &s.rest[at+int64(i)-whole] {
			to[tap] += complex(weight*real(x), weight*imag(x))
		}
	}
}

// gathering returns how much further than those of noise the two sums over some samples may differ. An offset or a carrier rounds
// alike from one sample to the next, so its errors add up over all the samples that one of the series is made from, at every witness.
// That makes the check no weaker than a result needs: the series carries only one part in factor of the band.
func (c *cut) gathering(samples int64) float64 {
	const share = 1.0 / 16 // of proof.Tolerance, by which one sample's term can be out
	return max(1, share*math.Sqrt(float64(min(samples, fft.Taps*c.factor))))
}

func addTo(sums, terms []complex64) {
	for i, x := range terms {
		sums[i] += x
	}
}
