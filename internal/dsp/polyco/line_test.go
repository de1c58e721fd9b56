package polyco

import (
	"strings"
	"testing"
)

func TestALineThatTempo2WouldCutShortIsRefused(t *testing.T) {
	for line, refused := range map[string]bool{
		"PX 0.120 66": true, "PX 0.120\u202f66": true, "PX 0.120\u20091": true, "PX 0.12066 12345": true, "F1 -1.234 567e-15": true,
		"POSEPOCH 59\u00a0000.1": true, "POSEPOCH 59 000": true, "RAJ 18:00:02.200 5": true,
		"PX 1\u2028PMRA 2": true, "# a note\rPMRA 2": true, "PX 1\vPMRA 2": true,
		"PX 0.120 1": false, "PX 0.120\u00a01": false, "PX 0.120 1 0.05": false, "PX 0.120 0.05": false, "PX 0.120 12.5": false,
		"PX 1.206 6e-1": true, "PX 0.040 4(1)": true, "PX 0.7082 1896 5958": true, "PX 0.708218 965958": true, "DECJ -24:00 37.7": true,
		"RAJ 18:00:02 .2005": true, "MODE 1 UNITS TCB": true, "MODE 1 # UNITS TCB": false, "JUMP TEL e 0.1": false, "TNEF -group PX 1.1": false,
		"PX 0.1201 5e-2": false, "PX 30 5": false, "PX 1\r": false,
	} {
		if _, err := forTempo2(lonePulsar + line + "\n"); (err != nil) != refused || refused && !strings.Contains(err.Error(), "misread") {
			t.Errorf("%+q: got %v", line, err)
		}
	}
}

func TestTwoTimeScalesAreRefused(t *testing.T) {
	for second, refused := range map[string]bool{"UNITS TCB\n": true, "UNITS TDB\n": false, "# UNITS TCB\n": false} {
		if _, err := forTempo2(lonePulsar + "UNITS TDB\n" + second); (err != nil) != refused {
			t.Errorf("%q: got %v", second, err)
		}
	}
}

func TestACommentWithASmallCIsHiddenFromTempo2(t *testing.T) {
	const par = lonePulsar + "c F0 473.7\n"
	if got, err := forTempo2(par); err != nil || !strings.HasSuffix(got, "\n# c F0 473.7\n") || understood(t, par).Edits() == "" {
		t.Errorf("it became %q, %v, or passes as it stands", got, err)
	}
}

func TestTwoVersionsOfAnEphemerisAreRefused(t *testing.T) {
	if _, err := forTempo2(lonePulsar + "EPHVER 2\nEPHVER 5\n"); err == nil || !strings.Contains(err.Error(), "contradicts") {
		t.Errorf("got %v", err)
	}
}

func TestTheEndOfALongCommentIsHiddenFromTempo2(t *testing.T) {
	par := lonePulsar + "# " + strings.Repeat("x", 1200) + " PMRA 7\n"
	if got, err := forTempo2(par); err != nil || strings.Contains(got, "PMRA 7") || understood(t, par).Edits() == "" {
		t.Errorf("it became %q, %v, or passes as it stands", got, err)
	}
}
