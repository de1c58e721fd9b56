package view

import (
	"math"
	"math/cmplx"

	"gonum.org/v1/gonum/dsp/fourier"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/zap"
)

// precise narrows a block in float64, where float32's rounding of a carrier would show.
// It transforms every so many samples at a time and adds those up, so that its memory goes by the band and not by the channel.
type precise struct {
	*recipe.Narrowing
	plan, inverse *fourier.CmplxFFT
	part          []complex128
	bins, phases  []complex128 // of the band, and how far each turns in a stored sample
}

// partLength returns the shortest transform that divides a block's, and is as long as the band's.
func partLength(n *recipe.Narrowing) int64 {
	length := n.Out
	for n.In%length != 0 {
		length++
	}
	return length
}

// preciseBytes returns what a precise holds.
func preciseBytes(v *recipe.View) int64 {
	if !v.Stored.Coding.Wide() {
		return 0
	}
	return zap.PreciseBytes*(partLength(v.Narrowing)+v.Narrowing.Out) + 16*v.Narrowing.Out
}

func newPrecise(n *recipe.Narrowing) *precise {
	length := partLength(n)
	p := &precise{
		Narrowing: n, plan: fourier.NewCmplxFFT(int(length)), inverse: fourier.NewCmplxFFT(int(n.Out)),
		part: make([]complex128, length), bins: make([]complex128, n.Out), phases: make([]complex128, n.Out),
	}
	for i := range n.Out {
		p.phases[i] = cmplx.Rect(1, -2*math.Pi*float64(n.Centre+i-n.Out/2)/float64(n.In))
	}
	return p
}

// narrow fills dst with the narrow samples of a block's floats.
func (p *precise) narrow(dst []complex64, raw []byte, coding signal.Coding, window []bin, mixer complex128) {
	n, length := p.Narrowing, int64(len(p.part))
	stride, lowest := n.In/length, n.In+n.Centre-n.Out/2
	clear(p.bins)
	for first := stride - 1; first >= 0; first-- { // by Horner's rule
		for i := range length {
			if at := first + i*stride; coding.Complex {
				p.part[i] = complex128(signal.As[complex64](raw)[at])
			} else {
				p.part[i] = complex(float64(signal.As[float32](raw)[at]), 0)
			}
		}
		p.plan.Coefficients(p.part, p.part)
		for i := range n.Out {
			p.bins[i] = p.bins[i]*p.phases[i] + p.part[(lowest+i)%length]
		}
	}
	for i, b := range window {
		p.part[(int64(i)+n.Out/2)%n.Out] = p.bins[i] * complex(b.gain, 0) * mixer
	}
	for i, v := range p.inverse.Sequence(p.bins, p.part[:n.Out]) {
		dst[i] = complex64(v)
	}
}
