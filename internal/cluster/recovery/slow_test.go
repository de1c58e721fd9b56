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
