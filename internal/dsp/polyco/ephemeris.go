package polyco

import (
	"cmp"
	"math"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Ephemeris is the parameters of a par file, by their names in upper case. Each has
// the first word of its value. Only tempo2 computes phases from one.
type Ephemeris map[string]string

// ParseEphemeris reads a par file.
func ParseEphemeris(text string) (Ephemeris, error) {
	p, err := newParser(text, "ephemeris", "a par file, with a parameter's name and value on each line")
	if err != nil {
		return nil, err
	}
	e := Ephemeris{}
	for fields := p.next(); fields != nil; fields = p.next() {
		if len(fields) < 2 {
			continue
		}
		name := strings.ToUpper(fields[0])
		if e[name] = fields[1]; name == "DM" {
			p.number(fields[1])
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

// DM returns the dispersion measure.
func (e Ephemeris) DM() (float64, error) {
	dm, err := strconv.ParseFloat(fortranExponent.Replace(e["DM"]), 64)
	if err != nil {
		return math.NaN(), errs.Invalid.Errorf("the ephemeris has no DM: add one, or give --dm")
	}
	return dm, nil
}

// SpinHz returns the turns in a second, whether the file gives those or the period. It is 0 if that is no number.
func (e Ephemeris) SpinHz() float64 {
	spin, _ := strconv.ParseFloat(fortranExponent.Replace(cmp.Or(e["F0"], e["F"])), 64)
	if period, _ := strconv.ParseFloat(fortranExponent.Replace(cmp.Or(e["P0"], e["P"])), 64); spin == 0 && period > 0 {
		return 1 / period
	}
	return spin
}
