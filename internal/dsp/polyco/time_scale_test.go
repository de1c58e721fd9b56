package polyco

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestADoubtfulTimeScaleIsRefusedWhereItMovesThePulse(t *testing.T) {
	// Phase 0 is a day before the scan, which is too short to be smeared.
	par, err := ForTempo2(lonePulsar + "TZRMJD 60369\nTZRSITE @\nTZRFRQ 1400\n")
	if err != nil {
		t.Fatal(err)
	}
	e, err := ParseEphemeris(par)
	if err != nil {
		t.Fatal(err)
	}
	from := signal.FromMJD(60370, 0)
	err = e.CheckAsWritten(Scan{from, from.AddSeconds(60), 60, 1e-3})
	if err != nil && !strings.Contains(err.Error(), "UNITS") {
		t.Fatal(err)
	}
	var broken error
	if err == nil && e["UNITS"] == "" {
		broken = fmt.Errorf("tempo2 is left to take it for TCB, though by TDB the pulse is about %.2f turns away", tcbGain*86400*e.SpinHz())
	}
	knownbug.Expect(t, "A hand-written ephemeris with no time scale is read as TCB", broken)
}
