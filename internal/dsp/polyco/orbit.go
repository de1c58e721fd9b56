package polyco

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// This file says which terms of an orbit each of tempo2's models needs, and which it computes. The trials are in journal/bugs/orbit-terms-dropped.md.

// refinements has the terms that only some forms of orbit take. A form is a model, or laplaceT2.
var refinements = []struct {
	names *regexp.Regexp
	forms string
}{
	{anyOf(`PBDOT`), "BT BTJ DD DDH DDK DDS ELL1 ELL1H ELL1k MSS T2 T2-PTA " + laplaceT2},
	{anyOf(`XPBDOT`), "DD DDGR DDH DDK DDS T2 " + laplaceT2},
	{anyOf(`EDOT`), "DD DDGR DDH DDK DDS MSS T2 T2-PTA"},
	{anyOf(`OMDOT`), "BT BTJ BTX DD DDH DDK DDS ELL1k MSS T2 T2-PTA"},
	{anyOf(`EPS[12]DOT`), "ELL1 ELL1H " + laplaceT2},
	{anyOf(`GAMMA`), "BT BTJ BTX DD DDH DDK DDS MSS T2"},
	{anyOf(`KOM`), "DDK T2 T2-PTA " + laplaceT2},
	{anyOf(`D_AOP`), "T2 " + laplaceT2},
	{anyOf(`DR`), "MSS T2"},
	{anyOf(`DTH`), "T2"},
	{anyOf(`DTHETA`), "MSS"},
	{anyOf(`XOMDOT AFAC`), "T2"}, // and only with MTOT
}

// laplaceT2 is the model T2 without an eccentricity, which then follows EPS1 and EPS2.
const laplaceT2 = "T2(EPS1)"

// fromMasses matches the terms that DDGR works out from the masses, and that a fit lists beside them.
var fromMasses = anyOf(`PBDOT OMDOT GAMMA DR DTH DTHETA`)

func (m *Model) orbitForm() string {
	if model := m.value("BINARY"); model != "T2" || m.has("ECC") {
		return model
	}
	return laplaceT2
}

// lacksRefinement returns the forms of orbit that take a term, if the model's own is not one of them.
func (m *Model) lacksRefinement(name string) string {
	form := m.orbitForm()
	for _, row := range refinements {
		if row.names.MatchString(name) && !slices.Contains(strings.Fields(row.forms), form) && (form != "DDGR" || !fromMasses.MatchString(name)) {
			return row.forms
		}
	}
	return ""
}

// mostPlainRate is the largest rate of change of an orbit that TEMPO, tempo2 and PINT take as it is. A larger one is in units of 1e-12.
const mostPlainRate = 1e-7

// rate returns a derivative of the orbital period.
func (m *Model) rate(name string) float64 {
	if v := m.number(name); math.Abs(v) > mostPlainRate {
		return v * 1e-12
	}
	return m.number(name)
}

// settleOrbit leaves an orbit whose model has its elements, and computes every term.
func (m *Model) settleOrbit() error {
	if m.restatesPeriod() {
		m.setAside("FB0", "FB1")
	}
	if binary := m.terms["BINARY"]; m.value("BINARY") == "BT" && m.has("FB0") { // as PINT writes it
		m.edit(binary.line, m.derive("BINARY", "BTX", binary.line))
	}
	model := m.value("BINARY")
	m.deriveFrequency(model)
	for _, t := range m.inOrder() {
		switch {
		case t.models == "" || slices.Contains(strings.Fields(t.models), model):
		case t.isZero():
			m.setAside(t.name)
		default:
			return t.refuse("would be ignored by tempo2 unless BINARY is one of %s: name such a model, %s", t.models, orByPolyco)
		}
	}
	if model == "" {
		return nil
	}
	if lacking := m.lackingElement(model); lacking != "" {
		return m.terms["BINARY"].refuse("needs %s: add that, or name the model that its parameters are for", lacking)
	}
	if period, frequency := m.terms["PB"], m.terms["FB0"]; period != nil && frequency != nil {
		if !period.agrees(1 / frequency.number / 86400) {
			return period.contradicts(frequency)
		}
		m.setAside("PB")
	}
	if ecc, implied := m.terms["ECC"], math.Hypot(m.number("EPS1"), m.number("EPS2")); ecc != nil && implied != 0 && math.Abs(ecc.number-implied) > ecc.slack()+0.1*implied+1e-6 {
		return ecc.contradicts(m.terms["EPS1"])
	}
	m.settleDecay()
	return m.checkRefinements()
}

// deriveFrequency gives FB0 in place of PB, to an orbit that is a series in its frequency. tempo2's ELL1 would take either.
func (m *Model) deriveFrequency(model string) {
	period := m.terms["PB"]
	if period == nil || m.has("FB0") || model != "BTX" && (model != "ELL1" || m.number("FB1") == 0) {
		return
	}
	seconds := new(big.Rat).Mul(period.exact(), big.NewRat(86400, 1))
	frequency := m.derive("FB0", digitsOf(seconds.Inv(seconds)), period.line)
	if model == "BTX" {
		m.edit(period.line, frequency)
	}
	m.setAside("PB")
}

// restatesPeriod reports whether FB0 and FB1 are only PB and PBDOT again, as a catalogue lists them, in a model that reads just those.
func (m *Model) restatesPeriod() bool {
	frequency, change, hertz := m.terms["FB0"], m.terms["FB1"], 1/(86400*m.number("PB"))
	return frequency != nil && m.has("PB") && !slices.Contains(strings.Fields(frequency.models), m.value("BINARY")) && !m.has("FB2") &&
		frequency.agrees(hertz) && (change == nil || change.agrees(-m.rate("PBDOT")*hertz*hertz))
}

// settleDecay puts a change of the orbital period that the model lacks as one that it has.
func (m *Model) settleDecay() {
	replace := func(name string, value float64) {
		from := cmp.Or(m.terms["PBDOT"], m.terms["XPBDOT"]).line
		m.overrule(name, "PBDOT", "XPBDOT")
		m.edits = append(m.edits, fmt.Sprintf("add %q", m.derive(name, fmt.Sprintf("%.15g", value), from)))
	}
	decay, hertz := m.rate("PBDOT")+m.rate("XPBDOT"), m.number("FB0")
	switch byFrequency := m.orbitForm() == "BTX"; {
	case byFrequency && decay != 0 && m.number("FB1") == 0 && math.Abs(decay) <= mostPlainRate:
		replace("FB1", -decay*hertz*hertz)
	case !byFrequency && m.number("XPBDOT") != 0 && m.lacksRefinement("XPBDOT") != "" && math.Abs(decay) <= mostPlainRate:
		replace("PBDOT", decay)
	}
}

// checkRefinements refuses an orbit that has a term which its model would leave out.
func (m *Model) checkRefinements() error {
	form := m.orbitForm()
	for _, t := range m.inOrder() {
		var remedy string
		switch name := t.name; {
		case t.models == "" || t.number == 0:
		case m.lacksRefinement(name) != "":
			remedy = "name the model that was fitted, of " + m.lacksRefinement(name)
		case (name == "XOMDOT" || name == "AFAC") && !m.has("MTOT"):
			remedy = "add MTOT"
		case form == "ELL1" && name == "PBDOT" && m.has("FB1"):
			remedy = "give only that or FB1"
		case form == "ELL1" && strings.HasPrefix(name, "FB") && t.index > 1 && !m.has("FB1"):
			remedy = "add FB1"
		case form == "T2" && !m.has("T0") && (name == "EPS1" || name == "EPS2"):
			remedy = "leave out ECC and OM"
		case form == laplaceT2 && name == "TASC" && m.has("T0"):
			remedy = "leave out T0"
		}
		if remedy != "" {
			return t.refuse("would be ignored by tempo2's BINARY %s, and so give other phases: %s, put # before a line that was not fitted, %s", m.value("BINARY"), remedy, orByPolyco)
		}
	}
	return m.checkShapiroDelay()
}

// shapiroTerms has, for each form of orbit, the sets of terms from which it computes a Shapiro delay.
var shapiroTerms = map[string]string{
	"DD": "M2+SINI", "ELL1": "M2+SINI", "ELL1k": "M2+SINI", "MSS": "M2+SINI SHAPMAX", "DDS": "M2+SHAPMAX", "DDK": "M2+KIN", "T2-PTA": "M2+KIN",
	"DDGR": "MTOT", "DDH": "H3", "ELL1H": "H3", "T2": "M2+SINI M2+SHAPMAX M2+MTOT", laplaceT2: "M2+SINI M2+MTOT H3+STIG H3+H4",
}

// checkShapiroDelay refuses an orbit that gives one only by terms that its model does not read.
func (m *Model) checkShapiroDelay() error {
	given := func(set string) bool {
		return !slices.ContainsFunc(strings.Split(set, "+"), func(name string) bool { return !m.has(name) || m.terms[name].isZero() })
	}
	inWords := strings.NewReplacer("+", " and ", " ", ", or ").Replace
	all, read := []string{"M2+SINI", "M2+KIN", "M2+SHAPMAX", "H3"}, shapiroTerms[m.orbitForm()]
	i := slices.IndexFunc(all, given)
	if i < 0 || slices.ContainsFunc(strings.Fields(read), given) {
		return nil
	}
	remedy := "name a model that has a Shapiro delay, such as DD"
	if read != "" {
		remedy = "give the Shapiro delay as " + inWords(read)
	}
	return errs.Invalid.Errorf("tempo2's BINARY %s would ignore the ephemeris's %s, and so give other phases: %s, put # before a line that was not fitted, %s", m.value("BINARY"), inWords(all[i]), remedy, orByPolyco)
}

// lackingElement names an element of the orbit that tempo2 would take for 0, if there is one.
func (m *Model) lackingElement(model string) string {
	laplace := strings.HasPrefix(model, "ELL1") // its elements are TASC, EPS1 and EPS2
	kepler := !laplace && !strings.HasPrefix(model, "T2")
	eccentric := m.number("EPS1") != 0 || m.number("EPS2") != 0
	switch {
	case !m.has("A1"):
		return "A1"
	case !m.has("PB", "FB0"):
		return "PB"
	case laplace && !m.has("TASC"):
		return "TASC"
	case laplace && !m.has("EPS1", "EPS2") && m.number("ECC") != 0, eccentric && m.has("EPS1") != m.has("EPS2"):
		return "EPS1 and EPS2"
	case !m.has("T0") && (kepler || !m.has("TASC")):
		return "T0"
	case kepler && !m.has("ECC") && eccentric:
		return "ECC and OM"
	case !laplace && m.number("ECC") != 0 && !m.has("OM"):
		return "OM"
	case model == "DDGR" && (m.number("MTOT") == 0 || m.number("M2") == 0):
		return "MTOT and M2"
	case model == "DDK" && (!m.has("KIN") || !m.has("KOM")):
		return "KIN and KOM"
	case !m.has("DM"): // by which tempo2 finds where in its orbit the pulsar was
		return "DM"
	}
	return ""
}
