package recovery

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

const year = 365 * 24 * time.Hour

// giveUpByClock gives up node 3 on node 0, whose clock is out by before when it is given the order, and by after when it runs, an hour later.
// It returns node 3's first good generation, and those of the true times of the order and of the end.
func giveUpByClock(t *testing.T, before, after time.Duration, untold bool) (got, least, most int) {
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
			w.machines[0].skew += after
			w.machines[0].restore = &Restore{Without: map[int]int{3: 1}, Ordered: ordered.Add(before), Untold: untold}
			w.start(0, 1, 2)
		})
		w.await(seats(0, 1, 2))
		got, least, most = w.machines[0].process.node.Roster().Withdrawn[3], trust.GenerationAt(ordered), trust.GenerationAt(time.Now().Add(right))
	})
	return got, least, most
}

func TestARestoreWithdrawsCertificatesByItsDateUnlessItsClockIsWrong(t *testing.T) {
	for name, test := range map[string]struct {
		before, after time.Duration
	}{"right": {}, "slow": {-20 * year, -20 * year}, "fast": {20 * year, 20 * year}, "put right": {20 * year, 0}} {
		got, least, most := giveUpByClock(t, test.before, test.after, false)
		if test.before == 0 { // so that a later certificate stays good
			most = least
		}
		if got < least || got > most {
			t.Errorf("with a clock that is %s, node 3 is good from generation %d, and not %d to %d", name, got, least, most)
		}
	}
}

func TestAnOrderThatTheDirectoryWasNotToldOfIsDatedByTheStart(t *testing.T) {
	if got, least, most := giveUpByClock(t, -20*year, 0, true); got < least || got > most {
		t.Errorf("node 3 is good from generation %d, and not %d to %d", got, least, most)
	}
}

// The directory is an old copy, which knows of no certificate after the first.
func TestAnOrderFromASlowClockAndAnOldDirectoryWithdrawsEveryCertificate(t *testing.T) {
	var broken error
	if got, least, _ := giveUpByClock(t, -20*year, 0, false); got < least {
		broken = fmt.Errorf("node 3 is good from generation %d, though an earlier restore may have raised it to %d", got, least)
	}
	knownbug.Expect(t, "`restore --without` can miss a machine if it is shown an old copy of D under a slow clock", broken)
}
