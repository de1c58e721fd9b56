package load

import (
	"testing"
	"time"
)

func TestDisksAreTimedOnlyAtLargeTransfers(t *testing.T) {
	const mib = 1 << 20
	type second struct{ busy, bytes, requests float64 }
	capped, quick, syncs := second{1, 100 * mib, 100}, second{0.1, 100 * mib, 100}, second{1, 8 * mib, 2000}
	for name, c := range map[string]struct {
		devices int
		seconds []second
		want    time.Duration
	}{
		"a full disk":                {1, []second{capped}, 10 * time.Millisecond},
		"one with time to spare":     {1, []second{quick}, time.Millisecond},
		"four that share the work":   {4, []second{quick}, 4 * time.Millisecond},
		"bursts among rests":         {1, []second{capped, {}, syncs}, 10 * time.Millisecond},
		"one that is slow at times":  {1, []second{quick, quick, capped, capped}, time.Millisecond},
		"one that is kept at syncs":  {1, []second{syncs}, 0},
		"one that has moved too few": {1, []second{{1, mib, 1}}, 0},
	} {
		m, from := new(Monitor), counters{at: time.Now(), devices: c.devices}
		for i := range 60 {
			s, to := c.seconds[i%len(c.seconds)], from
			to.diskBusy, to.diskBytes, to.diskRequests = from.diskBusy+s.busy, from.diskBytes+s.bytes, from.diskRequests+s.requests
			to.at = from.at.Add(time.Second)
			m.noteEffort(&from, &to)
			from = to
		}
		if got, _ := m.Effort(); got.DiskPerMiB.Round(time.Microsecond) != c.want {
			t.Errorf("%s: %v, want %v", name, got.DiskPerMiB, c.want)
		}
		if got := m.throughput.perMiB(from.at.Add(runLasts)); got != 0 {
			t.Errorf("%s: %v is not forgotten", name, got)
		}
	}
}
