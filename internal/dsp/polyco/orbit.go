package polyco

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// This file says which terms of an orbit each of tempo2's models computes. The trials are in journal/bugs/orbit-terms-dropped.md.

// refinements has the terms that only some forms of orbit take. A form is a model, or laplaceT2.
var refinements = []struct {
	names *regexp.Regexp
	forms string
}{
	{anyOf(`PBDOT`), "BT BTJ DD DDH DDK DDS ELL1 ELL1H ELL1k MSS T2 T2-PTA " + laplaceT2},
	{anyOf(`XPBDOT`), "DD DDGR DDH DDK DDS T2 " + laplaceT2},
	{anyOf(`(E|ECC)DOT`), "DD DDGR DDH DDK DDS MSS T2 T2-PTA"},
	{anyOf(`OMDOT`), "BT BTJ BTX DD DDH DDK DDS ELL1k MSS T2 T2-PTA"},
	{anyOf(`EPS[12]DOT`), "ELL1 ELL1H " + laplaceT2},
	{anyOf(`GAMMA`), "BT BTJ BTX DD DDH DDK DDS MSS T2"},
	{anyOf(`KOM`), "DDK T2 T2-PTA " + laplaceT2},
	{anyOf(`D_AOP`), "T2 " + laplaceT2},
	{anyOf(`DR`), "MSS T2"},
	{anyOf(`DTH`), "T2"},
	{anyOf(`DTHETA`), "MSS"},
	{anyOf(`XOMDOT AFAC`), "T2"}, // and only with MTOT
	{anyOf(`A2DOT BPP?`), ""},
}

// laplaceT2 is the model T2 without an eccentricity, which then follows EPS1 and EPS2.
const laplaceT2 = "T2(EPS1)"

// fromMasses matches the terms that DDGR works out from the masses, and that a fit lists beside them.
var fromMasses = anyOf(`PBDOT OMDOT GAMMA DR DTH DTHETA`)

func (e Ephemeris) orbitForm() string {
	switch model := e.binaryModel(); {
	case model != "T2" && model != "BT1P" && model != "BT2P":
		return model
	case e["ECC"]+e["E"]+e["ECC_1"]+e["E_1"] == "":
		return laplaceT2
	}
	return "T2"
}

// formsWith returns the forms of orbit that take a term, and whether it is one of the refinements.
func formsWith(name string) ([]string, bool) {
	for _, row := range refinements {
		if row.names.MatchString(name) {
			return strings.Fields(row.forms), true
		}
	}
	return nil, false
}

// drops reports whether the ephemeris has a refinement that its form of orbit lacks.
func (e Ephemeris) drops(name string) bool {
	forms, refines := formsWith(name)
	form := e.orbitForm()
	return refines && e.number(name) != 0 && !slices.Contains(forms, form) && !e.isLuminosity(name) && (form != "DDGR" || !fromMasses.MatchString(name))
}

// rate returns a derivative of the orbital period. Like TEMPO, tempo2 takes a large one to be in units of 1e-12.
func (e Ephemeris) rate(name string) float64 {
	if v := e.number(name); math.Abs(v) > 1e-7 {
		return v * 1e-12
	}
	return e.number(name)
}

// orbitValues is tempo2Values for the terms that the model lacks, and that can be put as one which it has.
func (e Ephemeris) orbitValues() map[string]string {
	lines := map[string]string{}
	replace := func(line string, names ...string) {
		for _, name := range names {
			if e[name] != "" {
				lines[name], line = cmp.Or(line, "# "+name+" "+e[name]), ""
			}
		}
	}
	decay, hertz := e.rate("PBDOT")+e.rate("XPBDOT"), e.number("FB0", "FB")
	switch byFrequency := e.orbitForm() == "BTX"; {
	case byFrequency && decay != 0 && e.number("FB1") == 0:
		replace(fmt.Sprintf("FB1 %.14g", -decay*hertz*hertz), "FB1", "PBDOT", "XPBDOT")
	case !byFrequency && e.drops("XPBDOT") && math.Abs(decay) <= 1e-7:
		replace(fmt.Sprintf("PBDOT %.14g", decay), "PBDOT", "XPBDOT")
	}
	return lines
}

// checkOrbit refuses an orbit that has a term which its model would leave out.
func (e Ephemeris) checkOrbit() error {
	form := e.orbitForm()
	refuse := func(terms, remedy string) error {
		return errs.Invalid.Errorf("tempo2's BINARY %s would ignore the ephemeris's %s, and so give other phases: %s, put # before a line that was not fitted, %s", e.binaryModel(), terms, remedy, orByPolyco)
	}
	for _, name := range slices.Sorted(maps.Keys(e)) {
		switch forms, _ := formsWith(name); {
		case e.drops(name) && len(forms) == 0:
			return refuse(name, "fit the orbit without that")
		case e.drops(name):
			return refuse(name, "name the model that was fitted, of "+strings.Join(forms, " "))
		case e.number(name) == 0:
		case (name == "XOMDOT" || name == "AFAC") && e["MTOT"] == "":
			return refuse(name, "add MTOT")
		case form == "ELL1" && name == "PBDOT" && e["FB1"] != "":
			return refuse(name, "give only that or FB1")
		case form == "ELL1" && strings.HasPrefix(name, "FB") && name > "FB1" && e["FB1"] == "":
			return refuse(name, "add FB1")
		case form == "T2" && e["T0"]+e["T0_1"] == "" && (name == "EPS1" || name == "EPS2"):
			return refuse(name, "leave out ECC and OM")
		case form == laplaceT2 && name == "TASC" && e["T0"] != "":
			return refuse(name, "leave out T0")
		}
	}
	if has, wanted := e.lostShapiroDelay(); has != "" {
		return refuse(has, cmp.Or(wanted, "name a model that has a Shapiro delay, such as DD"))
	}
	return nil
}

// shapiroTerms has, for each form of orbit, the sets of terms from which it computes a Shapiro delay.
var shapiroTerms = map[string]string{
	"DD": "M2+SINI", "ELL1": "M2+SINI", "ELL1k": "M2+SINI", "MSS": "M2+SINI SHAPMAX", "DDS": "M2+SHAPMAX", "DDK": "M2+KIN", "T2-PTA": "M2+KIN",
	"DDGR": "MTOT", "DDH": "H3", "ELL1H": "H3", "T2": "M2+SINI M2+SHAPMAX M2+MTOT", laplaceT2: "M2+SINI M2+MTOT H3+STIG H3+H4",
}

// lostShapiroDelay returns the terms by which the ephemeris gives a Shapiro delay, if its model reads none of them, and what to do.
func (e Ephemeris) lostShapiroDelay() (has, remedy string) {
	given := func(set string) bool {
		return !slices.ContainsFunc(strings.Split(set, "+"), func(name string) bool { return e[name] == "" || isNumber(e[name]) && e.number(name) == 0 })
	}
	inWords := strings.NewReplacer("+", " and ", " ", ", or ").Replace
	all, read := []string{"M2+SINI", "M2+KIN", "M2+SHAPMAX", "H3"}, shapiroTerms[e.orbitForm()]
	i := slices.IndexFunc(all, given)
	if i < 0 || slices.ContainsFunc(strings.Fields(read), given) {
		return "", ""
	}
	if read != "" {
		remedy = "give the Shapiro delay as " + inWords(read)
	}
	return inWords(all[i]), remedy
}

// binaryModel returns tempo2's name for the orbit's model, or "" if it has none.
func (e Ephemeris) binaryModel() string {
	if strings.EqualFold(e["BINARY"], "BT") && e.number("FB0", "FB") != 0 { // as PINT writes it
		return "BTX"
	}
	for model := range strings.FieldsSeq(binaryModels) {
		if strings.EqualFold(model, e["BINARY"]) {
			return model
		}
	}
	return ""
}

// lackingElement names an element of the orbit that tempo2 would take for 0, if there is one.
func (e Ephemeris) lackingElement(model string) string {
	laplace := strings.HasPrefix(model, "ELL1") // its elements are TASC, EPS1 and EPS2
	kepler := !laplace && !strings.HasPrefix(model, "T2")
	switch {
	case model == "":
	case e["A1"]+e["A1_1"] == "":
		return "A1"
	case e["PB"]+e["PB_1"]+e["FB0"]+e["FB"] == "":
		return "PB"
	case model == "BTX" && e["FB0"]+e["FB"] == "":
		return "FB0"
	case laplace && e["TASC"] == "":
		return "TASC"
	case laplace && e["EPS1"]+e["EPS2"] == "" && e.number("ECC", "E") != 0:
		return "EPS1 and EPS2"
	case e["T0"]+e["T0_1"] == "" && (kepler || e["TASC"] == ""):
		return "T0"
	case kepler && e["ECC"]+e["E"] == "" && e.number("EPS1", "EPS2") != 0:
		return "ECC and OM"
	}
	return ""
}
