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
	var own, elsewhere []int
	for i, task := range s.stages[splitStage].tasks {
		if task.owner == slow && len(own) > 0 && own[len(own)-1] != i-1 && len(own) < each/4 {
			own, elsewhere = nil, append(elsewhere, own...) // a part of what its neighbours had no room for
		}
		if task.owner == slow {
			own = append(own, i)
		}
	}
	if n := len(own); n < 2*each/3 || n+len(elsewhere) > each || len(elsewhere) >= each/4 || own[n-1]-own[0] != n-1 || own[0]%each == 0 {
		t.Errorf("it was dealt splits %v and %v", elsewhere, own)
	}
}

// dealtSplits returns how many splits each node has in the first deal.
func dealtSplits(t *testing.T, graph Graph, nodes int) []int {
	s, dealt := simulate(t, graph, nodes), make([]int, nodes)
	s.review()
	for _, task := range s.stages[splitStage].tasks {
		dealt[task.owner]++
	}
	return dealt
}

func TestALongSweepGivesAHolderNoMoreThanAShortOne(t *testing.T) {
	const nodes, each = 40, 10
	graph := subbands(nodes, nodes*each, nodes*each/4, false)
	graph.Near = func(flow.Task) []int { return []int{0, 1} }
	if dealt := dealtSplits(t, graph, nodes); slices.Max(dealt) > each*3/2 {
		t.Errorf("an even share is %d splits, and the nodes were dealt %v", each, dealt)
	}
}

func TestAHoldersShareIsNotSpentOnPadding(t *testing.T) {
	const nodes, each = 10, 10
	graph := subbands(nodes, nodes*each, 4, false)
	graph.Near = func(t flow.Task) []int {
		if t.Index >= each {
			return nil
		}
		return []int{3, 4}
	}
	s := simulate(t, graph, nodes)
	s.review()
	for i, task := range s.stages[splitStage].tasks[:each] {
		if task.owner != 3 {
			t.Errorf("split %d went to node %d, and not to its rows", i, task.owner)
		}
	}
}

func TestASlowNodeIsRelievedUnderALongSweep(t *testing.T) {
	const nodes, each = 16, 24
	graph := subbands(nodes, nodes*each, nodes*each/4, false)
	s := simulate(t, graph, nodes)
	s.speed[5] = 1.0 / 3
	if over := s.run(func() {}).Seconds() / ideal(graph, nodes-2.0/3).Seconds(); over > 1.5 {
		t.Errorf("the job took %.2f times the ideal", over)
	}
}
