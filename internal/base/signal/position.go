package signal

import (
	"math"
	"strconv"
	"strings"
)

// Position is a direction on the sky, in degrees of right ascension and declination.
type Position struct{ RA, Dec float64 }

// Position returns where the telescope pointed, if the header says.
func (m Meta) Position() (Position, bool) { return positionOf(m.Header["RA"], m.Header["DEC"]) }

// ParsePosition reads RA,DEC: either hh:mm:ss.s and dd:mm:ss.s, or degrees.
func ParsePosition(text string) (Position, bool) {
	ra, dec, _ := strings.Cut(text, ",")
	return positionOf(ra, dec)
}

func positionOf(ra, dec string) (Position, bool) {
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

// Separation returns the angle to another position in degrees, by Vincenty's formula,
// which is accurate at every distance.
func (p Position) Separation(q Position) float64 {
	const radians = math.Pi / 180
	sinP, cosP := math.Sincos(p.Dec * radians)
	sinQ, cosQ := math.Sincos(q.Dec * radians)
	sin, cos := math.Sincos((q.RA - p.RA) * radians)
	return math.Atan2(math.Hypot(cosQ*sin, cosP*sinQ-sinP*cosQ*cos), sinP*sinQ+cosP*cosQ*cos) / radians
}
