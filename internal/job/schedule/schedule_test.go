package schedule

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/ledger"
)

// transposes is a gather and three stages, each needing all of the one before.
func transposes(nodes, perNode int) Graph {
	n := nodes * perNode
	exchange := flow.Stage{Tasks: n, FetchBytes: 1, KeepBytes: 1}
	return Graph{
		Stages: []flow.Stage{{Tasks: n, AtData: true}, exchange, exchange, {Tasks: n, FetchBytes: 1}},
		Needs: func(t flow.Task) []flow.Need {
			if t.Stage == 0 {
				return nil
			}
			return []flow.Need{{Stage: t.Stage - 1, To: n, Tile: t.Index}}
		},
		Near: func(t flow.Task) []int {
			if t.Stage > 0 {
				return nil
			}
			return []int{t.Index % nodes, (t.Index + 1 + t.Index/nodes%(nodes-1)) % nodes}
		},
	}
}

// rowsAtNear has each task read so many bytes from the nodes that are Near it.
func rowsAtNear(graph Graph, bytes float64) Graph {
	graph.Rows = func(t flow.Task) []ledger.Rows {
		if near := graph.Near(t); len(near) > 0 {
			return []ledger.Rows{{Nodes: [2]int{near[0], near[len(near)-1]}, Bytes: bytes}}
		}
		return nil
	}
	return graph
}

// advise prices a task at some work of a core, and each of its bytes at some time of a link.
func advise(work, byteTime time.Duration) Advice {
	return Advice{Work: work, Prices: ledger.Prices{
		Own: ledger.Usage{CPU: work.Seconds()}, Core: work.Seconds(),
		Send: ledger.Usage{CPU: 0.6 * byteTime.Seconds(), Out: byteTime.Seconds()}, Receive: ledger.Usage{CPU: 0.6 * byteTime.Seconds(), In: byteTime.Seconds()},
	}}
}

// balance solves whatever is due, in no time.
func (s *Schedule) balance(now time.Duration) {
	if b := s.Snapshot(now); b != nil {
		b.Solve()
		s.Apply(b, now)
	}
}

// simulation runs a schedule in steps of 10 ms. A node shares its speed among
// its attempts, and a task is 100 ms of work unless its stage says.
type simulation struct {
	*Schedule
	t             *testing.T
	speed         []float64
	left          map[*Attempt]float64
	live          []*Attempt
	now           time.Duration
	runs, remakes int // attempts that counted
	duplicated    int
	told          map[*Attempt]map[flow.Task]int // the holders of streamed tiles, as each was ordered
	// tiles has the tasks whose tiles each node really holds, and ran the node of each task.
	tiles     []map[flow.Task]bool
	ran       map[flow.Task]int
	mostTiles int
	// made has the tasks that each node has finished since it joined.
	made map[int]map[flow.Task]bool
	// fetched counts the needed tasks of Along stages, and far those on other nodes.
	fetched, far float64
	// A solve takes solveTime. The one under way ends at solvedAt.
	solveTime, solvedAt time.Duration
	solving             *Snapshot
}

const step = 10 * time.Millisecond

func simulate(t *testing.T, graph Graph, nodes int) *simulation {
	s := &simulation{Schedule: New(rowsAtNear(graph, 1)), t: t, speed: slices.Repeat([]float64{1}, nodes), left: map[*Attempt]float64{}, ran: map[flow.Task]int{}}
	s.told, s.made = map[*Attempt]map[flow.Task]int{}, map[int]map[flow.Task]bool{}
	for node := range nodes {
		s.tiles = append(s.tiles, nil)
		s.join(node, 3)
	}
	return s
}

func (s *simulation) join(node, slots int) {
	s.tiles[node], s.made[node] = map[flow.Task]bool{}, map[flow.Task]bool{}
	s.Join(Worker{Node: node, Cores: 1, Slots: slots, Speed: 1, Memory: 8, Chosen: true}, nil)
}

// checkNeeds sees that an attempt's tiles are where the schedule says, or said when it began.
func (s *simulation) checkNeeds(a *Attempt) {
	for _, need := range s.graph.Needs(a.Task) {
		for i := need.From; i < need.To; i += 1 + (need.To-need.From)/64 {
			t := flow.Task{Stage: need.Stage, Index: i}
			holder, known := s.told[a][t]
			if !known {
				if holder = s.HolderFor(t, a.Node); s.stages[t.Stage].streamed {
					s.told[a][t] = holder
				}
			}
			if !s.Has(holder) || !s.tiles[holder][t] {
				s.t.Fatalf("%+v needs %+v, which is not on node %d", a.Task, t, holder)
			} else if s.stages[need.Stage].Along {
				if s.fetched++; holder != a.Node {
					s.far++
				}
			}
		}
	}
}

func (s *simulation) streamedOn(node int) (tiles int) {
	for t := range s.tiles[node] {
		if s.stages[t.Stage].streamed {
			tiles++
		}
	}
	return tiles
}

func (s *simulation) stop(attempts []*Attempt) {
	for _, a := range attempts {
		delete(s.left, a)
		delete(s.told, a)
	}
}

func (s *simulation) solve() {
	if s.solving == nil {
		s.solving, s.solvedAt = s.Snapshot(s.now), s.now+s.solveTime
	}
	if s.solving != nil && s.now >= s.solvedAt {
		s.solving.Solve()
		s.Apply(s.solving, s.now)
		s.solving = nil
	}
}

func (s *simulation) run(each func()) time.Duration {
	for ; !s.Done(); s.now += step {
		if s.now > time.Hour {
			s.t.Fatal("the job never ends")
		}
		each()
		s.solve()
		for _, a := range s.Offer(s.now) {
			s.left[a], s.live = cmp.Or(100*s.stages[a.Stage].Seconds/float64(s.stages[a.Stage].Tasks), 10), append(s.live, a)
			s.told[a] = map[flow.Task]int{}
			if a.Duplicate && s.made[a.Node][a.Task] {
				s.t.Fatalf("node %d redoes %+v as a duplicate", a.Node, a.Task)
			}
			for _, t := range a.Free {
				delete(s.tiles[a.Node], t)
			}
			s.checkNeeds(a)
		}
		s.live = slices.DeleteFunc(s.live, func(a *Attempt) bool { _, ok := s.left[a]; return !ok })
		sharing := make([]float64, len(s.speed))
		for _, a := range s.live {
			sharing[a.Node]++
		}
		for _, a := range s.live {
			if _, ok := s.left[a]; !ok {
				continue
			}
			a.OnCore += step / time.Duration(sharing[a.Node])
			if s.left[a] -= s.speed[a.Node] / sharing[a.Node]; s.left[a] <= 1e-9 {
				s.checkNeeds(a)
				_, beaten := s.Finish(a, s.now+step)
				s.stop(append(beaten, a))
				s.tiles[a.Node][a.Task], s.made[a.Node][a.Task] = true, true
				if a.Duplicate {
					s.duplicated++
				} else {
					s.runs, s.ran[a.Task] = s.runs+1, a.Node
				}
				if a.Remake {
					s.remakes++
				}
				s.mostTiles = max(s.mostTiles, s.streamedOn(a.Node))
			}
		}
	}
	return s.now
}

func TestSlowNodesDoNotSetTheTime(t *testing.T) {
	for _, nodes := range []int{20, 80, 1000} {
		times := map[bool]time.Duration{}
		for _, deal := range []bool{false, true} {
			graph := transposes(nodes, 16)
			graph.Deal = deal
			s := simulate(t, graph, nodes)
			for node := 0; node < nodes; node += 10 {
				s.speed[node] = 1.0 / 3
			}
			times[deal] = s.run(func() {})
		}
		quiet := 4 * 16 * 100 * time.Millisecond
		t.Logf("%d nodes: quiet %v, pulled %v, dealt %v", nodes, quiet, times[false], times[true])
		if times[false] > quiet*125/100 || times[true] < quiet*29/10 {
			t.Errorf("%d nodes: quiet %v, pulled %v, dealt %v", nodes, quiet, times[false], times[true])
		}
	}
}

func TestALossCostsTheLostNodesShare(t *testing.T) {
	const nodes, tasks = 16, 4 * 16 * 16
	for _, percent := range []int{10, 50, 90} {
		s := simulate(t, transposes(nodes, 16), nodes)
		s.run(func() {
			if s.runs >= tasks*percent/100 {
				s.stop(s.Drop(5))
			}
		})
		if redone := s.runs - tasks; redone <= 0 || redone > tasks/nodes {
			t.Errorf("a loss at %d%% redid %d tasks; the node's share is %d", percent, redone, tasks/nodes)
		}
	}
}

func TestAJobEndsWhateverComesAndGoes(t *testing.T) {
	for seed := range uint64(600) {
		r := rand.New(rand.NewPCG(seed, 0))
		nodes := 2 + r.IntN(8)
		graph := transposes(nodes, 1+r.IntN(4))
		if seed%2 == 1 { // the first stage may be stolen, from two nodes, under any advice
			advice := advise(0, time.Duration(r.IntN(300))*time.Millisecond)
			graph.Stages[0].AtData, graph.Advice = false, func(int) Advice { return advice }
			graph.Near = func(t flow.Task) []int { return []int{t.Index % 2, 1 - t.Index%2}[:max(0, 2-t.Stage)] }
		}
		for i := range graph.Stages { // with Tiles, the ledger shares out the exchanges
			graph.Stages[i].Tiles = int64(seed / 300)
		}
		if seed%3 == 2 {
			graph = subbands(nodes, 4+r.IntN(40), r.IntN(12), r.IntN(2) == 0)
		}
		if seed >= 300 {
			graph.Racks = Racks{0: "a", 1: "a", 2: "b", 3: "b", 4: "a"}
		}
		s := simulate(t, graph, nodes)
		s.run(func() {
			node, other := r.IntN(nodes), r.IntN(nodes)
			switch event := r.IntN(200); {
			case s.Stuck() || event < 4:
				s.stop(s.Drop(node))
				s.join(node, 1+r.IntN(3))
			case s.now > 20*time.Second:
			case event < 6:
				s.stop(s.Drop(node))
			case event < 8 && node != other && s.Accuse(node, other):
				s.stop(s.Drop(other))
			case event < 20 && len(s.live) > 0:
				a := s.live[r.IntN(len(s.live))]
				s.Fail(a)
				s.stop([]*Attempt{a})
			}
		})
		for stage := range s.stages {
			if slices.ContainsFunc(s.stages[stage].tasks, func(t task) bool { return !t.finished }) {
				t.Fatalf("seed %d: done, with stage %d unfinished", seed, stage)
			}
		}
	}
}

func TestASuccessorKeepsFinishedWork(t *testing.T) {
	s := New(transposes(2, 1))
	var held []Finished
	for _, t := range []flow.Task{{Stage: 0, Index: 0}, {Stage: 1, Index: 0}, {Stage: 1, Index: 1}, {Stage: 2, Index: 1}} {
		held = append(held, Finished{Task: t})
	}
	s.Join(Worker{Cores: 1, Slots: 1, Speed: 1, Chosen: true}, held)
	// The other gather task is lost with its proof, so it alone is redone first.
	var ran []flow.Task
	for !s.Done() {
		for _, a := range s.Offer(0) {
			s.Finish(a, 0)
			ran = append(ran, a.Task)
		}
	}
	if want := []flow.Task{{Stage: 0, Index: 1}, {Stage: 2, Index: 0}, {Stage: 3, Index: 0}, {Stage: 3, Index: 1}}; !slices.Equal(ran, want) {
		t.Errorf("ran %v, want %v", ran, want)
	}
}

func TestACutBetweenTwoNodesLosesNoTiles(t *testing.T) {
	s := simulate(t, transposes(5, 4), 5)
	if s.Accuse(1, 2) || s.Accuse(2, 1) {
		t.Fatal("one accuser was enough")
	}
	for _, a := range s.Offer(0) {
		if a.Node == 1 || a.Node == 2 {
			t.Fatalf("an accuser was given %+v", a)
		}
	}
	if !s.Accuse(3, 2) {
		t.Fatal("two accusers were not enough")
	}
}
