package generate

import (
	"math"
	"math/cmplx"
	"sync"

	"gonum.org/v1/gonum/dsp/fourier"
)

// A pulse gets its width from an envelope, which multiplies its swept tone and is a random function of
// the tone's frequency. The pulse's profile is then the envelope's power spectrum. An envelope is real,
// so each pulse is symmetric about its arrival, and adds no jitter to it.
const (
	envelopeBits = 16
	// envelopeSmoothing is the deviation, in entries, of the Gaussian that smooths the envelope.
	envelopeSmoothing = 32
	// widePeak is the power of a wide pulse at its peak, over the noise's. It is low so that the
	// noise is nearly the same on the pulse as off it, as the errors of arrival times assume.
	widePeak = 0.25
	// leastSweep is how many widths a pulse must take to cross a channel, or the envelope would alias.
	leastSweep = 20
)

// envelope repeats, and has a mean square of 1. Each pulse takes a stretch of it.
var envelope = sync.OnceValue(func() *[1 << envelopeBits]float32 {
	var table [1 << envelopeBits]float32
	harmonics, power := make([]complex128, len(table)/2+1), 0.0
	for h := 1; h < len(harmonics); h++ {
		x := 2 * math.Pi * envelopeSmoothing * float64(h) / float64(len(table))
		size := math.Exp(-x * x / 2)
		harmonics[h] = cmplx.Rect(size, 2*math.Pi*math.Ldexp(float64(random(uint64(h)*stateStep)), -64))
		power += 2 * size * size
	}
	for i, v := range fourier.NewFFT(len(table)).Sequence(nil, harmonics) {
		table[i] = float32(v / math.Sqrt(power))
	}
	return &table
})

// setWidth makes the pulses Gaussian, with a deviation of some seconds.
func (s *sweep) setWidth(seconds, rate, brightness float64) {
	s.entriesPerMHz = envelopeSmoothing * 2 * math.Sqrt2 * math.Pi * seconds * 1e6
	energy := brightness * widePeak * 2 * sigma * sigma * math.Sqrt(2*math.Pi) * seconds * rate
	s.wideAmplitude = float32(math.Sqrt(energy/(s.end-s.start)) * (1 << amplitudeBits))
}

// envelopeAt returns the place in the envelope at a time, and its step to the next sample, at 2^64 to the whole table.
func (s *sweep) envelopeAt(at float64) (place, step uint64) {
	x := at - s.origin
	tables := math.Sqrt(s.law/x) * s.entriesPerMHz / (1 << envelopeBits)
	return fixed(tables), fixed(-tables / (2 * x))
}
