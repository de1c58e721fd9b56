package recipe

import "math"

// wide is the number hi + lo, good to about 31 digits. The phase that aligns a
// channel can pass 1e11 turns, of which only the fraction matters.
//
// Every product here and in the rest of the package is wrapped in float64()
// before it is added. That forbids the compiler to fuse the two, so all
// machines make the same recipe.
type wide struct{ hi, lo float64 }

func exact(v float64) wide { return wide{hi: v} }

// twoSum returns a + b without rounding.
func twoSum(a, b float64) wide {
	sum := a + b
	fromB := sum - a
	return wide{sum, (a - (sum - fromB)) + (b - fromB)}
}

func (a wide) add(b wide) wide {
	sum := twoSum(a.hi, b.hi)
	return twoSum(sum.hi, sum.lo+a.lo+b.lo)
}

func (a wide) sub(b wide) wide { return a.add(wide{-b.hi, -b.lo}) }

func (a wide) mul(b wide) wide {
	product := float64(a.hi * b.hi)
	return twoSum(product, math.FMA(a.hi, b.hi, -product)+float64(a.hi*b.lo)+float64(a.lo*b.hi))
}

func (a wide) div(b wide) wide {
	quotient := a.hi / b.hi
	return twoSum(quotient, a.sub(b.mul(exact(quotient))).hi/b.hi)
}

// split returns the nearest whole number and what is left over.
func (a wide) split() (whole, fraction float64) {
	whole = math.Round(a.hi)
	fraction = a.hi - whole + a.lo
	carry := math.Round(fraction)
	return whole + carry, fraction - carry
}
