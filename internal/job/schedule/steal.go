package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

const (
	// mostVictims is how many of the nodes that will end last a thief tries.
	mostVictims = 4
	// A running task is stolen if the thief should take less than its remaining time over
	// spareFactor, and save leastGain seconds. Less would be lost in the noise.
	spareFactor = 1.3
	leastGain   = 0.015
	// trust is how many spare attempts are counted as won and as lost before any is.
	trust = 16
	// maxAttempts bounds the attempts at one task that run together.
	maxAttempts = 3
	// declineFor is how long a node that refused a spare attempt is offered no other.
	declineFor = 250 * time.Millisecond
)

// victim is a node with ready tasks in a lane, and how soon it would end its part.
type victim struct {
	*worker
	end float64
}

func latestFirst(a, b victim) int { return cmp.Compare(b.end, a.end) }

// steal moves the far end of the stretch that will end last to a node that has no
// ready task of its own. It reports whether anything moved.
func (s *Schedule) steal(thief *worker, l *lane) bool {
	if s.graph.Deal || !thief.takesTasks() || s.hasReady(thief, l) {
		return false
	}
	if !l.listed {
		l.listed, l.victims = true, l.victims[:0]
		for _, w := range s.order {
			if s.hasReady(w, l) { // any other is itself only waiting
				l.victims = append(l.victims, victim{w, s.endOf(w, l)})
			}
		}
		slices.SortStableFunc(l.victims, latestFirst)
	}
	for i, v := range l.victims[:min(len(l.victims), mostVictims)] {
		if v.worker != thief && s.takeFarEnd(thief, v.worker, l) {
			l.victims, v.end = slices.Delete(l.victims, i, i+1), s.endOf(v.worker, l)
			at, _ := slices.BinarySearchFunc(l.victims, v, latestFirst)
			l.victims = slices.Insert(l.victims, at, v)
			return true
		}
	}
	return false
}

// takeFarEnd moves tasks for as long as the thief would end them sooner, counting the
// time for their rows and tiles to follow them.
func (s *Schedule) takeFarEnd(thief, from *worker, l *lane) bool {
	quick, slow := s.slowness(thief), s.slowness(from)
	// A thief whose own tasks will soon be ready would only break up the stretches.
	if 2*s.backlog(thief, l)*quick > s.backlog(from, l)*slow {
		return false
	}
	mine, theirs, sending := s.endOf(thief, l), s.endOf(from, l), max(0, from.lent-s.now).Seconds()
	var taken []flow.Task
	for t, ok := s.farEnd(from, l); ok; t, ok = s.farEnd(from, l) {
		st, move := &s.stages[t.Stage], 0.0
		// Rows are worth moving, or a twin's worth copying, only to relieve a slow node.
		if twin := s.hasTwin(thief, t); (st.AtData || twin) && slow < slowFactor*quick || twin && !st.Along {
			break
		}
		// Beyond a sweep from the cut, the thief makes the tiles itself.
		if st.ReadBytes > 0 || len(taken) == 0 || s.position(taken[0])-s.position(t) <= st.Reach {
			move = s.move(t, from, thief)
		}
		mine, sending = mine+max(st.usual*quick, move), sending+move
		if max(mine, sending) > theirs-st.usual*slow/2 {
			break
		}
		theirs, from.lent = theirs-st.usual*slow, s.now+time.Duration(sending*float64(time.Second))
		from.queues[t.Stage].idle--
		s.task(t).owner, taken = int32(thief.Node), append(taken, t)
	}
	for _, t := range slices.Backward(taken) {
		q := &thief.queues[t.Stage]
		if q.all, q.idle = insert(q.all, int32(t.Index)), q.idle+1; s.task(t).ready {
			q.addReady(int32(t.Index))
		}
	}
	return len(taken) > 0
}

// move returns the seconds of its owner's link that a task costs if a thief runs it.
func (s *Schedule) move(t flow.Task, from, thief *worker) float64 {
	st := &s.stages[t.Stage]
	if st.ReadBytes > 0 {
		if near := s.graph.Near(t); !slices.Contains(near, from.Node) || slices.Contains(near, thief.Node) {
			return 0
		}
	}
	return st.advice.Move.Seconds()
}

// late is a running task, and how soon the first of its attempts should end.
type late struct {
	*Attempt
	remaining float64
}

// stealRunning starts spare attempts at the tasks that should end last, on nodes
// that have little to do and should end them well before.
func (s *Schedule) stealRunning() (started []*Attempt) {
	if s.graph.Deal {
		return nil
	}
	takesSpares := func(w *worker) bool {
		return w.takesTasks() && w.declined <= s.now && w.hasRoom() && len(w.running) <= w.Cores
	}
	free := slices.DeleteFunc(s.quickestFirst(), func(w *worker) bool { return !takesSpares(w) })
	if len(free) == 0 {
		return nil
	}
	// If spares have been losing, what holds up the tasks is shared by all nodes, and
	// more attempts only add to it.
	caution := max(1, (s.lost+trust)/(s.won+trust))
	for _, l := range s.latest() {
		for i, w := range free[:min(len(free), mostVictims)] {
			spare := s.next(w)*s.stages[l.Stage].usual + s.move(l.Task, l.worker, w)
			if s.hasTwin(w, l.Task) || s.stages[l.Stage].AtData && !slices.Contains(s.graph.Near(l.Task), w.Node) {
				spare *= slowFactor
			}
			if l.remaining < caution*max(spareFactor*spare, spare+leastGain) || s.runsOn(l.Task, w.Node) != nil || s.tooFarAhead(w, l.Stage) {
				continue
			}
			if started = append(started, s.start(l.Task, w)); !takesSpares(w) {
				free = slices.Delete(free, i, i+1)
			}
			break
		}
	}
	return started
}

// latest returns the running tasks whose nodes are plainly slower than most, the latest first.
func (s *Schedule) latest() (all []late) {
	for _, w := range s.order {
		if s.slowness(w) < scatter*s.median {
			continue
		}
		for _, a := range w.running {
			attempts := s.attempts[a.Task]
			if a != attempts[0] || len(attempts) == maxAttempts || s.stages[a.Stage].results == 0 {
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
	return max(s.stages[a.Stage].usual*s.slowness(w)-cost, cost) * w.sharers()
}
