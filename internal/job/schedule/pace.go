package schedule

import (
	"time"
)

const (
	// slowFactor times another node's time for a task makes a node slow beside it.
	slowFactor = 2
	// scatter is how many times slower than most a node may seem by chance.
	scatter = 1.5
	// misjudged times the planner's word is as much as a usual node may take.
	misjudged = 8
	// leastUsual keeps a task's expected seconds above zero.
	leastUsual = 1e-6
)

// pace times a node.
type pace struct {
	// clock counts the seconds that the node has given each running attempt, as if they
	// shared it equally. On it, an attempt's cost does not depend on the queue's length.
	clock  float64
	at     time.Duration // when the clock was set
	recent record        // of its last few tasks
	unit   float64       // the usual seconds of its last finished task
	// expected is its slowness beside the other nodes, by its own word.
	expected float64
	// last is its slowness at its last result, for use until a new stage has been timed.
	last float64
}

// record says that a node was fully used for spent seconds, and finished what would take a usual node earned seconds.
type record struct{ spent, earned float64 }

// earn enters a finished task, and forgets all but the latest seconds of work.
func (r *record) earn(usual, latest float64) {
	r.earned += usual
	if keep := latest / r.earned; keep < 1 {
		r.spent, r.earned = keep*r.spent, latest
	}
}

// advance sets the clock and returns it. Call it before the running attempts change.
func (w *worker) advance(now time.Duration) float64 {
	share := (now - w.at).Seconds() / w.sharers()
	spent := share * float64(len(w.running))
	w.clock, w.at, w.recent.spent = w.clock+share, now, w.recent.spent+spent
	return w.clock
}

// sharers returns how many times longer than its cost an attempt now lasts.
func (w *worker) sharers() float64 { return float64(max(len(w.running), w.Cores)) }

// cost returns the node's seconds that an attempt has had so far.
func (s *Schedule) cost(a *Attempt) float64 { return a.worker.advance(s.now) - a.began }

// expect takes the planner's word for the stages, and the nodes' own for their speeds,
// where nothing has been timed yet.
func (s *Schedule) expect() {
	for i := range s.stages {
		st := &s.stages[i]
		if s.graph.Advice != nil {
			st.advice = s.graph.Advice(i)
		}
		if st.results == 0 {
			st.usual = max(st.advice.Work.Seconds(), leastUsual)
		}
	}
	mean := 0.0
	for _, w := range s.order {
		mean += w.Speed / float64(len(s.order))
	}
	for _, w := range s.order {
		w.expected = mean / w.Speed
	}
}

// time enters a finished attempt in the moving means. They remember about one result
// for each slot, since all of a node's attempts may end together.
func (s *Schedule) time(a *Attempt) {
	w, st := a.worker, &s.stages[a.Stage]
	st.results++
	st.usual += (max(s.cost(a), leastUsual) - st.usual) / float64(min(st.results, 2*w.Slots*len(s.order)))
	w.unit = st.usual
	w.recent.earn(st.usual, float64(w.Slots)*st.usual)
	w.last = w.recent.spent / w.recent.earned
}

// slowness returns a node's recent time for a task over the usual one. It grows while results are overdue.
// What was expected counts as one task for each core, and the running tasks as half done.
func (s *Schedule) slowness(w *worker) float64 {
	w.advance(s.now)
	expected, unit := w.expected*s.median, w.unit
	if len(w.running) > 0 {
		st := &s.stages[w.running[0].Stage]
		if unit = st.usual; st.results == 0 {
			if w.recent.earned > 0 {
				expected = w.last
			}
			if st.advice.Work == 0 {
				return expected
			}
			return max(expected, s.cost(w.running[0])/unit/misjudged)
		}
	}
	if unit == 0 {
		return expected
	}
	r, prior := &w.recent, float64(w.Cores)*unit
	return (r.spent + expected*prior) / (r.earned + prior + float64(min(len(w.running), w.Cores))*unit/2)
}

// next returns how soon a node would end one more task, in usual tasks.
func (s *Schedule) next(w *worker) float64 {
	return float64(max(len(w.running)+1, w.Cores)) * s.slowness(w)
}

// work returns a usual node's seconds for all of a lane's wanted tasks.
func (s *Schedule) work(l *lane) (seconds float64) {
	for _, i := range l.stages {
		seconds += float64(s.stages[i].wanted) * s.stages[i].usual
	}
	return seconds
}

// backlog returns the same for the idle tasks that one node owns.
func (s *Schedule) backlog(w *worker, l *lane) (seconds float64) {
	for _, i := range l.stages {
		seconds += float64(w.queues[i].idle) * s.stages[i].usual
	}
	return seconds
}

// endOf returns how soon a node would end its running tasks, and its own in a lane.
func (s *Schedule) endOf(w *worker, l *lane) float64 { return s.load(w, l) * s.slowness(w) }

// load returns a usual node's seconds for those.
func (s *Schedule) load(w *worker, l *lane) float64 {
	seconds := s.backlog(w, l)
	for _, a := range w.running {
		seconds += s.stages[a.Stage].usual
	}
	return seconds
}

// survey is what was found at the last look at every node.
type survey struct {
	surveyDue           bool
	surveys, unsurveyed int // how many there have been, and the events since the last

	// speed is the sum over the nodes that take tasks of one over their slowness.
	speed float64
	// median is the slowness of the nodes that have finished any.
	median float64
	slow   []int
}

func (s *Schedule) takeSurvey() {
	s.survey = survey{surveys: s.surveys + 1, median: s.median}
	timed := make([]float64, 0, len(s.order))
	for _, w := range s.order {
		if w.rank = s.slowness(w); w.takesTasks() {
			s.speed += 1 / w.rank
		}
		if w.recent.earned > 0 {
			timed = append(timed, w.rank)
		}
	}
	if s.median = lowerMedian(timed, s.median); s.graph.Deal {
		return
	}
	// The few holders of a packed signal are all slowed by sending, so they are set against each other.
	usual := s.median
	if s.isPacked() {
		timed = timed[:0]
		for _, w := range s.order {
			if w.holds {
				timed = append(timed, w.rank)
			}
		}
		usual = max(usual, lowerMedian(timed, 0))
	}
	for _, w := range s.order {
		if w.rank > slowFactor*usual && 5*len(s.slow) < len(s.order) {
			s.slow = append(s.slow, w.Node)
		}
	}
}

// isPacked reports whether the input is known to be on under half as many nodes as there are workers.
func (s *Schedule) isPacked() bool {
	return len(s.graph.Holders) > 0 && 2*len(s.graph.Holders) < len(s.order)
}

// Slow lists the nodes that tasks should neither read from nor send rows to, if
// they have a choice. They are a fifth of all at most.
func (s *Schedule) Slow() []int { return s.slow }
