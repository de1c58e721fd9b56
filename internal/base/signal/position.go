package signal

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Position is a direction on the sky, in degrees of right ascension and declination.
type Position struct{ RA, Dec float64 }

// PositionKeys has the keys by which a header may give a position, in pairs, with the usual pair first.
var PositionKeys = []string{"RA", "DEC", "RAJ", "DECJ", "RA_STR", "DEC_STR", "SRC_RAJ", "SRC_DEJ", "RAJD", "DECJD", "RA_DEG", "DEC_DEG"}

// Position returns where the telescope pointed, if the header says. It passes over a pair of keys
// that is at 0, 0 if another is not, but never over one that it can't read.
func (m Meta) Position() (p Position, known bool) {
	for keys := range slices.Chunk(PositionKeys, 2) {
		ra, dec := m.Stated(keys[0]), m.Stated(keys[1])
		if keys[0] == "RA" && (ra == "") != (dec == "") { // as in RA with DECJ
			ra, dec = cmp.Or(ra, m.Stated("RAJ")), cmp.Or(dec, m.Stated("DECJ"))
		}
		if ra+dec == "" {
			continue
		}
		p, known = positionOf(ra, dec, keys[0] == "SRC_RAJ")
		if (keys[0] == "RAJ" || keys[0] == "RA_STR") && isShort(ra) && p.RA > 0 && p.RA < 24 { // which may be hours or degrees
			return Position{}, false
		}
		if !known || p != (Position{}) {
			break
		}
	}
	return p, known
}

// PositionAsStated returns the keys by which a header gives a position, and their values, for a message.
func (m Meta) PositionAsStated() string {
	var stated []string
	for _, key := range PositionKeys {
		if value := m.Stated(key); value != "" {
			stated = append(stated, fmt.Sprintf("%s %.40q", key, value))
		}
	}
	return strings.Join(stated, ", ")
}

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

// ParsePosition reads RA,DEC: either hh:mm:ss.s and dd:mm:ss.s, with any usual marks or none, or degrees.
func ParsePosition(text string) (Position, bool) {
	ra, dec, _ := strings.Cut(text, ",")
	return positionOf(ra, dec, false)
}

var (
	// marks puts plain signs for typeset ones.
	marks = strings.NewReplacer("−", "-", "–", "-", "°", "d", "deg", "d", "′", "m", "'", "m", "″", "s", `"`, "s", "ʰ", "h", "ᵐ", "m", "ˢ", "s", "\u00a0", " ")
	// inParts matches an angle with a mark after its first part, such as 19:39:38.6, -00d30m, 19 39 38.6 or 19.66h.
	inParts = regexp.MustCompile(`^([+-]?) ?(\d+\.?\d*)( ?[hd] ?|:| +)(?:(\d+\.?\d*)(?:(?: ?m ?|:| +)(?:(\d+\.?\d*) ?s?)?)?)?$`)
	// A plain number is in degrees if it is short, and hhmmss.s or ddmmss.s if it is long, though it may have lost leading zeros.
	// Four digits alone might be either hhmm or mmss.
	plainAngle = regexp.MustCompile(`^([+-]?)(\d+)(\.\d*)?$`)
	isShort    = regexp.MustCompile(`^[+-]?\d{1,3}(\.\d*)?$`).MatchString
	isLong     = regexp.MustCompile(`^[+-]?(\d{4}\.\d*|\d{5,6}(\.\d*)?)$`).MatchString
)

// positionOf reads a right ascension and a declination. packed says that any plain number is hhmmss.s or ddmmss.s, as in SIGPROC.
func positionOf(ra, dec string, packed bool) (Position, bool) {
	tidy := func(text string) string { return marks.Replace(strings.ToLower(strings.TrimSpace(text))) }
	ra, dec = tidy(ra), tidy(dec)
	p := Position{parseAngle(ra, packed || isLong(ra), 15), parseAngle(dec, packed || isLong(dec), 1)}
	inDoubt := !packed && (isLong(ra) && isShort(dec) && p.Dec != 0 || isLong(dec) && isShort(ra) && p.RA != 0)
	if inDoubt || !(p.RA >= 0 && p.RA <= 360 && math.Abs(p.Dec) <= 90) {
		return Position{}, false
	}
	return p, true
}

// parseAngle returns an angle in degrees, or NaN. One in parts, or packed, counts in units of so many degrees, unless its mark is d.
func parseAngle(text string, packed bool, unit float64) float64 {
	parts := inParts.FindStringSubmatch(text)
	if plain := plainAngle.FindStringSubmatch(text); packed && plain != nil {
		digits := strings.Repeat("0", max(0, 6-len(plain[2]))) + plain[2]
		n := len(digits)
		parts = []string{text, plain[1], digits[:n-4], ":", digits[n-4 : n-2], digits[n-2:] + plain[3]}
	}
	if parts == nil {
		if degrees, err := strconv.ParseFloat(text, 64); err == nil && (isShort(text) || !plainAngle.MatchString(text)) {
			return degrees
		}
		return math.NaN()
	}
	var angle float64
	for i, part := range []string{parts[2], parts[4], parts[5]} {
		value, _ := strconv.ParseFloat(part, 64) // 0 if it is left out
		if i > 0 && value > 60 {
			return math.NaN()
		}
		angle += value / math.Pow(60, float64(i))
	}
	switch mark := strings.TrimSpace(parts[3]); {
	case mark == "h" && unit == 1:
		return math.NaN()
	case mark != "d":
		angle *= unit
	}
	if parts[1] == "-" {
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
