package polyco

import (
	"math"
	"slices"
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

// marksTDB reports whether a line is of the kind that TEMPO or PINT write. tempo2 writes
// the records of a fit too, but with EPHVER, and with settings of its own.
func marksTDB(name string, words []string) bool {
	return slices.Contains([]string{"NITS", "NPRNT", "DMDATA", "NTOA", "TRES", "NDDM", "SOLARN0"}, name) ||
		name == "F1" && len(words) > 0 && strings.ContainsAny(words[0], "Dd")
}

// emulated returns the time scale that tempo2 takes from EPHVER or TEMPO1, or "".
func (m *Model) emulated() string {
	if m.has("TEMPO1") {
		return "TDB"
	}
	return map[string]string{"2": "TDB", "5": "TCB"}[m.value("EPHVER")]
}

// writtenForTempo2 reports whether a file has settings that TEMPO and PINT lack.
func (m *Model) writtenForTempo2() bool {
	return m.value("TIMEEPH") == "IF99" || m.value("DILATEFREQ") == "Y" || m.value("BINARY") == "T2" ||
		slices.ContainsFunc(m.inOrder(), func(t *term) bool { return t.name == "CHI2R" }) && !m.byPINT
}

// settleTimeScale states that of a file which TEMPO or PINT fitted.
func (m *Model) settleTimeScale() {
	if m.impliedTDB = m.markedTDB && !m.has("UNITS") && m.emulated() == "" && !m.writtenForTempo2(); m.impliedTDB {
		m.derive("UNITS", "TDB", line{})
	}
}

// Check refuses a model whose time scale is in doubt, if the wrong one would smear a scan, or move its pulses from the phase that TZRMJD gives them.
func (m *Model) Check(scan Scan) error {
	if err := m.checkTimeScale(scan, "smear this scan", m.driftBetweenScales(scan)); err != nil {
		return err
	}
	if !m.has("TZRMJD") || !m.has("UNITS") && (m.writtenForTempo2() || m.has("REFPHS")) { // which only tempo2 reads
		return nil
	}
	const anywhere = 0.5 // turns
	since := scan
	since.Seconds += 86400 * math.Abs(mjdOf(scan.From)-m.number("TZRMJD"))
	turns := min(m.driftBetweenScales(since), anywhere)
	if site := strings.ToLower(m.value("TZRSITE")); site == "@" || site == "bat" { // then that time is itself in the scale
		turns = anywhere
	}
	return m.checkTimeScale(scan, "move the pulse from phase 0", turns)
}

// checkTimeScale refuses a model whose time scale is in doubt, if the wrong one would do some harm by more turns than a scan allows.
func (m *Model) checkTimeScale(scan Scan, harm string, turns float64) error {
	switch {
	case turns <= scan.Tolerance:
	case !m.has("UNITS") && m.emulated() == "":
		return errs.Invalid.Errorf("the ephemeris has no UNITS, and the wrong time scale could %s by %.2g turns: add the line UNITS TDB if it is from TEMPO, PINT or psrcat, or UNITS TCB if from tempo2", harm, turns)
	case m.value("UNITS") == "TCB" && m.emulated() == "TDB":
		return errs.Invalid.Errorf("the ephemeris has UNITS TCB but an EPHVER that means TDB, and the wrong one could %s by %.2g turns: take out the line that is untrue", harm, turns)
	}
	return nil
}

// driftBetweenScales bounds the turns by which the two readings of an ephemeris part during a scan. One
// is the other at a time that is ahead by some 20 s, so they part by that lead times the change in
// the apparent spin frequency, and by what the lead itself gains.
func (m *Model) driftBetweenScales(scan Scan) float64 {
	lead := tcbGain * 86400 * math.Abs(mjdOf(scan.From)-scalesMetMJD)
	return m.SpinHz() * (lead*m.changeOfSpin(scan.Seconds) + tcbGain*scan.Seconds)
}

// changeOfSpin bounds the share by which slowing and orbits change the apparent spin frequency in some seconds.
func (m *Model) changeOfSpin(seconds float64) float64 {
	share := math.Abs(m.number("F1")) * seconds / m.SpinHz()
	for _, companion := range []string{"", "_2", "_3", "_4"} {
		motion := 2 * math.Pi * m.number("FB0") // radians a second
		if days := m.number("PB" + companion); days != 0 {
			motion = 2 * math.Pi / (86400 * days)
		}
		// Half the range of the speed along the line of sight, and the acceleration at periastron, both over c.
		axis, eccentricity := m.number("A1"+companion), m.number("ECC"+companion)
		speed := axis * motion / math.Sqrt(1-eccentricity*eccentricity)
		acceleration := axis * motion * motion / ((1 - eccentricity) * (1 - eccentricity))
		share += min(2*speed, acceleration*seconds)
	}
	return share
}
