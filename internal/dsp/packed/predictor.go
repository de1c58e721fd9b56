package packed

import (
	"math"
	"math/cmplx"
)

const (
	// mostOrder is the most samples that one is predicted from, and so the most carriers that are taken out.
	mostOrder = 4
	// A coefficient is a fixed-point number. Four carriers can make one as large as 6.
	coefficientBits, fractionBits = 20, 16
)

// A predictor gives a complex sample from those before it. It works in integers, so that every machine decodes alike.
// The zero predictor predicts zero.
type predictor struct {
	order        int
	coefficients [2 * mostOrder]int32 // real and imaginary parts, the latest sample's first
}

// predict returns the prediction of the sample whose real part is x[i].
func (p *predictor) predict(x *[numbers]int32, i int) (re, im int32) {
	sumRe, sumIm := int64(1)<<(fractionBits-1), int64(1)<<(fractionBits-1)
	for k := 0; k < 2*p.order; k += 2 {
		a, b, c, d := int64(p.coefficients[k]), int64(p.coefficients[k+1]), int64(x[i-k-2]), int64(x[i-k-1])
		sumRe, sumIm = sumRe+a*c-b*d, sumIm+a*d+b*c
	}
	return int32(sumRe >> fractionBits), int32(sumIm >> fractionBits)
}

// residuals sets dst to x, less the predictions.
func (p *predictor) residuals(dst, x *[numbers]int32) {
	*dst = *x
	for i := 2 * p.order; p.order > 0 && i < numbers; i += 2 {
		re, im := p.predict(x, i)
		dst[i], dst[i+1] = x[i]-re, x[i+1]-im
	}
}

// restore undoes residuals, in place.
func (p *predictor) restore(x *[numbers]int32) {
	for i := 2 * p.order; p.order > 0 && i < numbers; i += 2 {
		re, im := p.predict(x, i)
		x[i], x[i+1] = x[i]+re, x[i+1]+im
	}
}

// fit returns the least-squares predictor of whichever half of a block is the more predictable. One pulse would
// spoil a fit to the whole, as would a carrier's start, or a jump in time where a row is stored in stripes.
func fit(x *[numbers]float32) predictor {
	first, firstLeft := fitHalf(x[:numbers/2])
	if second, secondLeft := fitHalf(x[numbers/2:]); secondLeft < firstLeft {
		return second
	}
	return first
}

// orderCost is the factor by which one more coefficient must lower the residuals' energy, to repay its bits.
const orderCost = 2.5

// fitHalf fits by the covariance method. It also returns the share of the energy that is left, times the cost of the order.
func fitHalf(x []float32) (p predictor, left float64) {
	// Rows and columns 0 to mostOrder-1 are the earlier samples, and the last is the one to predict.
	c := covariances(x)
	energy, cost := real(c[mostOrder][mostOrder]), 1.0
	left = 1
	// Each step of Gaussian elimination leaves that order's residual energy in the last corner.
	for k := 0; k < mostOrder && energy > 0 && real(c[k][k]) > 1e-13*energy; k++ {
		for i := k + 1; i <= mostOrder; i++ {
			factor := c[i][k] * complex(1/real(c[k][k]), 0)
			for j := k + 1; j <= mostOrder; j++ {
				c[i][j] -= factor * c[k][j]
			}
		}
		cost *= orderCost
		if share := cost * max(real(c[mostOrder][mostOrder])/energy, 1e-10); share < left { // coefficients are too coarse for less
			p.order, left = k+1, share
		}
	}
	var a [mostOrder]complex128
	for k := p.order - 1; k >= 0; k-- {
		sum := c[k][mostOrder]
		for j := k + 1; j < p.order; j++ {
			sum -= c[k][j] * a[j]
		}
		a[k] = sum * complex(1/real(c[k][k]), 0)
		p.coefficients[2*k], p.coefficients[2*k+1] = fixedPoint(real(a[k])), fixedPoint(imag(a[k]))
	}
	return p, left
}

func fixedPoint(x float64) int32 {
	const most = 1<<(coefficientBits-1) - 1
	return int32(math.RoundToEven(min(max(x*(1<<fractionBits), -most), most)))
}

// covariances returns the sums of conj(z[n-i]) z[n-j], for i and j in the order 1 to mostOrder and then 0.
func covariances(x []float32) (c [mostOrder + 1][mostOrder + 1]complex128) {
	var z [Block / 2]complex128
	for i := range z {
		z[i] = complex(float64(x[2*i]), float64(x[2*i+1]))
	}
	place := func(delay int) int { return (delay + mostOrder) % (mostOrder + 1) }
	for lag := range mostOrder + 1 {
		var sum complex128
		for n := mostOrder; n < len(z); n++ {
			sum += cmplx.Conj(z[n]) * z[n-lag]
		}
		// Along a diagonal, each sum gains a term at one end and loses one at the other.
		for i, j := 0, lag; j <= mostOrder; i, j = i+1, j+1 {
			if i > 0 {
				sum += cmplx.Conj(z[mostOrder-i])*z[mostOrder-j] - cmplx.Conj(z[len(z)-i])*z[len(z)-j]
			}
			c[place(i)][place(j)], c[place(j)][place(i)] = sum, cmplx.Conj(sum)
		}
	}
	return c
}

// mayBeCarriers is a cheap test of whether a block's noise could be too faint for plain steps. It is seldom true of noise.
func (f Form) mayBeCarriers(block []complex64, peak float32) bool {
	const margin = 4 // so few samples tell the noise only roughly
	faint := margin * leastSteps * float64(peak) / f.fullScale()
	return predictable(block, faint) && predictable(block[Block/2:], faint)
}

// predictable reports whether the first samples are those of mostOrder carriers or fewer, to within some amplitude.
// Their Hankel matrix is then singular, so Gaussian elimination comes to a column that has nothing larger.
func predictable(z []complex64, within float64) bool {
	const n = mostOrder + 1
	var h [n][n]complex128
	var rows [n]*[n]complex128
	for i := range h {
		rows[i] = &h[i]
		for j, v := range z[i:][:n] {
			h[i][j] = complex128(v)
		}
	}
	for k := range n {
		var most float64
		for i := k; i < n; i++ {
			if v := rows[i][k]; real(v)*real(v)+imag(v)*imag(v) > most {
				most, rows[k], rows[i] = real(v)*real(v)+imag(v)*imag(v), rows[i], rows[k]
			}
		}
		if most <= within*within {
			return true
		}
		pivot := rows[k]
		inverse := cmplx.Conj(pivot[k]) * complex(1/most, 0)
		for _, row := range rows[k+1:] {
			factor := row[k] * inverse
			for j := k + 1; j < n; j++ {
				row[j] -= factor * pivot[j]
			}
		}
	}
	return false
}
