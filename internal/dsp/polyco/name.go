package polyco

import (
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// A pulsar is named for its position, cut short: B1937+21 in the coordinates of
// 1950, and J1939+2134 in those of 2000. A third digit of declination tells two
// B names apart, and letters a cluster's pulsars. TEMPO leaves out the B or J.
// Recordings add prefixes and suffixes, as in PSR_J0835-4510_R.
var namePattern = regexp.MustCompile(`(?i)(?:^|PSR|[^A-Z0-9])([BJ]?)(\d{4}[+-]\d{2,4})(?:([A-Z]{1,2})?(?:$|[^A-Z0-9]))?`)

// tempoNameLength is how much of a name TEMPO has room for.
const tempoNameLength = 10

var nicknames = map[string]string{"CRAB": "B0531+21", "VELA": "B0833-45"}

// pulsarName is the parts of a name.
type pulsarName struct {
	epoch   string // B, J, or empty if it may be either
	digits  string // as in 1937+21
	letters string // in upper case
	// cut says that TEMPO has left off the second of two letters, as in 1748-2446a for J1748-2446ad.
	cut bool
	// suffixed says that more follows, as in the name of a scan of a noise source.
	suffixed bool
}

func parseName(text string) (n pulsarName, ok bool) {
	if name, known := nicknames[strings.ToUpper(text)]; known {
		text = name
	}
	match := namePattern.FindStringSubmatch(text)
	if match == nil {
		return n, false
	}
	digits, letters := match[2], match[3]
	return pulsarName{
		epoch: strings.ToUpper(match[1]), digits: digits, letters: strings.ToUpper(letters),
		cut:      text == digits+letters && len(text) == tempoNameLength && len(letters) == 1 && letters != strings.ToUpper(letters),
		suffixed: !strings.HasSuffix(text, digits+letters),
	}, true
}

// samePlace reports whether two names are the same but for their letters.
func (n pulsarName) samePlace(o pulsarName) bool {
	if n.digits == o.digits && (n.epoch == o.epoch || n.epoch == "" || o.epoch == "") {
		return true
	}
	older := func(a, b pulsarName) bool {
		provisional := a.epoch == "J" && len(a.digits) == len("1939+21") && len(b.digits) == len("1939+2134") && strings.HasPrefix(b.digits, a.digits)
		return b.epoch != "B" && (provisional || a.epoch != "J" && renamed(a.digits, b.digits))
	}
	return older(n, o) || older(o, n)
}

// predicts reports whether a model that names one pulsar is for the pulsar of another name. A name
// with no letter may be that of a whole cluster, but a model with none is for its first pulsar.
func predicts(model, wanted string) bool {
	m, placedModel := parseName(model)
	w, placedWanted := parseName(wanted)
	switch {
	case !placedModel || !placedWanted:
		return strings.EqualFold(model, wanted)
	case !m.samePlace(w):
		return false
	case m.cut && w.letters != "":
		return len(w.letters) == 2 && strings.HasPrefix(w.letters, m.letters) || w == m
	}
	return w.letters == "" || w.letters == m.letters || w.letters == "A" && m.letters == ""
}

// Narrows reports whether a pulsar's name says more than a source's, which may be that of a cluster: 47Tuc, or J0024-7204 with no letter.
func Narrows(pulsar, source string) bool {
	p, placedPulsar := parseName(pulsar)
	s, placedSource := parseName(source)
	return placedPulsar && (!placedSource || p.letters != "" && s.letters == "" && !s.suffixed)
}

// IsAnother reports whether a recording's source is a pulsar, and not the one that was folded.
func IsAnother(folded, source string) bool {
	_, placed := parseName(source)
	return placed && folded != "" && !predicts(folded, source) && !predicts(source, folded)
}

// SameSource reports whether two recordings' names for their source mean the same.
func SameSource(a, b string) bool {
	m, placedA := parseName(a)
	n, placedB := parseName(b)
	return strings.EqualFold(a, b) || placedA && placedB && !m.suffixed && !n.suffixed && m.letters == n.letters && m.samePlace(n)
}

// farFrom reports whether a name is surely not that of a pulsar at which a telescope pointed.
func (n pulsarName) farFrom(pointing signal.Position) bool {
	// A name may be a degree out, and the coordinates of 1950 most of another.
	const degrees = 3
	number := func(from, to int) float64 {
		v, _ := strconv.ParseFloat(n.digits[from:to], 64) // the pattern has checked them
		return v
	}
	dec := number(4, 7)
	middle := signal.Position{RA: 15*number(0, 2) + number(2, 4)/4, Dec: dec + math.Copysign(0.5, dec)}
	return middle.Separation(pointing) > degrees
}
