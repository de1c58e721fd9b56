package schedule

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// hogged is a job whose splits run far ahead while its joins wait for the edge, and which has a slow node.
func hogged(t *testing.T, r *rand.Rand) *simulation {
	nodes := 3 + r.IntN(8)
	graph := subbands(nodes, nodes*(4+r.IntN(20)), r.IntN(8), r.IntN(2) == 0)
	graph.Stages[1].Seconds, graph.Stages[joinStage].FetchBytes = 1, 8*graph.Stages[joinStage].FetchBytes
	s := simulate(t, graph, nodes)
	s.solveTime, s.speed[r.IntN(nodes)] = time.Duration(r.IntN(300))*time.Millisecond, 0.3
	return s
}

// The simulation itself checks that every attempt's tiles are where it was told, until it ends.
func TestEveryTaskRunsUnderAnyDeathsAndStaleSolves(t *testing.T) {
	remakes := 0
	for seed := range uint64(400) {
		r := rand.New(rand.NewPCG(seed, 1))
		s := hogged(t, r)
		s.run(func() {
			node := r.IntN(len(s.speed))
			switch event := r.IntN(400); {
			case s.Stuck() || event < 2 && !s.Has(node):
				s.stop(s.Drop(node))
				s.join(node, 1+r.IntN(4))
			case s.now > 10*time.Second:
			case event == 2:
				s.stop(s.Drop(node))
			case event == 3:
				s.StandDown(node)
			case event < 8:
				s.speed[node] = []float64{0.02, 0.3, 1, 1}[r.IntN(4)]
			case event < 12 && len(s.live) > 0:
				a := s.live[r.IntN(len(s.live))]
				s.Fail(a)
				s.stop([]*Attempt{a})
			}
		})
		remakes += s.remakes
		tasks := 0
		for _, st := range s.stages {
			tasks += st.Tasks
		}
		if len(s.ran) != tasks {
			t.Fatalf("seed %d: %d tasks of %d ran", seed, len(s.ran), tasks)
		}
	}
	if remakes < 100 {
		t.Errorf("only %d tasks were remade", remakes)
	}
}

func TestALossBesideASlowNodeCostsOnlyTheLostNodesTasks(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 2))
		s := hogged(t, r)
		lost, lossAt, its := r.IntN(len(s.speed)), time.Duration(r.IntN(300))*step, 0
		s.run(func() {
			if s.now == lossAt {
				its = len(s.tiles[lost])
				s.stop(s.Drop(lost))
			}
		})
		if splits := s.stages[splitStage].Tasks; s.remakes > splits/len(s.speed)*2 {
			t.Errorf("seed %d: %d splits of %d were remade, for one slow node of %d", seed, s.remakes, splits, len(s.speed))
		}
		if redone := s.runs - s.remakes - len(s.ran); redone > its {
			t.Errorf("seed %d: %d tasks were redone, and the lost node held %d", seed, redone, its)
		}
	}
}

func TestAQuietJobRemakesNothing(t *testing.T) {
	s := hogged(t, rand.New(rand.NewPCG(1, 3)))
	for node := range s.speed {
		s.speed[node] = 1
	}
	if s.run(func() {}); s.runs != len(s.ran) {
		t.Errorf("%d tasks took %d runs", len(s.ran), s.runs)
	}
}

// joinsMoved counts the joins that ran elsewhere than they were dealt.
func joinsMoved(s *simulation, each func()) (moved int) {
	s.review()
	dealt := slices.Clone(s.stages[joinStage].tasks)
	s.run(each)
	for task, node := range s.ran {
		if task.Stage == joinStage && int(dealt[task.Index].owner) != node {
			moved++
		}
	}
	return moved
}

func TestOnlyALongStallMovesAStretch(t *testing.T) {
	const nodes, each, stalled = 8, 100, 3
	moved := func(length time.Duration, crowding float64) int {
		graph := subbands(nodes, nodes*each, 4, false)
		graph.Crowding = crowding
		s := simulate(t, graph, nodes)
		return joinsMoved(s, func() {
			if s.speed[stalled] = 1; s.now >= 4*time.Second && s.now < 4*time.Second+length {
				s.speed[stalled] = 0.6
			}
		})
	}
	brief, long, crowded := moved(500*time.Millisecond, 0), moved(time.Minute, 0), moved(time.Minute, 30)
	if quiet := moved(0, 0); quiet > 0 || brief > each/10 || long < each/4 || crowded >= long {
		t.Errorf("%d joins moved with no stall, %d with a brief one, %d with a long one, and %d among other users", quiet, brief, long, crowded)
	}
}
