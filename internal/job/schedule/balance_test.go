package schedule

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/ledger"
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
	remakes, duplicates := 0, 0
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
		remakes, duplicates = remakes+s.remakes, duplicates+s.duplicated
		tasks := 0
		for _, st := range s.stages {
			tasks += st.Tasks
		}
		if len(s.ran) != tasks {
			t.Fatalf("seed %d: %d tasks of %d ran", seed, len(s.ran), tasks)
		}
	}
	if remakes < 100 || duplicates < 100 {
		t.Errorf("only %d tasks were remade, and %d duplicated", remakes, duplicates)
	}
}

func TestALossBesideASlowNodeCostsOnlyTheLostNodesTasks(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 2))
		s := hogged(t, r)
		lost, lossAt, its := r.IntN(len(s.speed)), time.Duration(r.IntN(300))*step, 0
		s.run(func() {
			if s.now == lossAt {
				for task := range s.tiles[lost] {
					if s.workers[lost].duplicates[task] == unbegun || s.ran[task] == lost {
						its++
					}
				}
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

// A slow node has the shortest stretch, so it is the first to be idle while all wait for the edge.
// If it took the stretch of one that had stalled for a moment, it would end long after the rest.
func TestASlowNodeDoesNotTakeTheStretchOfOneThatStallsBriefly(t *testing.T) {
	const nodes, each, slow, stalled = 20, 24, 7, 3
	run := func(from, length time.Duration, speed float64) (took time.Duration, joins [nodes]int) {
		graph := subbands(nodes, nodes*each, 4, true)
		graph.Stages[1].Seconds = 1
		s := simulate(t, graph, nodes)
		s.speed[slow], s.workers[slow].Speed, s.workers[slow].Slow.CPU = 0.25, 0.25, 4
		took = s.run(func() {
			if s.speed[stalled] = 1; s.now >= from && s.now < from+length {
				s.speed[stalled] = speed
			}
		})
		for task, node := range s.ran {
			if task.Stage == joinStage {
				joins[node]++
			}
		}
		return took, joins
	}
	quiet, usual := run(0, 0, 1)
	for _, speed := range []float64{0.1, 0.001} {
		for from := time.Duration(0); from < quiet/2; from += time.Second / 2 {
			// A second's stall may cost a second, in which the slow node begins two joins.
			if took, joins := run(from, time.Second, speed); joins[slow] > usual[slow]+2 || took > quiet+time.Second {
				t.Errorf("a second at a speed of %g from %v: %v against %v, and the slow node ran %d joins against %d", speed, from, took, quiet, joins[slow], usual[slow])
			}
			if took, joins := run(from, time.Hour, speed); 3*joins[stalled] > 2*usual[stalled] || speed >= 0.1 && took > quiet*12/10 {
				t.Errorf("a speed of %g for good from %v: %v against %v, and that node ran %d joins against %d", speed, from, took, quiet, joins[stalled], usual[stalled])
			}
		}
	}
}

func TestFewOfAnExchangesTilesAreMadeBehindASlowLink(t *testing.T) {
	const nodes, each, slow = 8, 16, 3
	graph := transposes(nodes, each)
	graph.Stages[0].Tiles, graph.Stages[1].KeepBytes = 1, nodes*each
	graph.Advice = func(int) Advice { return advise(100*time.Millisecond, 50*time.Millisecond) }
	ailing := map[int]ledger.Slowness{}
	graph.Ailing = func(node int) ledger.Slowness { return ailing[node] }
	s, made := simulate(t, graph, nodes), 0
	s.run(func() {
		if s.now == time.Second { // the planner knew nothing of it
			ailing[slow] = ledger.Slowness{Link: 10}
		}
	})
	for task, node := range s.ran {
		if task.Stage == 1 && node == slow {
			made++
		}
	}
	if made > each*2/3 {
		t.Errorf("it made %d tasks' tiles, where an even share is %d", made, each)
	}
}

// Sending goes before arithmetic. So a node whose joins are raced sends their series, loses every race, and seems ever slower.
func TestNoRaceCostsASlowNodeAsMuchAsItsTask(t *testing.T) {
	const nodes, each, slow = 8, 40, 3
	races := func(fetched int64) (races int) {
		for from := 5 * time.Second; from < 7*time.Second; from += time.Second / 10 {
			graph := subbands(nodes, nodes*each, 2, false)
			graph.Stages[joinStage].FetchBytes *= fetched
			s, seen := simulate(t, graph, nodes), map[*Attempt]bool{}
			s.run(func() {
				if s.now == from {
					s.speed[slow] = 0.2
				}
				for _, a := range s.live {
					holds := func(i int) bool { return s.told[a][flow.Task{Stage: splitStage, Index: i}] == slow }
					if a.Spare && !seen[a] && holds(a.Index-1) && holds(a.Index) && holds(a.Index+1) && s.workers[slow].stalled == 0 {
						races++
					}
					seen[a] = true
				}
			})
		}
		return races
	}
	// A join takes 100 ms, and each unit of its series 20 ms to send.
	if cheap, dear := races(1), races(5); cheap == 0 || dear > 0 {
		t.Errorf("%d joins were raced with few series from the node itself, and %d with many", cheap, dear)
	}
}

func TestOnlyLongWaitsShowASlowDisk(t *testing.T) {
	for onDisk, want := range map[time.Duration]bool{5 * time.Millisecond: false, 200 * time.Millisecond: true} {
		graph := subbands(4, 80, 2, false)
		graph.Advice = func(int) Advice {
			advice := advise(60*time.Millisecond, 0)
			advice.Prices.Read.Disk = 1e-4
			return advice
		}
		s, seemsSlow := simulate(t, graph, 4), false
		s.run(func() {
			for _, a := range s.live {
				if a.OnDisk = 100 * time.Microsecond; a.Node == 1 && a.Stage == splitStage && s.now < 500*time.Millisecond && a.Index%2 == 0 {
					a.OnDisk = onDisk
				}
			}
			seemsSlow = seemsSlow || s.workers[1].believed.Disk > 1
		})
		if seemsSlow != want {
			t.Errorf("after a few reads of %v, the disk seems slow: %t", onDisk, seemsSlow)
		}
	}
}
