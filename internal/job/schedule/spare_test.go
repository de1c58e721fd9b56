package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

func TestAdviceDecidesWhatLeavesAHolder(t *testing.T) {
	for name, c := range map[string]struct {
		advice      Advice
		speed       float64
		least, most int // of 40 tasks, done by the one holder among four nodes
	}{
		"free to move":            {Advice{}, 1, 8, 12},
		"said to be dearer":       {advise(100*time.Millisecond, 5*time.Second), 1, 28, 40},
		"but the holder is stuck": {advise(100*time.Millisecond, 5*time.Second), 0.001, 0, 0},
		"a quick holder":          {Advice{}, 10, 20, 40},
	} {
		s := simulate(t, Graph{
			Stages: []flow.Stage{{Tasks: 40, ReadBytes: 1}}, Advice: func(int) Advice { return c.advice },
			Needs: func(flow.Task) []flow.Need { return nil }, Near: func(flow.Task) []int { return []int{0} },
		}, 4)
		s.speed[0] = c.speed
		s.run(func() {})
		kept := 0
		for _, task := range s.stages[0].tasks {
			if task.holder == 0 {
				kept++
			}
		}
		if kept < c.least || kept > c.most {
			t.Errorf("%s: the holder did %d tasks, want %d to %d", name, kept, c.least, c.most)
		}
	}
}

// Node 0 is quick, and node 1 stops with tasks in hand.
func TestAStuckNodesRunningTasksAreStolen(t *testing.T) {
	s := simulate(t, subbands(2, 24, 2, false), 2)
	took := s.run(func() {
		if s.runs > 40 {
			s.speed[1] = 1e-6
		}
	})
	if alone := 24 * 165 * time.Millisecond; took > alone {
		t.Errorf("that took %v, and node 0 alone would take %v", took, alone)
	}
}

// Nodes that can't help are no reason for the holders to slacken.
func TestAPackedSignalsHoldersKeepTheirSlotsFull(t *testing.T) {
	s := simulate(t, Graph{
		Stages: []flow.Stage{{Tasks: 60, AtData: true}}, Holders: []Worker{{Node: 0}, {Node: 1}},
		Needs: func(flow.Task) []flow.Need { return nil }, Near: func(flow.Task) []int { return []int{0, 1} },
	}, 40)
	for wave := range 8 {
		attempts := s.Offer(time.Duration(wave) * time.Second)
		if len(attempts) != 6 {
			t.Fatalf("wave %d has %d tasks", wave, len(attempts))
		}
		for _, a := range attempts {
			s.Finish(a, a.Start+time.Second)
		}
	}
}
