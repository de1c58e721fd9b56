package query

import (
	"math"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

func timeFunctions() []*overload {
	const at, span, float = pg.Timestamp, pg.Interval, pg.Float8
	micros := func(f float64) int64 { return float.Cast(f, pg.Int8).(int64) }
	later := func(a, b int64) int64 { return pg.FitTimestamp(add(a, b)) }
	return []*overload{
		binary("+", at, span, at, later), binary("+", span, at, at, later),
		binary("-", at, at, span, subtract),
		binary("-", at, span, at, func(a, b int64) int64 { return pg.FitTimestamp(subtract(a, b)) }),
		binary("+", span, span, span, add), binary("-", span, span, span, subtract),
		unary("-", span, span, func(a int64) int64 { return subtract(0, a) }),
		binary("*", span, float, span, func(a int64, f float64) int64 { return micros(float64(a) * f) }),
		binary("*", float, span, span, func(f float64, a int64) int64 { return micros(float64(a) * f) }),
		binary("/", span, float, span, func(a int64, f float64) int64 { return micros(divideFloats(float64(a), f)) }),
		unary("to_timestamp", float, at, func(seconds float64) int64 {
			whole, fraction := math.Modf(seconds)
			return later(multiply(micros(whole), pg.Second), micros(fraction*pg.Second))
		}),
		binary("date_trunc", pg.Text, at, at, truncate),
		binary("extract", pg.Text, at, pg.Numeric, extract),
		binary("extract", pg.Text, span, pg.Numeric, func(field string, a int64) pg.Decimal {
			if !strings.EqualFold(field, "epoch") {
				pg.Unsupported.Raise("only epoch can be extracted from an interval")
			}
			return seconds(a)
		}),
	}
}

func seconds(micros int64) pg.Decimal { return pg.DecimalOf(micros).Mul(pg.ParseDecimal("0.000001")) }

func truncate(unit string, micros int64) int64 {
	at := time.UnixMicro(micros).UTC()
	switch strings.ToLower(unit) {
	case "year":
		return time.Date(at.Year(), 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	case "month":
		return time.Date(at.Year(), at.Month(), 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	case "week", "day", "hour", "minute", "second": // Go counts from a Monday
		return at.Truncate(time.Duration(pg.Interval.Parse("1 "+unit).(int64)) * time.Microsecond).UnixMicro()
	}
	pg.Unsupported.Raise("date_trunc takes year, month, week, day, hour, minute or second")
	return 0
}

func extract(field string, micros int64) pg.Decimal {
	at := time.UnixMicro(micros).UTC()
	switch field = strings.ToLower(field); field {
	case "epoch":
		return seconds(micros)
	case "second":
		return seconds(micros - truncate("minute", micros))
	}
	n, ok := map[string]int{
		"year": at.Year(), "month": int(at.Month()), "day": at.Day(), "hour": at.Hour(), "minute": at.Minute(),
		"dow": int(at.Weekday()), "doy": at.YearDay(),
	}[field]
	if !ok {
		pg.Unsupported.Raise("extract takes epoch, year, month, day, hour, minute, second, dow or doy")
	}
	return pg.DecimalOf(int64(n))
}
