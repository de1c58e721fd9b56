package format

import (
	"cmp"
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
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
	"ooty": {2, "Ooty"}, "ort": {2, "Ooty"}, "kat-7": {65, "KAT-7"}, "kat7": {65, "KAT-7"}, "k7": {65, "KAT-7"},
	"murriyang": {4, "Parkes"}, "lovell": {5, "Jodrell"}, "ncy": {3, "Nancay"}, "nrt": {3, "Nancay"}, "ugmrt": {7, "GMRT"}, "mk": {64, "MeerKAT"},
}

// unknownTelescope is an id that SIGPROC's readers show as unknown. They take 0
// for fake data.
const unknownTelescope = -1

func telescopeOf(m signal.Meta) telescope {
	name := m.Header["TELESCOPE"]
	return cmp.Or(telescopes[strings.ToLower(name)], telescope{unknownTelescope, cmp.Or(name, "Unknown")})
}

// pointing returns a signal's position, or 0, 0 if it has none.
func pointing(m signal.Meta) signal.Position {
	p, _ := m.Pointing()
	return p
}

// packedAngle returns an angle such as -08:47:43.7 as the one number -84743.7.
func packedAngle(sexagesimal string) float64 {
	v, _ := strconv.ParseFloat(strings.ReplaceAll(sexagesimal, ":", ""), 64) // the text is Position's own
	return v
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

// mjdText returns t as a modified Julian date with some decimal places, taking
// its day to last some seconds.
func mjdText(t signal.Time, daySeconds int64, places int) string {
	day, _ := t.MJD()
	date := big.NewRat((t.Elapsed()-signal.FromMJD(day, 0).Elapsed())*1e12+t.Picos, daySeconds*1e12)
	return date.Add(date, big.NewRat(day, 1)).FloatString(places)
}

// requireMJD refuses a start that the dates of pulsar software cannot express,
// since their days all last 86400 s.
func requireMJD(start signal.Time, rate float64) error {
	if start.Leap {
		return errs.Invalid.Errorf("the file would begin within a leap second, at %v, which its MJD cannot express; begin %.0f samples later with --start",
			start, math.Ceil((1-float64(start.Picos)/1e12)*rate))
	}
	return nil
}
