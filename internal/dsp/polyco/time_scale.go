package polyco

import (
	"cmp"
	"math"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// An ephemeris that states no time scale is in TDB for TEMPO, PINT and psrcat, and in TCB for tempo2.
const (
	tcbGain      = 1.550519768e-8 // seconds that TCB gains on TDB in each second
	scalesMetMJD = 43144          // when the two agreed
)

// Scan is a stretch of time to be folded.
type Scan struct {
	From, To  signal.Time // to the second
	Seconds   float64     // its exact length
	Tolerance float64     // turns by which the phase may drift within it
}

// byEphemerisVersion returns the time scale that tempo2 takes from EPHVER, or "".
func (e Ephemeris) byEphemerisVersion() string {
	return map[string]string{"2": "TDB", "TEMPO1": "TDB", "5": "TCB", "TEMPO2": "TCB"}[cmp.Or(e["TEMPO1"], strings.ToUpper(e["EPHVER"]))]
}

// writtenForTempo2 reports whether a file has settings that TEMPO and PINT lack.
func (e Ephemeris) writtenForTempo2() bool {
	return e["TIMEEPH"] == "IF99" || e["DILATEFREQ"] == "Y" || e["BINARY"] == "T2" || e["CHI2R"] != "" && e["DMDATA"] == ""
}

// impliesTDB reports whether a file that states no time scale was fitted by TEMPO or PINT.
// tempo2 writes the records of a fit too, but with EPHVER, and with settings of its own.
func (e Ephemeris) impliesTDB() bool {
	fitted := e["NITS"]+e["NPRNT"]+e["DMDATA"]+e["NTOA"]+e["TRES"]+e["NDDM"] != ""
	ofTempo := e["SOLARN0"] != "" || strings.ContainsAny(e["F1"], "Dd")
	return e["UNITS"]+e.byEphemerisVersion() == "" && (fitted || ofTempo) && !e.writtenForTempo2()
}

// checkTimeScale refuses an ephemeris whose time scale is in doubt, if the wrong one would do some harm by more turns than a scan allows.
func (e Ephemeris) checkTimeScale(scan Scan, harm string, turns float64) error {
	units := map[string]string{"TDB": "TDB", "TCB": "TCB", "SI": "TCB"}[strings.ToUpper(e["UNITS"])]
	switch {
	case units == "" && e["UNITS"] != "":
		return errs.Invalid.Errorf("the ephemeris has UNITS %.20s, which tempo2 would take for TCB: write TDB or TCB", e["UNITS"])
	case turns <= scan.Tolerance:
	case units == "" && e.byEphemerisVersion() == "":
		return errs.Invalid.Errorf("the ephemeris has no UNITS, and the wrong time scale could %s by %.2g turns: add the line UNITS TDB if it is from TEMPO, PINT or psrcat, or UNITS TCB if from tempo2", harm, turns)
	case units == "TCB" && e.byEphemerisVersion() == "TDB":
		return errs.Invalid.Errorf("the ephemeris has UNITS TCB but an EPHVER that means TDB, and the wrong one could %s by %.2g turns: take out the line that is untrue", harm, turns)
	}
	return nil
}

// CheckPhaseZero refuses an ephemeris that says when a pulse arrived, if a doubt about its time scale
// would move a scan's pulses from the phase that follows from that.
func (e Ephemeris) CheckPhaseZero(scan Scan) error {
	zero := e.number("TZRMJD")
	if zero == 0 || e["UNITS"] == "" && (e.writtenForTempo2() || e["REFPHS"] != "") { // which only tempo2 reads
		return nil
	}
	const anywhere = 0.5 // turns
	since := scan
	since.Seconds += 86400 * math.Abs(mjdOf(scan.From)-zero)
	turns := min(e.driftBetweenScales(since), anywhere)
	if site := strings.ToLower(e["TZRSITE"]); site == "@" || site == "bat" { // then that time is itself in the scale
		turns = anywhere
	}
	return e.checkTimeScale(scan, "move the pulse from phase 0", turns)
}

// driftBetweenScales bounds the turns by which the two readings of an ephemeris part during a scan. One
// is the other at a time that is ahead by some 20 s, so they part by that lead times the change in
// the apparent spin frequency, and by what the lead itself gains.
func (e Ephemeris) driftBetweenScales(scan Scan) float64 {
	seconds, lead, spin := scan.Seconds, tcbGain*86400*math.Abs(mjdOf(scan.From)-scalesMetMJD), e.SpinHz()
	hertz := math.Abs(cmp.Or(e.number("F1"), 1e-15*e.number("P1", "PDOT")*spin*spin)) * seconds
	for _, companion := range []string{"", "_1", "_2", "_3"} {
		motion := 2 * math.Pi * e.number("FB0", "FB") // radians a second
		if days := e.number("PB" + companion); days != 0 {
			motion = 2 * math.Pi / (86400 * days)
		}
		// Half the range of the speed along the line of sight, and the acceleration at periastron, both over c.
		axis, eccentricity := e.number("A1"+companion), e.number("ECC"+companion, "E"+companion)
		speed := math.Abs(axis*motion) / math.Sqrt(1-eccentricity*eccentricity)
		acceleration := math.Abs(axis) * motion * motion / ((1 - eccentricity) * (1 - eccentricity))
		hertz += spin * min(2*speed, acceleration*seconds)
	}
	return lead*hertz + tcbGain*seconds*spin
}
