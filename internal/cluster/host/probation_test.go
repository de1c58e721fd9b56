package host

import (
	"testing"
	"time"
)

func TestOnlyTheTimeThatANodeIsUpCountsAgainstItsMember(t *testing.T) {
	var p probation
	now := time.Now()
	for _, step := range []struct {
		what           string
		n              standing
		minutes        int
		seated, failed bool
	}{
		{"down since a recovery", standing{joining: true}, 11, true, false},
		{"back, without its seat", standing{live: true}, 1, false, false},
		{"seated, and never voting", standing{live: true, joining: true}, 12, true, true},
		{"unseated for that", standing{live: true}, 9, false, true},
		{"unseated for long", standing{live: true}, 2, false, false},
	} {
		for range step.minutes {
			now = now.Add(time.Minute)
			p = p.after(step.n, step.seated, now)
		}
		if p.failed() != step.failed {
			t.Errorf("%s, it counts as lost: %t", step.what, p.failed())
		}
	}
}
