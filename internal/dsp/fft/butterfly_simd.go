//go:build go1.27 && goexperiment.simd && arm64

package fft

import (
	"math"
	"simd"
	"unsafe"
)

// These are the kernels of a pass. Only the forward butterfly is written out. An inverse one is the same with
// outputs 1 to N-1 in reverse order. The three loops are over spans, a span's butterflies, and the vectors of a row.

//go:norace
//go:nocheckptr
func radix2Kernel(p unsafe.Pointer, bytes int, s *pass, twiddles unsafe.Pointer) {
	in, back := s.in, s.back
	for ; bytes > 0; bytes, p, twiddles = bytes-2*in, unsafe.Add(p, in), unsafe.Add(twiddles, s.eachSpan) {
		for w, end := twiddles, unsafe.Add(p, in); p != end; p, w = unsafe.Add(p, half), unsafe.Add(w, s.eachRow) {
			for end := unsafe.Add(p, half); p != end; p = unsafe.Add(p, vectorBytes(cx{}.re)) {
				x0, q := load(p), p
				x1, _ := loadNext(q, back)
				y0, y1 := x0.both(x1)
				y0.store(p)
				if s.plain {
					y1.put(unsafe.Add(p, -s.first))
					continue
				}
				putTimes(unsafe.Add(p, -s.first), y1.re, y1.im, &(*[1]complex64)(w)[0])
			}
		}
	}
}

//go:norace
//go:nocheckptr
func radix3Kernel(p unsafe.Pointer, bytes int, s *pass, twiddles unsafe.Pointer) {
	minusHalf, sin := simd.BroadcastFloat32s(-0.5), simd.BroadcastFloat32s(sin60)
	in, back := s.in, s.back
	for ; bytes > 0; bytes, p, twiddles = bytes-3*in, unsafe.Add(p, 2*in), unsafe.Add(twiddles, s.eachSpan) {
		for w, end := twiddles, unsafe.Add(p, in); p != end; p, w = unsafe.Add(p, half), unsafe.Add(w, s.eachRow) {
			for end := unsafe.Add(p, half); p != end; p = unsafe.Add(p, vectorBytes(cx{}.re)) {
				x0, q := load(p), p
				x1, q := loadNext(q, back)
				x2, _ := loadNext(q, back)
				sum, difference := x1.both(x2)
				y0 := x0.add(sum)
				y1, y2 := sum.scaleAdd(minusHalf, x0).bothTurned(difference.scale(sin))
				y0.store(p)
				if s.plain {
					q = y1.put(unsafe.Add(p, -s.first))
					y2.put(unsafe.Add(q, -s.out))
					continue
				}
				q = putTimes(unsafe.Add(p, -s.first), y1.re, y1.im, &(*[2]complex64)(w)[0])
				putTimes(unsafe.Add(q, -s.out), y2.re, y2.im, &(*[2]complex64)(w)[1])
			}
		}
	}
}

//go:norace
//go:nocheckptr
func radix4Kernel(p unsafe.Pointer, bytes int, s *pass, twiddles unsafe.Pointer) {
	in, back := s.in, s.back
	for ; bytes > 0; bytes, p, twiddles = bytes-4*in, unsafe.Add(p, 3*in), unsafe.Add(twiddles, s.eachSpan) {
		for w, end := twiddles, unsafe.Add(p, in); p != end; p, w = unsafe.Add(p, half), unsafe.Add(w, s.eachRow) {
			for end := unsafe.Add(p, half); p != end; p = unsafe.Add(p, vectorBytes(cx{}.re)) {
				x0, q := load(p), p
				x1, q := loadNext(q, back)
				x2, q := loadNext(q, back)
				x3, _ := loadNext(q, back)
				a0, a1 := x0.both(x2)
				b0, b1 := x1.both(x3)
				y0, y2 := a0.both(b0)
				y1, y3 := a1.bothTurned(b1)
				y0.store(p)
				if s.plain {
					q = y1.put(unsafe.Add(p, -s.first))
					q = y2.put(unsafe.Add(q, -s.out))
					y3.put(unsafe.Add(q, -s.out))
					continue
				}
				q = putTimes(unsafe.Add(p, -s.first), y1.re, y1.im, &(*[3]complex64)(w)[0])
				q = putTimes(unsafe.Add(q, -s.out), y2.re, y2.im, &(*[3]complex64)(w)[1])
				putTimes(unsafe.Add(q, -s.out), y3.re, y3.im, &(*[3]complex64)(w)[2])
			}
		}
	}
}

//go:norace
//go:nocheckptr
func radix5Kernel(p unsafe.Pointer, bytes int, s *pass, twiddles unsafe.Pointer) {
	c1, c2 := simd.BroadcastFloat32s(cos72), simd.BroadcastFloat32s(cos144)
	s1, s2, minusS1 := simd.BroadcastFloat32s(sin72), simd.BroadcastFloat32s(sin144), simd.BroadcastFloat32s(-sin72)
	in, back := s.in, s.back
	for ; bytes > 0; bytes, p, twiddles = bytes-5*in, unsafe.Add(p, 4*in), unsafe.Add(twiddles, s.eachSpan) {
		for w, end := twiddles, unsafe.Add(p, in); p != end; p, w = unsafe.Add(p, half), unsafe.Add(w, s.eachRow) {
			for end := unsafe.Add(p, half); p != end; p = unsafe.Add(p, vectorBytes(cx{}.re)) {
				x0, q := load(p), p
				x1, q := loadNext(q, back)
				x2, q := loadNext(q, back)
				x3, q := loadNext(q, back)
				x4, _ := loadNext(q, back)
				a1, b1 := x1.both(x4)
				a2, b2 := x2.both(x3)
				y0 := x0.add(a1.add(a2))
				y1, y4 := a1.scaleAdd(c1, a2.scaleAdd(c2, x0)).bothTurned(b1.scaleAdd(s1, b2.scale(s2)))
				y2, y3 := a1.scaleAdd(c2, a2.scaleAdd(c1, x0)).bothTurned(b1.scaleAdd(s2, b2.scale(minusS1)))
				y0.store(p)
				if s.plain {
					q = y1.put(unsafe.Add(p, -s.first))
					q = y2.put(unsafe.Add(q, -s.out))
					q = y3.put(unsafe.Add(q, -s.out))
					y4.put(unsafe.Add(q, -s.out))
					continue
				}
				q = putTimes(unsafe.Add(p, -s.first), y1.re, y1.im, &(*[4]complex64)(w)[0])
				q = putTimes(unsafe.Add(q, -s.out), y2.re, y2.im, &(*[4]complex64)(w)[1])
				q = putTimes(unsafe.Add(q, -s.out), y3.re, y3.im, &(*[4]complex64)(w)[2])
				putTimes(unsafe.Add(q, -s.out), y4.re, y4.im, &(*[4]complex64)(w)[3])
			}
		}
	}
}

//go:norace
//go:nocheckptr
func radix8Kernel(p unsafe.Pointer, bytes int, s *pass, twiddles unsafe.Pointer) {
	root, minusRoot := simd.BroadcastFloat32s(math.Sqrt2/2), simd.BroadcastFloat32s(-math.Sqrt2/2)
	in, back := s.in, s.back
	for ; bytes > 0; bytes, p, twiddles = bytes-8*in, unsafe.Add(p, 7*in), unsafe.Add(twiddles, s.eachSpan) {
		for w, end := twiddles, unsafe.Add(p, in); p != end; p, w = unsafe.Add(p, half), unsafe.Add(w, s.eachRow) {
			for end := unsafe.Add(p, half); p != end; p = unsafe.Add(p, vectorBytes(cx{}.re)) {
				x0, q := load(p), p
				x1, q := loadNext(q, back)
				x2, q := loadNext(q, back)
				x3, q := loadNext(q, back)
				x4, q := loadNext(q, back)
				x5, q := loadNext(q, back)
				x6, q := loadNext(q, back)
				x7, _ := loadNext(q, back)
				a0, b0 := x0.both(x4)
				a1, b1 := x1.both(x5)
				a2, b2 := x2.both(x6)
				a3, b3 := x3.both(x7)
				c0, c1 := a0.both(a2)
				d0, d1 := a1.both(a3)
				y0, y4 := c0.both(d0)
				y2, y6 := c1.bothTurned(d1)
				e0, e1 := b0.bothTurned(b2)
				sum, difference := b1.both(b3)
				f0, f1 := difference.bothTurned(sum)
				y1, y5 := f0.scaleAdd(root, e0), f0.scaleAdd(minusRoot, e0)
				y3, y7 := f1.scaleAdd(minusRoot, e1), f1.scaleAdd(root, e1)
				y0.store(p)
				if s.plain {
					q = y1.put(unsafe.Add(p, -s.first))
					q = y2.put(unsafe.Add(q, -s.out))
					q = y3.put(unsafe.Add(q, -s.out))
					q = y4.put(unsafe.Add(q, -s.out))
					q = y5.put(unsafe.Add(q, -s.out))
					q = y6.put(unsafe.Add(q, -s.out))
					y7.put(unsafe.Add(q, -s.out))
					continue
				}
				q = putTimes(unsafe.Add(p, -s.first), y1.re, y1.im, &(*[7]complex64)(w)[0])
				q = putTimes(unsafe.Add(q, -s.out), y2.re, y2.im, &(*[7]complex64)(w)[1])
				q = putTimes(unsafe.Add(q, -s.out), y3.re, y3.im, &(*[7]complex64)(w)[2])
				q = putTimes(unsafe.Add(q, -s.out), y4.re, y4.im, &(*[7]complex64)(w)[3])
				q = putTimes(unsafe.Add(q, -s.out), y5.re, y5.im, &(*[7]complex64)(w)[4])
				q = putTimes(unsafe.Add(q, -s.out), y6.re, y6.im, &(*[7]complex64)(w)[5])
				putTimes(unsafe.Add(q, -s.out), y7.re, y7.im, &(*[7]complex64)(w)[6])
			}
		}
	}
}
