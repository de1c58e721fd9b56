package format

import (
	"cmp"
	"math/big"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// This file turns a signal's description into the values that exported headers take.

// telescope is an observatory as SIGPROC numbers it and PRESTO names it.
type telescope struct {
	id   int32
	name string
}

var telescopes = map[string]telescope{
	"arecibo": {1, "Arecibo"}, "ao": {1, "Arecibo"}, "nancay": {3, "Nancay"}, "parkes": {4, "Parkes"}, "pks": {4, "Parkes"},
	"jodrell": {5, "Jodrell"}, "jb": {5, "Jodrell"}, "gbt": {6, "GBT"}, "gb": {6, "GBT"}, "gmrt": {7, "GMRT"},
	"effelsberg": {8, "Effelsberg"}, "eff": {8, "Effelsberg"}, "ata": {9, "ATA"}, "srt": {10, "SRT"}, "lofar": {11, "LOFAR"},
	"vla": {12, "VLA"}, "chime": {20, "CHIME"}, "fast": {21, "FAST"}, "mwa": {30, "MWA"}, "meerkat": {64, "MeerKAT"},
}

func telescopeOf(m signal.Meta) telescope {
	name := m.Header["TELESCOPE"]
	return cmp.Or(telescopes[strings.ToLower(name)], telescope{0, cmp.Or(name, "Unknown")})
}

// sexagesimal is an angle in hours or degrees, minutes and seconds.
type sexagesimal struct {
	sign           float64
	whole, minutes int
	seconds        float64
}

// parseSexagesimal reads a text such as -08:47:43.7, and gives 0 for any other.
func parseSexagesimal(text string) sexagesimal {
	angle := sexagesimal{sign: 1}
	text, negative := strings.CutPrefix(text, "-")
	parts := append(strings.Split(text, ":"), "0")
	if len(parts) < 3 {
		return angle
	}
	whole, err1 := strconv.ParseUint(strings.TrimPrefix(parts[0], "+"), 10, 8)
	minutes, err2 := strconv.ParseUint(parts[1], 10, 6)
	seconds, err3 := strconv.ParseFloat(parts[2], 64)
	if cmp.Or(err1, err2, err3) != nil || !(seconds >= 0 && seconds <= 60) {
		return angle
	}
	if negative {
		angle.sign = -1
	}
	angle.whole, angle.minutes, angle.seconds = int(whole), int(minutes), seconds
	return angle
}

// packed returns the angle as the one number hhmmss.s.
func (a sexagesimal) packed() float64 {
	return a.sign * (float64(a.whole*10000+a.minutes*100) + a.seconds)
}

// oneLine keeps a user's text from starting a new line or a comment in a header.
func oneLine(text string) string {
	return strings.Map(func(r rune) rune {
		if r < ' ' || r == '#' {
			return ' '
		}
		return r
	}, text)
}

// mjdText returns t as a modified Julian date with some decimal places.
func mjdText(t signal.Time, places int) string {
	picos := new(big.Int).Mul(big.NewInt(t.Unix-signal.FromMJD(0, 0).Unix), big.NewInt(1e12))
	return new(big.Rat).SetFrac(picos.Add(picos, big.NewInt(t.Picos)), big.NewInt(86400e12)).FloatString(places)
}
