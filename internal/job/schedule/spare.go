package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/ledger"
)

const (
	// mostTried is how many of the quickest nodes are tried for one spare attempt.
	mostTried = 4
	// A running task gets a spare attempt if that should take less than its remaining time over
	// spareFactor, and save leastGain seconds. Less would be lost in the noise.
	spareFactor = 1.3
	leastGain   = 0.015
	// contention times its price is how long a spare's transfer takes, since it shares links with the attempts that it races.
	contention = 2
	// sliver is how many times smaller than its rows a task's tiles must be for it to stay with them.
	sliver = 8
	// trust is how many spare attempts are counted as won and as lost before any is.
	trust = 16
	// maxAttempts bounds the attempts at one task that run together.
	maxAttempts = 3
	// declineFor is how long a node that refused a spare attempt is offered no other.
	declineFor = 250 * time.Millisecond
)

// late is a running task, and how soon the first of its attempts should end.
type late struct {
	*Attempt
	remaining float64
}

// startSpares starts spare attempts at the tasks that should end last, on nodes
// that should end them well before. Those nodes must have little to do, unless the tasks
// are ahead: of an earlier lane than the stretches, which keep every node busy and yet wait for them.
func (s *Schedule) startSpares(ahead bool) (started []*Attempt) {
	if s.graph.Deal || ahead && !s.holdsUpStretches(s.Stage()) {
		return nil
	}
	takesSpares := func(w *worker) bool {
		return w.takesTasks() && !w.Burdened && w.declined <= s.now && w.hasRoom() && (ahead || len(w.running) <= w.Cores)
	}
	free := slices.DeleteFunc(s.quickestFirst(), func(w *worker) bool { return !takesSpares(w) })
	if len(free) == 0 {
		return nil
	}
	// If spares have been losing, what holds up the tasks is shared by all nodes, and
	// more attempts only add to it.
	caution := max(1, (s.lost+trust)/(s.won+trust))
	for _, l := range s.latest() {
		if ahead && !s.holdsUpStretches(l.Stage) {
			continue
		}
		for i, w := range free {
			if s.staysAtRows(l.Task, w) || w.believed.Most() >= max(slowFactor, l.worker.believed.Most()) {
				continue
			} else if i >= mostTried && !s.shrinksRows(l.Stage) {
				break
			}
			penalty := 1.0
			if s.hasTwin(w, l.Task) || s.stages[l.Stage].AtData && !slices.Contains(s.graph.Near(l.Task), w.Node) {
				penalty = slowFactor
			}
			pays := func(seconds float64) bool {
				return l.remaining >= caution*max(spareFactor*penalty*seconds, penalty*seconds+leastGain)
			}
			running := s.next(w)*s.stages[l.Stage].usual + s.wait(w)
			if !pays(running) || s.runsOn(l.Task, w.Node) != nil || s.tooFarAhead(w, l.Stage) {
				continue
			}
			sending := s.sendingTimes(l.Task, w)
			if !pays(running+s.transferTime(l.Task, w, sending)) || !s.relieves(l.Attempt, sending[l.worker]) {
				continue
			}
			for from, seconds := range sending {
				from.sending += seconds
			}
			if started = append(started, s.start(l.Task, w)); !takesSpares(w) {
				free = slices.Delete(free, i, i+1)
			}
			break
		}
	}
	return started
}

// shrinksRows reports whether a stage runs where the rows are, and keeps only a sliver of them.
func (s *Schedule) shrinksRows(stage int) bool {
	st := &s.stages[stage]
	return st.AtData && st.KeepBytes > 0 && sliver*st.KeepBytes < st.ReadBytes
}

// staysAtRows reports whether a node must leave such a task to the holders of its rows, of which
// there are two at work. Sending the rows would take them longer than running it.
func (s *Schedule) staysAtRows(t flow.Task, w *worker) bool {
	if !s.shrinksRows(t.Stage) {
		return false
	}
	near := s.graph.Near(t)
	return len(near) > 1 && s.Has(near[0]) && s.Has(near[1]) && !slices.Contains(near, w.Node)
}

// holdsUpStretches reports whether a stage is near its end, and comes before some that are Along.
func (s *Schedule) holdsUpStretches(i int) bool {
	return !s.stages[i].Along && s.stages[i].wanted <= len(s.attempts) && slices.ContainsFunc(s.stages[i:], func(st stage) bool { return st.Along })
}

// latest returns the running tasks whose nodes are plainly slower than most, the latest first.
func (s *Schedule) latest() (all []late) {
	for _, w := range s.order {
		if s.slowness(w) < scatter*s.median && s.wait(w) == 0 {
			continue
		}
		for _, a := range w.running {
			// A large stage is timed first. A small one might have no result but that of the slow node.
			attempts := s.attempts[a.Task]
			if a.Duplicate || a != attempts[0] || len(attempts) == maxAttempts || s.stages[a.Stage].results == 0 && 2*s.stages[a.Stage].Tasks > len(s.order) {
				continue
			}
			remaining := s.remaining(a)
			for _, other := range attempts[1:] {
				remaining = min(remaining, s.remaining(other))
			}
			all = append(all, late{a, remaining})
		}
	}
	slices.SortStableFunc(all, func(a, b late) int { return cmp.Compare(b.remaining, a.remaining) })
	return all
}

// remaining returns how soon an attempt should end. One that is overdue is expected
// to need as long again.
func (s *Schedule) remaining(a *Attempt) float64 {
	w, cost := a.worker, s.cost(a)
	return max(s.stages[a.Stage].usual*s.slowness(w)-cost, cost)*w.sharers() + s.wait(w)
}

// relieves reports whether racing an attempt would take clearly less of its node's time, in sending, than running it does.
// If not, the race would slow the node's other tasks, and then those would be raced too.
func (s *Schedule) relieves(a *Attempt, sending float64) bool {
	w, own := a.worker, s.stages[a.Stage].prices().Own
	return contention*sending <= (1+w.stalled)*max(own.CPU*w.believed.CPU, own.Disk*w.believed.Disk, own.Out*w.believed.Link)
}

// byteSeconds returns a node's time to send or receive a byte.
func (w *worker) byteSeconds(p *ledger.Prices) float64 {
	return max(p.Send.Out*w.believed.Link, p.Send.CPU*w.believed.CPU)
}

// sendingTimes returns how long each other node would take to send one the rows and tiles of a task.
func (s *Schedule) sendingTimes(t flow.Task, w *worker) map[*worker]float64 {
	l, p := s.stages[t.Stage].lane, &s.stages[t.Stage].advice.Prices
	if l.graph == nil {
		return nil
	}
	times, entry := map[*worker]float64{}, l.graph.Task(int(s.task(t).entry))
	between := func(from *worker) float64 { return max(from.byteSeconds(p), w.byteSeconds(p)) }
	reading := func(from *worker) float64 { return max(between(from), p.Read.Disk*from.believed.Disk) }
	for _, rows := range entry.Rows {
		from, other := s.sender(rows.Nodes[0]), s.sender(rows.Nodes[1])
		if from == nil || other != nil && reading(other) < reading(from) {
			from = other
		}
		if from != nil && !slices.Contains(rows.Nodes[:], w.Node) {
			times[from] += rows.Bytes * reading(from)
		}
	}
	for _, tile := range entry.Tiles {
		if from := s.workers[s.Holder(l.tasks[tile.Task])]; from != nil && from != w {
			times[from] += float64(tile.Bytes) * between(from)
		}
	}
	return times
}

// transferTime returns how long a spare attempt would wait for its bytes, behind what their holders
// already have to send, and how long its node would then take to send the tiles that it makes.
func (s *Schedule) transferTime(t flow.Task, w *worker, sending map[*worker]float64) (seconds float64) {
	for from, own := range sending {
		seconds = max(seconds, from.sending+own)
	}
	if st := &s.stages[t.Stage]; st.lane.balanced {
		seconds += float64(st.KeepBytes) / float64(st.Tasks) * w.byteSeconds(&st.advice.Prices)
	}
	return contention * (1 + s.graph.Crowding) * seconds
}
