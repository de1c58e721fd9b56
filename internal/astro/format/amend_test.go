package format

import (
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Stored as text, such a key would look like a correction that no job follows.
func TestAnAmendmentRefusesKeysThatOnlyIngestReads(t *testing.T) {
	m := randomCodes(1, 8, 1, 1, 2, 8).meta(signal.Voltage, 16)
	for _, key := range []string{"FREQ", "bw", "UTC_START", "OBS_OFFSET", "NPOL", "OBSFREQ", "TBIN", "STT_IMJD"} {
		_, err := Overrides{Header: map[string]string{key: "2"}}.Amend(m)
		if err == nil || !strings.Contains(err.Error(), strings.ToUpper(key)) || !strings.Contains(err.Error(), "--freq") {
			t.Errorf("amending %s gave %v, want a refusal that names the options", key, err)
		}
	}
	m.Header = map[string]string{"FREQ": "1"}
	got, err := Overrides{Header: map[string]string{"FREQ": "", "SOURCE": "Vela", keyDM: "5"}}.Amend(m)
	if _, kept := got.Header["FREQ"]; err != nil || kept || got.Header["SOURCE"] != "Vela" || dmOf(got) != 5 {
		t.Errorf("got the header %v, DM %g and %v", got.Header, dmOf(got), err)
	}
}
