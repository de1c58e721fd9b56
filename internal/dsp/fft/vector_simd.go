//go:build go1.27 && goexperiment.simd && arm64

package fft

import (
	"simd"
	"unsafe"
)

// cx is a vector of complex numbers: some lanes of a Vec.
type cx struct{ re, im simd.Float32s }

// vectorBytes returns the size of v. Taking a vector makes it a constant in the
// compiler's copy of each kernel for each width.
func vectorBytes(v simd.Float32s) int { return v.Len() * 4 }

// next returns the offset in a panel of the cx after the one at i.
func (x cx) next(i int) int {
	i += vectorBytes(x.re)
	return i + i&half
}

func load(p unsafe.Pointer) cx {
	return cx{*(*simd.Float32s)(p), *(*simd.Float32s)(unsafe.Add(p, half))}
}

func (x cx) store(p unsafe.Pointer) {
	*(*simd.Float32s)(p), *(*simd.Float32s)(unsafe.Add(p, half)) = x.re, x.im
}

func (x cx) add(y cx) cx { return cx{x.re.Add(y.re), x.im.Add(y.im)} }

func (x cx) addTo(p unsafe.Pointer) { x.add(load(p)).store(p) }

// both returns x + y and x - y.
func (x cx) both(y cx) (sum, difference cx) {
	return cx{x.re.Add(y.re), x.im.Add(y.im)}, cx{x.re.Sub(y.re), x.im.Sub(y.im)}
}

// bothTurned returns x - iy and x + iy.
func (x cx) bothTurned(y cx) (minus, plus cx) {
	return cx{x.re.Add(y.im), x.im.Sub(y.re)}, cx{x.re.Sub(y.im), x.im.Add(y.re)}
}

// scale returns x*k.
func (x cx) scale(k simd.Float32s) cx { return cx{x.re.Mul(k), x.im.Mul(k)} }

// scaleAdd returns x*k + y.
func (x cx) scaleAdd(k simd.Float32s, y cx) cx {
	return cx{x.re.MulAdd(k, y.re), x.im.MulAdd(k, y.im)}
}

// times returns x * (re + i im).
func (x cx) times(re, im simd.Float32s) cx {
	return cx{x.re.Mul(re).Sub(x.im.Mul(im)), x.re.MulAdd(im, x.im.Mul(re))}
}

// put stores x, and returns p.
func (x cx) put(p unsafe.Pointer) unsafe.Pointer {
	*(*simd.Float32s)(p), *(*simd.Float32s)(unsafe.Add(p, half)) = x.re, x.im
	return p
}

// putTimes stores (re + i im) * w, and returns p. It takes vectors rather than a cx
// because the compiler then inlines three times as much.
func putTimes(p unsafe.Pointer, re, im simd.Float32s, w *complex64) unsafe.Pointer {
	c, s := simd.BroadcastFloat32s(real(*w)), simd.BroadcastFloat32s(imag(*w))
	*(*simd.Float32s)(p), *(*simd.Float32s)(unsafe.Add(p, half)) = re.Mul(c).Sub(im.Mul(s)), re.MulAdd(s, im.Mul(c))
	return p
}

// loadNext steps p back by some bytes, and loads from there. Kernels step by
// subtracting, because the compiler spends three instructions on a sum of addresses.
func loadNext(p unsafe.Pointer, back int) (cx, unsafe.Pointer) {
	p = unsafe.Add(p, -back)
	return cx{*(*simd.Float32s)(p), *(*simd.Float32s)(unsafe.Add(p, half))}, p
}

func floatsAt(p unsafe.Pointer, offset int) *simd.Float32s {
	return (*simd.Float32s)(unsafe.Add(p, offset))
}

func wordsAt(p unsafe.Pointer, offset int) *simd.Uint32s {
	return (*simd.Uint32s)(unsafe.Add(p, offset))
}
