package query

import (
	"math"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// functions returns every scalar function and operator. Among forms that fit
// equally well, the first wins.
var functions = sync.OnceValue(func() []*overload {
	return slices.Concat(integerFunctions(pg.Int2), integerFunctions(pg.Int4), integerFunctions(pg.Int8),
		decimalFunctions(), floatFunctions(), textFunctions(), timeFunctions())
})

func unary[A, R any](name string, arg, result pg.Type, f func(A) R) *overload {
	return &overload{name, []pg.Type{arg}, result, func(args []any) any { return f(args[0].(A)) }}
}

func binary[A, B, R any](name string, a, b, result pg.Type, f func(A, B) R) *overload {
	return &overload{name, []pg.Type{a, b}, result, func(args []any) any { return f(args[0].(A), args[1].(B)) }}
}

func ternary[A, B, C, R any](name string, a, b, c, result pg.Type, f func(A, B, C) R) *overload {
	return &overload{name, []pg.Type{a, b, c}, result, func(args []any) any { return f(args[0].(A), args[1].(B), args[2].(C)) }}
}

func identity[T any](v T) T { return v }

func add(a, b int64) int64 {
	pg.Int8.CheckRange((a+b > a) == (b > 0))
	return a + b
}

func subtract(a, b int64) int64 {
	pg.Int8.CheckRange((a-b < a) == (b > 0))
	return a - b
}

func multiply(a, b int64) int64 {
	pg.Int8.CheckRange(a == 0 || a*b/a == b && (a != -1 || b != math.MinInt64))
	return a * b
}

func divide(a, b int64) int64 {
	if pg.CheckDivisor(b != 0); b == -1 {
		return subtract(0, a)
	}
	return a / b
}

func remainder(a, b int64) int64 {
	pg.CheckDivisor(b != 0)
	return a % b
}

func integerFunctions(typ pg.Type) (forms []*overload) {
	for name, f := range map[string]func(a, b int64) int64{
		"+": add, "-": subtract, "*": multiply, "/": divide, "%": remainder, "mod": remainder,
		"&": func(a, b int64) int64 { return a & b }, "|": func(a, b int64) int64 { return a | b },
	} {
		forms = append(forms, binary(name, typ, typ, typ, func(a, b int64) int64 { return typ.Fit(f(a, b)) }))
	}
	bits := 8 * int64(typ.Size())
	shift := func(by int64) int64 {
		typ.CheckRange(by >= 0 && by < bits)
		return by
	}
	return append(forms,
		unary("+", typ, typ, identity[int64]),
		unary("-", typ, typ, func(a int64) int64 { return typ.Fit(subtract(0, a)) }),
		unary("abs", typ, typ, func(a int64) int64 { return typ.Fit(max(a, subtract(0, a))) }),
		binary(">>", typ, pg.Int4, typ, func(a, by int64) int64 { return a >> shift(by) }),
		binary("<<", typ, pg.Int4, typ, func(a, by int64) int64 { return a << shift(by) << (64 - bits) >> (64 - bits) }),
	)
}

func decimalFunctions() (forms []*overload) {
	type decimal = pg.Decimal
	const num = pg.Numeric
	for name, f := range map[string]func(a, b decimal) decimal{
		"+": decimal.Add, "-": decimal.Sub, "*": decimal.Mul, "/": decimal.Div, "%": decimal.Mod, "mod": decimal.Mod,
	} {
		forms = append(forms, binary(name, num, num, num, f))
	}
	ceil := func(d decimal) decimal { return d.Neg().Floor().Neg() }
	for name, f := range map[string]func(decimal) decimal{
		"+": identity[decimal], "-": decimal.Neg, "abs": decimal.Abs, "floor": decimal.Floor, "ceil": ceil, "ceiling": ceil,
		"round": func(d decimal) decimal { return d.Round(0) }, "trunc": func(d decimal) decimal { return d.Trunc(0) },
		"sign": func(d decimal) decimal { return pg.DecimalOf(int64(d.Sign())) },
	} {
		forms = append(forms, unary(name, num, num, f))
	}
	fit := func(d decimal, precision, scale int64) decimal {
		d = d.Round(scale)
		num.CheckRange(d.Trunc(scale-precision).Sign() == 0)
		return d
	}
	return append(forms,
		binary("round", num, pg.Int4, num, decimal.Round), binary("trunc", num, pg.Int4, num, decimal.Trunc),
		ternary("numeric", num, pg.Int4, pg.Int4, num, fit),
		binary("numeric", num, pg.Int4, num, func(d decimal, precision int64) decimal { return fit(d, precision, 0) }),
	)
}

// finite raises an error if a result is infinite though its operands are not.
func finite(result float64, operands ...float64) float64 {
	if math.IsInf(result, 0) && !slices.ContainsFunc(operands, infinite) {
		pg.OutOfRange.Raise("value out of range: overflow")
	}
	return result
}

func infinite(f float64) bool { return math.IsInf(f, 0) }

// nonzero is finite for a result that is zero only if an operand is zero or infinite.
func nonzero(result, a, b float64) float64 {
	if result == 0 && a != 0 && b != 0 && !infinite(a) && !infinite(b) {
		pg.OutOfRange.Raise("value out of range: underflow")
	}
	return finite(result, a, b)
}

func addFloats(a, b float64) float64 { return finite(a+b, a, b) }

func divideFloats(a, b float64) float64 {
	pg.CheckDivisor(b != 0 || math.IsNaN(a))
	return nonzero(a/b, a, b)
}

func power(a, b float64) float64 {
	if a == 0 && b < 0 || a < 0 && b != math.Floor(b) && !math.IsNaN(b) {
		pg.BadPower.Raise("%v to the power %v is not a real number", a, b)
	}
	if subnormal(a) {
		return nonzero(math.Pow(a*lift, b)*math.Pow(1.0/lift, b), a, b)
	}
	return nonzero(math.Pow(a, b), a, b)
}

// lift makes a subnormal number normal. On amd64, math.Log is wrong for the former.
const lift = 1 << 52

func subnormal(x float64) bool { return x > 0 && x < 0x1p-1022 }

func ln(x float64) float64 {
	if subnormal(x) {
		return math.Log(x*lift) - math.Log(lift)
	}
	return math.Log(x)
}

// within refuses arguments outside a function's domain. NaN is inside.
func within(code pg.Code, name string, f func(float64) float64) func(float64) float64 {
	return func(x float64) float64 {
		y := f(x)
		if math.IsNaN(y) && !math.IsNaN(x) || infinite(y) && !infinite(x) {
			code.Raise("cannot take the %s of %v", name, x)
		}
		return y
	}
}

// log10 is exact for powers of ten, so that floor(log(1000)) is 3.
func log10(x float64) float64 {
	y := ln(x) * (1 / math.Ln10)
	if whole := math.Round(y); math.Abs(whole) < 308 && math.Pow10(int(whole)) == x {
		return whole
	}
	return y
}

func sign(x float64) float64 {
	if x > 0 || x < 0 {
		return math.Copysign(1, x)
	}
	return 0
}

func floatFunctions() (forms []*overload) {
	const float = pg.Float8
	for name, f := range map[string]func(a, b float64) float64{
		"+": addFloats, "-": func(a, b float64) float64 { return finite(a-b, a, b) },
		"*": func(a, b float64) float64 { return nonzero(a*b, a, b) }, "/": divideFloats,
		"^": power, "power": power, "pow": power, "atan2": math.Atan2,
	} {
		forms = append(forms, binary(name, float, float, float, f))
	}
	const degree = math.Pi / 180
	for name, f := range map[string]func(float64) float64{
		"+": identity[float64], "-": func(x float64) float64 { return -x }, "abs": math.Abs, "sign": sign,
		"round": math.RoundToEven, "trunc": math.Trunc, "floor": math.Floor, "ceil": math.Ceil, "ceiling": math.Ceil,
		"sqrt": within(pg.BadPower, "square root", math.Sqrt), "cbrt": math.Cbrt,
		"exp": func(x float64) float64 { return nonzero(math.Exp(x), x, 1) },
		"ln":  within(pg.BadLogarithm, "logarithm", ln),
		"log": within(pg.BadLogarithm, "logarithm", log10), "log10": within(pg.BadLogarithm, "logarithm", log10),
		"sin": within(pg.OutOfRange, "sine", math.Sin), "cos": within(pg.OutOfRange, "cosine", math.Cos),
		"tan": within(pg.OutOfRange, "tangent", math.Tan), "atan": math.Atan,
		"asin": within(pg.OutOfRange, "arcsine", math.Asin), "acos": within(pg.OutOfRange, "arccosine", math.Acos),
		"degrees": func(x float64) float64 { return divideFloats(x, degree) },
		"radians": func(x float64) float64 { return nonzero(x*degree, x, 1) },
	} {
		forms = append(forms, unary(name, float, float, f))
	}
	return append(forms, &overload{"pi", nil, float, func([]any) any { return math.Pi }})
}
