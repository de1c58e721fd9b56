//nolint:revive // The simd package documents every name.
package onelane

import "math"

func (x Float32s) Abs() Float32s                 { return Float32s(math.Abs(float64(x))) }
func (x Float32s) Store(s []float32)             { s[0] = float32(x) }
func (x Float32s) ConvertToInt32() Int32s        { return Int32s(x) }
func (x Int32s) ToBits() Uint32s                 { return Uint32s(x) }
func (x Uint32s) Or(y Uint32s) Uint32s           { return x | y }
func (x Uint32s) Max(y Uint32s) Uint32s          { return max(x, y) }
func (x Uint32s) ShiftAllLeft(n uint64) Uint32s  { return x << n }
func (x Uint32s) ShiftAllRight(n uint64) Uint32s { return x >> n }
func (x Float32s) Div(y Float32s) Float32s       { return x / y }
func (x Float32s) Max(y Float32s) Float32s       { return max(x, y) }
func (x Float32s) Neg() Float32s                 { return -x }
func (x Uint32s) Sub(y Uint32s) Uint32s          { return x - y }
func (x Int32s) ShiftAllRight(n uint64) Int32s   { return x >> n }
func (x Int16s) ShiftAllRight(n uint64) Int16s   { return x >> n }
