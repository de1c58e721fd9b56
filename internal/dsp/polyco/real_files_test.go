package polyco

import "testing"

// tempo2 reads each of these rightly as it stands, so profiles that were folded by them can be made again.
func TestWhatTempo2AndPsrcatListTwiceIsReadOnce(t *testing.T) {
	const orbit = "BINARY DD\nA1 3\nT0 55000\nPB 5.7410459\nPBDOT 3.728E-12\n"
	for given, want := range map[string]string{
		"NE_SW 7.9000000000000000001\nNE_SW 7.900\n":          "NE_SW 7.9000000000000000001\n",
		"NE_SW 6.123\nNE_SW 6.1234567 1 0.2\n":                "NE_SW 6.1234567 1 0.2\n",
		"PMERR_PA 23.019\nSI414 1.04\n":                       "",
		orbit + "FB0 2.01602187E-6 1.5e-13\nFB1 -1.515E-23\n": orbit,
	} {
		if m := understood(t, lonePulsar+given); !SameModel(m.String(), lonePulsar+want) || m.Edits() != "" {
			t.Errorf("%q became %q, with the edits %q", given, m, m.Edits())
		}
	}
	for _, more := range []string{"NE_SW 7.9\nNE_SW 4.000\n", orbit + "FB0 2.1E-5\n", orbit + "FB0 2.01602187E-6\nFB1 -1.0E-20\n"} {
		if _, err := Understand(lonePulsar + more); err == nil {
			t.Errorf("%q was understood", more)
		}
	}
}
