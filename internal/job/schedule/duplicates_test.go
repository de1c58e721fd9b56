package schedule

import (
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/job/ledger"
)

// sweeping is a job whose sweep is half of a stretch, on nodes with room for some splits' tiles. A split's series are one byte.
func sweeping(t *testing.T, rowBytes float64, memory int64) *simulation {
	const nodes, each = 8, 16
	graph := chained(subbands(nodes, nodes*each, each, true), nodes, 1)
	graph.Advice = func(stage int) Advice {
		return advise(duration(graph.Stages[stage].Seconds/float64(graph.Stages[stage].Tasks)), 40*step)
	}
	s := simulate(t, graph, nodes)
	s.graph = rowsAtNear(graph, rowBytes)
	for _, w := range s.order {
		w.Memory = memory
	}
	return s
}

func TestANodeSplitsItsNeighboursRowsIfThatMovesFewerBytes(t *testing.T) {
	moved := func(rowBytes float64, memory int64) (bytes float64, duplicates int) {
		s := sweeping(t, rowBytes, memory)
		s.run(func() {})
		return s.far/s.fetched*float64(s.stages[joinStage].FetchBytes) + rowBytes*float64(s.duplicated), s.duplicated
	}
	plain, ofWideRows := moved(1, 100)
	_, withoutRoom := moved(0.1, 8)
	fewer, duplicates := moved(0.1, 100)
	_, cramped := moved(0.1, 21)
	if ofWideRows > 0 || withoutRoom > 0 || cramped == 0 || cramped >= duplicates || fewer > 0.7*plain {
		t.Errorf("%.1f bytes against %.1f; %d duplicates, %d with little room, %d with none, and %d of wide rows", fewer, plain, duplicates, cramped, withoutRoom, ofWideRows)
	}
}

func TestAJobEndsThoughEveryDuplicateFails(t *testing.T) {
	s, failed := sweeping(t, 0.1, 100), map[[2]int]bool{}
	s.run(func() {
		for _, a := range s.live {
			if a.Duplicate {
				if failed[[2]int{a.Node, a.Index}] {
					t.Fatalf("node %d tried split %d again", a.Node, a.Index)
				}
				failed[[2]int{a.Node, a.Index}] = true
				s.Fail(a)
				s.stop([]*Attempt{a})
			}
		}
	})
	if len(failed) == 0 {
		t.Error("none was tried")
	}
}

// The search takes a time in proportion to the joins times the splits in a sweep.
func TestNoDuplicatesAreSoughtUnderASweepOfManyStretches(t *testing.T) {
	const nodes, each = 100, 4
	s := simulate(t, subbands(nodes, nodes*each, nodes*each/4, false), nodes)
	b := s.Snapshot(0)
	if b.Solve(); len(b.demands) > 0 {
		t.Errorf("%d were weighed", len(b.demands))
	}
}

func TestDuplicatesAreFreed(t *testing.T) {
	s := sweeping(t, 0.1, 100)
	s.run(func() {})
	for node, tiles := range s.tiles {
		for task := range tiles {
			if task.Stage == splitStage && !slices.Contains(s.workers[node].free, task) {
				t.Errorf("node %d still has split %d", node, task.Index)
			}
		}
	}
}

func TestAFewLeftOverTasksGoToFewNodes(t *testing.T) {
	const nodes, each, slow = 40, 24, 7
	s := simulate(t, chained(subbands(nodes, nodes*each, 4, true), nodes, 1), nodes)
	s.workers[slow].Speed = 0.4
	s.review()
	stretches := slices.CompactFunc(slices.Clone(s.stages[joinStage].tasks), func(a, b task) bool { return a.owner == b.owner })
	if len(stretches) > nodes+6 {
		t.Errorf("%d nodes were dealt %d stretches", nodes, len(stretches))
	}
}

func TestSlowDisksFirstReadWhatAllWaitFor(t *testing.T) {
	const nodes, each = 8, 48
	graph, slow := chained(subbands(nodes, nodes*each, 4, true), nodes, 1), []int{0, 7} // which share the first run
	graph.Stages[0].ReadBytes, graph.Stages[0].KeepBytes = 100, 1
	s := simulate(t, graph, nodes)
	for _, node := range slow {
		w := s.workers[node]
		w.Slow = ledger.Slowness{CPU: 1, Disk: 10, Link: 1}
		w.believed, s.speed[node] = w.Slow, 0.1
	}
	s.run(func() {
		awaited := func(w *worker) bool { return w != nil && slices.Contains(slow, w.Node) && w.queues[0].idle > 0 }
		for _, a := range s.live {
			near := graph.Near(a.Task)
			if a.Stage == splitStage && (awaited(a.worker) || awaited(a.lender)) {
				t.Fatalf("at %v, node %d was reading for split %d", s.now, a.Node, a.Index)
			}
			if a.Stage == 0 && slices.Contains(slow, a.Node) && !slices.Equal(near, slow) {
				t.Fatalf("node %d read rows that %v hold", a.Node, near)
			}
		}
	})
}
