package recovery

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

func TestARecoveryEndsHoweverSlowTheSyncs(t *testing.T) {
	for _, sync := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond} {
		for _, slow := range [][]int{{0}, {0, 1}, {0, 1, 2}} {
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

func TestTimeoutsAreLongOnlyWhileAMajorityNeedsASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := whole(t, 3)
		for _, step := range []struct {
			what   string
			change func()
			drags  bool
		}{
			{"one disk is slow", func() { w.machines[0].sync = time.Second }, false},
			{"a quick node is down", func() { w.crash(2) }, true},
			{"it is back", func() { w.start(2) }, false},
			{"two are slow", func() { w.machines[2].sync = time.Second }, true},
			{"none is", func() { w.machines[0].sync, w.machines[2].sync = 0, 0 }, false},
		} {
			w.do(step.change)
			w.run(time.Minute, seats(0, 1, 2))
			if serves, drag := w.serves(seats(0, 1, 2)), w.machines[1].process.node.Drag(); !serves || drag > 1 != step.drags {
				t.Errorf("once %s, the drag is %d, and the catalog serves: %t", step.what, drag, serves)
			}
		}
	})
}

// slowToPromise is a network on which every promise takes a minute, as the reading of a long log may.
type slowToPromise struct{ Network }

func (n slowToPromise) Promise(ctx context.Context, node int, incarnation uint64) (Status, error) {
	if !sleep.For(ctx, time.Minute) {
		return Status{}, ctx.Err()
	}
	return n.Network.Promise(ctx, node, incarnation)
}

func TestEachRecoveryWaitsLongerForItsPromises(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := whole(t, 3)
		cfg := w.machines[0].process.node.cfg
		cfg.Network, cfg.Changed = slowToPromise{cfg.Network}, func(Roster, []Seat) {}
		l := &loop{Node: New(cfg)}
		for try, want := range []int{0, 0, 3} {
			if promises, _ := l.gatherPromises(t.Context(), upTo(3), 9); len(promises) != want {
				t.Errorf("try %d got %d promises", try, len(promises))
			}
		}
	})
}
