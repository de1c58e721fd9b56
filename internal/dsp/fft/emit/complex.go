package emit

import (
	"math"
	"math/cmplx"
)

// Cx names the two registers of a vector of complex numbers. The zero Cx stands for
// zero in Add, Sub, MulAdd and DFT, and costs nothing.
type Cx struct{ Re, Im string }

// Swapped exchanges the real and imaginary parts. Between two swaps, a forward transform
// is an inverse one, and a product is one with the conjugate.
func (x Cx) Swapped() Cx { return Cx{x.Im, x.Re} }

// Address says where a Cx is in memory: a pointer, and the offsets of the two parts.
type Address struct {
	Pointer string
	Re, Im  int
}

// Plus returns the address some bytes on.
func (a Address) Plus(bytes int) Address { return Address{a.Pointer, a.Re + bytes, a.Im + bytes} }

// VecBytes is the size of an fft.Vec.
const VecBytes = 128

// Vec returns the address of vector i of a run of fft.Vecs, which is the same run of
// numbers at every width. Each Vec has 16/Lanes vectors.
func (e *Emitter) Vec(p string, i int) Address {
	return Address{p, 0, VecBytes / 2}.Plus(i*e.Lanes/16*VecBytes + i*e.Lanes%16*4)
}

// Row returns the address of row i, where a row is one vector of real parts and then one
// of imaginary parts. That layout depends on the width, so it suits only working space.
func (e *Emitter) Row(p string, i int) Address {
	return Address{p, 0, e.Bytes()}.Plus(2 * i * e.Bytes())
}

// Load loads a Cx.
func (e *Emitter) Load(a Address) Cx {
	return Cx{e.Let("%s", Mem("Vf", a.Pointer, a.Re)), e.Let("%s", Mem("Vf", a.Pointer, a.Im))}
}

// Store stores a Cx.
func (e *Emitter) Store(a Address, x Cx) {
	e.Line("%s, %s = %s, %s", Mem("Vf", a.Pointer, a.Re), Mem("Vf", a.Pointer, a.Im), x.Re, x.Im)
}

// Add returns x + y.
func (e *Emitter) Add(x, y Cx) Cx {
	switch {
	case y == Cx{}:
		return x
	case x == Cx{}:
		return y
	}
	return Cx{e.Op("Add", x.Re, y.Re), e.Op("Add", x.Im, y.Im)}
}

// Sub returns x - y.
func (e *Emitter) Sub(x, y Cx) Cx {
	switch {
	case y == Cx{}:
		return x
	case x == Cx{}:
		return e.Scale(y, e.Splat(-1))
	}
	return Cx{e.Op("Sub", x.Re, y.Re), e.Op("Sub", x.Im, y.Im)}
}

// Scale returns x*k, where k is real.
func (e *Emitter) Scale(x Cx, k string) Cx { return e.MulAdd(x, k, Cx{}) }

// MulAdd returns x*k + y, where k is real.
func (e *Emitter) MulAdd(x Cx, k string, y Cx) Cx {
	switch {
	case x == Cx{}:
		return y
	case y == Cx{}:
		return Cx{e.Op("Mul", x.Re, k), e.Op("Mul", x.Im, k)}
	}
	return Cx{e.Op("MulAdd", x.Re, k, y.Re), e.Op("MulAdd", x.Im, k, y.Im)}
}

// Turned returns x - iy and x + iy.
func (e *Emitter) Turned(x, y Cx) (minus, plus Cx) {
	if y == (Cx{}) {
		return x, x
	}
	if x == (Cx{}) {
		x = Cx{e.Splat(0), e.Splat(0)}
	}
	minus.Re, plus.Re = e.Op("Add", x.Re, y.Im), e.Op("Sub", x.Re, y.Im)
	minus.Im, plus.Im = e.Op("Sub", x.Im, y.Re), e.Op("Add", x.Im, y.Re)
	return minus, plus
}

// Power returns |x|^2.
func (e *Emitter) Power(x Cx) string { return e.Op("MulAdd", x.Re, x.Re, e.Op("Mul", x.Im, x.Im)) }

// Times returns x*w, in five instructions.
func (e *Emitter) Times(x, w Cx) Cx {
	re := e.Op("Sub", e.Op("Mul", x.Re, w.Re), e.Op("Mul", x.Im, w.Im))
	return Cx{re, e.Op("MulAdd", x.Re, w.Im, e.Op("Mul", x.Im, w.Re))}
}

// TimesFactor returns x*w in four instructions, if w was stored by fft.Factor. Go has no
// fused multiply-subtract, but on x86 it has two that subtract in every other lane. So there,
// a factor's odd lanes are conjugated. (MulAddEvenSubOdd subtracts in lanes 0, 2 and so on.)
func (e *Emitter) TimesFactor(x, w Cx) Cx {
	if e.Lanes < 8 {
		return e.Times(x, w)
	}
	a, b := e.Op("Mul", x.Im, w.Im), e.Op("Mul", w.Im, x.Re)
	return Cx{e.Op("MulAddEvenSubOdd", x.Re, w.Re, a), e.Op("MulAddOddSubEven", x.Im, w.Re, b)}
}

// FactorSign returns what a lane of a factor's imaginary parts is multiplied by.
func (e *Emitter) FactorSign(lane int) float32 {
	if e.Lanes >= 8 && lane%2 == 1 {
		return -1
	}
	return 1
}

// Rotate returns x exp(2 pi i turns).
func (e *Emitter) Rotate(x Cx, turns float64) Cx {
	if turns == 0 || x == (Cx{}) {
		return x
	}
	w := cmplx.Rect(1, 2*math.Pi*turns)
	if math.Abs(real(w)) < 1e-15 {
		return Cx{e.Op("Mul", x.Im, e.Splat(-imag(w))), e.Op("Mul", x.Re, e.Splat(imag(w)))}
	}
	a, b := e.Op("Mul", x.Im, e.Splat(-imag(w))), e.Op("Mul", x.Re, e.Splat(imag(w)))
	return Cx{e.Op("MulAdd", x.Re, e.Splat(real(w)), a), e.Op("MulAdd", x.Im, e.Splat(real(w)), b)}
}

// Phasor returns gain exp(2 pi i phase / 2^32), to within 2e-7 of the gain. The phase is a Vu, and
// the gain is the bits of a Vf. If asFactor is set, the result is for TimesFactor.
func (e *Emitter) Phasor(phase, gain string, asFactor bool) Cx {
	// Doubling drops whole half turns, and each of those changes the sign.
	x := e.Let("%s.BitsToInt32().ConvertToFloat32()", e.Op("Add", phase, phase))
	unit := e.Splat(0x1p-31)
	if asFactor { // the sine is odd
		unit = e.constant("Vf", e.eachLane(func(l int) uint32 { return math.Float32bits(0x1p-31 * e.FactorSign(l)) }))
	}
	x = e.Op("Mul", x, unit)
	sign := e.Op("And", e.Op("Add", phase, e.Word(1<<30)), e.Word(1<<31))
	gain = e.Op("BitsToFloat32", e.Op("Xor", sign, gain))
	xx := e.Op("Mul", x, x)
	series := func(terms ...float64) string {
		sum := e.Op("Mul", xx, e.Splat(terms[len(terms)-1]))
		for i := len(terms) - 2; i > 0; i-- {
			if i == len(terms)-2 {
				sum = e.Op("Add", sum, e.Splat(terms[i]))
			}
			sum = e.Op("MulAdd", sum, xx, e.Splat(terms[i-1]))
		}
		return sum
	}
	// These are least-squares fits to the cosine and sine of x pi/2, for |x| <= 1, within 1e-8.
	cos := series(1, -1.2337005, 0.25366914, -0.020862188, 0.0009171655, -2.3606073e-05)
	sin := series(1.5707963, -0.645963, 0.07968748, -0.0046710796, 0.00015036031)
	return Cx{e.Op("Mul", cos, gain), e.Op("Mul", sin, e.Op("Mul", x, gain))}
}
