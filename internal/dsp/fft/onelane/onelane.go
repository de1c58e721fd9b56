// Package onelane stands in for the standard simd package where that is missing, or
// the processor lacks the instructions. Its vectors have one lane, and only the methods that package fft uses,
// with the meanings that they have there.
//
//nolint:revive // The simd package documents every name.
package onelane

import "math"

type (
	Float32s float32
	Float64s float64
	Uint32s  uint32
	Uint64s  uint64
	Int32s   int32
	Int16s   int16
)

func (x Float32s) Len() int                      { return 1 }
func BroadcastFloat32s(x float32) Float32s       { return Float32s(x) }
func (x Float32s) Add(y Float32s) Float32s       { return x + y }
func (x Float32s) Sub(y Float32s) Float32s       { return x - y }
func (x Float32s) Mul(y Float32s) Float32s       { return x * y }
func (x Float32s) MulAdd(y, z Float32s) Float32s { return x*y + z }
func (x Float32s) ToBits() Uint32s               { return Uint32s(math.Float32bits(float32(x))) }

func LoadFloat64s(s []float64) Float64s          { return Float64s(s[0]) }
func BroadcastFloat64s(x float64) Float64s       { return Float64s(x) }
func (x Float64s) Len() int                      { return 1 }
func (x Float64s) Add(y Float64s) Float64s       { return x + y }
func (x Float64s) Sub(y Float64s) Float64s       { return x - y }
func (x Float64s) Mul(y Float64s) Float64s       { return x * y }
func (x Float64s) Div(y Float64s) Float64s       { return x / y }
func (x Float64s) MulAdd(y, z Float64s) Float64s { return x*y + z }
func (x Float64s) Less(y Float64s) bool          { return x < y }

func (x Float64s) IfElse(mask bool, y Float64s) Float64s {
	if mask {
		return x
	}
	return y
}

func LoadUint32s(s []uint32) Uint32s      { return Uint32s(s[0]) }
func BroadcastUint32s(x uint32) Uint32s   { return Uint32s(x) }
func (x Uint32s) Len() int                { return 1 }
func (x Uint32s) Store(s []uint32)        { s[0] = uint32(x) }
func (x Uint32s) Add(y Uint32s) Uint32s   { return x + y }
func (x Uint32s) Mul(y Uint32s) Uint32s   { return x * y }
func (x Uint32s) And(y Uint32s) Uint32s   { return x & y }
func (x Uint32s) Xor(y Uint32s) Uint32s   { return x ^ y }
func (x Uint32s) BitsToInt32() Int32s     { return Int32s(x) }
func (x Uint32s) BitsToFloat32() Float32s { return Float32s(math.Float32frombits(uint32(x))) }

func (x Int32s) ConvertToFloat32() Float32s { return Float32s(x) }

func (x Float64s) ToBits() Uint64s               { return Uint64s(math.Float64bits(float64(x))) }
func (x Uint64s) ShiftAllRight(n uint64) Uint64s { return x >> n }
func (x Uint64s) Or(y Uint64s) Uint64s           { return x | y }
func (x Uint64s) ShiftAllLeft(n uint64) Uint64s  { return x << n }
