package load

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
)

func TestAHungMountHoldsUpNoReportAndHasNoRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMonitor(Config{})
		wake := make(chan struct{})
		m.disks.dirs = []string{"a", "same pool", "hung"}
		m.disks.read = func(dir string, last space) space {
			if dir != "hung" {
				return space{uint64(len(dir)), "shared", 100}
			}
			if last.free > 0 {
				<-wake
			}
			return space{2, "own", 10}
		}
		expect := func(after time.Duration, free int64, stalled bool) {
			t.Helper()
			time.Sleep(after)
			if got := m.Report().DiskFree; got != free || m.Stalled("hung") != stalled || m.Stalled("a") {
				t.Errorf("%d bytes are free, want %d; stalled: %t", got, free, m.Stalled("hung"))
			}
		}
		expect(tick, 110, false)
		expect(tick, 110, false)
		expect(disk.HangLimit, 100, true)
		close(wake)
		expect(tick, 110, false)
	})
}
