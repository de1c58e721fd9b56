//go:build go1.27 && goexperiment.simd && (amd64 || arm64)

package fft

import (
	"math"
	"simd"
	"unsafe"
)

const (
	sin60  = 0.8660254037844386
	cos72  = 0.30901699437494745
	sin72  = 0.9510565162951535
	cos144 = -0.8090169943749475
	sin144 = 0.5877852522924731
)

// Each radixN does one pass over the Vecs in the given bytes at base; see pass.
// Only the forward butterfly is written out. An inverse one is the same with
// outputs 1 to N-1 in reverse order.

func radix2(base unsafe.Pointer, bytes int, s *pass) {
	in := s.in
	for block := 0; block < bytes; block += 2 * in {
		for i := 0; i < in; i = (cx{}).next(i) {
			p, w := unsafe.Add(base, block+i), (*[1]twiddle)(unsafe.Add(s.twiddles, i>>vecShift*1*twiddleBytes))
			x0, x1 := load(p), load(unsafe.Add(p, in))
			if s.before {
				x1 = twiddled(x1.re, x1.im, &w[0])
			}
			y0, y1 := x0.both(x1)
			if s.after {
				y1 = twiddled(y1.re, y1.im, &w[0])
			}
			y0.store(p)
			p = unsafe.Add(p, s.first)
			y1.store(p)
		}
	}
}

func radix3(base unsafe.Pointer, bytes int, s *pass) {
	minusHalf, sin := simd.BroadcastFloat32s(-0.5), simd.BroadcastFloat32s(sin60)
	in, out := s.in, s.out
	for block := 0; block < bytes; block += 3 * in {
		for i := 0; i < in; i = (cx{}).next(i) {
			p, w := unsafe.Add(base, block+i), (*[2]twiddle)(unsafe.Add(s.twiddles, i>>vecShift*2*twiddleBytes))
			x0, x1 := load(p), load(unsafe.Add(p, in))
			x2 := load(unsafe.Add(p, 2*in))
			if s.before {
				x1 = twiddled(x1.re, x1.im, &w[0])
				x2 = twiddled(x2.re, x2.im, &w[1])
			}
			sum, difference := x1.both(x2)
			y0 := x0.add(sum)
			y1, y2 := sum.scaleAdd(minusHalf, x0).bothTurned(difference.scale(sin))
			if s.after {
				y1 = twiddled(y1.re, y1.im, &w[0])
				y2 = twiddled(y2.re, y2.im, &w[1])
			}
			y0.store(p)
			p = unsafe.Add(p, s.first)
			y1.store(p)
			y2.store(unsafe.Add(p, out))
		}
	}
}

func radix4(base unsafe.Pointer, bytes int, s *pass) {
	in, out := s.in, s.out
	for block := 0; block < bytes; block += 4 * in {
		for i := 0; i < in; i = (cx{}).next(i) {
			p, w := unsafe.Add(base, block+i), (*[3]twiddle)(unsafe.Add(s.twiddles, i>>vecShift*3*twiddleBytes))
			x0, x1 := load(p), load(unsafe.Add(p, in))
			x2, x3 := load(unsafe.Add(p, 2*in)), load(unsafe.Add(p, 3*in))
			if s.before {
				x1 = twiddled(x1.re, x1.im, &w[0])
				x2 = twiddled(x2.re, x2.im, &w[1])
				x3 = twiddled(x3.re, x3.im, &w[2])
			}
			a0, a1 := x0.both(x2)
			b0, b1 := x1.both(x3)
			y0, y2 := a0.both(b0)
			y1, y3 := a1.bothTurned(b1)
			if s.after {
				y1 = twiddled(y1.re, y1.im, &w[0])
				y2 = twiddled(y2.re, y2.im, &w[1])
				y3 = twiddled(y3.re, y3.im, &w[2])
			}
			y0.store(p)
			p = unsafe.Add(p, s.first)
			y1.store(p)
			y2.store(unsafe.Add(p, out))
			y3.store(unsafe.Add(p, 2*out))
		}
	}
}

func radix5(base unsafe.Pointer, bytes int, s *pass) {
	c1, c2 := simd.BroadcastFloat32s(cos72), simd.BroadcastFloat32s(cos144)
	s1, s2, minusS1 := simd.BroadcastFloat32s(sin72), simd.BroadcastFloat32s(sin144), simd.BroadcastFloat32s(-sin72)
	in, out := s.in, s.out
	for block := 0; block < bytes; block += 5 * in {
		for i := 0; i < in; i = (cx{}).next(i) {
			p, w := unsafe.Add(base, block+i), (*[4]twiddle)(unsafe.Add(s.twiddles, i>>vecShift*4*twiddleBytes))
			x0, x1 := load(p), load(unsafe.Add(p, in))
			x2, x3 := load(unsafe.Add(p, 2*in)), load(unsafe.Add(p, 3*in))
			x4 := load(unsafe.Add(p, 4*in))
			if s.before {
				x1 = twiddled(x1.re, x1.im, &w[0])
				x2 = twiddled(x2.re, x2.im, &w[1])
				x3 = twiddled(x3.re, x3.im, &w[2])
				x4 = twiddled(x4.re, x4.im, &w[3])
			}
			a1, b1 := x1.both(x4)
			a2, b2 := x2.both(x3)
			y0 := x0.add(a1.add(a2))
			y1, y4 := a1.scaleAdd(c1, a2.scaleAdd(c2, x0)).bothTurned(b1.scaleAdd(s1, b2.scale(s2)))
			y2, y3 := a1.scaleAdd(c2, a2.scaleAdd(c1, x0)).bothTurned(b1.scaleAdd(s2, b2.scale(minusS1)))
			if s.after {
				y1 = twiddled(y1.re, y1.im, &w[0])
				y2 = twiddled(y2.re, y2.im, &w[1])
				y3 = twiddled(y3.re, y3.im, &w[2])
				y4 = twiddled(y4.re, y4.im, &w[3])
			}
			y0.store(p)
			p = unsafe.Add(p, s.first)
			y1.store(p)
			y2.store(unsafe.Add(p, out))
			y3.store(unsafe.Add(p, 2*out))
			y4.store(unsafe.Add(p, 3*out))
		}
	}
}

func radix8(base unsafe.Pointer, bytes int, s *pass) {
	root, minusRoot := simd.BroadcastFloat32s(math.Sqrt2/2), simd.BroadcastFloat32s(-math.Sqrt2/2)
	in, out := s.in, s.out
	for block := 0; block < bytes; block += 8 * in {
		for i := 0; i < in; i = (cx{}).next(i) {
			p, w := unsafe.Add(base, block+i), (*[7]twiddle)(unsafe.Add(s.twiddles, i>>vecShift*7*twiddleBytes))
			x0, x1 := load(p), load(unsafe.Add(p, in))
			x2, x3 := load(unsafe.Add(p, 2*in)), load(unsafe.Add(p, 3*in))
			x4, x5 := load(unsafe.Add(p, 4*in)), load(unsafe.Add(p, 5*in))
			x6, x7 := load(unsafe.Add(p, 6*in)), load(unsafe.Add(p, 7*in))
			if s.before {
				x1 = twiddled(x1.re, x1.im, &w[0])
				x2 = twiddled(x2.re, x2.im, &w[1])
				x3 = twiddled(x3.re, x3.im, &w[2])
				x4 = twiddled(x4.re, x4.im, &w[3])
				x5 = twiddled(x5.re, x5.im, &w[4])
				x6 = twiddled(x6.re, x6.im, &w[5])
				x7 = twiddled(x7.re, x7.im, &w[6])
			}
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
			if s.after {
				y1 = twiddled(y1.re, y1.im, &w[0])
				y2 = twiddled(y2.re, y2.im, &w[1])
				y3 = twiddled(y3.re, y3.im, &w[2])
				y4 = twiddled(y4.re, y4.im, &w[3])
				y5 = twiddled(y5.re, y5.im, &w[4])
				y6 = twiddled(y6.re, y6.im, &w[5])
				y7 = twiddled(y7.re, y7.im, &w[6])
			}
			y0.store(p)
			p = unsafe.Add(p, s.first)
			y1.store(p)
			y2.store(unsafe.Add(p, out))
			y3.store(unsafe.Add(p, 2*out))
			y4.store(unsafe.Add(p, 3*out))
			y5.store(unsafe.Add(p, 4*out))
			y6.store(unsafe.Add(p, 5*out))
			y7.store(unsafe.Add(p, 6*out))
		}
	}
}
