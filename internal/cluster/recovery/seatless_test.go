package recovery

import (
	"testing"
	"testing/synctest"
)

// restoreWithoutSeats loses nodes 0 to 2, which have every seat, and restores on three others. One of
// those crashes at some step, and starts again. It reports whether the restore had that many steps.
func restoreWithoutSeats(t *testing.T, crashAt int) (struck bool) {
	w, _ := whole(t, 3)
	t.Cleanup(func() { w.do(func() { w.crash(4, 5) }) })
	w.do(func() {
		w.crash(0, 1, 2)
		w.machines = w.machines[:3]
		for range 3 {
			w.machines = append(w.machines, &machine{files: files{kept: map[uint64]simLog{}, roster: w.machines[0].roster}})
		}
		w.machines[3].restore = &Restore{Revision: 1, Seats: seats(upTo(6)...), Without: map[int]int{0: 1, 1: 1, 2: 1}}
		w.faultAt, w.fault = w.steps+crashAt, func(node int) { struck = true; w.crash(node); w.start(node) }
		w.start(3, 4, 5)
	})
	w.await(seats(3, 4, 5))
	w.do(func() { w.faultAt = 0 })
	return struck
}

func TestARestoreThatKeepsNoFormerSeatServes(t *testing.T) {
	for at, struck := 1, true; struck && !t.Failed(); at++ {
		synctest.Test(t, func(t *testing.T) { struck = restoreWithoutSeats(t, at) })
	}
}
