//go:build go1.27 && goexperiment.simd && arm64

package fft

import (
	"simd"
	"unsafe"
)

// multiplyKernel sets dst[i] = x[i] * h[i].
//
//go:norace
//go:nocheckptr
func multiplyKernel(dst, x, h []Vec) {
	d, a, b := address(dst), address(x[:len(dst)]), address(h[:len(dst)])
	for i := 0; i < len(dst)*VecBytes; i = (cx{}).next(i) {
		w := load(unsafe.Add(b, i))
		load(unsafe.Add(a, i)).times(w.re, w.im).store(unsafe.Add(d, i))
	}
}

// twiddleSquareKernel multiplies each p[i] by near[i] * far, or by the conjugate of that
// if sign is -1.
//
//go:norace
//go:nocheckptr
func twiddleSquareKernel(p []Vec, near *[Lanes]Vec, far *Vec, sign float32) {
	flip := simd.BroadcastFloat32s(sign)
	for l := 0; l < half; l += vectorBytes(flip) {
		f := load(unsafe.Add(unsafe.Pointer(far), l))
		a, b, c, d := f.re, f.im.Mul(flip), f.re.Mul(flip), f.im.Mul(simd.BroadcastFloat32s(-1))
		from, to := unsafe.Add(unsafe.Pointer(near), l), unsafe.Add(address(p), l)
		for n := len(near[:len(p)]); n > 0; n-- {
			w := load(from)
			load(to).times(w.re.MulAdd(a, w.im.Mul(d)), w.re.MulAdd(b, w.im.Mul(c))).store(to)
			from, to = unsafe.Add(from, VecBytes), unsafe.Add(to, VecBytes)
		}
	}
}

// rotateKernel sets dst[i] = src[i] * gain * exp(2 pi i turns[i] / 2^32).
//
//go:norace
//go:nocheckptr
func rotateKernel(dst, src []Vec, turns []phases, gain float32) {
	// Least-squares fits to sin and cos of x pi/2, for |x| <= 1, within 1e-8.
	f := simd.BroadcastFloat32s
	s1, s3, s5, s7, s9 := f(1.5707963), f(-0.645963), f(0.07968748), f(-0.0046710796), f(0.00015036031)
	c0, c2, c4, c6, c8, c10 := f(1), f(-1.2337005), f(0.25366914), f(-0.020862188), f(0.0009171655), f(-2.3606073e-05)
	unit, scale := f(1.0/(1<<31)), f(gain).ToBits()
	quarter, top := simd.BroadcastUint32s(1<<30), simd.BroadcastUint32s(1<<31)
	d, s, t := address(dst), address(src[:len(dst)]), address(turns[:len(dst)])
	for i, j := 0, 0; i < len(dst)*VecBytes; i, j = (cx{}).next(i), j+vectorBytes(unit) {
		// Doubling drops whole half turns. Each one dropped changes the sign.
		phase := *(*simd.Uint32s)(unsafe.Add(t, j))
		x := phase.Add(phase).BitsToInt32().ConvertToFloat32().Mul(unit)
		signed := phase.Add(quarter).And(top).Xor(scale).BitsToFloat32()
		xx := x.Mul(x)
		sin := s9.MulAdd(xx, s7).MulAdd(xx, s5).MulAdd(xx, s3).MulAdd(xx, s1).Mul(x)
		cos := c10.MulAdd(xx, c8).MulAdd(xx, c6).MulAdd(xx, c4).MulAdd(xx, c2).MulAdd(xx, c0)
		load(unsafe.Add(s, i)).times(cos, sin).scale(signed).store(unsafe.Add(d, i))
	}
}

// rampsKernel sets lane l of dst[i] to rows[i] * (first + l*step).
//
//go:norace
//go:nocheckptr
func rampsKernel(dst []phases, rows []int32, first, step Turn) {
	for i, row := range rows[:len(dst)] {
		from, by := simd.BroadcastUint32s(first.Times(int64(row)).short()), simd.BroadcastUint32s(step.Times(int64(row)).short())
		for l := 0; l < Lanes; l += from.Len() {
			simd.LoadUint32s(laneNumbers[l:]).Mul(by).Add(from).Store(dst[i][l:])
		}
	}
}

// chirpPhasesKernel sets dst[i] to the phases of the Vec whose rank by bin in its piece
// is ranks[i].
//
//go:norace
//go:nocheckptr
func chirpPhasesKernel(dst []phases, ranks []float64, c *chirpRun) {
	f := simd.BroadcastFloat64s
	a, b, delay, one := f(c.a), f(c.b), f(c.delay), f(1)
	length, nyquist, rankBins, rankShift := f(c.length), f(c.nyquist), f(c.rankBins), f(c.rankShift)
	whole := f(3 << 51) // adding it rounds to an integer
	for parity := range 2 {
		for l := 0; l < Lanes/2; l += one.Len() {
			bins, start := simd.LoadFloat64s(c.bins[parity][l:]), simd.LoadFloat64s(c.start[parity][l:])
			to := unsafe.Add(address(dst), 8*l)
			for _, r := range ranks[:len(dst)] {
				rank := f(r)
				k := rank.MulAdd(rankBins, bins)
				k = k.IfElse(k.Less(nyquist), k.Sub(length))
				slope := a.Div(b.MulAdd(k, one)).MulAdd(k, delay)
				fraction := slope.MulAdd(k, whole.Sub(slope.MulAdd(k, whole)))
				// Each pair of phases is shifted in from the top, the even one first.
				phase, pairs := fraction.Add(rank.MulAdd(rankShift, start)).ToBits(), (*simd.Uint64s)(to)
				*pairs = pairs.ShiftAllRight(32).Or(phase.ShiftAllLeft(32))
				to = unsafe.Add(to, 4*Lanes)
			}
		}
	}
}

// dotKernel sets sum to the sum of p[i] * w[i], and powers to that of |p[i]|^2.
//
//go:norace
//go:nocheckptr
func dotKernel(sum *Vec, powers *[Lanes]float32, p []Vec, w []complex64) {
	for l := 0; l < half; l += vectorBytes(cx{}.re) {
		var byRe, byIm cx
		var power simd.Float32s
		row, weight := unsafe.Add(address(p), l), address(w)
		for n := len(w[:len(p)]); n > 0; n-- {
			x, k := load(row), (*complex64)(weight)
			byRe = byRe.add(x.scale(simd.BroadcastFloat32s(real(*k))))
			byIm = byIm.add(x.scale(simd.BroadcastFloat32s(imag(*k))))
			power = power.Add(x.power())
			row, weight = unsafe.Add(row, VecBytes), unsafe.Add(weight, 8)
		}
		_, total := byRe.bothTurned(byIm)
		total.store(unsafe.Add(unsafe.Pointer(sum), l))
		*floatsAt(unsafe.Pointer(powers), l) = power
	}
}

// squaresKernel sets powers to the sum of |p[i]|^2.
//
//go:norace
//go:nocheckptr
func squaresKernel(powers *[Lanes]float32, p []Vec) {
	for l := 0; l < half; l += vectorBytes(cx{}.re) {
		var power simd.Float32s
		row := unsafe.Add(address(p), l)
		for n := len(p); n > 0; n-- {
			power = power.Add(load(row).power())
			row = unsafe.Add(row, VecBytes)
		}
		*floatsAt(unsafe.Pointer(powers), l) = power
	}
}

// filterTapsKernel adds the sum of p[i] * weights[i][tap] to ring[(first+tap)%Taps]. It
// takes four taps at a time, which is as many as 16 registers hold.
//
//go:norace
//go:nocheckptr
func filterTapsKernel(ring *[Taps]Vec, first int, p []Vec, weights [][Taps][Lanes]float32) {
	weights = weights[:len(p)]
	for tap := 0; tap < Taps; tap += 4 {
		for l := 0; l < half; l += vectorBytes(cx{}.re) {
			var a, b, c, d cx
			row, w := unsafe.Add(address(p), l), unsafe.Add(address(weights), tap*half+l)
			for n := len(p); n > 0; n-- {
				x := load(row)
				a, b = a.add(x.scale(*floatsAt(w, 0))), b.add(x.scale(*floatsAt(w, half)))
				c, d = c.add(x.scale(*floatsAt(w, 2*half))), d.add(x.scale(*floatsAt(w, 3*half)))
				row, w = unsafe.Add(row, VecBytes), unsafe.Add(w, Taps*half)
			}
			a.addTo(unsafe.Add(unsafe.Pointer(&ring[(first+tap)%Taps]), l))
			b.addTo(unsafe.Add(unsafe.Pointer(&ring[(first+tap+1)%Taps]), l))
			c.addTo(unsafe.Add(unsafe.Pointer(&ring[(first+tap+2)%Taps]), l))
			d.addTo(unsafe.Add(unsafe.Pointer(&ring[(first+tap+3)%Taps]), l))
		}
	}
}

// copyRowsKernel copies a grid's Vecs as they are, to its samples' memory or back.
//
//go:norace
//go:nocheckptr
func copyRowsKernel(g grid, toSamples bool) {
	for panel := range g.panels {
		for row := range g.rows {
			v, from := g.at(row, panel, 8)
			to := unsafe.Pointer(v)
			if toSamples {
				to, from = from, to
			}
			for l := 0; l < half; l += vectorBytes(cx{}.re) {
				load(unsafe.Add(from, l)).store(unsafe.Add(to, l))
			}
		}
	}
}
