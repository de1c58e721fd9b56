package schedule

import (
	"cmp"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// votes is how many tasks of a stretch are asked where their rows are.
const votes = 8

// Each end of a stretch costs a quarter of a sweep's series. So tasks that are left over are cut into
// parts of leastSweeps at least, unless those would be over mostExtra of a node's share.
const leastSweeps, mostExtra = 2, 0.3

// placed is a task that needs an owner, with its position.
type placed struct {
	flow.Task
	at float64
}

// deal finds owners for a lane's idle tasks that have none fit to run them: at the
// start all of them, and after a loss the lost node's, with those to be remade.
func (s *Schedule) deal(l *lane) {
	takers := slices.DeleteFunc(slices.Clone(s.order), func(w *worker) bool { return !w.takesTasks() })
	var along []placed
	for _, i := range l.stages {
		st, dealt := &s.stages[i], map[*worker]float64{}
		for index := range st.tasks {
			t, task := flow.Task{Stage: i, Index: index}, &st.tasks[index]
			if !task.idle() {
				continue
			}
			if st.Along && !st.AtData {
				if w := s.workers[int(task.owner)]; w == nil || !w.takesTasks() {
					task.owner, along = Nobody, append(along, placed{t, s.position(t)})
				}
				continue
			}
			// These are dealt afresh, so that a node that joins late gets those near it.
			task.owner = Nobody
			if near := s.near(t); len(near) > 0 {
				w := near[0]
				if !s.graph.Deal {
					w = slices.MinFunc(near, func(a, b *worker) int { return cmp.Or(s.compareReaders(i, a, b), cmp.Compare(dealt[a], dealt[b])) })
				}
				task.owner, dealt[w] = int32(w.Node), dealt[w]+s.slowness(w)
			} else if s.graph.Deal && len(takers) > 0 {
				task.owner = int32(takers[index%len(takers)].Node)
			}
		}
	}
	if len(along) > 0 && len(takers) > 0 {
		slices.SortFunc(along, byPosition)
		shares := s.shares(along, takers)
		if rest := s.keepAtRows(l, along, shares); len(rest) > 0 {
			s.cut(rest, s.arrange(rest, s.fewEnough(l, rest, takers, shares), 4*len(rest) > 3*len(along)), shares)
		}
	}
}

// fewEnough returns the nodes among which to cut some tasks: those with most of their shares left, and only so many
// that each gets a stretch worth the series at its ends. It raises their shares to cover the tasks.
func (s *Schedule) fewEnough(l *lane, tasks []placed, nodes []*worker, shares map[*worker]float64) []*worker {
	last, all := &s.stages[l.stages[len(l.stages)-1]], 0.0
	for _, i := range l.stages {
		all += float64(s.stages[i].Tasks) * s.stages[i].usual
	}
	least := min(leastSweeps*s.reach(l)/float64(last.Copies())*all, mostExtra*s.work(l)/float64(len(nodes)))
	work := s.usualSeconds(tasks)
	if work >= least*float64(len(nodes)) {
		return nodes
	}
	slices.SortStableFunc(nodes, func(a, b *worker) int { return cmp.Compare(shares[b], shares[a]) })
	nodes = nodes[:min(len(nodes), max(2, int(work/least)))]
	speed := 0.0
	for _, w := range nodes {
		work, speed = work-shares[w], speed+1/s.slowness(w)
	}
	for _, w := range nodes {
		shares[w] += work / speed / s.slowness(w)
	}
	return nodes
}

// compareReaders puts last a holder that is known to be plainly slower than the other, for a short stage that all the rest wait for.
func (s *Schedule) compareReaders(stage int, a, b *worker) int {
	x, y := max(a.believed.CPU, a.believed.Disk), max(b.believed.CPU, b.believed.Disk)
	if !s.shrinksRows(stage) || max(x, y) <= slowFactor*min(x, y) {
		return 0
	}
	return cmp.Compare(x, y)
}

// near returns the workers that could run a task without moving its rows.
func (s *Schedule) near(t flow.Task) (near []*worker) {
	st := &s.stages[t.Stage]
	nodes := s.graph.Near(t)
	if st.Twins && !st.Along { // each twin has one of the two copies
		twin := 2 * t.Index / st.Tasks
		nodes = nodes[min(twin, len(nodes)):min(twin+1, len(nodes))]
	}
	for _, node := range nodes {
		if w := s.workers[node]; w != nil && w.accuses == Nobody && (w.Chosen || st.AtData) {
			near, w.holds = append(near, w), true
		}
	}
	if !st.Along && len(near) > 1 {
		near = slices.DeleteFunc(near, func(w *worker) bool { return w.Burdened })
	}
	return near
}

// arrange orders nodes so that, given equal stretches of some tasks, as many as
// possible would store the rows of their own. Kept rows count too if the tasks are nearly all that is being dealt.
// Otherwise the stretches are far from equal, and a node would mostly miss its rows, or meet its own twins.
func (s *Schedule) arrange(tasks []placed, nodes []*worker, nearlyAll bool) []*worker {
	type claim struct {
		place, votes int
		*worker
	}
	reading := slices.DeleteFunc(slices.Clone(tasks), func(t placed) bool { return s.stages[t.Stage].ReadBytes == 0 })
	keepers := slices.DeleteFunc(slices.Clone(nodes), func(w *worker) bool { return len(w.Kept) == 0 || !nearlyAll })
	var claims []claim
	for place := 0; place < len(nodes) && len(reading) > 0; place++ {
		claimOf := map[*worker]int{}
		for k := range votes {
			t := reading[(2*(place*votes+k)+1)*len(reading)/(2*votes*len(nodes))].Task
			near := slices.DeleteFunc(s.near(t), func(w *worker) bool { return !slices.Contains(nodes, w) })
			holders := len(near)
			for _, w := range keepers {
				if w.Kept.Has(t) && !slices.Contains(near[:holders], w) {
					near = append(near, w)
				}
			}
			for _, w := range near {
				if i, claimed := claimOf[w]; claimed {
					claims[i].votes++
				} else {
					claimOf[w], claims = len(claims), append(claims, claim{place, 1, w})
				}
			}
		}
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return b.votes - a.votes })
	arranged, seated := make([]*worker, len(nodes)), map[*worker]bool{}
	for _, c := range claims {
		if arranged[c.place] == nil && !seated[c.worker] {
			arranged[c.place], seated[c.worker] = c.worker, true
		}
	}
	nodes = slices.DeleteFunc(nodes, func(w *worker) bool { return seated[w] })
	// Twins lie half of the order apart, and so in different domains.
	slices.SortStableFunc(nodes, func(a, b *worker) int { return a.domain - b.domain })
	for place := range arranged {
		if arranged[place] == nil {
			arranged[place], nodes = nodes[0], nodes[1:]
		}
	}
	return arranged
}

// shares returns how many usual seconds of some tasks each node should take, by its speed.
func (s *Schedule) shares(tasks []placed, nodes []*worker) map[*worker]float64 {
	speeds, speed := make([]float64, len(nodes)), 0.0
	for i, w := range nodes {
		if speeds[i] = 1; !s.graph.Deal {
			speeds[i] /= s.slowness(w)
		}
		speed += speeds[i]
	}
	// A stretch of more than half would hold both twins of some tasks.
	if most := slices.Max(speeds); s.stages[tasks[0].Stage].Twins && len(nodes) > 1 && 2*most > speed {
		speeds[slices.Index(speeds, most)], speed = speed-most, 2*(speed-most)
	}
	shares, work := map[*worker]float64{}, s.usualSeconds(tasks)
	for i, w := range nodes {
		shares[w] = speeds[i] / speed * work
	}
	return shares
}

func (s *Schedule) wantedIn(l *lane) (tasks int) {
	for _, i := range l.stages {
		tasks += s.stages[i].wanted
	}
	return tasks
}

func (s *Schedule) usualSeconds(tasks []placed) (seconds float64) {
	for _, t := range tasks {
		seconds += s.stages[t.Stage].usual
	}
	return seconds
}

// cut gives each node in turn one stretch of some tasks, in proportion to what is left of its share.
func (s *Schedule) cut(tasks []placed, nodes []*worker, shares map[*worker]float64) {
	left := 0.0
	for _, w := range nodes {
		left += max(0, shares[w])
	}
	scale := s.usualSeconds(tasks) / max(left, leastUsual)
	i, dealt, end := 0, 0.0, max(0, shares[nodes[0]])*scale
	for _, t := range tasks {
		usual := s.stages[t.Stage].usual
		for dealt+usual/2 > end && i < len(nodes)-1 {
			i++
			end += max(0, shares[nodes[i]]) * scale
		}
		w := nodes[i]
		for k := 1; k < len(nodes) && s.hasTwin(w, t.Task) && !s.graph.Deal; k++ {
			w = nodes[(i+k)%len(nodes)]
		}
		s.task(t.Task).owner, dealt = int32(w.Node), dealt+usual
	}
}
