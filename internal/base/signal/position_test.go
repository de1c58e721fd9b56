package signal

import (
	"strings"
	"testing"
)

func TestAHeadersPositionIsReadInEveryUsualSpellingAndNeverGuessed(t *testing.T) {
	const vela, nearZero = "08:35:20.6000,-45:10:34.9000", "00:34:21.8000,-00:05:36.7000"
	for keys, want := range map[string]string{
		"RAJ=08:35:20.6,DECJ=-45:10:34.9": vela, "RA=083520.6,DEC=-451034.9": vela, "RA=83520.6,DEC=-45:10:34.9": vela,
		"RA=08:35:20.6,DECJ=-45:10:34.9": vela, "RA=00:00:00.0,DEC=00:00:00.0,RAJ=083520.6,DECJ=-451034.9": vela,
		"RA=unset,DEC=unset,RA_STR=08:35:20.6,DEC_STR=-45:10:34.9": vela, "RAJD=128.83583333,DECJD=-45.17636111": vela,
		"RA=08h 35m 20.6s,DEC=−45° 10′ 34.9″": vela, `RA=08H35M20.6S,DEC=-45d10'34.9"`: vela, "RA=128d50m9s,DEC=- 45 10 34.9": vela,
		"RA=128.83583333deg,DEC=-45.17636111d": vela, "RA=8.589055556h,DEC=-4.517636111e1": vela,
		"RA=003421.8,DEC=-000536.7": nearZero, "SRC_RAJ=3421.8,SRC_DEJ=-536.7": nearZero,
		"RA=3421.8,DEC=-536.7": "", "RA=083520.6,DEC=-45.176": "", "RA=128.8,DEC=-451034.9": "", "RA=0835,DEC=-4510": "", "RAJ=8.589,DECJ=-45.176": "",
		"RA=087520.6,DEC=-451034.9": "", "RA=08:35:20.6": "", "RA=08:35:20.6,DEC=3h": "", "RA=Vela,DEC=Vela,RAJ=01:00:00,DECJ=01:00:00": "",
	} {
		m, got := Meta{Header: map[string]string{}}, ""
		for pair := range strings.SplitSeq(keys, ",") {
			key, value, _ := strings.Cut(pair, "=")
			m.Header[key] = value
		}
		if p, known := m.Position(); known {
			ra, dec := p.Sexagesimal()
			got = ra + "," + dec
		}
		if got != want {
			t.Errorf("%s was read as %q, want %q", keys, got, want)
		}
	}
}
