package polyco

import (
	"regexp"
	"strings"
)

// This file says what tempo2 does with each parameter of an ephemeris. Its own warnings can't: it names
// only the first that it doesn't know, and passes in silence over any that begins like one that it does.

// anyOf matches any of some patterns as a whole, in which # stands for a number.
func anyOf(patterns string) *regexp.Regexp {
	return regexp.MustCompile(`^(?:` + strings.ReplaceAll(strings.Join(strings.Fields(patterns), "|"), "#", `\d+`) + `)$`)
}

// tempo2Names has tempo2's names for what TEMPO or PINT call otherwise.
var tempo2Names = map[string]string{"CLOCK": "CLK", "STIGMA": "STIG", "VARSIGMA": "STIG", "NHARMS": "NHARM", "A1DOT2": "X2DOT"}

// numeric matches what tempo2 reads as a number, but for an orbit.
var numeric = anyOf(`
	F F[0-9] F1[0-2] P P0 P1 PDOT PEPOCH BRAKE GL(EP|PH|F[012]|F0D[23]?|TD[23]?)_# NUDOT_(AMP|TIME|EPOCH)_#
	ELONG ELAT LAMBDA BETA PM(RA|DEC|ELONG|ELAT|LAMBDA|BETA)2? PMRV PX POSEPOCH TZRMJD
	DM DM# DMEPOCH DMX(R[12])?_# DM_[SC]1YR CM CM# CHROMX(R[12])?_# FD# FDD[CI] NE_SW NE_SW_SIN NE1AU SOLARN0 SWM SX(R1|R2|ER)?_#
	EXP(EP|PH|TAU|INDEX)_# GAUS(EP|AMP|SIG|INDEX)_# WAVE# WAVEEPOCH WAVE_(OM|FREQ|SCALE)`)

// settings matches the rest that tempo2 reads: words, lists, and the terms of a fit or a simulation.
var settings = anyOf(`
	PSR[BJ]? RAJ? DECJ? BINARY TZRSITE TZRFRE?Q REFPHS UNITS EPHVER TEMPO1 EPHEM EPH(EM)?_FILE EOP_FILE CLK CLK_CORR_CHAIN
	TIMEEPH T2CMETHOD DILATEFREQ PLANET_SHAPIRO NO_SS_SHAPIRO CORRECT_TROPOSPHERE IPM DM_SERIES CHROM_INDEX DSHK DMASSPLANET#
	WAVE_(SIN|COS)\w* WAVDM\w* S?(ORB|Q)?IFUNC\w* DMMODEL DMOFF DMVAL\w* _DM _CM _NE_SW NE_SW_IFUNC CONSTRAIN\w*
	S?TEL_\w+ TEL[XYZ] TELEPOCH QUAD\w* C?GW\w*_\w+ (F|SAT)?JUMP FDJUMP\w* PHASE TOFFSET
	START FINISH NTOA TRES NITS MODE WEIGHT ROBUST (NO)?TRACK IBOOT [NT]SPAN AVERAGERES
	WHITE_NOISE_MODEL T2E(FAC|QUAD) ES?CORR DMEQUAD RN(AMP|IDX) TN\w+`)

// switches matches the settings that may stand without a value.
var switches = anyOf(`TEMPO1 NO_SS_SHAPIRO NOTRACK`)

// inert matches what tempo2 does not read, and gives no phase: the records of a fit, the epochs and ranges
// of terms that are judged by their amplitudes, and what psrcat knows of a pulsar besides its timing.
var inert = anyOf(`
	CHI2R? NPRNT NDDM INFO DMDATA DMRES (DM)?EFAC EQUAD DMJUMP JUMP_# FD#JUMP DMX DMX(EP|F1|F2)_# DCOVFILE ECL K96 (KIN|KOM)IAU MP
	PW(EP|START|STOP)_# (DM|CM)?WX(EPOCH|FREQ_#) (CM|SW)EPOCH (CMX|SWX|X)R[12]_# SWP SWXP_# ORBWAVE_(OM|EPOCH) \w+_FREF TDSW\w+
	RM [BJ]?NAME RAJD DECJD G[LB] PM[LB] PMTOT VTRANS XX YY ZZ DIST\w* DMSINB S#G? SPINDX W# TAU_SC R_LUM\d* TYPE ASSOC SURVEY OSURVEY
	DATE NGLT BINCOMP (MIN|MED|UPR)MASS MASSFN MASS_Q MINOMDOT AGE(_I)? BSURF(_I)? B_LC EDOTD2 EDOT_I P1_I`)

// orbital has the parameters of an orbit, and the models in which tempo2 takes each. Which of the
// first row count depends on the others: see orbit.go.
var orbital = []struct {
	names  *regexp.Regexp
	models string
}{
	{anyOf(`A1 PB E ECC OM T0 TASC EPS[12] (A1|X|PB|XPB|E|ECC|OM|XOM|EPS[12])DOT
		GAMMA M2 MTOT SINI SHAPMAX H[34] STIG NHARM KIN KOM D_AOP DR DTH DTHETA`), binaryModels},
	{anyOf(`FB\d*`), "BTX ELL1"},
	{anyOf(`(A1|PB|E|ECC|OM|T0)_# PB2DOT AFAC BPP?`), "T2 BT1P BT2P"},
	{anyOf(`BPJ(EP|PH|A1|EC|OM|PB)_[1-5]`), "BTJ T2"},
	{anyOf(`A0 B0`), "T2 MSS"},
	{anyOf(`(X|A|OM)2DOT ORBPX`), "MSS"},
}

const binaryModels = "BT BTJ BTX BT1P BT2P DD DDGR DDH DDK DDS ELL1 ELL1H ELL1k MSS T2 T2-PTA"
