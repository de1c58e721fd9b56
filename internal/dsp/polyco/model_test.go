package polyco

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	lonePulsar = "PSRJ J1800-2400\nRAJ 18:00:02.2\nDECJ -24:00:37.7\nF0 250 1 1D-9\nPEPOCH 55000\nDM 3\n"
	arrival    = "TZRSITE gbt\nTZRFRQ 1400\n"
	tightOrbit = "BINARY BT\nA1 0.12\nPB 0.0756\nT0 55000.01\nE 0\nOM 0\n"
)

// forTempo2 returns the file that tempo2 is given for a user's.
func forTempo2(par string) (string, error) {
	m, err := Understand(par)
	if err != nil {
		return "", err
	}
	return m.String(), nil
}

// understood returns a file's model, and checks that tempo2 would read what that writes as it stands.
func understood(t *testing.T, par string) *Model {
	t.Helper()
	m, err := Understand(par)
	if err != nil {
		t.Fatalf("%q: %v", par, err)
	}
	if again, err := Understand(m.String()); err != nil || again.String() != m.String() || again.Edits() != "" {
		t.Fatalf("%q became %q, which is not final (%v)", par, m, err)
	}
	return m
}

// without returns lonePulsar less the lines that begin with some names.
func without(names ...string) string {
	return strings.Join(slices.DeleteFunc(slices.Collect(strings.Lines(lonePulsar)), func(line string) bool {
		return slices.Contains(names, strings.Fields(line)[0])
	}), "")
}

func TestOrdinaryEphemeridesNeedNoEdits(t *testing.T) {
	for _, more := range []string{
		"", "C fitted in May\n# by F0 alone\n\n", "DMX 6.5\nDMX_0001 1D-3 1 2D-4\nDMXEP_0001 55000\nDMXF1_0001 400\nDMXR1_0001 54999\nDMXR2_0001 55001\nFD1 1e-5\n",
		"UNITS TDB\nDMDATA 1\nECL 0\nRM -12.5\nCHI2 10.5\nK96 1\nSWM 0.0\nSWP 2.0\nPHOFF 0\nTZRFRQ inf\nPWEP_1 55000\nPWF0_1 0.0\nA0 0.0\n",
		"EPHVER 5\r\nNITS 1\r\nTZRSITE 6\r\nTNRedAmp -13\r\nJUMP -fe L-wide 1e-6 1\r\nECORR -f ASP 0.1\r\nGLEP_1 56000\r\nGLF0_1 1e-6",
		"BINARY T2\nA1 3\nPB 5\nTASC 55000\nEPS1 1e-6\nEPS2 0\nSINI KIN\nKIN 40\nA1_2 100\nPB_2 300\nT0_2 55000\n",
		tightOrbit + "M2 0.2\nMTOT 1.6\nS1400 3.2\nW50 0.1\nDIST_DM 1.2\n", "P1 0.00002\n", "P0 0.004\n", "PLANET_SHAPIRO Y 0\nPX 1.2 ± 0.1\nPMRA 1.234 5 abc+08\n",
		"DMMODEL DM 1\n_DM 55100 1e-4 1e-5\n_DM 55000 2e-4\n_CM 55000 0 0\nCONSTRAIN DMMODEL\nWAVE_OM 0.001 0\nWAVE1 -1.4 0.5\nSIFUNC 2 0\nIFUNC1 55000 0.1 0\n",
	} {
		if m := understood(t, "\ufeff"+lonePulsar+more); m.Edits() != "" {
			t.Errorf("%q needs: %s", more, m.Edits())
		}
	}
}

func TestAnEphemerisIsWrittenInOneFormWithEveryDigit(t *testing.T) {
	const given = "C by TEMPO\nclock TT(TAI)\nNTOA 9\nJUMP -fe L 1D-6\nDM +3\nPEPOCH 2455000.623456789012345678901\nF1 -1.23456789012345678901234D-15 1 2D-20\n" +
		"P 0.003\nBETA 4.000000000000000000001\nLAMBDA 3\nPMBETA 2 0.1\nPSR B1800-24\n"
	const want = "PSR B1800-24\nELONG 3\nELAT 4.000000000000000000001\nPMELAT 2 0.1\nF0 333.333333333333333333333333333\nF1 -1.23456789012345678901234e-15 1 2e-20\n" +
		"PEPOCH 55000.123456789012345678901\nDM 3\nUNITS TDB\nCLK TT(TAI)\nJUMP -fe L 1D-6\n# C by TEMPO\n# NTOA 9\n# P0 0.003\n"
	if got := understood(t, given).String(); got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

// Each file has a line that tempo2 would misread, and must come to the same as one that it would not.
func TestOtherProgramsEphemeridesAreRewrittenForTempo2(t *testing.T) {
	const orbit, onEcliptic = "A1 1\nFB0 1e-4\nT0 55000\n", "ELONG 270.00843\nELAT -0.57119\n"
	for _, c := range []struct{ less, given, want string }{
		{"", "TZRSITE ssb\n", "TZRSITE @\n"},
		{"", "TZRSITE JVLA\n", "TZRSITE vla\n"},
		{"", "TZRSITE 6\n", "TZRSITE vla\n"},
		{"", "NITS 1", "UNITS TDB\n"},
		{"", "NTOA 90\n", "UNITS TDB\n"},
		{"", "F1 -1D-15\n", "F1 -1e-15\nUNITS TDB\n"},
		{"", "DMDATA N\nCHI2R 1.1\n", "UNITS TDB\nCHI2R 1.1\n"},
		{"", "EFAC -fe P 1.1\n", ""}, // from which tempo2 would take a period
		{"", "P1 1.6E-9 3E-15\n", "F1 -0.0001\n"},
		{"", "F1\u00a0 -1e-15\n", "F1 -1e-15\n"},
		{"", "UNITS TDB#as fitted\n", "UNITS TDB\n"},
		{"", "DILATEFREQ T\n", "DILATEFREQ Y\n"},
		{"", "POSEPOCH 0\n", ""},
		{"", tightOrbit + "PBDOT 1e-12\nXPBDOT 1\n", tightOrbit + "PBDOT 2e-12\n"},
		{"", "BINARY BT\nPBDOT 1\n" + orbit, "BINARY BTX\nFB1 -1e-20\n" + orbit},
		{"", "EDOT 4.5e+34\n", ""},
		{"", "BINARY bt\n" + orbit, "BINARY BTX\n" + orbit},
		{"", tightOrbit + "ecc 0\nVARSIGMA 0.5\n", tightOrbit + "STIG 0.5\n"},
		{"", arrival + "TZRMJD 55000.1\nPHOFF 0.216 1 0.1\n", arrival + "TZRMJD 55000.100000010000000000\n"},
		{"", "BINARY BTX\nA1 1\nPB 0.125\nT0 55000\n", "BINARY BTX\nA1 1\nFB0 9.25925925925925925925925925926e-05\nT0 55000\n"},
		{"", "EQUAD -f 430_new 0.31\n", ""}, // from which tempo2 would take a spin
		{"", "DMEQUAD -f L-wide 0.1\n", ""},
		{"", "ORBWAVE_OM 1e-8\n", ""},
		{"PEPOCH", "PEPOCH 2455000.5\n", "PEPOCH 55000\n"},
		{"F0", "P1 0.016\nP0 0.004\n", "F0 250\nF1 -1e-12\n"},
		{"F0", "F0 320\nP0 0.00312\n", "F0 320\n"},
		{"", "F1 -1.2345e-15\nP1 2.0e-20\n", "F1 -1.2345e-15\n"},
		{"", "PMELONG 0\nPMRA 3\n", "PMRA 3\n"},
		{"", "ELONG 270.01\nELAT -0.57\nPMELONG 2\nPMRA 3\n", "PMRA 3\n"},
		{"", onEcliptic + "PMELONG 2\n", ""},
	} {
		want := without(c.less) + c.want
		if strings.HasPrefix(c.given, onEcliptic) {
			want = without("RAJ", "DECJ") + c.given
		}
		m := understood(t, without(c.less)+c.given)
		if !SameModel(m.String(), want) || m.Edits() == "" {
			t.Errorf("%q became %q, with the edits %q", c.given, m, m.Edits())
		}
	}
}

func TestAnIncompleteOrInconsistentEphemerisIsRefused(t *testing.T) {
	for par, named := range map[string]string{
		without("RAJ", "DECJ"): "no position", without("RAJ", "DECJ") + "RAJD 270\nDECJD -24\n": "no position", without("DECJ"): "both RAJ and DECJ",
		without("PEPOCH"): "PEPOCH", without("PEPOCH") + "PEPOCH 0\n": "PEPOCH", without("F0") + "F0 0\n": "F0", without("PSRJ"): "PSRJ",
		without("DM") + tightOrbit: "needs DM", without("PEPOCH") + "PEPOCH 2009.5\n": "MJD", without("F0") + "P0 4 ms\n": "unit",
		"PMELONG 1\nPMRA 1\n" + lonePulsar: "line 1", without("RAJ", "DECJ") + "ELONG 3\nELAT 4\nPMDEC 1\nPMELAT 1\n": "another frame",
		without("RAJ", "DECJ") + "ELONG 3\nELAT 4\nECL MINE\n": "ECL MINE", lonePulsar + "ELONG 3\nELAT 4\n": "contradicts line 2",
		lonePulsar + "F0 250.1\n": "contradicts line 4", lonePulsar + "P0 0.00410\n": "contradicts line 4", lonePulsar + "F1 -1.0e-15\nP1 9.0e-20\n": "contradicts",
		lonePulsar + "F1 -1.2\n": "Hz/s", lonePulsar + "PX 1 PMRA 2\n": "its own", lonePulsar + "UNITS TBD\n": "TBD", lonePulsar + "TIMEEPH IF98\n": "FB90",
		lonePulsar + "GLF0_2 1e-6\nGLEP_1 55000\n": "needs GLEP_2", lonePulsar + "DMX_0003 0.1\nDMXR1_3 55000\n": "needs DMXR2_0003",
		lonePulsar + "TZRMJD 55000\nTZRFRQ 0\n": "needs TZRSITE", lonePulsar + "TZRMJD 55000\nTZRSITE @\n": "needs TZRFRQ",
		lonePulsar + "COORD B1950\n": "COORD", lonePulsar + "BINARY NONE\nPB 1\n": "BINARY", lonePulsar + "PX 1.5 1 0.1 20\n": "misread",
		lonePulsar + "GLEP_40 55000\n": "GLEP_40", lonePulsar + "WAVE1 1 2\n": "WAVE_OM", lonePulsar + "SIFUNC 2\nIFUNC2 55000 1\n": "needs IFUNC1",
		lonePulsar + "BINARY DD\nA1 1\nPB 1\nT0 55000\nE 0.1\n": "needs OM", lonePulsar + "BINARY DD\nA1 1\nPB 1\nT0 55000\nE 1.1\n": "range",
		lonePulsar + "BINARY ELL1\nA1 1\nPB 1\nTASC 55000\nEPS1 1e-5\n": "EPS2", lonePulsar + "BINARY ELL1\nA1 1\nPB 1.00\nFB0 1e-4\nTASC 55000\n": "contradicts",
	} {
		if _, err := Understand(par); !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), named) {
			t.Errorf("%q gave %v, want a refusal with %q", par, err, named)
		}
	}
}

func FuzzUnderstand(f *testing.F) {
	f.Add(tightOrbit + "P1 1e-20\nTZRMJD 2455000.5\nPHOFF 0.1\nXPBDOT 1\nC a\n")
	f.Add("ELONG 270.00843\nELAT -0.57119\nECL IAU1976\nDMMODEL DM 1\n_DM 55000 1\nJUMP -f a 1 # b\n")
	f.Fuzz(func(t *testing.T, more string) {
		if _, err := Understand(lonePulsar + more); err == nil {
			understood(t, lonePulsar+more)
		} else if !errors.Is(err, errs.Invalid) {
			t.Fatal(err)
		}
	})
}

func TestATermThatTempo2WouldLeaveOutIsRefused(t *testing.T) {
	for more, named := range map[string]string{
		"RM 3\nPWEP_1 55000\nPWF0_1 0.002\n": "PWF0_1", "WXSIN_0001 1e-3\n": "WXSIN_0001",
		"F13 1e-90\n": "F13", "FI -1e-15\n": "FI", "CMX_0001 1\n": "CMX_0001", "SWM 1\nSWP 1.5\n": "SWP",
		tightOrbit + "OMDT 4.2\n": "OMDT", tightOrbit + "A1X_0001 0.13\n": "A1X_0001", tightOrbit + "PB_2 300\n": "PB_2",
		"A1 1\nPB 1\nT0 55000\n":    "BINARY",
		tightOrbit + "EDOT 1e-14\n": "EDOT", tightOrbit + "M2 0.2\nSINI 0.9\n": "M2 and SINI", "BINARY ELL1\nA1 1\nPB 1\nTASC 55000\nOMDOT 13\n": "ELL1k",
		"DECJ \u221272:04:31.5\n": "ASCII", "RAJ 00 23 50.35\n": "colons", "RAJ 00h23m50.35s\n": "colons", "DECJ -72.075\n": "colons", "RAJ 25:00:00\n": "colons",
		"RM \u221212\n": "ASCII", "F1=-1e-15\n": "a space", "F1 -1.5 x 10-15\n": "plain number",
		"BINARY BT_piecewise\n":                           "BT_piecewise",
		"BINARY DD\nA1 1\nFB0 1e-4\nT0 55000\n":           "FB0",
		"BINARY DD\nA1 1\nPB 1\nTASC 55000\n":             "needs T0",
		"BINARY ELL1\nA1 1\nPB 1\nT0 55000\n":             "needs TASC",
		"BINARY ELL1\nA1 1\nPB 1\nTASC 55000\nECC 0.01\n": "needs EPS1",
		"F1 -1.7(2)e-15\n":                                "plain number", "F1 \u22121e-15\n": "ASCII", "F1 = -1e-15\n": "plain number", "PHOFF x\n": "plain number",
	} {
		if _, err := forTempo2(lonePulsar + more); err == nil || !strings.Contains(err.Error(), named) {
			t.Errorf("%q gave %v, want a refusal with %q", more, err, named)
		}
	}
}

func TestADoubtfulTimeScaleIsRefusedOnlyWhereItSmears(t *testing.T) {
	from := signal.FromMJD(60370, 0)
	for _, c := range []struct {
		more    string
		seconds float64
		named   string
	}{
		{"", 60, ""}, {"", 3600, "no UNITS"}, {tightOrbit, 0.5, ""}, {tightOrbit, 60, "no UNITS"},
		{tightOrbit + "UNITS tdb\n", 3600, ""}, {tightOrbit + "UNITS TCB\n", 3600, ""}, {tightOrbit + "EPHVER 2\n", 3600, ""},
		{tightOrbit + "EPHVER 5\n", 3600, ""}, {tightOrbit + "TEMPO1\n", 3600, ""}, {tightOrbit + "EPHVER 5\nUNITS TDB\n", 3600, ""},
		{tightOrbit + "EPHVER 2\nUNITS TCB\n", 60, "EPHVER"}, {"UNITS TBD\n", 1, "TBD"}, {"P1 1e-20\n", 1, "F1 -6.25e-16"},
		{tightOrbit + "NITS 1\n", 60, "no UNITS"},
	} {
		m, err := Understand(lonePulsar + c.more)
		if err == nil {
			err = m.CheckAsWritten(Scan{from, from.AddSeconds(c.seconds), c.seconds, 1e-3})
		}
		if (err != nil) != (c.named != "") || err != nil && !strings.Contains(err.Error(), c.named) {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}

func TestLinesThatTempo2ReadsRightlyAreTakenAsTheyAre(t *testing.T) {
	const widow = "BINARY ELL1\nA1 0.05\nFB1 3e-19\nTASC 55000.1\nEPS1 0\nEPS2 0\n"
	for given, plain := range map[string]string{
		"COORD J2000\nbinary none\n": "",
		"PX 1.5 1 0.2 0.34\n":        "PX 1.5 1 0.2\n",
		"EPHVER 5 2.5e-3900\n":       "EPHVER 5\n",
		widow + "PB 0.125\n":         widow + "FB0 9.25925925925925925925925925926e-05\n",
	} {
		if m := understood(t, lonePulsar+given); !SameModel(m.String(), lonePulsar+plain) || m.Edits() != "" {
			t.Errorf("%q became %q, with the edits %q", given, m, m.Edits())
		}
	}
}

func TestAPredictorMustSpinAsItsEphemerisCan(t *testing.T) {
	slowing := without("F0") + "F0 30\nF1 -3.7e-10\n"
	for _, c := range []struct {
		par   string
		hertz float64
		fits  bool
	}{{lonePulsar, 250.03, true}, {lonePulsar, 430, false}, {lonePulsar, 240, false}, {slowing, 29.68, true}, {slowing, 28, false}} {
		if err := understood(t, c.par).CheckSpin(Block{Mid: signal.FromMJD(65000, 0), F0: c.hertz}); (err == nil) != c.fits {
			t.Errorf("%g Hz for %q gave %v", c.hertz, c.par, err)
		}
	}
}
