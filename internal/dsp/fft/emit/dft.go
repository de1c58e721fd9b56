package emit

import "math"

// DFT returns the forward transform of x, in natural order. The length is 2^a, 3*2^a or 5*2^a.
func (e *Emitter) DFT(x []Cx) []Cx {
	n := len(x)
	y := make([]Cx, n)
	switch {
	case n == 1:
		return x
	case n == 3:
		sum, difference := e.Add(x[1], x[2]), e.Sub(x[1], x[2])
		y[0] = e.Add(x[0], sum)
		y[1], y[2] = e.Turned(e.MulAdd(sum, e.Splat(-0.5), x[0]), e.Scale(difference, e.Splat(math.Sqrt(0.75))))
	case n == 5:
		s1, c1 := math.Sincos(2 * math.Pi / 5)
		s2, c2 := math.Sincos(4 * math.Pi / 5)
		a1, b1, a2, b2 := e.Add(x[1], x[4]), e.Sub(x[1], x[4]), e.Add(x[2], x[3]), e.Sub(x[2], x[3])
		sum, difference := e.Add(a1, a2), e.Sub(a1, a2)
		y[0] = e.Add(x[0], sum)
		middle := e.MulAdd(sum, e.Splat(-0.25), x[0])
		near, far := e.MulAdd(difference, e.Splat((c1-c2)/2), middle), e.MulAdd(difference, e.Splat((c2-c1)/2), middle)
		y[1], y[4] = e.Turned(near, e.MulAdd(b1, e.Splat(s1), e.Scale(b2, e.Splat(s2))))
		y[2], y[3] = e.Turned(far, e.MulAdd(b1, e.Splat(s2), e.Scale(b2, e.Splat(-s1))))
	case n&(n-1) == 0:
		e.byHalves(y, x)
	default:
		e.byPrimeFactors(y, x)
	}
	return y
}

// InverseDFT returns the inverse transform of x, not scaled.
func (e *Emitter) InverseDFT(x []Cx) []Cx { return swapAll(e.DFT(swapAll(x))) }

func swapAll(x []Cx) []Cx {
	y := make([]Cx, len(x))
	for i := range x {
		y[i] = x[i].Swapped()
	}
	return y
}

// byHalves is a step of decimation in time.
func (e *Emitter) byHalves(y, x []Cx) {
	n := len(x)
	var even, odd []Cx
	for i := 0; i < n; i += 2 {
		even, odd = append(even, x[i]), append(odd, x[i+1])
	}
	even, odd = e.DFT(even), e.DFT(odd)
	for k, b := range odd {
		a, root := even[k], math.Sqrt2/2
		switch {
		case b == Cx{}:
			y[k], y[k+n/2] = a, a
		case 4*k == n:
			y[k], y[k+n/2] = e.Turned(a, b)
		case 8*k == n:
			t := Cx{e.Op("Add", b.Re, b.Im), e.Op("Sub", b.Im, b.Re)}
			y[k], y[k+n/2] = e.MulAdd(t, e.Splat(root), a), e.MulAdd(t, e.Splat(-root), a)
		case 8*k == 3*n:
			t := Cx{e.Op("Sub", b.Re, b.Im), e.Op("Add", b.Im, b.Re)}
			y[k], y[k+n/2] = e.MulAdd(t, e.Splat(-root), a), e.MulAdd(t, e.Splat(root), a)
		default:
			t := e.Rotate(b, -float64(k)/float64(n))
			y[k], y[k+n/2] = e.Add(a, t), e.Sub(a, t)
		}
	}
}

// byPrimeFactors splits a length into a power of two and an odd number, which needs no twiddles.
func (e *Emitter) byPrimeFactors(y, x []Cx) {
	n := len(x)
	even := n & -n
	odd := n / even
	columns := make([][]Cx, odd)
	for i := range even {
		var row []Cx
		for j := range odd {
			row = append(row, x[(i*odd+j*even)%n])
		}
		for j, v := range e.DFT(row) {
			columns[j] = append(columns[j], v)
		}
	}
	for j, column := range columns {
		bins := e.DFT(column)
		for k := j; k < n; k += odd {
			y[k] = bins[k%even]
		}
	}
}
