package recovery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

const year = 365 * 24 * time.Hour

// Node 0 has the order, and a clock that may be wrong. An earlier restore that nobody remembers may have run a moment ago.
func TestARestoreWithdrawsEveryCertificateFromBeforeItRuns(t *testing.T) {
	for _, wrong := range []time.Duration{0, -20 * year, 20 * year, -time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const right = 30 * year // a bubble starts in 2000
			w, _ := whole(t, 4)
			least := trust.GenerationAt(time.Now().Add(right))
			w.do(func() {
				w.crash(upTo(4)...)
				for _, m := range w.machines {
					m.skew = right
				}
				clear(w.machines[1].kept)
				clear(w.machines[2].kept)
				w.machines[0].skew += wrong
				w.machines[0].restore = &Restore{Without: map[int]int{3: 1}}
				w.start(0, 1, 2)
			})
			w.await(seats(0, 1, 2))
			if got, most := w.machines[0].process.node.Roster().Withdrawn[3], trust.GenerationAt(time.Now().Add(right)); got < least || got > most {
				t.Errorf("with a clock that is out by %v, node 3 is good from generation %d, and not %d to %d", wrong, got, least, most)
			}
		})
	}
}
