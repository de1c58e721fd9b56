package pg

import (
	"errors"
	"math"
	"strconv"
	"strings"
)

// Type is a data type. Its value is PostgreSQL's number for it.
type Type uint32

// The types, with the Go types of their values. NULL is nil.
const (
	Unknown   Type = 0    // a literal or a parameter that has yet to be given a type
	Bool      Type = 16   // bool
	Int8      Type = 20   // int64
	Int2      Type = 21   // int64
	Int4      Type = 23   // int64
	Text      Type = 25   // string
	Float8    Type = 701  // float64
	Timestamp Type = 1184 // int64, in microseconds since 1970; with time zone
	Interval  Type = 1186 // int64, in microseconds
	Numeric   Type = 1700 // Decimal
)

// Column is a column of a table or of a result.
type Column struct {
	Name string
	Type Type
}

var facts = map[Type]struct {
	name, short string
	size        int16
	width       int // numbers widen, unasked, to those with more
}{
	Unknown: {"unknown", "unknown", -2, 0}, Bool: {"boolean", "bool", 1, 0}, Text: {"text", "text", -1, 0},
	Int2: {"smallint", "int2", 2, 1}, Int4: {"integer", "int4", 4, 2}, Int8: {"bigint", "int8", 8, 3},
	Numeric: {"numeric", "numeric", -1, 4}, Float8: {"double precision", "float8", 8, 5},
	Timestamp: {"timestamp with time zone", "timestamptz", 8, 0}, Interval: {"interval", "interval", 16, 0},
}

func (t Type) String() string { return facts[t].name }

// Short returns the name that a cast gives to its column.
func (t Type) Short() string { return facts[t].short }

// Size returns the bytes in a value, or a negative number if they vary.
func (t Type) Size() int16 { return facts[t].size }

// IsInteger reports whether t is one of the three types of integer.
func (t Type) IsInteger() bool { return t == Int2 || t == Int4 || t == Int8 }

// IsNumber reports whether t is any type of number.
func (t Type) IsNumber() bool { return facts[t].width > 0 }

// Widens reports whether a value of type t may stand for one of another type
// without a cast.
func (t Type) Widens(to Type) bool {
	return t == to || t == Unknown || t.IsNumber() && facts[t].width < facts[to].width
}

// Fit returns an integer, which must be in the type's range.
func (t Type) Fit(n int64) int64 {
	t.CheckRange((t != Int2 || n == int64(int16(n))) && (t != Int4 || n == int64(int32(n))))
	return n
}

// CheckRange raises the error of an overflow, unless within.
func (t Type) CheckRange(within bool) {
	if !within {
		OutOfRange.Raise("%s out of range", t)
	}
}

var truths = map[string]bool{
	"t": true, "true": true, "y": true, "yes": true, "on": true, "1": true,
	"f": false, "false": false, "n": false, "no": false, "off": false, "0": false,
}

// Parse reads a value from its text.
func (t Type) Parse(text string) (value any) {
	var err error
	trimmed := strings.Trim(text, spaces)
	switch t {
	case Bool:
		truth, ok := truths[foldASCII(trimmed)]
		if value = truth; !ok {
			err = strconv.ErrSyntax
		}
	case Int2, Int4, Int8:
		value, err = strconv.ParseInt(trimmed, 10, 8*int(t.Size()))
	case Float8:
		value, err = parseFloat(trimmed)
	case Numeric:
		return ParseDecimal(trimmed)
	case Timestamp:
		return parseTimestamp(trimmed)
	case Interval:
		return parseInterval(trimmed)
	default:
		return text
	}
	t.CheckRange(!errors.Is(err, strconv.ErrRange))
	if err != nil {
		BadText.Raise("invalid input syntax for type %s: %.40q", t, text)
	}
	return value
}

func parseFloat(text string) (float64, error) {
	mantissa, _, _ := strings.Cut(foldASCII(text), "e")
	f, err := strconv.ParseFloat(text, 64)
	if err == nil && f == 0 && strings.ContainsAny(mantissa, "123456789") {
		err = strconv.ErrRange
	}
	return f, err
}

// Format returns the text of a value that is not NULL.
func (t Type) Format(value any) string {
	switch v := value.(type) {
	case bool:
		return strconv.FormatBool(v)[:1]
	case float64:
		return formatFloat(v)
	case Decimal:
		return v.String()
	case int64:
		switch t {
		case Timestamp:
			return formatTimestamp(v)
		case Interval:
			return formatInterval(v)
		}
		return strconv.FormatInt(v, 10)
	}
	return value.(string)
}

func formatFloat(f float64) string {
	switch size := math.Abs(f); {
	case math.IsInf(f, 1):
		return "Infinity"
	case math.IsInf(f, -1):
		return "-Infinity"
	case size != 0 && size < 1e-4 || size >= 1e15:
		return strconv.FormatFloat(f, 'e', -1, 64)
	}
	return strconv.FormatFloat(f, 'f', -1, 64)
}

// Casts reports whether Cast can turn values of type t into another.
func (t Type) Casts(to Type) bool {
	return t.Widens(to) || t == Text || to == Text || t.IsNumber() && to.IsNumber() ||
		t == Bool && to == Int4 || t == Int4 && to == Bool
}

// Cast converts a value of type t.
func (t Type) Cast(value any, to Type) any {
	switch {
	case value == nil || t == to:
		return value
	case t == Bool && to == Text:
		return strconv.FormatBool(value.(bool))
	case t == Bool && value == true:
		return int64(1)
	case t == Bool:
		return int64(0)
	case t == Int4 && to == Bool:
		return value != int64(0)
	case t.IsInteger() && to.IsInteger():
		return to.Fit(value.(int64))
	case t.IsInteger() && to == Float8:
		return float64(value.(int64))
	case t == Float8 && to.IsInteger():
		f := math.RoundToEven(value.(float64))
		to.CheckRange(f >= math.MinInt64 && f < math.MaxInt64)
		return to.Fit(int64(f))
	case t == Float8 && to == Numeric:
		return ParseDecimal(strconv.FormatFloat(value.(float64), 'g', 15, 64))
	case t == Numeric && to.IsInteger():
		value = value.(Decimal).Round(0)
	}
	return to.Parse(t.Format(value))
}
