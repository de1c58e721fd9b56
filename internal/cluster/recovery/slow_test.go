package recovery

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestARecoveryEndsHoweverSlowTheSyncs(t *testing.T) {
	for _, sync := range []time.Duration{150 * time.Millisecond, 700 * time.Millisecond} {
		for _, slow := range [][]int{{0}, {0, 1, 2}} {
			t.Run(fmt.Sprint(sync, " on ", slow), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w, _ := whole(t, 3)
					w.do(func() {
						w.crash(0, 1, 2)
						for _, node := range slow {
							w.machines[node].sync = sync
						}
						w.start(0, 1, 2)
					})
					w.await(seats(0, 1, 2))
				})
			})
		}
	}
}

func TestARecoveryDoesNotWaitForOneSlowNodeToFoundIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := whole(t, 3)
		w.do(func() {
			w.crash(0, 1, 2)
			w.machines[0].sync = time.Second
			w.start(0, 1, 2)
		})
		if began := time.Now(); !w.serves(seats(0, 1, 2)) || time.Since(began) > syncsToStart*time.Second {
			t.Errorf("it took %s", time.Since(began))
		}
	})
}

func TestEachRecoveryGivesItsElectionLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := whole(t, 3)
		w.do(func() {
			w.crash(0, 1, 2)
			for _, m := range w.machines {
				m.electing = 3 * Timing(election).leaderless()
			}
			w.start(0, 1, 2)
		})
		w.await(seats(0, 1, 2))
	})
}
