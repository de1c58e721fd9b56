package polyco

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// frame names a system's two angles, and the terms of a motion in it.
type frame struct {
	along, across string
	motion        []string // along and across, in pairs
	otherPole     float64  // the longitude of the other system's north pole
}

var (
	equatorial = frame{"RAJ", "DECJ", []string{"PMRA", "PMDEC", "PMRA2", "PMDEC2"}, 270}
	ecliptic   = frame{"ELONG", "ELAT", []string{"PMELONG", "PMELAT", "PMELONG2", "PMELAT2"}, 90}
)

// obliquities has that of the ecliptic, in arcseconds, by the values of ECL.
var obliquities = map[string]float64{
	"IAU1976": 84381.448, "IERS1992": 84381.412, "DE403": 84381.412, "DE405": 84381.40578,
	"IERS2003": 84381.4059, "IERS2010": 84381.406, "IAU2005": 84381.406, "DEFAULT": 84381.406,
}

// slightTilt is the arcseconds of obliquity that move a pulse by under a microsecond.
const slightTilt = 4e-4

// moving returns a term of motion in a frame that is not 0, or nil.
func (m *Model) moving(f frame) *term {
	for _, name := range f.motion {
		if m.number(name) != 0 {
			return m.terms[name]
		}
	}
	return nil
}

// settlePosition leaves one position, with any motion in the same frame.
func (m *Model) settlePosition() error {
	for _, f := range []frame{equatorial, ecliptic} {
		if m.has(f.along) != m.has(f.across) {
			return cmp.Or(m.terms[f.along], m.terms[f.across]).refuse("is half of a position: give both %s and %s", f.along, f.across)
		}
	}
	kept, other := equatorial, ecliptic
	switch {
	case !m.has("RAJ", "ELONG"):
		return errs.Invalid.Errorf("the ephemeris has no position that can be timed by: add RAJ and DECJ, as in 00:23:50.35 and -72:04:31.5, or ELONG and ELAT in degrees")
	case !m.has("RAJ"):
		kept, other = other, kept
	case m.has("ELONG"): // a catalogue lists both
		ra, dec := turned(m.number("ELONG"), m.number("ELAT"), obliquities["DEFAULT"]/3600)
		const anyEcliptic = 0.1 / 3600 // degrees
		apart := signal.Position{RA: ra, Dec: dec}.Separation(signal.Position{RA: m.number("RAJ"), Dec: m.number("DECJ")})
		if apart > m.slackIn(kept)+m.slackIn(other)+anyEcliptic {
			return m.terms["ELONG"].contradicts(m.terms["RAJ"])
		}
		if m.doubtIn(other) < m.doubtIn(kept) {
			kept, other = other, kept
		}
	}
	switch stray := m.moving(other); {
	case stray == nil:
	case m.moving(kept) == nil:
		m.turnMotion(other, kept, stray.line)
	case !m.has(other.along):
		return stray.refuse("is a motion in another frame than that of %s and %s: give only %s and %s", kept.along, kept.across, kept.motion[0], kept.motion[1])
	}
	m.overrule(append([]string{other.along, other.across}, other.motion...)...)
	return m.settleEcliptic()
}

// turnMotion gives a motion in the position's frame. A catalogue may take the two from different papers.
func (m *Model) turnMotion(from, to frame, given line) {
	const radians = math.Pi / 180
	sinTilt, cosTilt := math.Sincos(obliquities["DEFAULT"] / 3600 * radians)
	sinLong, cosLong := math.Sincos((to.otherPole - m.number(to.along)) * radians)
	sinLat, cosLat := math.Sincos(m.number(to.across) * radians)
	sin, cos := math.Sincos(math.Atan2(sinTilt*sinLong, cosTilt*cosLat-sinTilt*sinLat*cosLong)) // of the position angle of the other north
	m.overrule(to.motion...)
	for i := 0; i < len(to.motion); i += 2 {
		east, north := m.number(from.motion[i]), m.number(from.motion[i+1])
		for j, v := range []float64{east*cos + north*sin, north*cos - east*sin} {
			if v != 0 {
				m.edits = append(m.edits, fmt.Sprintf("add %q", m.derive(to.motion[i+j], fmt.Sprintf("%.10g", v), given)))
			}
		}
	}
}

// slackIn returns the degrees by which the position in a frame may be out.
func (m *Model) slackIn(f frame) float64 { return m.terms[f.along].slack() + m.terms[f.across].slack() }

// doubtIn is less for the frame in which the position was fitted. That has more digits, or about as many and the motion.
func (m *Model) doubtIn(f frame) float64 {
	if m.moving(f) != nil {
		return m.slackIn(f) / 30
	}
	return m.slackIn(f)
}

// settleEcliptic moves a position to the ecliptic that tempo2 uses, whatever ECL says.
func (m *Model) settleEcliptic() error {
	defer m.setAside("ECL")
	if !m.has("ELONG") || !m.has("ECL") {
		return nil
	}
	own, known := obliquities[strings.ToUpper(m.value("ECL"))]
	if !known {
		return m.terms["ECL"].refuse("names an ecliptic that we don't know: give RAJ and DECJ, %s", orByPolyco)
	}
	tilt := own - obliquities["IERS2003"]
	if m.value("EPHVER") == "2" {
		tilt = own - obliquities["IERS1992"]
	}
	if math.Abs(tilt) > slightTilt {
		longitude, latitude := turned(m.number("ELONG"), m.number("ELAT"), tilt/3600)
		along, across := m.terms["ELONG"].line, m.terms["ELAT"].line
		m.edit(along, m.derive("ELONG", fmt.Sprint(longitude), along))
		m.edit(across, m.derive("ELAT", fmt.Sprint(latitude), across))
		m.overrule("ECL")
	}
	return nil
}

// turned returns a direction after a turn about the equinox, as from the ecliptic to the equator. All are in degrees.
func turned(longitude, latitude, by float64) (_, _ float64) {
	const radians = math.Pi / 180
	sinLong, cosLong := math.Sincos(longitude * radians)
	sinLat, cosLat := math.Sincos(latitude * radians)
	sinTilt, cosTilt := math.Sincos(by * radians)
	x, y, z := cosLat*cosLong, cosLat*sinLong*cosTilt-sinLat*sinTilt, cosLat*sinLong*sinTilt+sinLat*cosTilt
	return math.Mod(math.Atan2(y, x)/radians+360, 360), math.Atan2(z, math.Hypot(x, y)) / radians
}
