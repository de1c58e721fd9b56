package polyco

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// ForTempo2 rewrites a par file of TEMPO, PINT or psrcat so that tempo2 reads it as it was meant, or refuses it
// if tempo2 would leave out a part of the phase. Other lines stay as they are, and a second call changes nothing.
func ForTempo2(par string) (string, error) {
	e, err := ParseEphemeris(par)
	if err != nil {
		return "", err
	}
	if err := e.checkTerms(); err != nil {
		return "", err
	}
	body := strings.TrimPrefix(par, "\ufeff")
	lines, values := []string{strings.TrimSuffix(par, body)}, e.tempo2Values()
	for line := range strings.Lines(body) {
		line = plainSpaces(line)
		if smallComment.MatchString(line) {
			line = "# " + line
		}
		if !strings.ContainsAny(strings.TrimSpace(line), lineBreaks) {
			line = shortComment(line)
		}
		if err := checkLine(line); err != nil { // before it can become a comment
			return "", err
		}
		lines = append(lines, translateLine(line, values))
	}
	text := strings.Join(lines, "")
	if e.impliesTDB() {
		text = strings.TrimSuffix(text, "\n") + "\nUNITS TDB\n"
	}
	return text, CheckReading(text)
}

// CheckReading refuses a par file of which tempo2, given it as it stands, would misread a line or drop a term of the orbit.
func CheckReading(par string) error {
	e, err := ParseEphemeris(par)
	if err != nil {
		return err
	}
	for line := range strings.Lines(strings.TrimPrefix(par, "\ufeff")) {
		if err := checkLine(line); err != nil {
			return err
		}
		for _, name := range []string{"UNITS", "EPHVER"} {
			if f := strings.Fields(line); len(f) > 1 && parameterName(f[0]) == name && !strings.EqualFold(f[1], e[name]) {
				return errs.Invalid.Errorf("the ephemeris has both %s %.20s and %s %.20s: take out the line that is untrue", name, f[1], name, e[name])
			}
		}
	}
	return cmp.Or(e.checkPosition(), e.checkOrbit())
}

// NewLines returns the parameters' lines that ForTempo2 wrote anew.
func NewLines(par, translated string) (lines []string) {
	had := map[string]bool{}
	for line := range strings.Lines(par) {
		had[strings.TrimSpace(line)] = true
	}
	for line := range strings.Lines(translated) {
		if fields := strings.Fields(line); len(fields) > 0 && !isComment(fields[0]) && !had[strings.TrimSpace(line)] {
			lines = append(lines, strings.Join(fields, " "))
		}
	}
	return lines
}

func translateLine(line string, values map[string]string) string {
	fields := strings.Fields(line)
	if len(fields) == 0 || isComment(fields[0]) {
		return line
	}
	name, rest := parameterName(fields[0]), fields[1:]
	switch {
	case values[name] != "":
		return values[name] + "\n"
	case !tempo2Reads(name) && slices.ContainsFunc(rest, func(word string) bool { return !isNumber(word) }):
		return "# " + line // tempo2 would try each word as a parameter's name
	case name != fields[0] && (!settings.MatchString(name) || !strings.EqualFold(name, fields[0])):
		return strings.Replace(line, fields[0], name, 1)
	}
	return line
}

// tempo2Values returns the lines to write in place of those whose values tempo2 would misread, by parameter.
func (e Ephemeris) tempo2Values() map[string]string {
	lines := e.orbitValues()
	maps.Copy(lines, e.positionValues())
	set := func(name, value string) {
		if value != e[name] {
			lines[name] = name + " " + value
		}
	}
	set("BINARY", e.binaryModel())
	if site := e["TZRSITE"]; len(site) > 1 || e["EPHVER"] == "" { // in tempo2's own files, its codes stand
		set("TZRSITE", Tempo2Site(site))
	}
	if name, line := e.plainPeriodDerivative(); name != "" {
		lines[name] = line
	}
	if e.isLuminosity("EDOT") {
		lines["EDOT"] = "# EDOT " + e["EDOT"]
	}
	// PINT's pulse comes PHOFF turns after TZRMJD, which has more digits than a float64.
	if day, _, err := big.ParseFloat(e["TZRMJD"], 10, 96, big.ToNearestEven); err == nil && e.number("TZRMJD") > 1 && e.SpinHz() > 1e-9 && e.number("PHOFF") != 0 {
		set("TZRMJD", day.Add(day, big.NewFloat(math.Remainder(e.number("PHOFF"), 1)/e.SpinHz()/86400)).Text('f', 16))
		set("PHOFF", "0")
	}
	return lines
}

// plainPeriodDerivative finds a period's derivative in seconds a second, as psrcat gives it, and returns
// its name and the line that means the same. TEMPO and tempo2 count it in 1e-15, and no pulsar's could be either.
func (e Ephemeris) plainPeriodDerivative() (name, line string) {
	const mostPlain = 1e-8
	for _, name := range []string{"P1", "PDOT"} {
		if v := e.number(name); v != 0 && math.Abs(v) < mostPlain {
			return name, "F1 " + cmp.Or(e["F1"], fmt.Sprint(-v*e.SpinHz()*e.SpinHz()))
		}
	}
	return "", ""
}

// isLuminosity tells psrcat's EDOT, the spin-down power in erg/s, from tempo2's, the eccentricity's derivative.
func (e Ephemeris) isLuminosity(name string) bool {
	return name == "EDOT" && math.Abs(e.number(name)) > 1e20
}

// modelsWith returns the models in which tempo2 takes a parameter of an orbit, or none if it is not one.
func modelsWith(name string) []string {
	for _, row := range orbital {
		if row.names.MatchString(name) {
			return strings.Fields(row.models)
		}
	}
	return nil
}

func tempo2Reads(name string) bool {
	return numeric.MatchString(name) || settings.MatchString(name) || modelsWith(name) != nil
}

const orByPolyco = "or fold by a --polyco from the program that wrote it"

// checkTerms refuses an ephemeris that has a term of the phase which tempo2 would not compute.
func (e Ephemeris) checkTerms() error {
	model := e.binaryModel()
	if model == "" && e["BINARY"] != "" {
		return errs.Invalid.Errorf("the ephemeris has BINARY %.20s, which tempo2 lacks: use one of %s, %s", e["BINARY"], binaryModels, orByPolyco)
	}
	var ignored []string
	for _, name := range slices.Sorted(maps.Keys(e)) {
		models := modelsWith(name)
		linked := models != nil && slices.Contains([]string{"KIN", "STIG", "PBDOT"}, strings.ToUpper(e[name])) // as in SINI KIN
		switch {
		case (models != nil || numeric.MatchString(name) || name == "PHOFF") && !isNumber(e[name]) && !linked:
			return errs.Invalid.Errorf("the ephemeris has %.20s %.40q, which tempo2 would misread: write a plain number, such as -1.5e-15", name, e[name])
		case isNumber(e[name]) && e.number(name) == 0, inert.MatchString(name), e.isLuminosity(name), name == "PHOFF":
		case models != nil && !slices.Contains(models, model):
			return errs.Invalid.Errorf("tempo2 would ignore the ephemeris's %.20s unless BINARY is one of %s: name such a model, %s", name, strings.Join(models, " "), orByPolyco)
		case !tempo2Reads(name):
			ignored = append(ignored, name)
		}
	}
	if e.number("SWM") != 0 && e["SWP"] != "" { // PINT's models of the solar wind are not tempo2's
		ignored = append(ignored, "SWP")
	}
	if ignored != nil {
		return errs.Invalid.Errorf("tempo2 would ignore the ephemeris's %.200s, and so give other phases: mend a misspelt name, put # before a line that does not matter, %s", strings.Join(ignored, ", "), orByPolyco)
	}
	if lacking := e.lackingElement(model); lacking != "" {
		return errs.Invalid.Errorf("the ephemeris's BINARY %s needs %s: add that, or name the model that its parameters are for", model, lacking)
	}
	return nil
}

// CheckAsWritten refuses an ephemeris from which tempo2, given the file as it stands, may make a
// predictor that smears a scan.
func (e Ephemeris) CheckAsWritten(scan Scan) error {
	if err := e.checkTerms(); err != nil {
		return err
	}
	if name, line := e.plainPeriodDerivative(); name != "" {
		return errs.Invalid.Errorf("tempo2 takes the ephemeris's %s in units of 1e-15: write %q in its place, and make the predictor again", name, line)
	}
	return e.checkTimeScale(scan, "smear this scan", e.driftBetweenScales(scan))
}
