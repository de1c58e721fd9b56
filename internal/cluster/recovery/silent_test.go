package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestARestoreWaitsForEveryNodeThatMayHaveALog(t *testing.T) {
	for _, version := range []int{0, 1} { // a guess, and a roster that may be old
		got, r := answers{0: {}, 1: {}, 2: {}, 3: {}, 4: {}, 5: {}}, Roster{Seats: seats(upTo(MaxSeats)...), Version: version}
		restore := Restore{Seats: seats(upTo(9)...)}
		waitsFor := func(nodes ...int) {
			t.Helper()
			if err := got.sufficeToRestore(r, restore); !strings.Contains(fmt.Sprint(err), fmt.Sprint("waits for nodes ", nodes)) {
				t.Errorf("with a roster of version %d it should wait for %v: %v", version, nodes, err)
			}
		}
		waitsFor(6, 7, 8)
		got[6] = Status{}
		waitsFor(7, 8)
		restore.Without = map[int]int{7: 1}
		waitsFor(8)
		got[8] = Status{}
		if err := got.sufficeToRestore(r, restore); err != nil {
			t.Errorf("with a roster of version %d, and no node left to wait for: %v", version, err)
		}
	}
}

// Node 5's seat moves to node 6 while it is down. Then nodes 0 to 4 lose their disks.
func TestARestoreUsesTheLogOfANodeThatNoRosterNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, early := whole(t, MaxSeats)
		w.do(func() { w.crash(5); w.start(6) })
		w.await(seats(0, 1, 2, 3, 4))
		w.await(seats(0, 1, 2, 3, 4, 6))
		var latest simLog
		w.do(func() {
			w.crash(upTo(7)...)
			latest, _ = w.machines[6].latest()
			for node := range 5 {
				w.machines[node].files = files{kept: map[uint64]simLog{}, roster: Roster{Format: Format, Seats: early.roster.Seats}}
			}
			w.machines[0].restore = &Restore{Seats: seats(upTo(7)...)}
			w.start(upTo(6)...)
		})
		time.Sleep(time.Minute)
		if err := w.machines[0].process.node.Trouble(); !strings.Contains(fmt.Sprint(err), "waits for nodes [6]") {
			t.Errorf("it should wait for node 6: %v", err)
		}
		w.do(func() { w.start(6) })
		w.await(seats(upTo(MaxSeats)...))
		w.do(func() {
			if kept := w.serving().log.commits; !slices.Contains(kept, latest.commits[len(latest.commits)-1]) {
				t.Errorf("node 6 had commits %v, and the catalog has %v", latest.commits, kept)
			}
		})
	})
}

func TestARestoreWaitsForARemovedNodeOnlyIfAnEarlierOneMayHavePutItBack(t *testing.T) {
	removed := time.Date(2026, time.June, 1, 0, 0, 0, 0, time.UTC)
	before, after := removed.Add(-time.Hour).UnixMicro(), removed.Add(time.Hour).UnixMicro()
	for name, test := range map[string]struct {
		removed          time.Time
		backup, restored int64
		waits            bool
	}{
		"no restore":                   {removed, 1e6, 0, false},
		"a restore before the removal": {removed, before + 1e6, before, false},
		"a later one in the roster":    {removed, 1e6, after, true},
		"a later one in the backup":    {removed, after + 1e6, 0, true},
		"no date, and no restore":      {time.Time{}, 1e6, 0, false},
		"no date, and a restore":       {time.Time{}, 1e6, before, true},
	} {
		r := Roster{Seats: seats(upTo(4)...), Restored: uint64(test.restored)}
		restore := Restore{Seats: r.Seats, Revision: test.backup, Removed: map[int]time.Time{3: test.removed}}
		if err := (answers{0: {}, 1: {}, 2: {}}).sufficeToRestore(r, restore); (err != nil) != test.waits {
			t.Errorf("with %s: %v", name, err)
		}
	}
}
