package schedule

import (
	"cmp"
	"slices"
	"time"
)

const (
	// sweepShare spreads the cost of looking at every node over many events: it is
	// done once in as many as there are attempts running, over this.
	sweepShare = 32
	// idleFactor is how many times later than the others a node must be with a
	// task, before its cores are better left idle.
	idleFactor = 1.3
)

// round is the open stage.
type round struct {
	stage int
	// queued is false when the workers' queues and backlogs must be made again.
	queued bool
	advice Advice

	work, moves, took mean
	// rate is the tasks a second of all the nodes that take them, at the last sweep.
	rate    float64
	slow    []int
	slots   int     // of those nodes
	unswept int     // events since then
	median  float64 // of the seconds between results, over the nodes at work
	turn    int
}

// Offer starts tasks on the workers that have room. Call it after every few
// events, and every so often when there are none.
func (s *Schedule) Offer(now time.Duration) (started []*Attempt) {
	s.now = now
	stage := s.Stage()
	if stage == len(s.tasks) {
		return nil
	}
	if s.round == nil || s.round.stage != stage {
		s.retime(s.round)
		s.round = &round{stage: stage}
		for _, w := range s.order {
			w.declined, w.took, w.finished = false, 0, 0
		}
	}
	r, changed := s.round, s.changed
	s.changed = nil
	if r.unswept += len(changed); r.queued && len(changed) > 0 && r.unswept*sweepShare < s.running {
		return s.serve(changed, nil, s.wants)
	}
	if !r.queued {
		s.fillQueues()
	}
	r.turn, r.unswept = r.turn+1, 0
	s.survey()
	started = s.serve(s.quickestFirst(), s.victims(), s.wants)
	if s.running == 0 { // each node has left the tasks to the others
		started = s.serve(s.quickestFirst(), nil, (*worker).hasRoom)
	}
	return append(started, s.offerSpares()...)
}

// quickestFirst returns the workers with room, by how soon they would end another task.
func (s *Schedule) quickestFirst() (free []*worker) {
	for i := range s.order {
		if w := s.order[(i+s.round.turn)%len(s.order)]; w.hasRoom() {
			free, w.rank = append(free, w), s.next(w)
		}
	}
	slices.SortStableFunc(free, func(a, b *worker) int { return cmp.Compare(a.rank, b.rank) })
	return free
}

// serve gives the willing of some workers one task each in turn. In each turn,
// every node takes what is near it before any takes another's.
func (s *Schedule) serve(free []*worker, all victims, willing func(*worker) bool) (started []*Attempt) {
	for len(free) > 0 {
		var served, unserved []*worker
		for _, w := range free {
			if s.workers[w.node] != w || !willing(w) {
				continue
			}
			if t, ok := s.takeFrom(w, w); ok {
				started, served = append(started, s.start(t, w, nil)), append(served, w)
			} else if w.takesTasks() {
				unserved = append(unserved, w)
			}
		}
		for i := 0; i < len(all) && len(served) > 0; i++ {
			all[i].gain = s.gain(all[i].worker)
		}
		for _, w := range unserved {
			if !willing(w) {
				continue
			}
			a := s.takeHomeless(w)
			if a == nil {
				a = s.steal(all, w)
			}
			if a != nil {
				started, served = append(started, a), append(served, w)
			}
		}
		free = served
	}
	return started
}

// wants reports whether a node has room for a task, and would end it no later
// than the others would end the stage. A slow node so takes fewer tasks at once
// as the end nears, and at last none.
func (s *Schedule) wants(w *worker) bool {
	if !w.hasRoom() || s.graph.Deal {
		return w.hasRoom()
	}
	r := s.round
	// Its own tasks can leave only as fast as its link takes them.
	end := max(float64(s.wanted[r.stage])/r.rate, float64(w.work.width)*r.usual()) + w.own*s.move(w)
	atData := s.graph.Stages[r.stage].AtData
	if atData { // only the nodes with the other copies can help
		end += float64(len(w.queue)) / 2 * r.usual()
	}
	if len(w.running) < w.work.width {
		return atData || s.next(w) <= idleFactor*(end+r.usual())
	}
	return s.next(w) <= end+r.usual()
}
