package polyco

import (
	"cmp"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Ephemeris is the first word of each line of a par file, by the line's name in upper case. It tells what a result says
// of its pulsar, even if the file is one that only another program can compute phases from. Phases come from a Model.
type Ephemeris map[string]string

var decimalComma = regexp.MustCompile(`^[+-]?[\d:]+,\d+([DdEe][+-]?\d+)?$`)

// ParseEphemeris reads a par file.
func ParseEphemeris(text string) (Ephemeris, error) {
	p, err := newParser(text, "ephemeris", "a par file, with a parameter's name and value on each line")
	if err != nil {
		return nil, err
	}
	e := Ephemeris{}
	for fields := p.next(); fields != nil; fields = p.next() {
		name := strings.ToUpper(fields[0])
		if len(fields) < 2 || isComment(name) {
			continue
		}
		if e[name] = fields[1]; name == "DM" {
			p.number(fields[1])
		}
		if decimalComma.MatchString(fields[1]) {
			p.fail(name + " has a decimal comma, at which tempo2 would stop reading it")
		}
	}
	if e["F0"]+e["F"]+e["P0"]+e["P"] == "" {
		p.fail("there is no spin frequency, F0")
	}
	if p.err != nil {
		return nil, p.err
	}
	return e, nil
}

// Pulsar returns the pulsar's name, or "".
func (e Ephemeris) Pulsar() string { return cmp.Or(e["PSRJ"], e["PSR"], e["PSRB"]) }

// SameEphemeris reports whether two par files differ in no more than their comments, their layout, and lines that give no phase.
// If either is for another program than tempo2, every line counts that is not a comment.
func SameEphemeris(a, b string) bool {
	if a == b || SameModel(a, b) {
		return true
	}
	_, errA := Understand(a)
	_, errB := Understand(b)
	return errA != nil && errB != nil && slices.Equal(withoutComments(a), withoutComments(b))
}

func withoutComments(par string) (lines []string) {
	for line := range strings.Lines(par) {
		line, _, _ = strings.Cut(line, "#")
		if words := strings.Fields(line); len(words) > 0 && !isComment(words[0]) {
			lines = append(lines, strings.Join(words, " "))
		}
	}
	return lines
}

// OnePulsar reports whether two par files are the same, or are ephemerides that give a pulsar the same name.
func OnePulsar(a, b string) bool {
	e, errA := ParseEphemeris(a)
	f, errB := ParseEphemeris(b)
	return a == b || errA == nil && errB == nil && e.Pulsar() == f.Pulsar()
}

// RM returns the rotation measure, or 0.
func (e Ephemeris) RM() float64 {
	if rm := floatOf(e["RM"]); !math.IsInf(rm, 0) {
		return rm
	}
	return 0
}

// DM returns the dispersion measure.
func (e Ephemeris) DM() (float64, error) {
	dm, err := strconv.ParseFloat(fortranExponent.Replace(e["DM"]), 64)
	if err != nil {
		return math.NaN(), errs.Invalid.Errorf("the ephemeris has no DM: add one, or give --dm")
	}
	return dm, nil
}

// variesDM matches the terms that change the DM with time, but for the solar wind, which nearly every file has.
var variesDM = anyOf(`DM# DMX_# DM_[SC]1YR DMOFF _DM WAVDM# DMWX(SIN|COS)_# SX_# SWXDM_#`)

// VariesDM names such a term that is not 0, if there is one.
func (e Ephemeris) VariesDM() string {
	for _, name := range slices.Sorted(maps.Keys(e)) {
		if variesDM.MatchString(name) && floatOf(e[name]) != 0 {
			return name
		}
	}
	return ""
}

// CheckPulsar refuses the ephemeris of another pulsar than the one that a block predicts.
func (e Ephemeris) CheckPulsar(b Block) error {
	vague := func(name string) bool { _, placed := parseName(name); return !placed }
	names := slices.DeleteFunc([]string{e["PSRJ"], e["PSR"], e["PSRB"]}, vague)
	if len(names) > 0 && !vague(b.Pulsar) && !slices.ContainsFunc(names, func(name string) bool { return predicts(b.Pulsar, name) }) {
		return errs.Invalid.Errorf("the ephemeris is for %.40s, and the %s for %.40s: give both for one pulsar", names[0], b.Kind(), b.Pulsar)
	}
	return nil
}

// Position returns the pulsar's, whether the file gives it in equatorial or in ecliptic coordinates.
func (e Ephemeris) Position() (signal.Position, bool) {
	if p, ok := signal.ParsePosition(cmp.Or(e["RAJ"], e["RA"]) + "," + cmp.Or(e["DECJ"], e["DEC"])); ok {
		return p, true
	}
	longitude, errLong := strconv.ParseFloat(fortranExponent.Replace(cmp.Or(e["ELONG"], e["LAMBDA"])), 64)
	latitude, errLat := strconv.ParseFloat(fortranExponent.Replace(cmp.Or(e["ELAT"], e["BETA"])), 64)
	if errLong != nil || errLat != nil || !(math.Abs(longitude) <= 360 && math.Abs(latitude) <= 90) {
		return signal.Position{}, false
	}
	ra, dec := turned(longitude, latitude, obliquities["IERS2010"]/3600)
	return signal.Position{RA: ra, Dec: dec}, true
}
