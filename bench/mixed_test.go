package bench

import (
	"io"
	"math"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
)

func TestAPhaseMayHaveItsOwnLength(t *testing.T) {
	m := Mixed{Duration: time.Minute}
	for text, want := range map[string]time.Duration{
		"full": time.Minute, "quiet": 12 * time.Second, "quiet:3s": 3 * time.Second, "flood:2m": 2 * time.Minute,
		"fool": 0, "full:": 0, "full:-1s": 0, "full:7": 0, ":1s": 0,
	} {
		if _, span, err := m.parsePhase(text); span != want || (err != nil) != (want == 0) {
			t.Errorf("%q gave %v and %v", text, span, err)
		}
	}
}

func TestAJobThatOutlastsItsPhaseCountsInPart(t *testing.T) {
	tally := newTally(time.Now().Add(-time.Hour), io.Discard)
	tally.addJob(&Recording{Log2: 22}, &step{}, client.Job{Seconds: 4 * 3600})
	tally.addJob(&Recording{Log2: 22}, &step{}, client.Job{Seconds: 1})
	if got := tally.phase("full", time.Hour).JobsAnHour; math.Abs(got-0.75) > 0.01 {
		t.Errorf("counted %g jobs", got)
	}
}
