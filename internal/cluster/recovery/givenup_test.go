package recovery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

func TestARestoreWithdrawsCertificatesByItsDateUnlessItsClockIsWrong(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, test := range map[string]struct {
		// These are how far node 0's clock is out, when it is given the order and when it runs.
		before, after time.Duration
	}{"right": {}, "slow": {-20 * year, -20 * year}, "fast": {20 * year, 20 * year}, "put right": {20 * year, 0}} {
		synctest.Test(t, func(t *testing.T) {
			const right = 30 * year // a bubble starts in 2000
			w, _ := whole(t, 4)
			ordered := time.Now().Add(right - time.Hour)
			w.do(func() {
				w.crash(upTo(4)...)
				for _, m := range w.machines {
					m.skew = right
				}
				clear(w.machines[1].kept)
				clear(w.machines[2].kept)
				w.machines[0].skew += test.after
				w.machines[0].restore = &Restore{Without: map[int]int{3: 1}, Ordered: ordered.Add(test.before)}
				w.start(0, 1, 2)
			})
			w.await(seats(0, 1, 2))
			least, most := trust.GenerationAt(ordered), trust.GenerationAt(time.Now().Add(right))
			if test.before == 0 { // so that a later certificate stays good
				most = least
			}
			if got := w.machines[0].process.node.Roster().Withdrawn[3]; got < least || got > most {
				t.Errorf("with a clock that is %s, node 3 is good from generation %d, and not %d to %d", name, got, least, most)
			}
		})
	}
}
