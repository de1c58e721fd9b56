package polyco

import (
	"strings"
	"testing"
)

func TestWhichEditsMakeAnotherEphemeris(t *testing.T) {
	const known = "PSRJ J0900-4500\nRAJ 09:00:30\nDECJ -45:00:30\nF0 640.1\nPEPOCH 59000\nDM 1.25\n"
	for _, par := range []string{known, known + "NOT_OF_TEMPO2 1\n"} {
		for edited, same := range map[string]bool{
			"# refitted\nC by Ann\n\n" + par:                             true,
			strings.Replace(par, "F0 640.1", "F0   640.1 # good", 1):     true,
			strings.ReplaceAll(par, "\n", "\r\n"):                        true,
			strings.Replace(par, "640.1", "640.1000001", 1):              false,
			strings.Replace(par, "DM 1.25", "DM 1.25\nRM 3", 1):          false,
			strings.Replace(par, "DM 1.25", "DM 1.25\nNOT_OF_PINT 2", 1): false,
		} {
			if SameEphemeris(par, edited) != same || !OnePulsar(edited, par) {
				t.Errorf("want the same to be %t of\n%s\nand\n%s", same, par, edited)
			}
		}
	}
	if OnePulsar(strings.Replace(known, "J0900-4500", "J0900-4500B", 1), known) || OnePulsar("", known) {
		t.Error("another pulsar's ephemeris, or none, is taken for a revision")
	}
}
