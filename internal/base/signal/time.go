package signal

import (
	"fmt"
	"math"
	"math/big"
	"slices"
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
// about a nanosecond. Its arithmetic counts leap seconds, so a difference is the
// time that passed. Its text is ISO 8601.
type Time struct {
	Unix  int64
	Picos int64 // 0 <= Picos < 1e12
	Leap  bool  // the second is 23:59:60, and Unix is that of 23:59:59
}

// AddPicos returns t moved by some picoseconds.
func (t Time) AddPicos(picos *big.Int) Time {
	sum := new(big.Int).Add(picos, big.NewInt(t.Picos))
	seconds, rest := sum.DivMod(sum, big.NewInt(picosPerSecond), new(big.Int))
	t = FromElapsed(t.Elapsed() + seconds.Int64())
	t.Picos = rest.Int64()
	return t
}

// AddSamples returns t moved by n samples at a finite, positive rate in Hz.
func (t Time) AddSamples(n int64, rate float64) Time {
	picos := new(big.Rat).SetInt64(n)
	picos.Mul(picos, big.NewRat(picosPerSecond, 1)).Quo(picos, new(big.Rat).SetFloat64(rate))
	picos.Add(picos, big.NewRat(1, 2))
	return t.AddPicos(new(big.Int).Div(picos.Num(), picos.Denom()))
}

// AddSeconds returns t moved by some seconds, as exactly as they are given.
func (t Time) AddSeconds(seconds float64) Time {
	whole := math.Floor(seconds)
	picos := t.Picos + int64(math.Round((seconds-whole)*picosPerSecond))
	t = FromElapsed(t.Elapsed() + int64(whole) + picos/picosPerSecond)
	t.Picos = picos % picosPerSecond
	return t
}

// Sub returns t - u in seconds.
func (t Time) Sub(u Time) float64 {
	return float64(t.Elapsed()-u.Elapsed()) + float64(t.Picos-u.Picos)/picosPerSecond
}

// MJD returns the modified Julian day, and the seconds since it began, which
// reach 86400 only in a leap second.
func (t Time) MJD() (day int64, seconds float64) {
	day = int64(math.Floor(float64(t.Unix) / secondsPerDay))
	return day + unixEpochMJD, t.Sub(Time{Unix: day * secondsPerDay})
}

// FromMJD returns the instant some seconds after the start of a day.
func FromMJD(day int64, seconds float64) Time {
	return Time{Unix: (day - unixEpochMJD) * secondsPerDay}.AddSeconds(seconds)
}

// ParseTime reads a UTC time as UnmarshalText does, or mjd:NUMBER.
func ParseTime(text string) (t Time, ok bool) {
	if mjd, ok := strings.CutPrefix(strings.ToLower(text), "mjd:"); ok {
		// The day is read by itself, since one float64 would be good only to a microsecond.
		whole, digits, _ := strings.Cut(mjd, ".")
		day, dayErr := strconv.ParseUint(whole, 10, 20)
		fraction, err := strconv.ParseFloat("0."+digits, 64)
		if dayErr == nil && err == nil && strings.Trim(digits, "0123456789") == "" {
			return FromMJD(int64(day), secondsPerDay*fraction), true
		}
	}
	err := t.UnmarshalText([]byte(strings.TrimSuffix(text, "+00:00")))
	return t, err == nil
}

// UTC returns t to the nanosecond. A time.Time has no leap seconds, so one is
// given as the last instant before it.
func (t Time) UTC() time.Time {
	if t.Leap {
		t.Picos = picosPerSecond - 1
	}
	return time.Unix(t.Unix, t.Picos/1000).UTC()
}

func (t Time) String() string {
	whole := t.UTC().Format(wholeSeconds)
	if t.Leap {
		whole = strings.TrimSuffix(whole, "59") + "60"
	}
	fraction := strings.TrimRight(fmt.Sprintf(".%012d", t.Picos), "0")
	return whole + strings.TrimSuffix(fraction, ".") + "Z"
}

// MarshalText implements encoding.TextMarshaler.
func (t Time) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText reads a UTC time such as 2013-07-02T01:39:20.25Z. The Z may be
// left out, the decimal mark may be a comma, and digits past picoseconds are dropped.
func (t *Time) UnmarshalText(text []byte) error {
	whole, fraction, _ := strings.Cut(strings.ReplaceAll(strings.TrimSuffix(string(text), "Z"), ",", "."), ".")
	minute, leap := strings.CutSuffix(whole, ":60")
	if leap {
		whole = minute + ":59"
	}
	at, err := time.Parse(wholeSeconds, whole)
	if err != nil || strings.Trim(fraction, "0123456789") != "" {
		return fmt.Errorf("%q is not a UTC time like 2013-07-02T01:39:20.25Z", text)
	}
	if leap && !slices.Contains(leapMidnights, at.Unix()+1) {
		return fmt.Errorf("%q has a second of 60, but there was no leap second then", text)
	}
	t.Unix, t.Leap = at.Unix(), leap
	t.Picos, err = strconv.ParseInt((fraction + "000000000000")[:12], 10, 64)
	return err
}
