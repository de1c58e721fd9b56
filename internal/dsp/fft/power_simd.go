//go:build go1.27 && goexperiment.simd && arm64

package fft

import (
	"simd"
	"unsafe"
)

func (x cx) power() simd.Float32s { return x.re.MulAdd(x.re, x.im.Mul(x.im)) }

// productsKernel equals, in each lane of each row,
//
//	p, q = complex(|p|^2, |q|^2), conj(p)*q   // with cross terms
//	p = complex(|p|^2 + |q|^2, |q|^2)         // without
//
//go:norace
//go:nocheckptr
func productsKernel(p, q []Vec, cross bool) {
	var x cx
	for i := 0; i < len(p)*VecBytes; i = x.next(i) {
		atP, atQ := unsafe.Add(address(p), i), unsafe.Add(address(q), i)
		x = load(atP)
		y := load(atQ)
		pp, qq := x.power(), y.power()
		if cross {
			cx{x.re.MulAdd(y.re, x.im.Mul(y.im)), x.re.Mul(y.im).Sub(x.im.Mul(y.re))}.store(atQ)
		} else {
			pp = pp.Add(qq)
		}
		cx{pp, qq}.store(atP)
	}
}

// addRowsKernel equals: for each row of p, sum += row, from zero.
//
//go:norace
//go:nocheckptr
func addRowsKernel(sum *Vec, p []Vec) {
	for l := 0; l < half; l += vectorBytes(cx{}.re) {
		var total cx
		for i := range p {
			total = total.add(load(unsafe.Add(unsafe.Pointer(&p[i]), l)))
		}
		total.store(unsafe.Add(unsafe.Pointer(sum), l))
	}
}
