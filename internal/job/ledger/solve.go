package ledger

import (
	"math"
	"slices"
)

const (
	// deadBand is by how much a node must end after the mean to be relieved. Less is lost in the noise of speeds.
	deadBand = 0.1
	// trafficToll is how many more times the processor time of a move's traffic counts. It keeps a quiet job from chasing noise.
	trafficToll = 6
	// crowdToll is how many times a move's delay to other users counts. Among other jobs, a node seldom stays as slow as it seems.
	crowdToll = 3
	// stepsATask bounds the search. What one solve leaves undone, the next takes up.
	stepsATask = 1000
	// neighbours is how many tasks on each side of a list suggest nodes for it.
	neighbours = 2
	// earliestTried is how many of the nodes that will end first are offered each list of tasks.
	earliestTried = 3
	// leastGain is the part of a node's cost that a move must save.
	leastGain = 0.01
)

// solver searches for moves.
type solver struct {
	*books
	toll float64 // the cost of a second of traffic
	// A trial keeps here what it needs to undo itself.
	oldNodes   []*account
	oldSources []int32
}

// transfer is a move of some tasks to one node.
type transfer struct {
	tasks []int32
	to    *account
	gain  float64
}

// Solve gives a node to each task that lacks one, picks the copies to read, and then relieves the
// node that will end last for as long as that pays. It changes neither argument.
func Solve(g *Graph, state *State) *Solution {
	s := newSolver(g, state)
	mean := s.meanEnd()
	for limit := s.steps + stepsATask*len(g.tasks); s.steps < limit; {
		late, earliest := s.extremes()
		if late == nil || late.end() < (1+deadBand)*mean {
			break
		}
		// A second's work on a usual node raises the objective by the derivative of the eighth power.
		s.toll = trafficToll * (1 + state.Crowding) * 8 * math.Pow(mean, 7)
		// That is nothing beside the cost of a very late node. So the delay to other users is also set against the time that it gains.
		s.toll += crowdToll * state.Crowding / float64(len(s.accounts)) * 8 * math.Pow(late.end(), 7)
		if best := s.bestRelief(late, earliest); best.to != nil {
			s.make(best)
		} else {
			late.stuck = true
		}
	}
	s.chooseSources()
	return s.solution()
}

func newSolver(g *Graph, state *State) *solver {
	s := &solver{books: open(g, state), oldSources: []int32{}}
	s.placeOwnerless()
	s.chooseSources()
	return s
}

func (s *solver) mayTake(a *account, task int32) bool {
	twin := s.tasks[task].Twin
	return a.Takes && (twin == None || s.on[twin] == nil || s.on[twin].Domain != a.Domain)
}

// placeOwnerless gives each idle task that has no node to the one that will end first.
func (s *solver) placeOwnerless() {
	for i := range int32(len(s.on)) {
		if s.on[i] != nil || s.Places[i].Freedom != Idle {
			continue
		}
		if first := s.firstTaker(i); first != nil {
			s.make(transfer{tasks: []int32{i}, to: first})
		}
	}
}

// firstTaker returns the node that will end first of those that may take a task, or nil.
func (s *solver) firstTaker(task int32) (first *account) {
	for _, a := range s.accounts {
		if (first == nil || a.cost < first.cost) && s.mayTake(a, task) {
			first = a
		}
	}
	s.steps += len(s.accounts) / 4
	return first
}

// chooseSources has each idle task that reads from afar choose its copies again.
func (s *solver) chooseSources() {
	for i, a := range s.on {
		far := func(source int32) bool { return int(source) != a.ID }
		if a != nil && s.Places[i].Freedom == Idle && slices.ContainsFunc(s.sources.Of(s.Graph, i), far) {
			s.post(int32(i), -1, false)
			s.post(int32(i), 1, true)
		}
	}
	s.settle()
}

// extremes returns the node that will end last, of those not stuck, and the takers that will end first.
func (s *solver) extremes() (late *account, earliest []*account) {
	for _, a := range s.accounts {
		if !a.stuck && (late == nil || a.cost > late.cost) {
			late = a
		}
		if a.Takes && (len(earliest) < earliestTried || s.next(a) < s.next(earliest[earliestTried-1])) {
			at := 0
			for at < len(earliest) && s.next(earliest[at]) <= s.next(a) {
				at++
			}
			earliest = slices.Insert(earliest, at, a)[:min(earliestTried, len(earliest)+1)]
		}
	}
	s.steps += len(s.accounts)
	return late, earliest
}

// next returns about when a node would end one more task. An idle node may yet be too slow to help.
func (s *solver) next(a *account) float64 { return a.end() + s.longest*a.Slow.Most()*(1+a.Stalled) }

// bestRelief returns the best move that relieves a node: of tasks from either end of its stretch to
// another, or of tasks whose rows it sends to itself. The move has no node if none pays.
func (s *solver) bestRelief(late *account, earliest []*account) transfer {
	best := transfer{gain: leastGain * late.cost}
	lists := [][]int32{slices.DeleteFunc(slices.Clone(late.movable), func(i int32) bool { return s.left(i) < 1 })}
	if len(lists[0]) < len(late.movable) {
		lists = append(lists, slices.Clone(late.movable))
	}
	for _, forwards := range lists {
		if len(forwards) == 0 {
			continue
		}
		for _, tasks := range [][]int32{reversed(forwards), forwards} {
			for _, to := range s.helpers(late, tasks, earliest) {
				s.try(tasks, to, late, &best)
			}
		}
	}
	if served := s.readers[late.ID]; late.sends > 0 {
		// They are taken outwards from its own stretch, to keep that whole.
		own := max(0, slices.IndexFunc(served, func(i int32) bool { return s.on[i] == late }))
		for _, tasks := range [][]int32{slices.Clone(served[own:]), reversed(served[:own])} {
			s.try(slices.DeleteFunc(tasks, func(i int32) bool { return !s.sendsRows(late, i) }), late, late, &best)
		}
		s.steps += len(served)
	}
	return best
}

// sendsRows reports whether a node would send rows to another's idle task.
func (s *solver) sendsRows(a *account, task int32) bool {
	return s.on[task] != a && s.on[task] != nil && s.Places[task].Freedom == Idle && slices.Contains(s.sources.Of(s.Graph, int(task)), int32(a.ID))
}

func reversed(tasks []int32) []int32 {
	tasks = slices.Clone(tasks)
	slices.Reverse(tasks)
	return tasks
}

// helpers returns the nodes to offer a late one's tasks to: the earliest, and those that have the first task's rows or neighbours.
func (s *solver) helpers(late *account, tasks []int32, earliest []*account) (helpers []*account) {
	add := func(a *account) {
		if a != nil && a.Takes && a.cost < late.cost && !slices.Contains(helpers, a) {
			helpers = append(helpers, a)
		}
	}
	for _, a := range earliest {
		add(a)
	}
	// The earliest may all be beside the twins.
	k := slices.IndexFunc(tasks, func(i int32) bool { return s.tasks[i].Twin != None })
	if k >= 0 && !slices.ContainsFunc(earliest, func(a *account) bool { return s.mayTake(a, tasks[k]) }) {
		add(s.firstTaker(tasks[k]))
	}
	task := tasks[0]
	for _, step := range []int32{-1, 1} {
		for i := task; 0 <= i && int(i) < len(s.on) && (i-task)*step <= neighbours; i += step {
			add(s.on[i])
			if rows := s.tasks[i].Rows; len(rows) > 0 {
				add(s.account(rows[len(rows)/2].Nodes[0]))
				add(s.account(rows[len(rows)/2].Nodes[1]))
			}
		}
	}
	return helpers
}

// try prices ever more of some tasks on a node, and keeps the best number if that beats best. It leaves the books as they were.
func (s *solver) try(tasks []int32, to, late *account, best *transfer) {
	saved, traffic, before := 0.0, s.traffic, late.cost
	s.oldNodes, s.oldSources = s.oldNodes[:0], s.oldSources[:0]
	for k, task := range tasks {
		if !s.mayTake(to, task) {
			break
		}
		s.oldNodes, s.oldSources = append(s.oldNodes, s.on[task]), append(s.oldSources, s.sources.Of(s.Graph, int(task))...)
		s.move(task, to, nil)
		saved -= s.settle()
		if gain := saved - s.toll*(s.traffic-traffic); gain > best.gain {
			*best = transfer{tasks[:k+1], to, gain}
		}
		if to.cost > min(late.cost, before) {
			break
		}
	}
	for k, from := range slices.Backward(s.oldNodes) {
		rest := len(s.oldSources) - len(s.tasks[tasks[k]].Rows)
		s.move(tasks[k], from, s.oldSources[rest:])
		s.oldSources = s.oldSources[:rest]
	}
	s.settle()
}

// make carries out a move.
func (s *solver) make(t transfer) {
	for _, task := range t.tasks {
		if from := s.on[task]; from != nil {
			at, _ := slices.BinarySearch(from.movable, task)
			from.movable = slices.Delete(from.movable, at, at+1)
		}
		at, _ := slices.BinarySearch(t.to.movable, task)
		t.to.movable = slices.Insert(t.to.movable, at, task)
		s.move(task, t.to, nil)
	}
	t.to.stuck = false
	s.settle()
}
