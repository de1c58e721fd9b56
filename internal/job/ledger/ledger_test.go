package ledger

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

// prices are of a task that takes a core a second, and a link some time for each byte.
func prices(byteSeconds float64) Prices {
	return Prices{
		Own: Usage{CPU: 1}, Core: 1, Read: Usage{Disk: 0.01},
		Send: Usage{CPU: 0.02, Out: byteSeconds}, Receive: Usage{CPU: 0.02, In: byteSeconds},
	}
}

// stored returns some idle tasks that each read a byte, and start on the first holder of that.
func stored(nodes, count int, byteSeconds float64, holders func(task int) [2]int) ([]Task, *State) {
	s, tasks := &State{Prices: []Prices{prices(byteSeconds)}}, []Task{}
	for id := range nodes {
		s.Nodes = append(s.Nodes, Node{ID: id, Cores: 1, Slow: Usual, Takes: true})
	}
	for i := range count {
		tasks = append(tasks, Task{Twin: None, Rows: []Rows{{holders(i), 1}}})
		s.Places = append(s.Places, Place{int32(holders(i)[0]), 1, Idle, nil})
	}
	return tasks, s
}

func onFirstPair(int) [2]int { return [2]int{0, 1} }

func count(nodes []int32, node int32) int {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(n int32) bool { return n != node }))
}

func TestAPackedSignalLeavesItsHoldersAsFastAsTheirLinksAllow(t *testing.T) {
	const nodes, tasks = 40, 2000
	for _, byteSeconds := range []float64{0.01, 0.3, 5} {
		for _, spreadFirst := range []bool{false, true} {
			all, s := stored(nodes, tasks, byteSeconds, onFirstPair)
			for i := 0; i < tasks && spreadFirst; i++ {
				s.Places[i].Node = int32(i * nodes / tasks)
			}
			best := tasks / min(nodes, 2+2/byteSeconds)
			if end := Solve(NewGraph(all), s).End; end < best || end > 1.3*best {
				t.Errorf("at %g s a byte, spread first %t: it ends at %.0f s, and could at %.0f", byteSeconds, spreadFirst, end, best)
			}
		}
	}
}

func TestRowsAreReadFromTheHolderThatCanSpareThem(t *testing.T) {
	tasks, s := stored(10, 100, 0.1, onFirstPair)
	s.Nodes[0].Slow.Link = 10
	out := Solve(NewGraph(tasks), s)
	if out.Sends[1] < 60 || out.Sends[0] > out.Sends[1]/5 {
		t.Errorf("the holders send %.0f", out.Sends[:2])
	}
}

func TestOtherUsersMakeMovesDearer(t *testing.T) {
	kept := func(crowding float64) int {
		tasks, s := stored(10, 1000, 0.1, func(i int) [2]int { return [2]int{i / 100, i / 100} })
		s.Nodes[3].Slow.CPU, s.Crowding = 1.2, crowding
		return count(Solve(NewGraph(tasks), s).Nodes, 3)
	}
	if idle, busy := kept(0), kept(30); idle > 95 || busy != 100 {
		t.Errorf("a slightly slow node keeps %d tasks of 100 on an idle cluster, and %d on a busy one", idle, busy)
	}
}

func TestTilesAreRemadeOnlyIfThatBeatsSendingThem(t *testing.T) {
	for tileBytes, want := range map[float32]bool{0.1: false, 40: true} {
		tasks, s := stored(8, 80, 0.1, onFirstPair)
		s.Nodes[0].Slow.CPU = 3
		for i := 0; i < len(tasks); i += 2 {
			s.Places[i] = Place{Freedom: Remakable}
			tasks[i+1] = Task{Twin: None, Tiles: []Tile{{int32(i), tileBytes}}}
		}
		nodes, remade := Solve(NewGraph(tasks), s).Nodes, 0
		for i := 0; i < len(tasks); i += 2 {
			remade += min(1, int(nodes[i]))
		}
		if remade > 20 != want {
			t.Errorf("with tiles of %g bytes, %d of 40 were remade", tileBytes, remade)
		}
	}
}

// anyJob has gaps in its nodes' numbers, and tasks and rows on nodes that are gone.
// Seeds that are 400 apart give the same job, once with a domain for each node and once with shared ones.
func anyJob(seed uint64) ([]Task, *State) {
	r := rand.New(rand.NewPCG(seed%400, 0))
	spread := func() float64 { return math.Exp(r.NormFloat64()) }
	ids, pairs := 1+r.IntN(30), 1+r.IntN(150)
	s, tasks := &State{Prices: []Prices{prices(spread() / 10), prices(0)}, Crowding: float64(r.IntN(3))}, make([]Task, 2*pairs)
	for id := range ids {
		if r.IntN(8) > 0 {
			s.Nodes = append(s.Nodes, Node{ID: id, Domain: id / int(1+(seed/2+seed/400)%2), Cores: 1 + r.IntN(4), Slow: Slowness{spread(), spread(), spread()}, Takes: r.IntN(6) > 0, Stalled: float64(r.IntN(10) / 9 * 50)})
		}
	}
	for i := range tasks {
		t := &tasks[i]
		if t.Stage, t.Twin, t.Empty = r.IntN(2), None, r.IntN(20) == 0; seed%2 == 0 {
			t.Twin = (i + pairs) % (2 * pairs)
		}
		for range r.IntN(3) {
			t.Rows = AddRows(t.Rows, [2]int{r.IntN(ids), r.IntN(ids)}, spread())
		}
		for range min(i, r.IntN(4)) {
			t.Tiles = append(t.Tiles, Tile{int32(r.IntN(i)), float32(spread())})
		}
		place := []Place{{0, 1, Idle, nil}, {0, 1, Idle, nil}, {0, 0.5, Fixed, nil}, {0, 0, Fixed, nil}, {0, 0, Remakable, nil}}[r.IntN(5)]
		place.Node = int32(r.IntN(1+r.IntN(ids+1)) - 1)
		s.Places = append(s.Places, place)
	}
	return tasks, s
}

func TestASolutionKeepsItsPromises(t *testing.T) {
	for seed := range uint64(800) {
		tasks, s := anyJob(seed)
		out := Solve(NewGraph(tasks), s)
		sameTasks, same := anyJob(seed)
		if !reflect.DeepEqual(tasks, sameTasks) || !reflect.DeepEqual(s, same) || !reflect.DeepEqual(out, Solve(NewGraph(sameTasks), same)) {
			t.Fatalf("seed %d: Solve is not a pure function", seed)
		}
		takers := slices.DeleteFunc(slices.Clone(s.Nodes), func(n Node) bool { return !n.Takes })
		domain := func(id int32) int {
			if k := slices.IndexFunc(s.Nodes, func(n Node) bool { return n.ID == int(id) }); k >= 0 {
				return s.Nodes[k].Domain
			}
			return None
		}
		for i, was := range s.Places {
			node, twin := out.Nodes[i], tasks[i].Twin
			takes := slices.ContainsFunc(takers, func(n Node) bool { return n.ID == int(node) })
			if node != was.Node && (was.Freedom == Fixed || !takes || twin != None && domain(out.Nodes[twin]) == domain(node)) {
				t.Fatalf("seed %d: task %d went from %+v to node %d", seed, i, was, node)
			}
			if was.Freedom == Idle && node == None && len(takers) > 1 && (twin == None || takers[0].Domain != takers[len(takers)-1].Domain) {
				t.Fatalf("seed %d: task %d has no node", seed, i)
			}
		}
		if out.Steps > 2*stepsATask*len(tasks) || math.IsNaN(out.End) || out.End < out.Mean*0.999 {
			t.Fatalf("seed %d: %d steps for %d tasks, which end at %g s and %g in the mean", seed, out.Steps, len(tasks), out.End, out.Mean)
		}
	}
}

func TestEachMoveGainsWhatItsTrialFound(t *testing.T) {
	moves := 0
	for seed := range uint64(400) {
		tasks, state := anyJob(seed)
		s := newSolver(NewGraph(tasks), state)
		objective := func() (sum float64) {
			for _, a := range s.accounts {
				sum += a.cost
			}
			return sum
		}
		for late, earliest := s.extremes(); late != nil; late, earliest = s.extremes() {
			before := objective()
			best := s.bestRelief(late, earliest)
			if late.stuck = true; best.to == nil {
				best.gain = 0
			} else {
				s.make(best)
				moves++
			}
			if gain := before - objective(); best.gain < 0 || math.Abs(gain-best.gain) > 1e-6*before+1e-12 {
				t.Fatalf("seed %d: a trial promised %g, and the move gained %g, of %g", seed, best.gain, gain, before)
			}
		}
	}
	if moves < 400 {
		t.Errorf("only %d moves were made", moves)
	}
}
