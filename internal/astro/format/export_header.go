package format

import (
	"cmp"
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
)

// This file turns a signal's description into the values that exported headers take.

// telescope is an observatory as SIGPROC numbers it and PRESTO names it.
type telescope struct {
	id          int32
	name        string
	barycentric int32 // 1 or 0
}

// unknownTelescope is an id that SIGPROC's readers show as unknown. They take 0
// for fake data.
const unknownTelescope = -1

// telescope returns the signal's, for a file that has either its id or its name. It
// adds a note if PRESTO could not tell from that where the telescope is.
func (e *exporting) telescope(byID bool) telescope {
	name := e.Meta.Stated("TELESCOPE")
	site := polyco.SearchSiteNamed(name)
	t := telescope{id: cmp.Or(site.SIGPROC, unknownTelescope), name: cmp.Or(site.PRESTO, polyco.Tempo2Site(name), "Unknown")}
	const harm = "so it would barycentre this file from the Earth's centre, up to 21 ms out"
	switch {
	case site.Barycentric:
		t.barycentric = 1
	case name == "":
		e.note("the signal states no TELESCOPE for PRESTO, %s: give it -nobary, or amend the recording with --header TELESCOPE=NAME", harm)
	case site.PRESTO == "":
		e.note("PRESTO does not know the telescope %.40q, %s: give it -nobary", name, harm)
	case byID && site.SIGPROC == 0:
		e.note("SIGPROC has no number by which to tell PRESTO of the telescope %.40q, %s: export to .sf or .dat, which name it", name, harm)
	}
	return t
}

// position returns the signal's, for a file that must have one. If there is none it returns 0, 0, and adds a note.
func (e *exporting) position() signal.Position {
	p, known := e.Meta.Pointing()
	if _, read := e.Meta.Position(); !known {
		cause := "the signal states no position"
		if stated := e.Meta.PositionAsStated(); stated != "" && !read {
			cause = "the signal's position, " + stated + ", can't be read"
		}
		e.note("%s, so the file's is 0, 0, by which no time can be barycentred: amend the recording with --header RA=hh:mm:ss,DEC=dd:mm:ss", cause)
	}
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
