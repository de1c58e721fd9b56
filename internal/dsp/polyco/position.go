package polyco

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// tempo2 reads an angle only as far as it can, and takes the rest for 0.
var (
	isHours   = regexp.MustCompile(`^\+?([01]?\d|2[0-3])` + minutesAndSeconds).MatchString
	isDegrees = regexp.MustCompile(`^[+-]?(0?[0-8]?\d|90)` + minutesAndSeconds).MatchString
)

const minutesAndSeconds = `(:([0-5]?\d|60)){1,2}(\.\d{0,25})?$`

// obliquities has that of the ecliptic, in arcseconds, by the values of ECL.
var obliquities = map[string]float64{
	"IAU1976": 84381.448, "IERS1992": 84381.412, "DE403": 84381.412, "DE405": 84381.40578,
	"IERS2003": 84381.4059, "IERS2010": 84381.406, "IAU2005": 84381.406, "DEFAULT": 84381.406,
}

// slightTilt is the arcseconds of obliquity that move a pulse by under a microsecond.
const slightTilt = 4e-4

// tempo2Ecliptic names the one that tempo2 uses, whatever ECL says.
func (e Ephemeris) tempo2Ecliptic() string {
	if e.byEphemerisVersion() == "TDB" {
		return "IERS1992"
	}
	return "IERS2003"
}

// tilt returns the arcseconds by which that is steeper than the ecliptic of the ephemeris's position, and whether this is known.
func (e Ephemeris) tilt() (arcseconds float64, known bool) {
	if e["ELONG"]+e["LAMBDA"] == "" || e["ECL"] == "" {
		return 0, true
	}
	own, known := obliquities[strings.ToUpper(e["ECL"])]
	return obliquities[e.tempo2Ecliptic()] - own, known
}

// positionValues is tempo2Values for a position on another ecliptic than tempo2's.
func (e Ephemeris) positionValues() map[string]string {
	tilt, known := e.tilt()
	if !known {
		return map[string]string{"ECL": "ECL " + e["ECL"]} // which checkPosition refuses
	} else if math.Abs(tilt) <= slightTilt {
		return nil
	}
	longitude, latitude := turned(e.number("ELONG", "LAMBDA"), e.number("ELAT", "BETA"), -tilt/3600)
	along, across := fmt.Sprint("ELONG ", longitude), fmt.Sprint("ELAT ", latitude)
	return map[string]string{"ELONG": along, "LAMBDA": along, "ELAT": across, "BETA": across, "ECL": "# ECL " + e.tempo2Ecliptic()}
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

// checkPosition refuses one that tempo2 would take for another.
func (e Ephemeris) checkPosition() error {
	ra, dec := cmp.Or(e["RAJ"], e["RA"]), cmp.Or(e["DECJ"], e["DEC"])
	switch tilt, known := e.tilt(); {
	case ra != "" && !isHours(ra):
		return errs.Invalid.Errorf("the ephemeris has RAJ %+.40q, which tempo2 may misread: write hours, minutes and seconds with colons, as in 00:23:50.35", ra)
	case dec != "" && !isDegrees(dec):
		return errs.Invalid.Errorf("the ephemeris has DECJ %+.40q, which tempo2 may misread: write degrees, minutes and seconds with colons and a plain sign, as in -72:04:31.5", dec)
	case !known || math.Abs(tilt) > slightTilt:
		return errs.Invalid.Errorf("the ephemeris has ECL %.20s, which tempo2 would take for %s: give RAJ and DECJ, %s", e["ECL"], e.tempo2Ecliptic(), orByPolyco)
	}
	return nil
}
