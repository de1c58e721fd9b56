package polyco

import (
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestADoubtfulTimeScaleIsRefusedWhereItMovesThePulse(t *testing.T) {
	// The scan is too short to be smeared.
	from := signal.FromMJD(60370, 0)
	for lines, refused := range map[string]bool{
		"TZRMJD 60369\nTZRFRQ 1400\nTZRSITE @\nTZRFRQ 1400\n":           true,
		"TZRMJD 60370\nTZRFRQ 1400\nTZRSITE ssb\n":                      true,
		"TZRMJD 60369\nTZRFRQ 1400\nTZRSITE pks\n":                      true,
		"TZRMJD 60371\nTZRFRQ 1400\nTZRSITE pks\nUNITS TCB\nEPHVER 2\n": true,
		"TZRMJD 60370\nTZRFRQ 1400\nTZRSITE pks\n":                      false,
		"TZRMJD 60369\nTZRFRQ 1400\nTZRSITE @\nUNITS TDB\n":             false,
		"TZRMJD 60369\nTZRFRQ 1400\nTZRSITE @\nNITS 1\n":                false,
		"TZRMJD 60369\nTZRFRQ 1400\nTZRSITE pks\nREFPHS TZR\n":          false,
		"": false,
	} {
		if err := understood(t, lonePulsar+lines).Check(Scan{from, from.AddSeconds(60), 60, 1e-3}); (err != nil) != refused || refused && !strings.Contains(err.Error(), "UNITS") {
			t.Errorf("%q: got %v", lines, err)
		}
	}
}
