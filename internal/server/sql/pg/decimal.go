package pg

import (
	"math/big"
	"strconv"
	"strings"
)

// maxDigits bounds a decimal on each side of the point, and so the time that
// one operation takes.
const maxDigits = 1000

// Decimal is a finite value of type numeric: digits / 10^scale. The scale shows
// in its text, and each operation gives the scale that PostgreSQL's does.
type Decimal struct {
	digits *big.Int // never changed
	scale  int      // not negative
}

func powerOfTen(n int) *big.Int { return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(n)), nil) }

func newDecimal(digits *big.Int, scale int) Decimal {
	if max(scale, -scale, digits.BitLen()*3/10-scale) > maxDigits {
		OutOfRange.Raise("a numeric has at most %d digits on each side of the point", maxDigits)
	}
	if scale < 0 {
		return Decimal{new(big.Int).Mul(digits, powerOfTen(-scale)), 0}
	}
	return Decimal{digits, scale}
}

// DecimalOf returns an integer as a decimal.
func DecimalOf(n int64) Decimal { return Decimal{big.NewInt(n), 0} }

// ParseDecimal reads a number such as -1.50e3.
func ParseDecimal(text string) Decimal {
	mantissa, exponent, scaled := strings.Cut(strings.ToLower(text), "e")
	whole, fraction, _ := strings.Cut(mantissa, ".")
	shift, err := strconv.ParseInt(exponent, 10, 16)
	if len(text) <= 2*maxDigits+2 && (!scaled || err == nil) && !strings.ContainsAny(fraction, "+-") {
		if digits, ok := new(big.Int).SetString(whole+fraction, 10); ok {
			return newDecimal(digits, len(fraction)-int(shift))
		}
	}
	BadText.Raise("invalid input for type numeric: %.40q (NaN and Infinity need double precision)", text)
	return Decimal{}
}

func (d Decimal) String() string {
	text, negative := strings.CutPrefix(d.digits.String(), "-")
	if d.scale > 0 {
		text = strings.Repeat("0", max(0, d.scale+1-len(text))) + text
		text = text[:len(text)-d.scale] + "." + text[len(text)-d.scale:]
	}
	if negative {
		return "-" + text
	}
	return text
}

// Bytes returns the memory that the digits take.
func (d Decimal) Bytes() int64 { return int64(d.digits.BitLen() / 8) }

// align returns both numbers' digits at the greater of their scales.
func align(a, b Decimal) (x, y *big.Int, scale int) {
	scale = max(a.scale, b.scale)
	return a.digitsAt(scale), b.digitsAt(scale), scale
}

func (d Decimal) digitsAt(scale int) *big.Int {
	if scale == d.scale {
		return d.digits
	}
	return new(big.Int).Mul(d.digits, powerOfTen(scale-d.scale))
}

// Sign returns -1, 0 or 1.
func (d Decimal) Sign() int { return d.digits.Sign() }

// Compare orders two numbers, whatever their scales.
func (d Decimal) Compare(e Decimal) int {
	x, y, _ := align(d, e)
	return x.Cmp(y)
}

// Neg returns -d.
func (d Decimal) Neg() Decimal { return Decimal{new(big.Int).Neg(d.digits), d.scale} }

// Abs returns |d|.
func (d Decimal) Abs() Decimal { return Decimal{new(big.Int).Abs(d.digits), d.scale} }

// Add returns d + e.
func (d Decimal) Add(e Decimal) Decimal {
	x, y, scale := align(d, e)
	return newDecimal(new(big.Int).Add(x, y), scale)
}

// Sub returns d - e.
func (d Decimal) Sub(e Decimal) Decimal { return d.Add(e.Neg()) }

// Mul returns d * e.
func (d Decimal) Mul(e Decimal) Decimal {
	return newDecimal(new(big.Int).Mul(d.digits, e.digits), d.scale+e.scale)
}

// Mod returns the remainder of d / e, which has d's sign.
func (d Decimal) Mod(e Decimal) Decimal {
	CheckDivisor(e.Sign() != 0)
	x, y, scale := align(d, e)
	return newDecimal(new(big.Int).Rem(x, y), scale)
}

// Div returns d / e to at least 16 significant digits. PostgreSQL counts them
// in groups of four, so the scale here does too.
func (d Decimal) Div(e Decimal) Decimal {
	CheckDivisor(e.Sign() != 0)
	dPlace, dGroup := d.leadingGroup()
	ePlace, eGroup := e.leadingGroup()
	place := dPlace - ePlace
	if dGroup <= eGroup {
		place--
	}
	scale := min(max(16-4*place, d.scale, e.scale), maxDigits)
	return newDecimal(roundedQuotient(d.digitsAt(scale+e.scale), e.digits), scale)
}

// leadingGroup returns the first digit of |d| in base 10,000, and its place.
func (d Decimal) leadingGroup() (place int, group string) {
	if d.Sign() == 0 {
		return 0, "0000"
	}
	text := d.Abs().digits.String()
	exponent := len(text) - 1 - d.scale
	return exponent >> 2, ("000"[exponent&3:] + text + "000")[:4]
}

// roundedQuotient rounds halves away from zero.
func roundedQuotient(x, y *big.Int) *big.Int {
	q, r := new(big.Int).QuoRem(x, y, new(big.Int))
	if r.Lsh(r, 1).CmpAbs(y) >= 0 {
		q.Add(q, big.NewInt(int64(x.Sign()*y.Sign())))
	}
	return q
}

// Round rounds to some decimal places, halves away from zero.
func (d Decimal) Round(places int64) Decimal { return d.cut(places, roundedQuotient) }

// Trunc rounds towards zero.
func (d Decimal) Trunc(places int64) Decimal { return d.cut(places, new(big.Int).Quo) }

// Floor rounds down to an integer.
func (d Decimal) Floor() Decimal { return d.cut(0, new(big.Int).Div) }

func (d Decimal) cut(places int64, divide func(x, y *big.Int) *big.Int) Decimal {
	scale := int(max(-maxDigits-1, min(places, maxDigits+1))) // newDecimal refuses the extremes
	if scale >= d.scale {
		return newDecimal(d.digitsAt(scale), scale)
	}
	return newDecimal(divide(d.digits, powerOfTen(d.scale-scale)), scale)
}

// CheckDivisor raises the error of a division by zero, unless nonzero.
func CheckDivisor(nonzero bool) {
	if !nonzero {
		DivisionByZero.Raise("division by zero")
	}
}
