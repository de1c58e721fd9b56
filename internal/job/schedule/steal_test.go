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
		"said to be dearer":       {Advice{Move: 5 * time.Second, Work: 100 * time.Millisecond}, 1, 28, 40},
		"but the holder is stuck": {Advice{Move: 5 * time.Second, Work: 100 * time.Millisecond}, 0.001, 0, 0},
		"a quick holder":          {Advice{}, 10, 20, 40},
	} {
		s := simulate(t, Graph{
			Stages: []flow.Stage{{Tasks: 40}}, Advice: func(int) Advice { return c.advice },
			Needs: func(flow.Task) []flow.Need { return nil }, Near: func(flow.Task) []int { return []int{0} },
		}, 4)
		s.speed[0] = c.speed
		s.run(func() {})
		kept := 0
		for _, task := range s.tasks[0] {
			if task.holder == 0 {
				kept++
			}
		}
		if kept < c.least || kept > c.most {
			t.Errorf("%s: the holder did %d tasks, want %d to %d", name, kept, c.least, c.most)
		}
	}
}
