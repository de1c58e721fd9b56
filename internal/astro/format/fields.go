package format

import (
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// fields is a text header. Its getters keep the first fault in err and return
// harmless values, so that a parser checks once.
type fields struct {
	values map[string]string
	err    error
}

// required is the fallback for a key that has no default.
const required = math.MinInt64

func (f *fields) failf(format string, args ...any) {
	if f.err == nil {
		f.err = fmt.Errorf(format, args...)
	}
}

// has reports whether key has a value. Recorders leave "unset" in templates, but a project may have that name.
func (f *fields) has(key string) bool {
	return f.values[key] != "" && (key == api.ProjectKey || !strings.EqualFold(f.values[key], "unset"))
}

// number returns a finite value, or 0 if there is none.
func (f *fields) number(key string) float64 {
	if !f.has(key) {
		return 0
	}
	v, err := strconv.ParseFloat(decimalText(f.values[key]), 64)
	if err != nil || math.IsNaN(v) || math.IsInf(v, 0) {
		f.failf("%s is %q, which is not a number; correct it with --header %[1]s=VALUE", key, f.values[key])
		return 0
	}
	return v
}

// numberUnless returns override if that is set, without looking at the header.
func (f *fields) numberUnless(override float64, key string) float64 {
	if override != 0 {
		return override
	}
	return f.number(key)
}

// integer returns a whole number in [low, high], which may be written like 4e6.
func (f *fields) integer(key string, fallback, low, high int64) int64 {
	if !f.has(key) {
		if fallback == required {
			f.failf("the header has no %s; give --header %[1]s=VALUE", key)
			return low
		}
		return fallback
	}
	v, err := strconv.ParseInt(f.values[key], 10, 64)
	if err != nil {
		if x := f.number(key); x == math.Trunc(x) && math.Abs(x) <= 1<<53 {
			v, err = int64(x), nil
		}
	}
	if err != nil || v < low || v > high {
		f.failf("%s is %s, but must be a whole number from %d to %d; if the header is wrong, give --header %[1]s=VALUE", key, f.values[key], low, high)
		return low
	}
	return v
}

// decimalText returns a number's text with E before any exponent.
func decimalText(text string) string { return strings.Replace(strings.ToUpper(text), "D", "E", 1) }

// precision returns the place value of the last digit of a number's text.
func precision(text string) float64 {
	digits, exponent, _ := strings.Cut(decimalText(text), "E")
	_, decimals, _ := strings.Cut(digits, ".")
	power, _ := strconv.Atoi(exponent)
	return math.Pow10(power - len(decimals))
}

// mjd reads a modified Julian date without losing digits. Its fraction is of
// 86400 s, as in pulsar timing, or if stretched of the day's true length.
func (f *fields) mjd(key string, stretched bool) signal.Time {
	days, ok := new(big.Rat), false
	if v := f.number(key); v > 0 && v < 1e6 {
		_, ok = days.SetString(f.values[key])
	}
	if !ok {
		f.failf("%s is %q, which is not a modified Julian date; give --start TIME", key, f.values[key])
		return signal.Time{}
	}
	day, length := new(big.Int).Div(days.Num(), days.Denom()).Int64(), int64(86400)
	if stretched {
		length = signal.DaySeconds(day)
	}
	picos := days.Sub(days, big.NewRat(day, 1))
	picos.Mul(picos, big.NewRat(length*1e12, 1)).Add(picos, big.NewRat(1, 2))
	return signal.FromMJD(day, 0).AddPicos(new(big.Int).Div(picos.Num(), picos.Denom()))
}

// differs returns the first of some keys whose values differ between headers,
// as numbers if they are numbers.
func (f *fields) differs(other *fields, keys ...string) (string, bool) {
	for _, key := range keys {
		a, errA := strconv.ParseFloat(f.values[key], 64)
		b, errB := strconv.ParseFloat(other.values[key], 64)
		if f.values[key] != other.values[key] && (errA != nil || errB != nil || a != b) {
			return key, true
		}
	}
	return "", false
}

// descriptive returns the keys that are worth keeping with a signal.
func (f *fields) descriptive(structural map[string]bool) map[string]string {
	kept := map[string]string{}
	for key, value := range f.values {
		if f.has(key) && !structural[key] {
			kept[strings.ToValidUTF8(key, "?")] = strings.ToValidUTF8(value, "?")
		}
	}
	return kept
}

func setOf(words string) map[string]bool {
	set := map[string]bool{}
	for _, word := range strings.Fields(words) {
		set[word] = true
	}
	return set
}
