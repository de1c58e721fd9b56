//go:build go1.27 && goexperiment.simd && (amd64 || arm64)

package fft

import (
	"simd"
	"unsafe"
)

// multiply sets dst[i] = x[i] * h[i].
func multiply(dst, x, h []Vec) {
	d, a, b := address(dst), address(x[:len(dst)]), address(h[:len(dst)])
	for i := 0; i < len(dst)*VecBytes; i = (cx{}).next(i) {
		w := load(unsafe.Add(b, i))
		load(unsafe.Add(a, i)).times(w.re, w.im).store(unsafe.Add(d, i))
	}
}

// twiddleRows sets dst[to[i]] = src[from[i]] * lanes[i] * rows(lane i), or times the
// conjugate of that factor if sign is -1.
func twiddleRows(dst []Vec, to []int32, src []Vec, from []int32, lanes []Vec, rows *Vec, sign float32) {
	flip := simd.BroadcastFloat32s(sign)
	for i := range lanes {
		re, im := simd.BroadcastFloat32s(rows.Re[i]), simd.BroadcastFloat32s(rows.Im[i])
		d, s, t := unsafe.Pointer(&dst[to[i]]), unsafe.Pointer(&src[from[i]]), unsafe.Pointer(&lanes[i])
		for l := 0; l < half; l += vectorBytes(re) {
			w := load(unsafe.Add(t, l)).times(re, im)
			load(unsafe.Add(s, l)).times(w.re, w.im.Mul(flip)).store(unsafe.Add(d, l))
		}
	}
}

// rotate sets dst[i] = src[i] * gain * exp(2 pi i turns[i] / 2^32).
func rotate(dst, src []Vec, turns []phases, gain float32) {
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

// ramps sets lane l of dst[i] to rows[i] * (first + l*step).
func ramps(dst []phases, rows []int32, first, step Turn) {
	for i, row := range rows[:len(dst)] {
		from, by := simd.BroadcastUint32s(first.Times(int64(row)).short()), simd.BroadcastUint32s(step.Times(int64(row)).short())
		for l := 0; l < Lanes; l += from.Len() {
			simd.LoadUint32s(laneNumbers[l:]).Mul(by).Add(from).Store(dst[i][l:])
		}
	}
}

// chirpPhases sets dst[i] to the phases of the Vec whose number in its piece,
// in natural order, is rows[i].
func chirpPhases(dst []phases, rows []int32, c *chirpRun) {
	f := simd.BroadcastFloat64s
	a, b, delay, one := f(c.a), f(c.b), f(c.delay), f(1)
	length, nyquist := f(c.length), f(c.length/2)
	// Adding whole rounds to an integer. Adding fixed leaves the fraction of a turn
	// in the low 32 bits. Both have a value's sign carried into a higher bit.
	whole, fixed := f(3<<51), f(3<<19)
	wide := c.wide[:len(dst)]
	for l := 0; l < Lanes; l += one.Len() {
		lanes := simd.LoadFloat64s(c.bins[l:])
		for i := range wide {
			k := lanes.Add(f(float64(rows[i]) * c.rowBins))
			k = k.IfElse(k.Less(nyquist), k.Sub(length))
			turns := a.Mul(k).Div(b.MulAdd(k, one)).Add(delay).Mul(k)
			*(*simd.Float64s)(unsafe.Add(unsafe.Pointer(&wide[i]), 8*l)) = turns.Sub(turns.Add(whole).Sub(whole)).Add(fixed)
		}
	}
	// Even lanes came first, so their low words are in place. Those of the odd
	// lanes fall into place when read 4 bytes early.
	for l := 0; l < half; l += vectorBytes(cx{}.re) {
		isOdd, start := simd.LoadUint32s(oddLanes[l/4:]), simd.LoadUint32s(c.start[l/4:])
		for i := range wide {
			p := unsafe.Add(unsafe.Pointer(&wide[i]), l)
			even, odd := *(*simd.Uint32s)(p), *(*simd.Uint32s)(unsafe.Add(p, half-4))
			shift := simd.BroadcastUint32s(c.rowShift.Times(int64(rows[i])).short())
			*(*simd.Uint32s)(unsafe.Add(unsafe.Pointer(&dst[i]), l)) = even.Xor(odd).And(isOdd).Xor(even).Add(start).Add(shift)
		}
	}
}

// dot sets sum to the sum of p[i] * w[i].
func dot(sum *Vec, p []Vec, w []complex64) {
	w = w[:len(p)]
	for l := 0; l < half; l += vectorBytes(cx{}.re) {
		var byRe, byIm cx
		for i := range p {
			x := load(unsafe.Add(unsafe.Pointer(&p[i]), l))
			byRe = x.scaleAdd(simd.BroadcastFloat32s(real(w[i])), byRe)
			byIm = x.scaleAdd(simd.BroadcastFloat32s(imag(w[i])), byIm)
		}
		_, total := byRe.bothTurned(byIm)
		total.store(unsafe.Add(unsafe.Pointer(sum), l))
	}
}

// squares sets each number of sum to the sum of its squares in p.
func squares(sum *Vec, p []Vec) {
	for l := 0; l < half; l += vectorBytes(cx{}.re) {
		var total cx
		for i := range p {
			x := load(unsafe.Add(unsafe.Pointer(&p[i]), l))
			total = cx{x.re.MulAdd(x.re, total.re), x.im.MulAdd(x.im, total.im)}
		}
		total.store(unsafe.Add(unsafe.Pointer(sum), l))
	}
}

// filterTaps adds the sum of p[i] * weights[i][tap] to ring[(first+tap)%Taps]. It
// takes four taps at a time, which is as many as 16 registers hold.
func filterTaps(ring *[Taps]Vec, first int, p []Vec, weights [][Taps][Lanes]float32) {
	weights = weights[:len(p)]
	for tap := 0; tap < Taps; tap += 4 {
		for l := 0; l < half; l += vectorBytes(cx{}.re) {
			var a, b, c, d cx
			for i := range p {
				x, w := load(unsafe.Add(unsafe.Pointer(&p[i]), l)), unsafe.Add(unsafe.Pointer(&weights[i]), tap*half+l)
				a, b = x.scaleAdd(*(*simd.Float32s)(w), a), x.scaleAdd(*(*simd.Float32s)(unsafe.Add(w, half)), b)
				c, d = x.scaleAdd(*(*simd.Float32s)(unsafe.Add(w, 2*half)), c), x.scaleAdd(*(*simd.Float32s)(unsafe.Add(w, 3*half)), d)
			}
			a.addTo(unsafe.Add(unsafe.Pointer(&ring[(first+tap)%Taps]), l))
			b.addTo(unsafe.Add(unsafe.Pointer(&ring[(first+tap+1)%Taps]), l))
			c.addTo(unsafe.Add(unsafe.Pointer(&ring[(first+tap+2)%Taps]), l))
			d.addTo(unsafe.Add(unsafe.Pointer(&ring[(first+tap+3)%Taps]), l))
		}
	}
}
