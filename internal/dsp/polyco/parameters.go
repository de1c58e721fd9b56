package polyco

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
)

// This file lists the parameters of an ephemeris that we know. tempo2's own warnings can't serve: it names
// only the first that it doesn't know, and passes in silence over any that begins like one that it does.

// kind says what follows a parameter's name on its line.
type kind int

const (
	quantity kind = iota // a number, and perhaps a fit flag and an uncertainty
	date                 // the same, for an MJD
	hours                // the same, for hh:mm:ss
	degrees              // the same, for dd:mm:ss
	label                // any one word
	choice               // one of the row's words
	toggle               // nothing
	series               // several numbers
	phrase               // the rest of the line
)

// parameter is a row of the table.
type parameter struct {
	// names has tempo2's name for each of the row's parameters, and after = its other spellings. A run
	// of # stands for an index, from first to last, which is written with that many digits.
	names       string
	first, last int
	kind        kind
	unit        string
	low, high   float64 // the range of a number, or how many a series has
	words       string  // that a choice, or a quantity in place of a number, may have. They are spelt as names are
	repeats     bool    // the name may have many lines
	needs       string  // names that must be there too, unless the value is 0
	models      string  // of an orbit, in which tempo2 takes it. Which of those terms count is in orbit.go
}

const (
	binaryModels = "BT BTJ BTX DD DDGR DDH DDK DDS ELL1 ELL1H ELL1k MSS T2 T2-PTA"
	yesOrNo      = "Y=YES=1=T=TRUE N=NO=0=-1=F=FALSE"
	// Pulsars have been timed since MJD 39700. An epoch of a long orbit, or the end of a range, may lie further out.
	firstMJD, lastMJD, farMJD = 30000, 80000, 200000
	unbounded                 = 1e30
)

// parameters is in the order in which an ephemeris is written. tempo2 needs TEMPO1 before the other settings,
// DMMODEL before its values, and WAVE_SCALE after WAVE_OM. It takes the last of a pulsar's names.
var parameters = []parameter{
	{names: "PSRB PSR PSRJ", kind: label},

	{names: "RAJ=RA", kind: hours},
	{names: "DECJ=DEC", kind: degrees},
	{names: "ELONG=LAMBDA", unit: "degrees", low: -360, high: 360},
	{names: "ELAT=BETA", unit: "degrees", low: -90, high: 90},
	{names: "ECL", kind: label},
	{names: "PMRA PMDEC PMELONG=PMLAMBDA PMELAT=PMBETA PMRV", unit: "mas/yr", low: -1e5, high: 1e5},
	{names: "PMRA2 PMDEC2 PMELONG2=PMLAMBDA2 PMELAT2=PMBETA2", unit: "mas/yr^2", low: -1e5, high: 1e5},
	{names: "PX", unit: "mas", low: -1e3, high: 1e3},
	{names: "DSHK", unit: "kpc", high: 1e4, words: "PX"},

	{names: "F0=F", unit: "Hz", low: 1e-6, high: 1e6},
	{names: "P0=P", unit: "s", low: 1e-6, high: 1e6},
	{names: "F1", unit: "Hz/s", low: -1e-3, high: 1e-3},
	{names: "P1=PDOT", unit: "s/s or 1e-15", low: -1e12, high: 1e12},
	{names: "F#", first: 2, last: 12, unit: "Hz/s^n", low: -1e-6, high: 1e-6},
	{names: "BRAKE", low: -1e9, high: 1e9},
	{names: "PEPOCH POSEPOCH", kind: date, low: firstMJD, high: lastMJD},

	{names: "GLEP_# NUDOT_EPOCH_# EXPEP_# GAUSEP_#", first: 1, last: 39, kind: date, low: firstMJD, high: lastMJD},
	{names: "GLPH_#", first: 1, last: 39, unit: "turns", low: -1e9, high: 1e9, needs: "GLEP_#"},
	{names: "GLF0_# GLF1_# GLF2_#", first: 1, last: 39, unit: "Hz/s^n", low: -1, high: 1, needs: "GLEP_#"},
	{names: "GLF0D_#", first: 1, last: 39, unit: "Hz", low: -1, high: 1, needs: "GLEP_# GLTD_#"},
	{names: "GLF0D2_#", first: 1, last: 39, unit: "Hz", low: -1, high: 1, needs: "GLEP_# GLTD2_#"},
	{names: "GLF0D3_#", first: 1, last: 39, unit: "Hz", low: -1, high: 1, needs: "GLEP_# GLTD3_#"},
	{names: "GLTD_# GLTD2_# GLTD3_# NUDOT_TIME_# EXPTAU_# GAUSSIG_#", first: 1, last: 39, unit: "days", low: 1e-9, high: 1e9},
	{names: "NUDOT_AMP_#", first: 1, last: 31, low: -unbounded, high: unbounded, needs: "NUDOT_EPOCH_#"},
	{names: "EXPPH_#", first: 1, last: 39, unit: "s", low: -1e3, high: 1e3, needs: "EXPEP_# EXPTAU_#"},
	{names: "GAUSAMP_#", first: 1, last: 39, unit: "s", low: -1e3, high: 1e3, needs: "GAUSEP_# GAUSSIG_#"},
	{names: "EXPINDEX_# GAUSINDEX_#", first: 1, last: 39, low: -100, high: 100},

	{names: "DM", unit: "pc/cm^3", low: -1e6, high: 1e6},
	{names: "DM# CM#", first: 1, last: 9, low: -1e6, high: 1e6},
	{names: "DM_S1YR DM_C1YR CM FDDC FDDI NE_SW=NE1AU=SOLARN0 NE_SW_SIN TNCHROMIDX=CHROM_INDEX", low: -1e6, high: 1e6},
	{names: "DMEPOCH", kind: date, low: firstMJD, high: lastMJD},
	{names: "DM_SERIES", kind: choice, words: "TAYLOR POLY"},
	{names: "SWM IPM", kind: choice, words: "0=0.0 1=1.0"},
	{names: "SWP", low: -100, high: 100},
	{names: "FD#", first: 1, last: 9, unit: "s", low: -1e3, high: 1e3},
	{names: "RM", unit: "rad/m^2", low: -1e8, high: 1e8},
	{names: "DMX_####", first: 1, last: 512, unit: "pc/cm^3", low: -1e6, high: 1e6, needs: "DMXR1_#### DMXR2_####"},
	{names: "CHROMX_####", first: 1, last: 512, low: -1e6, high: 1e6, needs: "CHROMXR1_#### CHROMXR2_####"},
	{names: "SX_####", first: 1, last: 512, low: -1e6, high: 1e6, needs: "SXR1_#### SXR2_####"},
	{names: "SXER_####", first: 1, last: 512, low: -unbounded, high: unbounded},
	{names: "DMXR1_#### DMXR2_#### CHROMXR1_#### CHROMXR2_#### SXR1_#### SXR2_####", first: 1, last: 512, kind: date, high: farMJD},
	{names: "DMMODEL", low: -1e6, high: 1e6, words: "DM"},
	{names: "DMOFF _DM _CM", kind: series, low: 2, high: 3, repeats: true, needs: "DMMODEL"},
	{names: "NE_SW_IFUNC SIFUNC SORBIFUNC", high: 2},
	{names: "_NE_SW", kind: series, low: 2, high: 3, repeats: true, needs: "NE_SW_IFUNC"},
	{names: "IFUNC#", first: 1, last: 1000, kind: series, low: 2, high: 3, needs: "SIFUNC"},
	{names: "ORBIFUNC#", first: 1, last: 1000, kind: series, low: 2, high: 3, needs: "SORBIFUNC"},
	{names: "WAVEEPOCH", kind: date, low: firstMJD, high: lastMJD},
	{names: "WAVE_OM WAVE_FREQ WAVDM_OM WAVE_SCALE", low: -1e6, high: 1e6},
	{names: "WAVE#", first: 1, last: 300, kind: series, low: 2, high: 2, needs: "WAVE_OM|WAVE_FREQ"},
	{names: "WAVE_SIN# WAVE_COS#", first: 1, last: 300, kind: series, low: 1, high: 1, needs: "WAVE_OM|WAVE_FREQ"},
	{names: "WAVDM#", first: 1, last: 300, kind: series, low: 2, high: 2, needs: "WAVDM_OM"},

	{names: "BINARY", kind: choice, words: strings.Replace(binaryModels, " T2 ", " T2=BT1P=BT2P ", 1)},
	{names: "PB=PB_1", unit: "days", low: 1e-4, high: 1e7, models: binaryModels},
	{names: "FB0=FB", unit: "Hz", low: 1e-12, high: 0.1, models: "BTX ELL1"},
	{names: "FB#", first: 1, last: 19, unit: "Hz/s^n", low: -1e-6, high: 1e-6, models: "BTX ELL1"},
	{names: "A1=A1_1", unit: "light-seconds", high: 1e7, models: binaryModels},
	{names: "T0=T0_1 TASC", kind: date, low: firstMJD / 3, high: farMJD, models: binaryModels},
	{names: "ECC=E=ECC_1=E_1", high: 0.999999, models: binaryModels},
	{names: "OM=OM_1 KOM", unit: "degrees", low: -1e4, high: 1e4, models: binaryModels},
	{names: "EPS1 EPS2", low: -1, high: 1, models: binaryModels},
	{names: "PBDOT XPBDOT A1DOT=XDOT EDOT=ECCDOT EPS1DOT EPS2DOT", low: -1e9, high: 1e9, models: binaryModels}, // see rate
	{names: "OMDOT XOMDOT", unit: "degrees/yr", low: -1e4, high: 1e4, models: binaryModels},
	{names: "M2 MTOT", unit: "solar masses", low: -100, high: 1e7, models: binaryModels},
	{names: "SINI", low: -1.1, high: 1.1, words: "KIN", models: binaryModels}, // a fit may overshoot
	{names: "KIN", unit: "degrees", low: -360, high: 360, words: "STIG", models: binaryModels},
	{names: "D_AOP", unit: "kpc", high: 1e4, words: "PBDOT", models: binaryModels},
	{names: "GAMMA SHAPMAX H3 H4 STIG=STIGMA=VARSIGMA NHARM=NHARMS DR DTH DTHETA", low: -1e3, high: 1e3, models: binaryModels},
	{names: "PB_#", first: 2, last: 4, unit: "days", low: 1e-4, high: 1e7, needs: "A1_#", models: "T2"},
	{names: "A1_#", first: 2, last: 4, unit: "light-seconds", high: 1e7, needs: "PB_# T0_#", models: "T2"},
	{names: "T0_#", first: 2, last: 4, kind: date, low: firstMJD / 3, high: farMJD, models: "T2"},
	{names: "ECC_#=E_#", first: 2, last: 4, high: 0.999999, needs: "OM_#", models: "T2"},
	{names: "OM_#", first: 2, last: 4, unit: "degrees", low: -1e4, high: 1e4, models: "T2"},
	{names: "PB2DOT AFAC", low: -1e9, high: 1e9, models: "T2"},
	{names: "BPJEP_#", first: 1, last: 5, kind: date, low: firstMJD, high: lastMJD, models: "BTJ T2"},
	{names: "BPJPH_# BPJA1_# BPJEC_# BPJOM_# BPJPB_#", first: 1, last: 5, low: -1e9, high: 1e9, needs: "BPJEP_#", models: "BTJ T2"},
	{names: "A0 B0", low: -1e3, high: 1e3, models: "T2 MSS"},
	{names: "X2DOT=A1DOT2 OM2DOT ORBPX", low: -1e9, high: 1e9, models: "MSS"},

	{names: "TZRMJD", kind: date, low: firstMJD, high: lastMJD, needs: "TZRSITE TZRFRQ"}, // programs differ on what those are by default
	{names: "TZRFRQ=TZRFREQ", unit: "MHz", high: unbounded, words: "inf=+inf=infinity"},
	{names: "TZRSITE", kind: label},
	{names: "PHOFF", unit: "turns", low: -1e9, high: 1e9},
	{names: "REFPHS", kind: choice, words: "MEAN TZR"},

	{names: "TEMPO1 NO_SS_SHAPIRO", kind: toggle},
	{names: "EPHVER", kind: choice, words: "2=TEMPO1 5=TEMPO2"},
	{names: "UNITS", kind: choice, words: "TDB TCB=SI"},
	{names: "TIMEEPH", kind: choice, words: "IF99 FB90"},
	{names: "T2CMETHOD", kind: choice, words: "IAU2000B TEMPO"},
	{names: "DILATEFREQ PLANET_SHAPIRO CORRECT_TROPOSPHERE", kind: choice, words: yesOrNo},
	{names: "EPHEM EPHEM_FILE EPH_FILE EOP_FILE CLK=CLOCK", kind: label},
	{names: "DMASSPLANET#", first: 1, last: 9, unit: "solar masses", low: -1, high: 1},
	{names: "CLK_CORR_CHAIN JUMP CHI2R", kind: phrase, repeats: true}, // the last tells who made a fit
	{names: "TNSHAPELETEVENT", kind: series, low: 4, high: 15, repeats: true},
}

// anyOf matches any of some patterns as a whole, in which # stands for a number.
func anyOf(patterns string) *regexp.Regexp {
	return regexp.MustCompile(`^(?:` + strings.ReplaceAll(strings.Join(strings.Fields(patterns), "|"), "#", `\d+`) + `)$`)
}

// These give no phase, and so become comments.
var (
	// ofTempo2sFit matches tempo2's settings for a fit, and its models of noise.
	ofTempo2sFit = anyOf(`
		START FINISH NTOA TRES NITS MODE WEIGHT ROBUST (NO)?TRACK IBOOT [NT]SPAN AVERAGERES CONSTRAIN\w* INFO (F|SAT)JUMP FDJUMP\w* PHASE TOFFSET
		WHITE_NOISE_MODEL T2E(FAC|QUAD) ES?CORR RN(AMP|IDX) (ADD)?TN\w+`)
	// ofOtherPrograms matches the records of their fits, the epochs and ranges of terms that are judged by their
	// amplitudes, and what psrcat knows of a pulsar besides its timing.
	ofOtherPrograms = anyOf(`
		CHI2 NPRNT NDDM DMDATA DMRES (DM)?E(FAC|QUAD) DMJUMP JUMP_# FD#JUMP DMX DMX(EP|F1|F2)_# DCOVFILE K96 (KIN|KOM)IAU MP
		PW(EP|START|STOP)_# (DM|CM)?WX(EPOCH|FREQ_#) (CM|SW)EPOCH (CMX|SWX|X)R[12]_# SWXP_# ORBWAVE_(OM|EPOCH) \w+_FREF TDSW\w+
		[BJ]?NAME RAJD DECJD G[LB] PM[LB] PMTOT PMERR_PA VTRANS XX YY ZZ DIST\w* DMSINB S#G? SI414 SPINDX W# TAU_SC R_LUM\d* TYPE ASSOC SURVEY OSURVEY
		DATE NGLT BINCOMP (MIN|MED|UPR)MASS MASSFN MASS_Q MINOMDOT AGE(_I)? BSURF(_I)? B_LC EDOTD2 EDOT_I P1_I`)
)

// passesForASeries matches the names that tempo2 takes for one of its series, whose numbers it then seeks in the words that follow.
var passesForASeries = regexp.MustCompile(`QUAD|WAVE|IFUNC`).MatchString

// isDefault matches a line of TEMPO's that only states what tempo2 assumes.
var isDefault = regexp.MustCompile(`^(?i:COORD J2000|BINARY NONE)$`).MatchString

// place is where a parameter stands in the table.
type place struct {
	*parameter
	name        string // tempo2's, with any index
	rank, index int
}

// places has each spelling's place. An index is left as one #.
var places = sync.OnceValue(func() map[string]place {
	all := map[string]place{}
	for i := range parameters {
		for group := range strings.FieldsSeq(parameters[i].names) {
			spellings := strings.Split(group, "=")
			p := place{parameter: &parameters[i], name: spellings[0], rank: len(all)}
			for _, spelling := range spellings {
				all[strings.Replace(spelling, "####", "#", 1)] = p
			}
		}
	}
	return all
})

// placeOf finds a parameter by any of its spellings.
func placeOf(word string) (p place, known bool) {
	word = strings.ToUpper(word)
	if p, known = places()[word]; known {
		return p, !strings.Contains(word, "#")
	}
	stem := strings.TrimRight(word, "0123456789")
	index, err := strconv.Atoi(word[len(stem):])
	if p, known = places()[stem+"#"]; !known || err != nil || index < p.first || index > p.last {
		return place{}, false
	}
	p.name, p.index = withIndex(p.name, index), index
	return p, true
}

// withIndex fills in a name's index, if it has one.
func withIndex(name string, index int) string {
	if stem := strings.TrimRight(name, "#"); stem != name {
		return fmt.Sprintf("%s%0*d", stem, len(name)-len(stem), index)
	}
	return name
}

// spelt returns tempo2's spelling of one of the row's words, or "" if it is none of them.
func (p *parameter) spelt(word string) string {
	for group := range strings.FieldsSeq(p.words) {
		spellings := strings.Split(group, "=")
		for _, spelling := range spellings {
			if strings.EqualFold(spelling, word) {
				return spellings[0]
			}
		}
	}
	return ""
}
