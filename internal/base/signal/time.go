package signal

import (
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"
)

const (
	picosPerSecond = 1_000_000_000_000
	secondsPerDay  = 86400
	unixEpochMJD   = 40587
	wholeSeconds   = "2006-01-02T15:04:05"
)

// Time is a UTC instant to the picosecond, since a sample of a wide band lasts
// about a nanosecond. Leap seconds are not counted. Its text is ISO 8601.
type Time struct {
	Unix  int64
	Picos int64 // 0 <= Picos < 1e12
}

// AddPicos returns t moved by some picoseconds.
func (t Time) AddPicos(picos *big.Int) Time {
	sum := new(big.Int).Add(picos, big.NewInt(t.Picos))
	seconds, rest := sum.DivMod(sum, big.NewInt(picosPerSecond), new(big.Int))
	return Time{t.Unix + seconds.Int64(), rest.Int64()}
}

// AddSamples returns t moved by n samples at a finite, positive rate in Hz.
func (t Time) AddSamples(n int64, rate float64) Time {
	picos := new(big.Rat).SetInt64(n)
	picos.Mul(picos, big.NewRat(picosPerSecond, 1)).Quo(picos, new(big.Rat).SetFloat64(rate))
	picos.Add(picos, big.NewRat(1, 2))
	return t.AddPicos(new(big.Int).Div(picos.Num(), picos.Denom()))
}

// Sub returns t - u in seconds.
func (t Time) Sub(u Time) float64 {
	return float64(t.Unix-u.Unix) + float64(t.Picos-u.Picos)/picosPerSecond
}

// MJD returns the modified Julian day, and the seconds since it began.
func (t Time) MJD() (day int64, seconds float64) {
	day = int64(math.Floor(float64(t.Unix) / secondsPerDay))
	return day + unixEpochMJD, t.Sub(Time{Unix: day * secondsPerDay})
}

// FromMJD returns the instant some seconds after the start of a day.
func FromMJD(day int64, seconds float64) Time {
	whole, fraction := math.Modf(seconds)
	t := Time{Unix: (day-unixEpochMJD)*secondsPerDay + int64(whole)}
	return t.AddPicos(big.NewInt(int64(math.Round(fraction * picosPerSecond))))
}

func (t Time) String() string {
	fraction := strings.TrimRight(fmt.Sprintf(".%012d", t.Picos), "0")
	return time.Unix(t.Unix, 0).UTC().Format(wholeSeconds) + strings.TrimSuffix(fraction, ".") + "Z"
}

// MarshalText implements encoding.TextMarshaler.
func (t Time) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText reads a UTC time such as 2013-07-02T01:39:20.25Z. The Z may be
// left out, and digits past picoseconds are dropped.
func (t *Time) UnmarshalText(text []byte) error {
	whole, fraction, _ := strings.Cut(strings.TrimSuffix(string(text), "Z"), ".")
	at, err := time.Parse(wholeSeconds, whole)
	if err != nil || strings.Trim(fraction, "0123456789") != "" {
		return fmt.Errorf("%q is not a UTC time like 2013-07-02T01:39:20.25Z", text)
	}
	t.Unix = at.Unix()
	t.Picos, err = strconv.ParseInt((fraction + "000000000000")[:12], 10, 64)
	return err
}
