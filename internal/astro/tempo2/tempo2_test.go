package tempo2

import (
	"cmp"
	"math"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
)

func needTempo2(t *testing.T) {
	t.Helper()
	if _, err := exec.LookPath("tempo2"); err != nil {
		t.Skip("needs tempo2")
	}
}

// predict returns the predictor for a user's file, at the GBT.
func predict(t *testing.T, par string, scan polyco.Scan, lowMHz, highMHz float64) (string, error) {
	t.Helper()
	needTempo2(t)
	model, err := polyco.Understand(par)
	if err != nil {
		return "", err
	}
	attempts, err := model.Attempts("gbt", scan, lowMHz, highMHz)
	if err != nil {
		return "", err
	}
	return Predict(t.Context(), attempts...)
}

func TestAByteOrderMarkChangesNoPredictor(t *testing.T) {
	t.Parallel()
	want, err := predict(t, timed, scan, 1399, 1401)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := predict(t, "\ufeff"+timed, scan, 1399, 1401); got != want {
		t.Errorf("got %.100q and %v, want %.100q", got, err, want)
	}
}

const pulsar = "PSRJ J1800-2400\nRAJ 18:00:02.2\nDECJ -24:00:37.7\nF0 250\nPEPOCH 55000\nDM 3\nTZRMJD 55000.1\n"

var scan = polyco.Scan{From: signal.FromMJD(60370, 45000), To: signal.FromMJD(60370, 45600), Seconds: 600, Tolerance: 1e-3}

// phases returns those that tempo2 gives an ephemeris, once it is rewritten, at the start and the end of the scan.
func phases(t *testing.T, par string) (first, last float64) {
	t.Helper()
	predictor, errRun := predict(t, par, scan, 1399, 1401)
	blocks, err := polyco.ParsePredictor(predictor, 1400)
	if err := cmp.Or(errRun, err); err != nil {
		t.Fatal(err)
	}
	_, first = blocks[0].Phase(scan.From.Sub(blocks[0].Mid))
	end := blocks[slices.IndexFunc(blocks, func(b polyco.Block) bool { return scan.To.Sub(b.Mid) <= b.Span/2 })]
	_, last = end.Phase(scan.To.Sub(end.Mid))
	return first, last
}

func TestEachProgramsSpellingGivesTheSamePhases(t *testing.T) {
	t.Parallel()
	want, _ := phases(t, pulsar+"F1 -6.25e-16\nTZRSITE @\nTZRFRQ 1e9\nUNITS TDB\n")
	for more, later := range map[string]float64{
		"F1 -6.25e-16\nTZRSITE ssb\nTZRFRQ inf\nDMDATA N\nEFAC -fe P 1.1\nPHOFF 0.25\n": 0.25, // PINT
		"F1 -6.25D-16\nTZRSITE @\nTZRFRQ 0\nNITS 1\n":                                   0,    // TEMPO
		"P1 1.0E-20\nTZRSITE @\nTZRFRQ 0\nUNITS TDB\nTYPE HE\n":                         0,    // psrcat
	} {
		if got, _ := phases(t, pulsar+more); !(math.Abs(math.Remainder(got+later-want, 1)) < 1e-6) {
			t.Errorf("%q gives the phase %.7f, want %.7f", more, got, want-later)
		}
	}
}

// The scan is at the orbit's greatest acceleration, so the bound must be near the truth as well as above it.
func TestTheBoundOnTheDriftBetweenTimeScalesIsTempo2s(t *testing.T) {
	t.Parallel()
	for _, orbit := range []string{"", "BINARY ELL1\nA1 0.5\nPB 0.2\nTASC 60370.4743\n"} {
		firstTDB, lastTDB := phases(t, pulsar+orbit+"TZRSITE gbt\nTZRFRQ 1400\nUNITS TDB\n")
		firstTCB, lastTCB := phases(t, pulsar+orbit+"TZRSITE gbt\nTZRFRQ 1400\nUNITS TCB\n")
		drift := math.Abs(math.Remainder(lastTDB-firstTDB-(lastTCB-firstTCB), 1))
		e, _ := polyco.Understand(strings.Replace(pulsar, "TZRMJD 55000.1\n", orbit, 1))
		strict, lenient := scan, scan
		strict.Tolerance, lenient.Tolerance = 0.99*drift, 1.1*drift
		if e.CheckAsWritten(strict) == nil || e.CheckAsWritten(lenient) != nil {
			t.Errorf("%q drifts by %.3g turns, and the check says %v and %v", orbit, drift, e.CheckAsWritten(strict), e.CheckAsWritten(lenient))
		}
	}
}

func TestTheBoundOnThePulsesMoveBetweenTimeScalesIsTempo2s(t *testing.T) {
	t.Parallel()
	par := strings.Replace(pulsar, "TZRMJD 55000.1", "TZRMJD 60370\nTZRSITE gbt\nTZRFRQ 1400", 1)
	_, byTDB := phases(t, par+"UNITS TDB\n")
	_, byTCB := phases(t, par+"UNITS TCB\n")
	move := math.Abs(math.Remainder(byTDB-byTCB, 1))
	e, _ := polyco.Understand(par)
	strict, lenient := scan, scan
	strict.Tolerance, lenient.Tolerance = 0.99*move, 1.1*move
	if e.Check(strict) == nil || e.Check(lenient) != nil {
		t.Errorf("the pulse moves by %.3g turns, and the check says %v and %v", move, e.Check(strict), e.Check(lenient))
	}
}

func TestATermThatItsModelLacksGivesThePhasesOfOneThatHasIt(t *testing.T) {
	const common = "F0 250\nPEPOCH 55000\nDM 3\nTZRMJD 55000.1\nTZRSITE @\nTZRFRQ 0\nUNITS TDB\n"
	const binary = "PSRJ J1800-2400\nRAJ 18:00:02.2\nDECJ -24:00:37.7\nA1 0.1\nT0 55000.1\nECC 0.08\nOM 30\n"
	for name, pars := range map[string][2]string{
		"XPBDOT": {binary + "BINARY BT\nPB 0.1\nXPBDOT -1.2e-11\n", binary + "BINARY DD\nPB 0.1\nXPBDOT -1.2e-11\n"},
		"PBDOT":  {binary + "BINARY BT\nFB0 0.000115740740740740740741\nPBDOT -12\n", binary + "BINARY BT\nPB 0.1\nPBDOT -12\n"},
		// A longitude of 90 degrees is at 6 hours, where the declination is the latitude plus the obliquity.
		"ECL": {"PSRJ J0600+6326\nELONG 90\nELAT 40\nECL IAU1976\n", "PSRJ J0600+6326\nRAJ 06:00:00\nDECJ 63:26:21.448\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got, _ := phases(t, pars[0]+common)
			if want, _ := phases(t, pars[1]+common); !(math.Abs(math.Remainder(got-want, 1)) < 1e-4) {
				t.Errorf("the phase is %.6f, want %.6f", got, want)
			}
		})
	}
}
