package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

const splitStage, joinStage = 2, 3

// subbands is an edge pass, an edge filter, and splits and joins that reach a sweep of some
// tasks. Each stretch of the signal takes 165 ms, and its rows lie in one run a node.
func subbands(nodes, tasks, sweep int, twice bool) Graph {
	n := float64(tasks)
	stages := []flow.Stage{
		{Tasks: (tasks + 3) / 4, AtData: true, ReadBytes: 1, Seconds: 0.005 * n},
		{Tasks: 1, Seconds: 0.05},
		{Tasks: tasks, Along: true, ReadBytes: int64(tasks+3) / 4, KeepBytes: int64(tasks), Seconds: 0.06 * n},
		{Tasks: tasks, Along: true, Reach: float64(sweep) / n, FetchBytes: int64(tasks), StoreBytes: 1, Seconds: 0.1 * n},
	}
	if twice {
		stages = flow.TwiceStages(stages)
	}
	return Graph{
		Stages: stages,
		Needs: func(t flow.Task) []flow.Need {
			switch first, i := t.Index/tasks*tasks, t.Index%tasks; t.Stage {
			case 1:
				return []flow.Need{{To: stages[0].Tasks}}
			case joinStage:
				return []flow.Need{{Stage: 1, To: 1}, {Stage: splitStage, From: first + max(0, i-sweep/2), To: first + min(tasks, i+sweep/2+1)}}
			}
			return nil
		},
		Near: func(t flow.Task) []int {
			if stages[t.Stage].ReadBytes == 0 {
				return nil
			}
			each := stages[t.Stage].Tasks / stages[t.Stage].Copies()
			run := t.Index % each * nodes / each
			return []int{run * 7 % nodes, (run*7 + nodes/2) % nodes}
		},
		Advice: func(stage int) Advice {
			return advise(duration(stages[stage].Seconds/float64(stages[stage].Tasks)), 20*time.Millisecond)
		},
	}
}

// ideal returns a job's time with all of some capacity in use throughout.
func ideal(graph Graph, capacity float64) time.Duration {
	seconds := 0.0
	for _, stage := range graph.Stages {
		seconds += stage.Seconds
	}
	return duration(seconds / capacity)
}

func TestStretchesKeepSeriesAndRowsAtHome(t *testing.T) {
	const each, sweep = 48, 8
	for _, nodes := range []int{1, 4, 75, 1000} {
		graph := subbands(nodes, nodes*each, sweep, false)
		s := simulate(t, graph, nodes)
		took, home := s.run(func() {}), 0
		for i := range nodes * each {
			if split := (flow.Task{Stage: splitStage, Index: i}); slices.Contains(graph.Near(split), s.ran[split]) {
				home++
			}
		}
		over := took.Seconds() / ideal(graph, float64(nodes)).Seconds()
		t.Logf("%d nodes: %.3f times ideal, %.3f of the series and %.3f of the rows moved", nodes, over, s.far/s.fetched, 1-float64(home)/float64(nodes*each))
		if over > 1.05 || s.far/s.fetched > 1.5*sweep/4/each || 10*home < 9*nodes*each {
			t.Error("that is too much")
		}
	}
}

func TestMemoryDoesNotGrowWithLength(t *testing.T) {
	const nodes, sweep = 4, 20 // which is more than a node's Memory
	for _, tasks := range []int{400, 4000} {
		graph := subbands(nodes, tasks, sweep, false)
		graph.Stages[1].Seconds = 10 // while which the splits could run far ahead
		s := simulate(t, graph, nodes)
		s.speed[1] = 0.5
		if s.run(func() {}); s.mostTiles > 4*sweep {
			t.Errorf("of %d tasks, a node held %d at once", tasks, s.mostTiles)
		}
	}
}

func TestSlowNodesLoseTheFarEndsOfTheirStretches(t *testing.T) {
	for _, nodes := range []int{20, 1000} {
		graph := subbands(nodes, nodes*24, 4, true)
		s := simulate(t, graph, nodes)
		for node := 0; node < nodes; node += 10 {
			s.speed[node] = 1.0 / 3
		}
		over := s.run(func() {}).Seconds() / ideal(graph, float64(nodes)*(0.9+0.1/3)).Seconds()
		t.Logf("%d nodes: %.3f times ideal, %.3f of the series moved", nodes, over, s.far/s.fetched)
		if over > 1.15 || s.far/s.fetched > 0.15 {
			t.Error("that is too much")
		}
	}
}

func TestALostStretchIsSharedByAll(t *testing.T) {
	const nodes, each, sweep, lost = 75, 48, 8, 5
	graph := subbands(nodes, nodes*each/2, sweep, true)
	quiet := simulate(t, graph, nodes).run(func() {})
	for _, percent := range []time.Duration{2, 50, 95} {
		s := simulate(t, graph, nodes)
		took := s.run(func() {
			if s.now < quiet*percent/100 || !s.Has(lost) {
				return
			}
			s.stop(s.Drop(lost))
			for task, node := range s.ran {
				if node == lost && task.Stage == joinStage {
					s.Redo(task)
				}
			}
		})
		together := 0
		for i := range nodes * each / 2 {
			if s.ran[flow.Task{Stage: joinStage, Index: i}] == s.ran[flow.Task{Stage: joinStage, Index: i + nodes*each/2}] {
				together++
			}
		}
		t.Logf("a loss at %d%%: %v against %v, with %d twins on one node", percent, took, quiet, together)
		if took > quiet*112/100 || together > 2 {
			t.Error("that is too much")
		}
	}
}

func TestTheEdgeDoesNotWaitBehindSplits(t *testing.T) {
	s := New(subbands(4, 400, 8, false))
	for node := range 4 {
		s.Join(Worker{Node: node, Cores: 2, Slots: Slots(2), Speed: 1, Memory: 1 << 20, Chosen: true}, nil)
	}
	var running []*Attempt // which end in turn
	for now := time.Duration(0); s.Stage() <= 1; now += time.Millisecond {
		running = append(running, s.Offer(now)...)
		if s.Stage() == 1 && !slices.ContainsFunc(running, func(a *Attempt) bool { return a.Stage == 1 }) {
			t.Fatal("the edge is ready, and has not started")
		}
		s.Finish(running[0], now)
		running = running[1:]
	}
}
