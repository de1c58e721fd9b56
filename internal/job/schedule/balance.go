package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/ledger"
)

const (
	// A lane is solved again when one part in solvesAhead of its remaining time has passed. But there
	// is a pause of leastPause, and of pauseFactor times as long as the last solve took.
	solvesAhead = 16
	leastPause  = 20 * time.Millisecond
	pauseFactor = 4
	// mostStretches is the longest sweep under which any node's tiles may be remade.
	mostStretches = 2
)

// balancing is a lane's dealings with the ledger.
type balancing struct {
	// balanced says that the ledger shares out its tasks.
	balanced   bool
	tasks      []flow.Task     // by entry
	duplicable map[int][]int32 // by stage and index: the entries of the tasks that may have duplicates
	// These are nil until a solution has been applied.
	graph    *ledger.Graph
	solution *ledger.Solution
	solving  bool          // a Snapshot is out
	due      time.Duration // of the next
}

// awaitsFirstSolution reports whether a lane's tasks should not yet start. If a node has few, it starts them all at once.
func (l *lane) awaitsFirstSolution() bool { return l.solving && l.solution == nil }

// Snapshot is a lane at one moment. It shares nothing that changes with its schedule.
type Snapshot struct {
	job             *Graph
	lane            *lane
	taken           time.Duration
	version         int
	graph           func() *ledger.Graph
	state           ledger.State
	seeksDuplicates bool
	solved          *ledger.Graph
	solution        *ledger.Solution
	demands         map[tap]demand
}

// Solve finds where the tasks should run. It may take long, and any goroutine may call it.
func (b *Snapshot) Solve() {
	b.solved = b.graph()
	b.solution = ledger.Solve(b.solved, &b.state)
	if b.seeksDuplicates {
		b.demands = b.farDemands()
	}
}

// Steps returns the ledger.Solution's.
func (b *Snapshot) Steps() int { return b.solution.Steps }

// Snapshot returns a lane that is due to be balanced, or nil. Call it before Offer. The
// caller must Solve it and then Apply it, and may report any events meanwhile.
func (s *Schedule) Snapshot(now time.Duration) *Snapshot {
	s.now = now
	s.review()
	for _, l := range s.lanes {
		if l.balanced && !l.solving && l.due <= now && s.wantedIn(l) > 0 && len(s.order) > 1 {
			return s.snapshot(l)
		}
	}
	return nil
}

func (s *Schedule) snapshot(l *lane) *Snapshot {
	if l.solving = true; l.tasks == nil {
		s.list(l)
	}
	b := &Snapshot{job: &s.graph, lane: l, taken: s.now, version: s.version, state: ledger.State{Crowding: s.graph.Crowding, Places: s.places(l)}}
	b.graph = func() *ledger.Graph { return s.graph.describe(l.tasks) }
	if known := l.graph; known != nil {
		b.graph, b.state.Sources = func() *ledger.Graph { return known }, l.solution.Sources
	}
	for i := range s.stages {
		b.state.Prices = append(b.state.Prices, s.stages[i].prices())
	}
	b.seeksDuplicates = s.seeksDuplicates(l)
	s.judge(l)
	last := &s.stages[l.stages[len(l.stages)-1]]
	unsent := map[int]float64{} // by node: the bytes of finished tiles that later lanes will fetch
	for i := 0; i < last.Tasks && last.KeepBytes > 0; i++ {
		unsent[int(last.tasks[i].holder)] += float64(last.KeepBytes) / float64(last.Tasks)
	}
	for _, w := range s.order {
		node := ledger.Node{ID: w.Node, Domain: w.domain, Cores: w.Cores, Slow: w.believed, Stalled: w.stalled, Takes: w.takesTasks(), Mirrors: w.believed.Most() < slowFactor}
		node.Before.CPU = min(s.wait(w), s.work(l)/2) * float64(w.Cores) // any longer would dwarf the gain from each move
		node.Before.Add(unsent[w.Node], &last.advice.Prices.Send)
		for i := range l.stages[0] {
			st, tasks := &s.stages[i], float64(w.queues[i].idle)
			node.Before.Add(tasks, &b.state.Prices[i].Own)
			node.Before.Add(tasks*float64(st.ReadBytes)/float64(st.Tasks), &b.state.Prices[i].Read)
		}
		b.state.Nodes = append(b.state.Nodes, node)
	}
	for _, w := range s.bystanders {
		b.state.Nodes = append(b.state.Nodes, ledger.Node{ID: w.Node, Cores: w.Cores, Slow: s.withAilments(w.Node, w.Slow)})
	}
	slices.SortFunc(b.state.Nodes, func(a, b ledger.Node) int { return a.ID - b.ID })
	return b
}

// prices returns the planner's, or else the stage's usual time. Tiles that are not streamed will be fetched by all.
func (st *stage) prices() ledger.Prices {
	p := st.advice.Prices
	if p.Own.CPU == 0 {
		p.Own.CPU = st.usual
	}
	if !st.streamed {
		p.Own.Add(float64(st.KeepBytes)/float64(st.Tasks), &p.Send)
	}
	return p
}

// places returns where each of a lane's tasks is, and how far it has got.
func (s *Schedule) places(l *lane) []ledger.Place {
	places := make([]ledger.Place, len(l.tasks))
	for entry, t := range l.tasks {
		switch task := s.task(t); {
		case task.idle():
			places[entry] = ledger.Place{Node: task.owner, Left: 1, Freedom: ledger.Idle}
		case task.running:
			a := s.attempts[t][0]
			// Cores take a node's attempts in turn, so only the oldest have got far.
			behind := float32(slices.Index(a.worker.running, a)+1) / float32(a.worker.Cores+1)
			places[entry] = ledger.Place{Node: int32(a.Node), Left: min(0.9, behind)}
		case s.mayRemake(t):
			places[entry] = ledger.Place{Node: task.holder, Freedom: ledger.Remakable}
		default:
			places[entry].Node = task.holder
		}
		if former := s.task(t).former; former != Nobody {
			places[entry].Also = []int{int(former)}
		}
	}
	for _, w := range s.order {
		for t, p := range w.duplicates {
			if s.stages[t.Stage].lane == l && p.live() {
				place := &places[s.task(t).entry]
				place.Also = append(place.Also, w.Node)
			}
		}
	}
	return places
}

// mayRemake reports whether a finished task's tiles may be made again on another node. Its rows are a quarter of
// their size, so that can cost a late holder far less than sending them. It happens once at most, so that the job ends.
//
// Invariant: a remake runs one task, which is all that the ledger prices. So none is of a stage that drains
// another: the tiles that it needs may have been freed, and so may all that those were made from.
func (s *Schedule) mayRemake(t flow.Task) bool {
	task := s.task(t)
	st := &s.stages[t.Stage]
	if !st.streamed || st.drains || st.KeepBytes < st.ReadBytes || task.holder == Nobody || task.remade {
		return false
	}
	// All that need it wait meanwhile. Where the sweep spans many stretches, that pays only if the holder is plainly slow.
	return s.stretchesInReach(st.lane) <= mostStretches || s.workers[int(task.holder)].believed.Most() >= scatter
}

// Apply makes those of a solved snapshot's moves that are still possible.
//
// A move only changes which worker owns a task, to one that takes tasks. So however stale the solution, every task still runs.
func (s *Schedule) Apply(b *Snapshot, now time.Duration) {
	s.now = now
	s.review()
	l := b.lane
	l.graph, l.solution, l.solving, s.surveyDue = b.solved, b.solution, false, true
	for k, node := range b.state.Nodes {
		if w := s.sender(node.ID); w != nil {
			w.sending = b.solution.Sends[k] * w.byteSeconds(&b.state.Prices[l.stages[0]])
			w.lateness = b.solution.Ends[k] / max(leastUsual, b.solution.Mean)
		}
	}
	for entry, t := range l.tasks {
		was, task := b.state.Places[entry], s.task(t)
		if node := b.solution.Nodes[entry]; node != was.Node {
			s.move(t, was, s.workers[int(node)])
		}
		if b.solution.Feeds[entry] && !task.urgent {
			if task.urgent = true; task.idle() && task.ready {
				s.addReady(t)
			}
		}
	}
	s.chooseDuplicates(b)
	current := b.version == s.version
	if s.review(); current {
		l.due = now + max(leastPause, pauseFactor*(now-b.taken), time.Duration(b.solution.Mean/solvesAhead*float64(time.Second)))
	}
}

// move gives a task to a worker, unless what has happened since the snapshot forbids that.
func (s *Schedule) move(t flow.Task, was ledger.Place, to *worker) {
	task := s.task(t)
	// A task that stores nothing may join its twin. But of two nodes, that would have to send all its tiles back.
	apart := !s.stages[t.Stage].streamed || len(s.order) == 2
	switch {
	case to == nil || !to.takesTasks() || apart && s.hasTwin(to, t):
	case task.idle():
		s.give(t, to)
	case was.Freedom == ledger.Remakable && task.holder == was.Node:
		task.former, task.holder, task.owner, task.remade, s.stale = task.holder, Nobody, int32(to.Node), true, true
	}
}

// give changes an idle task's owner.
func (s *Schedule) give(t flow.Task, to *worker) {
	task := s.task(t)
	s.queueOf(t).idle--
	task.owner, task.urgent = int32(to.Node), false
	if s.queueOf(t).idle++; task.ready {
		s.addReady(t)
	}
}

// avoid returns the holders from which a node should not read a task's rows, since the ledger has chosen others.
func (s *Schedule) avoid(t flow.Task, w *worker) (nodes []int) {
	l, entry := s.stages[t.Stage].lane, int(s.task(t).entry)
	if l.solution == nil || int(l.solution.Nodes[entry]) != w.Node {
		return nil
	}
	sources := l.solution.Sources.Of(l.graph, entry)
	for _, rows := range l.graph.Task(entry).Rows {
		for _, holder := range rows.Nodes {
			if !slices.Contains(rows.Nodes[:], w.Node) && !slices.Contains(sources, int32(holder)) && !slices.Contains(nodes, holder) {
				nodes = append(nodes, holder)
			}
		}
	}
	return nodes
}
