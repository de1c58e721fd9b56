package pg

import (
	"fmt"
	"regexp"
	"strings"
	"time"
)

// Lengths of time, in microseconds. Sessions are in UTC, so days are all alike.
const (
	Second = 1_000_000
	Minute = 60 * Second
	Hour   = 60 * Minute
	Day    = 24 * Hour
)

// FitTimestamp returns a timestamp, which must be in the years 1 to 9999.
func FitTimestamp(micros int64) int64 {
	year := time.UnixMicro(micros).UTC().Year()
	Timestamp.CheckRange(year >= 1 && year <= 9999)
	return micros
}

func parseTimestamp(text string) int64 {
	for _, clock := range []string{"", " 15:04", " 15:04:05"} {
		for _, zone := range []string{"", "Z07", "Z07:00", "Z0700", " UTC"} {
			if len(text) > 10 && text[10] == 'T' {
				text = text[:10] + " " + text[11:]
			}
			if at, err := time.Parse(time.DateOnly+clock+zone, text); err == nil {
				return FitTimestamp(at.Round(time.Microsecond).UnixMicro())
			}
		}
	}
	BadDatetime.Raise("%.40q is not a time such as 2013-07-02 or 2013-07-02 01:39:20.25+00", text)
	return 0
}

func formatTimestamp(micros int64) string {
	return time.UnixMicro(micros).UTC().Format("2006-01-02 15:04:05.999999-07")
}

var (
	intervalPart = regexp.MustCompile(`^([-+]?)(?:(\d+):([0-5]\d)(?::([0-5]\d(?:\.\d+)?))?|([\d.]+) *([a-z]+)) *`)
	// noMonths is how JDBC, among others, begins an interval that has none.
	noMonths = regexp.MustCompile(`^(?:0+ *(?:years?|mons?|months?) +)+`)
	units    = map[string]int64{
		"us": 1, "microsecond": 1, "ms": 1000, "millisecond": 1000, "s": Second, "sec": Second, "second": Second,
		"m": Minute, "min": Minute, "minute": Minute, "h": Hour, "hour": Hour, "d": Day, "day": Day, "week": 7 * Day,
	}
)

func parseInterval(text string) int64 { return Numeric.Cast(exactMicros(text), Int8).(int64) }

// ParseSeconds reads the text of an interval, without rounding it to microseconds as that type does.
func ParseSeconds(text string) float64 {
	return Numeric.Cast(exactMicros(strings.Trim(text, spaces)).Mul(ParseDecimal("1e-6")), Float8).(float64)
}

// exactMicros refuses months and years, which have no fixed length.
func exactMicros(text string) Decimal {
	total := DecimalOf(0)
	for rest, first := noMonths.ReplaceAllString(foldASCII(text), ""), true; first || rest != ""; first = false {
		part := intervalPart.FindStringSubmatch(rest)
		if part == nil || part[6] != "" && unitOf(part[6]) == 0 {
			BadDatetime.Raise("%.40q is not an interval such as '90 minutes' or '2 days 03:00:00'; the longest unit is the week", text)
		}
		for i, unit := range []int64{Hour, Minute, Second, unitOf(part[6])} {
			if part[2+i] != "" {
				total = total.Add(ParseDecimal(part[1] + part[2+i]).Mul(DecimalOf(unit)))
			}
		}
		rest = rest[len(part[0]):]
	}
	return total
}

func unitOf(word string) int64 {
	if unit, ok := units[word]; ok {
		return unit
	}
	return units[strings.TrimSuffix(word, "s")]
}

func formatInterval(micros int64) string {
	var parts []string
	days, rest := micros/Day, micros%Day
	if days == 1 {
		parts = append(parts, "1 day")
	} else if days != 0 {
		parts = append(parts, fmt.Sprint(days, " days"))
	}
	if clock := time.UnixMicro(max(rest, -rest)).UTC().Format("15:04:05.999999"); rest < 0 {
		parts = append(parts, "-"+clock)
	} else if rest > 0 || days == 0 {
		parts = append(parts, clock)
	}
	return strings.Join(parts, " ")
}
