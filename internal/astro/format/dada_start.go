package format

import (
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// This file settles when a DADA observation began, which up to three keys say.

// dadaEpoch returns when the observation began.
func dadaEpoch(f *fields) signal.Time {
	if !f.has("UTC_START") {
		if !f.has("MJD_START") {
			f.failf("the header has no UTC_START; give --start TIME")
			return signal.Time{}
		}
		mjd := f.mjd("MJD_START", false)
		if f.err != nil {
			return mjd
		}
		return withPicoseconds(f, "MJD_START", mjd, mjdSlack(f.values["MJD_START"]))
	}
	var stated signal.Time
	text := []byte(f.values["UTC_START"])
	if date := len("2006-01-02"); len(text) > date && (text[date] == '-' || text[date] == ' ') {
		text[date] = 'T'
	}
	if stated.UnmarshalText(text) != nil {
		f.failf("UTC_START is %q, not a time like 2013-07-02-01:37:40; give --start TIME", f.values["UTC_START"])
	}
	_, fraction, _ := strings.Cut(strings.NewReplacer(",", ".", "Z", "").Replace(string(text)), ".")
	lastDigit := math.Pow10(-len(fraction)) // in seconds
	start := withPicoseconds(f, "UTC_START", stated, lastDigit)

	second := &fields{values: f.values} // an MJD_START that is no date is no opinion
	mjd, stretched := second.mjd("MJD_START", false), second.mjd("MJD_START", true)
	if second.err != nil {
		return start
	}
	slack := mjdSlack(f.values["MJD_START"])
	agrees := func(t signal.Time) bool { return min(math.Abs(mjd.Sub(t)), math.Abs(stretched.Sub(t))) <= slack }
	switch later := mjd.Sub(stated); {
	case agrees(start) || agrees(stated):
	case !f.has("PICOSECONDS") && later >= -lastDigit/2 && later < lastDigit-slack:
		return mjd // UTC_START is its rounding
	default:
		f.failf("UTC_START says that the observation began at %v, but MJD_START says %v; remove the wrong one with --header KEY=, or give the first sample's time with --start TIME", start, mjd)
	}
	return start
}

// withPicoseconds adds PICOSECONDS to a key's time, which is good to some seconds, unless that has them already.
func withPicoseconds(f *fields, key string, t signal.Time, slack float64) signal.Time {
	picos := big.NewInt(f.integer("PICOSECONDS", 0, -1e15, 1e15))
	if picos.Sign() == 0 {
		return t
	}
	whole := signal.Time{Unix: t.Unix, Leap: t.Leap}
	exact := whole.AddPicos(picos)
	switch fraction := t.Sub(whole); {
	case fraction == 0 || math.Abs(exact.Sub(t)) <= slack || key == "MJD_START" && fraction <= slack:
		return exact
	case key == "MJD_START" && 1-fraction <= slack:
		return exact.AddSeconds(1)
	case math.Abs(exact.Sub(whole)) < slack: // they go on where the fraction's digits stop
		return t.AddPicos(picos)
	}
	f.failf("%s and PICOSECONDS give different fractions of a second; correct one with --header KEY=VALUE, or give the first sample's time with --start TIME", key)
	return t
}

// mjdSlack returns by how many seconds an MJD may be out: by its last digit, and by the arithmetic that made it.
func mjdSlack(text string) float64 {
	const ofFloat64, ofLongDouble = 2e-6, 1e-9
	unit, arithmetic := precision(text), ofLongDouble
	if exact, ok := new(big.Rat).SetString(text); ok {
		v, _ := strconv.ParseFloat(text, 64)
		if off, _ := exact.Sub(exact, new(big.Rat).SetFloat64(v)).Float64(); math.Abs(off) <= unit {
			arithmetic = ofFloat64
		}
	}
	return max(86400*unit, arithmetic)
}
