package recovery

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// withWipedFounders returns a stopped world whose catalog has moved to four later nodes and two founders. All six founders have been set up afresh.
func withWipedFounders(t *testing.T) (w *world, moved []Seat) {
	w, moved = newWorld(t, 10), seats(0, 1, 6, 7, 8, 9)
	w.do(func() {
		for _, m := range w.machines {
			m.roster.Seats = moved
		}
		w.start(nodesOf(moved)...)
	})
	w.await(moved)
	w.do(func() {
		w.crash(nodesOf(moved)...)
		w.wipeFounders()
	})
	return w, moved
}

// wipeFounders needs mu.
func (w *world) wipeFounders() {
	for _, m := range w.machines[:MaxSeats] {
		m.files = files{kept: map[uint64]simLog{0: {}}, roster: Roster{Format: Format, Seats: seats(upTo(MaxSeats)...)}}
	}
}

func TestWipedFoundersWaitForTheOtherNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, moved := withWipedFounders(t)
		w.do(func() {
			w.outsiders = seats(6, 7, 8, 9)
			w.start(upTo(MaxSeats)...)
		})
		time.Sleep(time.Minute)
		if trouble := w.machines[0].process.node.Trouble(); !strings.Contains(fmt.Sprint(trouble), "nodes [6 7 8 9] do not answer") {
			t.Errorf("node 0 waits for: %v", trouble)
		}
		w.do(func() { w.start(6, 7, 8, 9) })
		w.await(moved)
	})
}

func TestAFirstStartDoesWithoutTwoNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, founders := newWorld(t, 8), seats(upTo(MaxSeats)...)
		w.do(func() {
			for _, m := range w.machines {
				m.roster.Seats = founders
			}
			w.outsiders = seats(6, 7)
			w.start(0, 1, 2, 3, 4)
		})
		serves := func() (yes bool) {
			time.Sleep(time.Minute)
			w.do(func() { yes = w.serving() != nil })
			return yes
		}
		if serves() {
			t.Error("a catalog was founded with three nodes silent")
		}
		w.do(func() { w.start(6) })
		if !serves() {
			t.Error("no catalog was founded with two nodes silent")
		}
	})
}

func TestAFirstStartDoesWithoutNodesThatARestoreGivesUp(t *testing.T) {
	silent, restore := []int{6, 7, 8, 9}, &Restore{Without: map[int]int{7: 1, 8: 1, 9: 1}}
	if got := restore.awaited(silent); !reflect.DeepEqual(got, []int{6}) {
		t.Errorf("a restore without 7, 8 and 9 waits for %v", got)
	}
	if got := (*Restore)(nil).awaited(silent); !reflect.DeepEqual(got, []int{6, 7, 8, 9}) {
		t.Errorf("with no restore, a start waits for %v", got)
	}
}

// The founders ask nobody, and so found a second catalog.
func TestNoLogYieldsToAnotherFounding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, moved := withWipedFounders(t)
		var acknowledged []int
		before := map[int]files{}
		w.do(func() {
			acknowledged, w.acknowledged = w.acknowledged, nil
			clear(w.clusters)
			w.start(upTo(MaxSeats)...)
		})
		w.await(seats(upTo(MaxSeats)...))
		w.do(func() {
			for _, node := range []int{6, 7, 8, 9} {
				before[node] = w.machines[node].clone()
				w.start(node)
			}
		})
		time.Sleep(time.Minute)
		for node, had := range before {
			m := w.machines[node]
			if _, err := m.process.node.Confirm(t.Context()); err == nil {
				t.Errorf("node %d could join the second catalog", node)
			}
			if trouble := m.process.node.Trouble(); !strings.Contains(fmt.Sprint(trouble), "two catalogs") {
				t.Errorf("node %d waits for: %v", node, trouble)
			}
			w.do(func() {
				if !reflect.DeepEqual(m.files, had) {
					t.Errorf("node %d has changed its files", node)
				}
			})
		}

		// The remedy that the nodes name brings back every commit.
		w.do(func() {
			w.crash(upTo(MaxSeats)...)
			w.acknowledged, w.outsiders = acknowledged, seats(6, 7, 8, 9)
			w.wipeFounders()
			w.start(upTo(MaxSeats)...)
		})
		w.await(moved)
	})
}

func TestMarksAloneFoundNoCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		waitsFor := func(why string) {
			t.Helper()
			time.Sleep(time.Minute)
			if trouble := w.machines[0].process.node.Trouble(); !strings.Contains(fmt.Sprint(trouble), why) {
				t.Fatalf("node 0 waits for: %v", trouble)
			}
		}
		w.do(func() { w.leave = 0; w.start(0, 1, 2, 3) })
		waitsFor("begin none unasked")
		w.do(func() { w.crash(3) })
		w.machines[2].process.node.AllowFounding(IfAllAnswer)
		waitsFor("nodes [3] do not answer")
		w.do(func() { w.start(3) })
		w.await(seats(0, 1, 2, 3))
		if w.machines[0].process.node.AllowFounding(DespiteSilence) {
			t.Error("a node that has a catalog took leave to found another")
		}
	})
}

func TestARestoreDisplacesOnlyACatalogThatWasFoundedBeforeIt(t *testing.T) {
	restored := Roster{Restored: 200}
	for founded, rivals := range map[uint64]bool{0: false, 100: false, 300: true} {
		if other := (Roster{Founding: 7, Founded: founded}); restored.Rivals(other) != rivals || other.rejects(restored) != rivals {
			t.Errorf("a catalog founded at %d is a rival: %t", founded, !rivals)
		}
	}
}
