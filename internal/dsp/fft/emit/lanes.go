package emit

import "fmt"

// This file holds all that moves numbers between lanes, which each width does in its own way.

// Permute returns the vector whose lane l is lane from(l) of a and b, end to end. It needs 16 lanes.
// The instruction overwrites its indices, so each use loads its own. Copies would spill.
func (e *Emitter) Permute(a, b string, from func(lane int) int) string {
	indices := e.Let("%s", Mem("Vu", "constants", 4*len(e.constants)))
	e.constants = append(e.constants, e.eachLane(func(l int) uint32 { return uint32(from(l)) })...)
	return e.Op("ConcatPermute", a, b, indices)
}

// exchanged describes Exchange: it returns the lane of a and b, end to end, that goes to a lane of result h.
func (e *Emitter) exchanged(bit, h, lane int) int {
	if bit < 4 { // alternate a and b within each 128 bits
		return lane&1*e.Lanes + lane&^3 + 2*h + lane>>1&1
	}
	return lane&bit/bit*e.Lanes + lane&^bit + h*bit
}

// Exchange is a step of a transposition. It sorts the numbers of a and b by one bit of
// their first lane numbers. The bits must be taken from the highest down.
func (e *Emitter) Exchange(a, b string, bit int) (_, _ string) {
	switch {
	case bit < 4 && e.Lanes == 4:
		return e.onBits("InterleaveLo", a, b), e.onBits("InterleaveHi", a, b)
	case bit < 4:
		return e.onBits("InterleaveLoGrouped", a, b), e.onBits("InterleaveHiGrouped", a, b)
	case e.Lanes == 8:
		return e.Op("ConcatPermute128Scalars", a, "0, 2", b), e.Op("ConcatPermute128Scalars", a, "1, 3", b)
	}
	return e.Permute(a, b, func(l int) int { return e.exchanged(bit, 0, l) }), e.Permute(a, b, func(l int) int { return e.exchanged(bit, 1, l) })
}

// Unexchange undoes Exchange.
func (e *Emitter) Unexchange(a, b string, bit int) (_, _ string) {
	switch {
	case bit >= 4:
		return e.Exchange(a, b, bit)
	case e.Lanes == 4:
		return e.onBits("ConcatEven", a, b), e.onBits("ConcatOdd", a, b)
	}
	return e.Op("ConcatPermuteScalarsGrouped", a, "0, 2, 4, 6", b), e.Op("ConcatPermuteScalarsGrouped", a, "1, 3, 5, 7", b)
}

func (e *Emitter) onBits(method, a, b string) string {
	return e.Let("%s.ToBits().%s(%s.ToBits()).BitsToFloat32()", a, method, b)
}

// Transpose returns the vectors whose lane j of number i is lane i of rows[j]. There are Lanes of each.
func (e *Emitter) Transpose(rows []string) []string {
	x := append([]string(nil), rows...)
	for bit := e.Lanes / 2; bit > 0; bit /= 2 {
		for i := range x {
			if i&bit == 0 {
				x[i], x[i+bit] = e.Exchange(x[i], x[i+bit], bit)
			}
		}
	}
	return x
}

// Reduce returns the vector whose lane i combines all the lanes of row(i), by a method such as Add or Max.
func (e *Emitter) Reduce(method string, row func(i int) string) string {
	var reduce func(i, bit int) string
	reduce = func(i, bit int) string {
		if bit == e.Lanes {
			return row(i)
		}
		a := reduce(i, 2*bit)
		a, b := e.Exchange(a, reduce(i+bit, 2*bit), bit)
		return e.Op(method, a, b)
	}
	return reduce(0, 1)
}

// StoreComplex64 stores x as Lanes complex64s.
func (e *Emitter) StoreComplex64(p string, offset int, x Cx) {
	a, b := x.Re, x.Im
	switch e.Lanes {
	case 16:
		a, b = e.Permute(a, b, func(l int) int { return l%2*16 + l/2 }), e.Permute(a, b, func(l int) int { return l%2*16 + l/2 + 8 })
	case 8:
		a, b = e.Exchange(a, b, 1)
		a, b = e.Exchange(a, b, 4)
	case 4:
		a, b = e.Exchange(a, b, 1)
	}
	e.Store(e.Row(p, 0).Plus(offset), Cx{a, b})
}

// LoadComplex64 loads Lanes complex64s.
func (e *Emitter) LoadComplex64(p string, offset int) Cx {
	x := e.Load(e.Row(p, 0).Plus(offset))
	a, b := x.Re, x.Im
	switch e.Lanes {
	case 16:
		a, b = e.Permute(a, b, func(l int) int { return 2 * l }), e.Permute(a, b, func(l int) int { return 2*l + 1 })
	case 8:
		a, b = e.Unexchange(a, b, 4)
		a, b = e.Unexchange(a, b, 1)
	case 4:
		a, b = e.Unexchange(a, b, 1)
	}
	return Cx{a, b}
}

// LoadInt8 loads Lanes samples, each of one or two int8s, and returns a Vf for each of those parts.
// It reads no other bytes. (It does without ExtendToInt32, which differs between releases of Go.)
func (e *Emitter) LoadInt8(p string, offset, parts int) []string {
	at, values := fmt.Sprintf("unsafe.Add(%s, %d)", p, offset), make([]string, parts)
	if e.Lanes == 1 {
		for i := range values {
			values[i] = e.Let("Vf((*[%d]int8)(%s)[%d])", parts, at, i)
		}
		return values
	}
	var words string
	switch bytes := parts * e.Lanes; {
	case bytes == 4:
		words = e.Let("BroadcastVu(*(*uint32)(%s))", at)
	case bytes == 8:
		words = e.Let("BroadcastVq(*(*uint64)(%s)).ReshapeToUint32s()", at)
	case parts == 2:
		words = e.Let("Vu{}.SetLo(*(*archsimd.Uint32x%d)(%s))", bytes/4, at)
	default:
		words = e.Let("Vu{}.SetLo(archsimd.Uint32x8{}.SetLo(*(*archsimd.Uint32x4)(%s)))", at)
	}
	// Give each lane the word that holds its sample, and then move a byte to the top.
	if e.Lanes > 4 {
		words = e.Op("Permute", words, e.Words(func(l int) uint32 { return uint32(l * parts / 4) }))
	} else if parts == 2 {
		words = e.Op("InterleaveLo", words, words)
	}
	for i := range values {
		shift, top := func(l int) uint32 { return uint32(24 - (l*parts+i)%4*8) }, ""
		if e.Lanes > 4 {
			top = e.Op("ShiftLeft", words, e.Words(shift))
		} else {
			top = e.Op("Mul", words, e.Words(func(l int) uint32 { return 1 << shift(l) }))
		}
		values[i] = e.Let("%s.BitsToInt32().ShiftAllRight(24).ConvertToFloat32()", top)
	}
	return values
}

// LoadFourInt8 loads four vectors of int8s, in far fewer steps than LoadInt8 would. Their values are too large by a power of two, the gain.
func (e *Emitter) LoadFourInt8(p string) (values [4]string, gain float64) {
	if e.Lanes < 8 {
		for i := range values {
			values[i] = e.LoadInt8(p, i*e.Lanes, 1)[0]
		}
		return values, 1
	}
	// Each 128 bits get a word of every vector. Then each lane takes its byte at the top, with zeros below.
	words := e.Op("Permute", e.Let("%s", Mem("Vu", p, 0)), e.Words(func(l int) uint32 { return uint32(l%4*e.Lanes/4 + l/4) }))
	for i := range values {
		places := e.Words(func(l int) uint32 { return uint32(4*i+l%4)<<24 | 0x808080 })
		values[i] = e.Let("%s.ReshapeToUint8s().PermuteOrZeroGrouped(%s.ReshapeToUint8s().BitsToInt8()).ReshapeToUint32s().BitsToInt32().ConvertToFloat32()", words, places)
	}
	return values, 1 << 24
}

// StoreTotal stores the sum of a vector's lanes in the first of four float32s, and may overwrite the rest.
// Taking it out as a scalar would need an SSE instruction, which stalls some processors.
func (e *Emitter) StoreTotal(p string, x string) {
	if e.Lanes == 1 {
		e.Line("%s = %s", Mem("Vf", p, 0), x)
		return
	}
	for lanes := e.Lanes; lanes > 4; lanes /= 2 {
		x = e.Op("Add", e.Op("GetLo", x), e.Op("GetHi", x))
	}
	for range 2 {
		x = e.Op("Add", e.onBits("InterleaveLo", x, x), e.onBits("InterleaveHi", x, x))
	}
	e.Line("%s = %s", Mem("archsimd.Float32x4", p, 0), x)
}

// LowWords returns a Vu of the low 32 bits of Lanes float64s. half(h) gives each of the two Vds
// that hold them, in the order of fft.Float64Place. With one lane, there is only the first.
func (e *Emitter) LowWords(half func(h int) string) string {
	if e.Lanes == 1 {
		return e.Let("Vu(%s.ToBits())", half(0))
	}
	words := func(h int) string { return e.Let("%s.ToBits().ReshapeToUint32s().BitsToFloat32()", half(h)) }
	a := words(0)
	low, _ := e.Unexchange(a, words(1), 1)
	return e.Op("ToBits", low)
}
