package recovery

import (
	"testing"
	"testing/synctest"
	"time"
)

// A founder that took whatever its disks now hold would found an old or empty catalog, in the name of the latest log.
func TestAFounderRefusesOnceTheLogThatItReportedHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := whole(t, 3)
		var node *Node
		w.do(func() { w.crash(1, 2); node = w.machines[0].process.node })
		promise, err := node.Promise(t.Context(), 9)
		if err != nil || promise.Log == nil {
			t.Fatal(promise, err)
		}
		w.do(func() { clear(w.machines[0].kept) })
		time.Sleep(20 * election)
		f := Founding{Cluster: Cluster{9, []Replica{{ID: promise.ID, Addr: "a"}}}, ID: promise.ID, Roster: node.Roster()}
		if _, err := node.Found(t.Context(), f); err == nil {
			t.Error("it founded the catalog without its log")
		}
	})
}
