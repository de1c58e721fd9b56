package reference

import (
	"context"
	"math"
	"math/big"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const precision = 160 // bits

func number(v float64) *big.Float    { return new(big.Float).SetPrec(precision).SetFloat64(v) }
func add(a, b *big.Float) *big.Float { return new(big.Float).Add(a, b) }
func sub(a, b *big.Float) *big.Float { return new(big.Float).Sub(a, b) }
func mul(a, b *big.Float) *big.Float { return new(big.Float).Mul(a, b) }
func quo(a, b *big.Float) *big.Float { return new(big.Float).Quo(a, b) }

func rounded(a *big.Float) float64 {
	v, _ := a.Float64()
	return v
}

func fraction(a *big.Float) float64 {
	whole, _ := a.Int(nil)
	return rounded(sub(a, new(big.Float).SetInt(whole)))
}

// dispersion is the filter of one channel, worked out from the textbook form
//
//	turns(f) = -s 1e6 K DM f (1/fr - 1/f)^2
//
// less the same for any DM already removed. Multiplied out, that is
// linear*f + constant + inverse/f.
type dispersion struct {
	length                    int64
	centre, spacing           *big.Float // MHz, of bin 0 and between bins
	linear, constant, inverse *big.Float
}

// newDispersion returns a result's filter on the bins of a transform of some length,
// for one of the channels that are made from an input channel.
func newDispersion(r *recipe.Recipe, result, channel, fine int, length int64) *dispersion {
	in := r.Input
	sideband, samples := math.Copysign(1, in.BWMHz), length
	if r.Halved() {
		samples *= 2
	}
	centre := func(i, count int) *big.Float {
		return add(number(in.FreqMHz), quo(mul(number(float64(i)+0.5-float64(count)/2), number(in.BWMHz)), number(float64(count))))
	}
	d := &dispersion{
		length:  length,
		centre:  centre(channel, in.NChan),
		spacing: quo(number(sideband*in.Rate), mul(number(1e6), number(float64(samples)))),
		linear:  number(0), constant: number(0), inverse: number(0),
	}
	made := r.Results[result].Meta
	own := centre(channel*made.NChan/in.NChan+fine, made.NChan)
	d.include(*made.Dedispersed, own, -sideband)
	if in.Dedispersed != nil {
		d.include(*in.Dedispersed, d.centre, sideband)
	}
	return d
}

// include adds a dedispersion, which is to a reference frequency unless it has its own.
func (d *dispersion) include(removed signal.Dedispersion, reference *big.Float, sign float64) {
	scale := quo(mul(number(sign*1e12), number(removed.DM)), number(241)) // K is 1e6/241 exactly
	if removed.ReferenceMHz != 0 {
		reference = number(removed.ReferenceMHz)
	}
	over := quo(scale, reference)
	d.linear = add(d.linear, quo(over, reference))
	d.constant = sub(d.constant, add(over, over))
	d.inverse = add(d.inverse, scale)
}

// lag returns how many samples late a frequency, in cycles a sample, arrives.
func (d *dispersion) lag(u float64) float64 {
	band := mul(d.spacing, number(float64(d.length)))
	f := add(d.centre, mul(number(u), band))
	return rounded(mul(sub(d.linear, quo(d.inverse, mul(f, f))), band))
}

// read is the filter as a source of bins in natural order. It works out the
// phase and its slope in full precision at one bin, and goes on from there in
// float64 for as long as what they leave out is small.
func (d *dispersion) read(_ context.Context, from int64, dst []complex128) error {
	const mostBins, mostTurns = 4096, 1e4
	for len(dst) > 0 {
		k, end := from, (d.length+1)/2
		if k >= end {
			k, end = k-d.length, 0
		}
		f := add(d.centre, mul(number(float64(k)), d.spacing))
		over := quo(d.inverse, f)
		phase := fraction(add(add(mul(d.linear, f), d.constant), over))
		slope := fraction(mul(sub(d.linear, quo(over, f)), d.spacing))
		size, step := rounded(over), rounded(quo(d.spacing, f))

		n := int64(0)
		for ; n < min(end-k, mostBins, int64(len(dst))); n++ {
			e := float64(n) * step
			rest := size * e * e / (1 + e) // 1/(1+e) = 1 - e + e^2/(1+e)
			if math.Abs(rest) > mostTurns {
				break
			}
			dst[n] = phasor(phase + float64(n)*slope + rest)
		}
		dst, from = dst[n:], from+n
	}
	return nil
}
