package schedule

import (
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// chained stores a signal in some laps of one run a node, each mirrored on the next run's node.
func chained(graph Graph, nodes, laps int) Graph {
	graph.Near = func(t flow.Task) []int {
		st := &graph.Stages[t.Stage]
		if st.ReadBytes == 0 {
			return nil
		}
		each := st.Tasks / st.Copies()
		run := t.Index % each * nodes * laps / each
		return []int{run * 7 % nodes, (run + 1) * 7 % nodes}
	}
	return graph
}

func TestTwinsRunWhereTheirRowsAre(t *testing.T) {
	const each, sweep = 24, 4
	for _, c := range []struct{ nodes, laps int }{{2, 1}, {3, 1}, {4, 1}, {16, 3}, {75, 1}, {75, 2}} {
		tasks := c.nodes * c.laps * each
		graph := chained(subbands(c.nodes, tasks, sweep, true), c.nodes, c.laps)
		s := simulate(t, graph, c.nodes)
		took, away, together := s.run(func() {}), 0, 0
		for i := range 2 * tasks {
			if split := (flow.Task{Stage: splitStage, Index: i}); !slices.Contains(graph.Near(split), s.ran[split]) {
				away++
			}
			if i < tasks && s.ran[flow.Task{Stage: joinStage, Index: i}] == s.ran[flow.Task{Stage: joinStage, Index: i + tasks}] {
				together++
			}
		}
		over := took.Seconds() / ideal(graph, float64(c.nodes)).Seconds()
		if 100*away > tasks || together > 0 || over > 1.05 || s.far/s.fetched > 1.5*sweep/4/(2*each) {
			t.Errorf("%+v: %d splits away from their rows, %d twins together, %.3f times ideal, %.3f of the series moved", c, away, together, over, s.far/s.fetched)
		}
	}
}

func TestANodeThatIsKnownToBeSlowKeepsOnlyTheMiddleOfItsRun(t *testing.T) {
	const nodes, each, slow = 15, 24, 14
	s := New(chained(subbands(nodes, nodes*each, 4, true), nodes, 1))
	for node := range nodes {
		s.Join(Worker{Node: node, Cores: 1, Slots: 3, Speed: 3 - 2*float64(node/slow), Chosen: true}, nil)
	}
	s.review()
	var own []int
	for i, task := range s.stages[splitStage].tasks {
		if task.owner == slow && !task.away {
			own = append(own, i)
		}
	}
	if n := len(own); n < 2*each/3 || n > each || own[n-1]-own[0] != n-1 || own[0]%each == 0 {
		t.Errorf("it was dealt splits %v", own)
	}
}
