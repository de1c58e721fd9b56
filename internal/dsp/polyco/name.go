package polyco

import (
	"math"
	"regexp"
	"strconv"
	"strings"
)

// A pulsar is named for its position, cut short: B1937+21 in the coordinates of
// 1950, and J1939+2134 in those of 2000. Letters tell a cluster's pulsars apart.
// Recordings add prefixes and suffixes, as in PSR_J0835-4510_R.
var namePattern = regexp.MustCompile(`(?:^|PSR|[^A-Z0-9])([BJ]?)(\d\d)(\d\d)([+-])(\d\d)(\d\d)?(?:([A-Z]{1,2})?(?:$|[^A-Z0-9]))?`)

// position is the patch of sky that a name stands for.
type position struct {
	epoch   string  // B, J, or empty if it may be either
	ra      float64 // of the middle, in minutes; the patch is one minute wide
	dec     float64 // of the middle, in degrees
	height  float64 // in degrees
	letters string
}

func positionOf(name string) (p position, ok bool) {
	match := namePattern.FindStringSubmatch(strings.ToUpper(name))
	if match == nil {
		return p, false
	}
	number := func(i int) float64 {
		n, _ := strconv.Atoi(match[i]) // digits, or none
		return float64(n)
	}
	p = position{epoch: match[1], ra: 60*number(2) + number(3) + 0.5, height: 1, letters: match[7]}
	if match[6] != "" {
		p.height = 1.0 / 60
	}
	if p.dec = number(5) + number(6)/60 + p.height/2; match[4] == "-" {
		p.dec = -p.dec
	}
	return p, true
}

// precessed moves a position from 1950 to 2000, at the rates of 1950.
func (p position) precessed() position {
	const years = 50
	sin, cos := math.Sincos(p.ra / (24 * 60) * 2 * math.Pi)
	p.ra += years * (3.075 + 1.336*sin*math.Tan(p.dec*math.Pi/180)) / 60
	p.dec += years * 20.04 * cos / 3600
	return p
}

// near reports whether two patches overlap, once widened by some minutes and degrees.
func (p position) near(q position, minutes, degrees float64) bool {
	return math.Abs(math.Remainder(p.ra-q.ra, 24*60)) < 1+minutes && math.Abs(p.dec-q.dec) < (p.height+q.height)/2+degrees
}

// samePulsar reports whether two names can be those of one pulsar.
func samePulsar(a, b string) bool {
	p, placedP := positionOf(a)
	q, placedQ := positionOf(b)
	if !placedP || !placedQ {
		return strings.EqualFold(a, b)
	}
	if p.letters != q.letters && p.letters != "" && q.letters != "" {
		return false
	}
	// Old names came from rough positions, so they get some room.
	older := func(p, q position) bool {
		return p.epoch != "J" && q.epoch != "B" && p.height == 1 && p.precessed().near(q, 0.5, 0.1)
	}
	return p.near(q, -0.5, -1e-6) || older(p, q) || older(q, p)
}
