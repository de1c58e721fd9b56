package signal

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Position is a direction on the sky, in degrees of right ascension and declination.
type Position struct{ RA, Dec float64 }

// Position returns where the telescope pointed, if the header says.
func (m Meta) Position() (Position, bool) { return positionOf(m.Header["RA"], m.Header["DEC"]) }

// Pointing is like Position, but takes 0, 0 for what recorders write when they don't know.
func (m Meta) Pointing() (Position, bool) {
	if p, known := m.Position(); known && p != (Position{}) {
		return p, true
	}
	return Position{}, false
}

// Stated returns a header key's value, or "" if it is missing or a placeholder.
func (m Meta) Stated(key string) string {
	value := strings.TrimSpace(m.Header[key])
	if slices.Contains([]string{"unknown", "unset", "none"}, strings.ToLower(value)) {
		return ""
	}
	return value
}

// ParsePosition reads RA,DEC: either hh:mm:ss.s and dd:mm:ss.s, or degrees.
func ParsePosition(text string) (Position, bool) {
	ra, dec, _ := strings.Cut(text, ",")
	return positionOf(ra, dec)
}

// withColons rewrites an angle such as 19h39m38.6s or 19 39 38.6.
func withColons(angle string) string {
	parts := strings.FieldsFunc(angle, func(r rune) bool { return strings.ContainsRune(" hdms", r) })
	if len(parts) < 2 {
		return angle
	}
	return strings.Join(parts, ":")
}

func positionOf(ra, dec string) (Position, bool) {
	if !strings.Contains(ra, "d") { // which would be degrees, and not hours
		ra = withColons(ra)
	}
	dec = withColons(dec)
	p := Position{parseAngle(ra), parseAngle(dec)}
	if strings.Contains(ra, ":") {
		p.RA *= 15
	}
	return p, p.RA >= 0 && p.RA <= 360 && math.Abs(p.Dec) <= 90
}

// parseAngle reads a number, with or without minutes and seconds. It gives NaN for any other text.
func parseAngle(text string) (angle float64) {
	text, negative := strings.CutPrefix(strings.TrimSpace(text), "-")
	for i, part := range strings.SplitN(text, ":", 3) {
		value, err := strconv.ParseFloat(part, 64)
		if err != nil || value < 0 || i > 0 && value > 60 {
			return math.NaN()
		}
		angle += value / math.Pow(60, float64(i))
	}
	if negative {
		return -angle
	}
	return angle
}

// Sexagesimal returns the right ascension as hh:mm:ss.ssss, and the declination as dd:mm:ss.ssss.
func (p Position) Sexagesimal() (ra, dec string) {
	const second, minute, whole = 10_000, 60 * 10_000, 3600 * 10_000
	text := func(angle float64) string {
		n := int64(math.Round(angle * whole))
		return fmt.Sprintf("%02d:%02d:%02d.%04d", n/whole, n%whole/minute, n%minute/second, n%second)
	}
	if ra, dec = text(p.RA/15), text(math.Abs(p.Dec)); p.Dec < 0 {
		dec = "-" + dec
	}
	if strings.HasPrefix(ra, "24") {
		ra = text(0)
	}
	return ra, dec
}

// Separation returns the angle to another position in degrees, by Vincenty's formula,
// which is accurate at every distance.
func (p Position) Separation(q Position) float64 {
	const radians = math.Pi / 180
	sinP, cosP := math.Sincos(p.Dec * radians)
	sinQ, cosQ := math.Sincos(q.Dec * radians)
	sin, cos := math.Sincos((q.RA - p.RA) * radians)
	return math.Atan2(math.Hypot(cosQ*sin, cosP*sinQ-sinP*cosQ*cos), sinP*sinQ+cosP*cosQ*cos) / radians
}
