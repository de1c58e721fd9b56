package signal

import (
	"math"
	"testing"
)

func TestATimeIsReadWholeOrRefused(t *testing.T) {
	for text, want := range map[string]string{
		"2024-03-01T10:00:00,25Z":             "2024-03-01T10:00:00.25Z",
		"2024-03-01T10:00:00,500000001+00:00": "2024-03-01T10:00:00.500000001Z",
		"2016-12-31T23:59:60,5":               "2016-12-31T23:59:60.5Z",
		"2024-03-01T10:00:00,2.5":             "",
		"2024-03-01T10:00:00,25+01:00":        "",
		"mjd:60370,5":                         "",
	} {
		if got, ok := ParseTime(text); ok != (want != "") || ok && got.String() != want {
			t.Errorf("%s was read as %v (%v), want %q", text, got, ok, want)
		}
	}
}

func TestPositionsAsPeopleWriteThem(t *testing.T) {
	for _, text := range []string{"19:30:00,-00:30:00", "292.5,-0.5", "19h30m00s,-00d30m00s", "19 30 00,-00 30 00"} {
		if p, ok := ParsePosition(text); !ok || math.Abs(p.RA-292.5)+math.Abs(p.Dec+0.5) > 1e-12 {
			t.Errorf("%s was read as %v (%v)", text, p, ok)
		}
	}
}

func TestRoundingAPositionCarries(t *testing.T) {
	for text, want := range map[string]string{
		"00:01:59.99999,-00:59:59.99999": "00:02:00.0000,-01:00:00.0000",
		"23:59:59.99999,21:34:59.1":      "00:00:00.0000,21:34:59.1000",
	} {
		p, _ := ParsePosition(text)
		if ra, dec := p.Sexagesimal(); ra+","+dec != want {
			t.Errorf("%s is written as %s,%s, want %s", text, ra, dec, want)
		}
	}
}
