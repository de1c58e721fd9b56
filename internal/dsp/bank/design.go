package bank

import (
	"math"
	"sync"
	"unsafe"
)

// Design is the shape of a bank, whatever its number of sub-bands. Its times are in frames,
// and its frequencies in cycles a frame from a sub-band's centre.
//
// The window is a sinc under a Kaiser window. It is far from flat, which lets it be short,
// so whoever filters a series must divide by its Gain.
type Design struct {
	// There are parts sub-bands for every hop samples, and the window has taps samples for each sub-band.
	parts, hop, taps int
	halfOff          bool // the centres are half a sub-band from the band's edge
	cutoff, beta     float64
	fold             [2]func(dst, x, g, w unsafe.Pointer) // for complex samples and for real ones

	once  sync.Once
	gains *curve
}

var (
	// Voltages oversamples by 5/4, and can be joined. Series 0 is centred on the band's edge.
	Voltages = &Design{parts: 5, hop: 4, taps: 16, cutoff: 0.346, beta: 14.9, fold: [2]func(_, _, _, _ unsafe.Pointer){foldVoltages, foldVoltagesReal}}
	// Channels oversamples by 4/3, so that one series can hold a fine channel and its tapers.
	// The sub-bands tile the band. What aliases is 5e-7 of a channel.
	Channels = &Design{parts: 4, hop: 3, taps: 10, halfOff: true, cutoff: 0.225, beta: 14.5, fold: [2]func(_, _, _, _ unsafe.Pointer){foldChannels, foldChannelsReal}}
)

// Spacing returns the distance between neighbouring sub-bands.
func (d *Design) Spacing() float64 { return float64(d.hop) / float64(d.parts) }

// offset returns the centre of series 0, in sub-bands from the band's edge.
func (d *Design) offset() float64 {
	if d.halfOff {
		return 0.5
	}
	return 0
}

// window returns the window at a time from its middle.
func (d *Design) window(t float64) float64 {
	sinc := 2 * d.cutoff
	if t != 0 {
		sinc = math.Sin(2*math.Pi*d.cutoff*t) / (math.Pi * t)
	}
	return sinc * kaiser(d.beta, 2*t*d.Spacing()/float64(d.taps)) * math.Sqrt(2*math.Pi*d.beta) * math.Exp(-d.beta)
}

// kaiser is a Kaiser window less its pedestal, for |x| <= 1.
func kaiser(beta, x float64) (sum float64) {
	q := beta * beta * (1 - x*x) / 4
	for k, term := 1.0, q; term > 1e-11*sum; k++ {
		sum += term
		term *= q / ((k + 1) * (k + 1))
	}
	return sum
}

// Gain returns the gain of a split, and that of a join, for |f| <= 1/2. It is about 1 at the centre.
func (d *Design) Gain(f float64) float64 {
	d.once.Do(d.tabulateGains)
	return d.gains.at(2 * math.Abs(f))
}

func (d *Design) tabulateGains() {
	const points = 128
	d.gains = new(curve)
	dt := float64(d.taps) / d.Spacing() / 2 / points
	for j := range points {
		t := (float64(j) + 0.5) * dt
		// The cosines of equally spaced angles follow from a recurrence.
		weight, cos := 2*dt*d.window(t), math.Cos(math.Pi*t/curveSteps)
		now, next := weight*cos, weight
		for i := range d.gains {
			d.gains[i] += now
			now, next = next, 2*cos*next-now
		}
	}
}

// The sub-bands of Voltages share the band with their neighbours over a taper.
const (
	taper, taperBeta = 0.1, 18
	// Support is the highest frequency at which Share is not zero.
	Support = (0.8 + taper) / 2
	// Ringing is how many frames Weight rings for on each side.
	Ringing = 56
)

// Share returns the part of a frequency that a sub-band of Voltages carries. Neighbours' add up to 1.
func Share(f float64) float64 {
	switch x := (Support - math.Abs(f)) / taper; {
	case x <= 0:
		return 0
	case x < 1:
		return ramp().at(x)
	}
	return 1
}

// Weight returns what a series of Voltages must be filtered by for the join to undo the
// split: its Share, over the gain of both.
func Weight(f float64) float64 {
	gain := Voltages.Gain(f)
	return Share(f) / (gain * gain)
}

// ramp rises from 0 to 1. It is the integral of a Kaiser window, by Simpson's rule.
var ramp = sync.OnceValue(func() *curve {
	c := new(curve)
	bump := func(i float64) float64 { return kaiser(taperBeta, 2*i/curveSteps-1) }
	for i := range curveSteps {
		c[i+2] = c[i+1] + bump(float64(i)) + 4*bump(float64(i)+0.5) + bump(float64(i)+1)
	}
	total := c[curveSteps+1]
	for i := range c {
		c[i] /= total
	}
	c[curveSteps+2], c[curveSteps+3] = 1, 1
	return c
})

// A curve tabulates a smooth function on [0, 1]. Entry i is its value at (i-1)/curveSteps.
type curve [curveSteps + 4]float64

const curveSteps = 512

// at interpolates by a cubic.
func (c *curve) at(x float64) float64 {
	x *= curveSteps
	y := c[int(x):][:4]
	x -= float64(int(x))
	return y[1] + x*(y[2]-y[1]) + x*(x-1)*(1.0/6)*((2-x)*(y[0]-2*y[1]+y[2])+(1+x)*(y[1]-2*y[2]+y[3]))
}
