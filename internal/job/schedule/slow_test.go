package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// Node 0 is quick but never idle, and node 1 is slow.
func TestASlowNodeIsPassedOverAndItsTasksRunAgain(t *testing.T) {
	s := New(Graph{
		Stages: []flow.Stage{{Tasks: 12}},
		Needs:  func(flow.Task) []flow.Need { return nil }, Near: func(flow.Task) []int { return nil },
	})
	s.Join(Worker{Node: 0, Cores: 1, Slots: 4, Speed: 1, Memory: 8, Chosen: true}, nil)
	s.Join(Worker{Node: 1, Cores: 1, Slots: 4, Speed: 1, Memory: 8, Chosen: true}, nil)
	var running [2][]*Attempt
	offer := func(now time.Duration) (spares int) {
		for _, a := range s.Offer(now) {
			if running[a.Node] = append(running[a.Node], a); a.Spare {
				spares++
			}
		}
		return spares
	}
	finish := func(node, n int, now time.Duration) {
		for _, a := range running[node][:n] {
			s.Finish(a, now)
		}
		running[node] = running[node][n:]
	}
	offer(0)
	finish(0, 3, time.Second)
	offer(time.Second)
	finish(1, 1, 3*time.Second)
	if offer(3 * time.Second); len(running[1]) != 3 {
		t.Fatalf("the slow node has %d tasks, and so took the last", len(running[1]))
	}
	finish(0, 4, 3*time.Second)
	if spares := offer(9 * time.Second); spares == 0 || len(running[0]) != 1+spares {
		t.Errorf("%d spares, and %d tasks on the quick node", spares, len(running[0]))
	}
}
