package recovery

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// serves lets clients work for up to a minute, and reports whether the catalog came to answer.
func (w *world) serves(want []Seat) (yes bool) {
	for began := time.Now(); !yes && time.Since(began) < time.Minute; {
		w.run(election, want)
		w.do(func() { yes = w.serving() != nil })
	}
	return yes
}

// crashAtEachStep has node 2 of three crash at each step in turn of what follows from begin. The other two must serve.
func crashAtEachStep(t *testing.T, begin func(*world)) {
	for at, struck := 1, true; struck; at++ {
		synctest.Test(t, func(t *testing.T) {
			w, _ := whole(t, 3)
			w.do(func() {
				struck = false
				w.faultAt, w.fault = w.steps+at, func(int) { struck = true; w.crash(2) }
			})
			begin(w)
			time.Sleep(4 * election)
			w.do(func() { w.faultAt = 0 })
			if !w.serves(seats(0, 1, 2)) {
				t.Errorf("after a crash at step %d, node 0 waits for: %v", at, w.machines[0].process.node.Trouble())
			}
		})
	}
}

func TestACrashAtAnyStepOfARejoinLeavesTheRestServing(t *testing.T) {
	crashAtEachStep(t, func(w *world) { w.do(func() { w.crash(2); w.start(2) }) })
}

func TestAMemberThatIsMovingOutlivesTheLossOfAnother(t *testing.T) {
	crashAtEachStep(t, func(w *world) {
		if err := w.machines[0].process.node.Restart(w.t.Context()); err != nil {
			w.t.Fatal(err)
		}
	})
}

// overtaking has node 1 promise a later incarnation, just after each promise that it gives.
type overtaking struct{ Network }

func (n overtaking) Promise(ctx context.Context, node int, incarnation uint64) (Status, error) {
	s, err := n.Network.Promise(ctx, node, incarnation)
	if node == 1 && err == nil {
		_, err = n.Network.Promise(ctx, node, incarnation+1)
	}
	return s, err
}

func TestAPromiseThatHasBeenOvertakenDoesNotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := whole(t, 3)
		cfg := w.machines[0].process.node.cfg
		cfg.Network, cfg.Changed = overtaking{cfg.Network}, func(Roster, []Seat) {}
		promises, refused := (&loop{Node: New(cfg)}).gatherPromises(t.Context(), upTo(3), 9)
		if _, counts := promises[1]; counts || len(promises) != 2 || refused != nil {
			t.Errorf("got %d promises, node 1's among them: %t, and %v", len(promises), counts, refused)
		}
	})
}

func TestAFullNodeLendsTheLatestLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := whole(t, 3)
		w.do(func() {
			w.crash(0, 1, 2)
			full := w.machines[0]
			for id, log := range full.kept {
				log.end.Index++
				full.kept[id] = log
			}
			full.full, full.failing = true, true
			w.start(0, 1, 2)
		})
		if !w.serves(seats(0, 1, 2)) {
			t.Errorf("node 1 waits for: %v", w.machines[1].process.node.Trouble())
		}
	})
}

func TestEveryNodeKeepsSayingWhyRecoveriesFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := whole(t, 3)
		w.do(func() {
			w.crash(0, 1, 2)
			for _, m := range w.machines {
				m.full = true
			}
			w.start(0, 1, 2)
		})
		time.Sleep(10 * election)
		for i := range 100 {
			time.Sleep(election / 3)
			if trouble := w.machines[i%3].process.node.Trouble(); !strings.Contains(fmt.Sprint(trouble), "no room") {
				t.Fatalf("node %d waits for: %v", i%3, trouble)
			}
		}
	})
}

func TestAVoterThatNeverGetsTheLogIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		w.do(func() { w.machines[3].walled = true; w.start(upTo(4)...) })
		w.run(10*election, seats(upTo(4)...))
		var votes bool
		w.do(func() { votes = w.serving().Votes(3) })
		if idle := w.machines[0].process.node.Idle(t.Context(), upTo(4)); !votes || len(idle) != 1 || idle[0] != 3 {
			t.Errorf("Raft gives node 3 a vote: %t, and nodes %v are idle", votes, idle)
		}
	})
}
