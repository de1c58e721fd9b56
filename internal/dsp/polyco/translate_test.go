package polyco

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	lonePulsar = "PSRJ J1800-2400\nRAJ 18:00:02.2\nDECJ -24:00:37.7\nF0 250 1 1D-9\nPEPOCH 55000\nDM 3\n"
	tightOrbit = "BINARY BT\nA1 0.12\nPB 0.0756\nT0 55000.01\nE 0\nOM 0\n"
)

func TestOrdinaryEphemeridesReachTempo2Unchanged(t *testing.T) {
	for _, more := range []string{
		"", "C fitted in May\n# by F0 alone\n\n", "DMX 6.5\nDMX_0001 1D-3 1 2D-4\nDMXEP_0001 55000\nDMXF1_0001 400\nDMXR1_0001 54999\nFD1 1e-5\n",
		"UNITS TDB\nDMDATA 1\nECL 0\nRM -12.5\nCHI2 10.5\nK96 1\nSWM 0.0\nSWP 2.0\nPHOFF 0\nTZRFRQ inf\nPWEP_1 55000\nPWF0_1 0.0\nA0 0.0\n",
		"EPHVER 5\r\nNITS 1\r\nTZRSITE 6\r\nTNRedAmp -13\r\nJUMP -fe L-wide 1e-6 1\r\nECORR -f ASP 0.1\r\nGLEP_1 56000\r\nGLF0_1 1e-6",
		"BINARY T2\nA1 3\nPB 5\nTASC 55000\nEPS1 1e-6\nSINI KIN\nKIN 40\nA1_2 100\nPB_2 300\nT0_2 55000\n",
		tightOrbit + "M2 0.2\nMTOT 1.6\nS1400 3.2\nW50 0.1\nDIST_DM 1.2\n", "P1 0.00002\n",
	} {
		par := "\ufeff" + lonePulsar + more
		if got, err := ForTempo2(par); got != par || err != nil {
			t.Errorf("%q became %q, with %v", more, got, err)
		}
	}
}

func TestOtherProgramsEphemeridesAreRewrittenForTempo2(t *testing.T) {
	const orbit = "A1 1\nFB0 1e-4\nT0 55000\n"
	for more, want := range map[string]string{
		"TZRSITE ssb\n":                        "TZRSITE @\n",
		"TZRSITE JVLA\n":                       "TZRSITE vla\n",
		"TZRSITE 6\n":                          "TZRSITE vla\n",
		"CLOCK TT(TAI)\n":                      "CLK TT(TAI)\n",
		"NITS 1":                               "NITS 1\nUNITS TDB\n",
		"NTOA 90\n":                            "NTOA 90\nUNITS TDB\n",
		"F1 -1D-15\n":                          "F1 -1D-15\nUNITS TDB\n",
		"DMDATA N\n":                           "# DMDATA N\nUNITS TDB\n",
		"EFAC -fe P 1.1\n":                     "# EFAC -fe P 1.1\n", // from which tempo2 would take a period
		"P1 1.6E-9 3E-15\n":                    "F1 -0.0001\n",
		"F1\u00a0 -1e-15\n":                    "F1  -1e-15\n",
		tightOrbit + "PBDOT 1e-12\nXPBDOT 1\n": tightOrbit + "PBDOT 2e-12\n# XPBDOT 1\n",
		"BINARY BT\nPBDOT 1\n" + orbit:         "BINARY BTX\nFB1 -1e-20\n" + orbit,
		"EDOT 4.5e+34\n":                       "# EDOT 4.5e+34\n",
		"BINARY bt\n" + orbit:                  "BINARY BTX\n" + orbit,
		tightOrbit + "ecc 0\nVARSIGMA 0.5\n":   tightOrbit + "ECC 0\nSTIG 0.5\n",
		"TZRMJD 55000.1\nPHOFF 0.216 1 0.1\n":  "TZRMJD 55000.1000000100000000\nPHOFF 0\n",
	} {
		got, err := ForTempo2(lonePulsar + more)
		if again, _ := ForTempo2(got); got != lonePulsar+want || again != got {
			t.Errorf("%q became %q, with %v, and then %q", more, got, err, again)
		}
	}
	if got := NewLines("F0 1\r\nTZRSITE ssb\nECL IERS2010", "F0 1\r\nTZRSITE @\n# ECL IERS2010"); !slices.Equal(got, []string{"TZRSITE @"}) {
		t.Errorf("the new lines are %q", got)
	}
}

func TestATermThatTempo2WouldLeaveOutIsRefused(t *testing.T) {
	for more, named := range map[string]string{
		"RM 3\nPWEP_1 55000\nPWF0_1 0.002\nWXSIN_0001 1e-3\n": "PWF0_1, WXSIN_0001",
		"F13 1e-90\n": "F13", "FI -1e-15\n": "FI", "CMX_0001 1\n": "CMX_0001", "SWM 1\nSWP 1.5\n": "SWP",
		tightOrbit + "OMDT 4.2\n": "OMDT", tightOrbit + "A1X_0001 0.13\n": "A1X_0001", tightOrbit + "PB_2 300\n": "PB_2",
		"A1 1\nPB 1\nT0 55000\n":    "BINARY",
		tightOrbit + "EDOT 1e-14\n": "EDOT", tightOrbit + "M2 0.2\nSINI 0.9\n": "M2 and SINI", "BINARY ELL1\nA1 1\nPB 1\nTASC 1\nOMDOT 13\n": "ELL1k",
		"DECJ \u221272:04:31.5\n": "ASCII", "RAJ 00 23 50.35\n": "colons", "RAJ 00h23m50.35s\n": "colons", "DECJ -72.075\n": "colons", "RAJ 25:00:00\n": "colons",
		"RM \u221212\n": "ASCII", "F1=-1e-15\n": "a space", "F1 -1.5 x 10-15\n": "plain number", "ELONG 3\nELAT 4\nECL MINE\n": "ECL MINE",
		"BINARY BT_piecewise\n":                       "BT_piecewise",
		"BINARY DD\nA1 1\nFB0 1e-4\nT0 55000\n":       "FB0",
		"BINARY DD\nA1 1\nPB 1\nTASC 55000\n":         "needs T0",
		"BINARY ELL1\nA1 1\nPB 1\nT0 55000\n":         "needs TASC",
		"BINARY ELL1\nA1 1\nPB 1\nTASC 1\nECC 0.01\n": "needs EPS1",
		"F1 -1.7(2)e-15\n":                            "plain number", "F1 \u22121e-15\n": "plain number", "F1 = -1e-15\n": "plain number", "PHOFF x\n": "plain number",
	} {
		if _, err := ForTempo2(lonePulsar + more); err == nil || !strings.Contains(err.Error(), named) {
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
		{tightOrbit + "EPHVER 2\nUNITS TCB\n", 60, "EPHVER"}, {"UNITS TBD\n", 1, "TBD"}, {"P1 1e-20\n", 1, "1e-15"},
	} {
		e, err := ParseEphemeris(lonePulsar + c.more)
		if err != nil {
			t.Fatal(err)
		}
		err = e.CheckAsWritten(Scan{from, from.AddSeconds(c.seconds), c.seconds, 1e-3})
		if (err != nil) != (c.named != "") || err != nil && !strings.Contains(err.Error(), c.named) {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}
