package schedule

import (
	"slices"
	"time"
)

const (
	// slowFactor times the usual time for a task makes a node slow.
	slowFactor = 2
	// A node's slowness in one stage is expected again in the next, within these bounds.
	leastSlowness, mostSlowness = 1, 8
)

// meter times something that serves several attempts at once: a node, or its link.
// Its clock counts seconds of full use, so a result's cost does not depend on how
// many others were queued with it.
type meter struct {
	width int // the attempts that it takes to use it fully
	// It remembers as many results as it can have attempts, since those may all end together.
	memory int
	busy   int
	at     time.Duration // when the clock was last set
	clock  float64
	// marks holds the clock at the remembered results. since is that at the one before, and latest at the last.
	marks         []float64
	since, latest float64
}

func (m *meter) read(now time.Duration) float64 {
	return m.clock + (now-m.at).Seconds()*min(1, float64(m.busy)/float64(m.width))
}

// add changes the number of attempts being served.
func (m *meter) add(n int, now time.Duration) {
	m.clock, m.at, m.busy = m.read(now), now, m.busy+n
}

// silence returns the use since the last result.
func (m *meter) silence(now time.Duration) float64 { return m.read(now) - m.latest }

// mark records a result, of whose time only a part was the meter's, and returns its cost.
func (m *meter) mark(part float64, now time.Duration) float64 {
	cost := part * m.silence(now)
	m.latest += cost
	m.clock, m.at, m.marks = m.latest, now, append(m.marks, m.latest)
	if len(m.marks) > m.memory {
		m.since, m.marks = m.marks[0], m.marks[1:]
	}
	return cost
}

// past returns the seconds that each result has lately cost. What was expected
// counts as one more round of results.
func (m *meter) past(expected float64) float64 {
	return (m.latest - m.since + float64(m.width)*expected) / float64(len(m.marks)+m.width)
}

// each is like past, but grows while results are overdue.
func (m *meter) each(expected float64, now time.Duration) float64 {
	return max(m.past(expected), (m.read(now)-m.since+float64(m.width)*expected)/float64(len(m.marks)+2*m.width))
}

// mean is the mean cost of all of a stage's results of one kind.
type mean struct{ sum, n float64 }

func (m *mean) add(cost float64) { m.sum, m.n = m.sum+cost, m.n+1 }

// or returns the mean, or the advice until there is one. It is never zero.
func (m *mean) or(advice time.Duration) float64 {
	if m.n == 0 {
		return max(advice.Seconds(), 1e-6)
	}
	return max(m.sum/m.n, 1e-6)
}

// usual returns the seconds between results on a usual node that is fully used.
// The first results are the quickest, so the nodes that have none yet count too.
func (r *round) usual() float64 { return max(r.work.or(r.advice.Work), r.median) }

// each returns the same for one node.
func (s *Schedule) each(w *worker) float64 { return w.work.each(w.slowness*s.round.usual(), s.now) }

// move returns the seconds for which one task's rows take up a node's link.
func (s *Schedule) move(w *worker) float64 {
	return w.link.each(s.round.moves.or(s.round.advice.Move), s.now)
}

// next returns how soon a node would end one more task, if it had the rows.
func (s *Schedule) next(w *worker) float64 {
	return float64(max(len(w.running)+1, w.work.width)) * s.each(w)
}

// remaining returns how soon a node's i-th oldest attempt should end. One that is
// overdue is expected to need twice its overrun again.
func (s *Schedule) remaining(w *worker, i int) float64 {
	a, each := w.running[i], s.each(w)
	age, alone := (s.now - a.began).Seconds(), float64(w.work.width)*each
	if l := a.lender; l != nil {
		due := float64(max(a.company, l.link.busy)) * l.link.past(s.round.moves.or(s.round.advice.Move))
		return max(due-age, 2*(age-due), s.move(l)) + alone
	}
	due := float64(max(a.company, len(w.running), w.work.width)) * w.work.past(w.slowness*s.round.usual())
	return max(float64(i+1)*each-w.work.silence(s.now), alone-age, 2*(age-due))
}

// survey works out the rate of all nodes together, and which are slow.
func (s *Schedule) survey() {
	r := s.round
	r.rate, r.slots, r.slow, r.median = 0, 0, nil, 0
	var paces []float64
	for _, w := range s.order {
		if w.work.busy > 0 || len(w.work.marks) > 0 {
			paces = append(paces, s.each(w))
		}
	}
	if slices.Sort(paces); len(paces) > 0 {
		r.median = paces[(len(paces)-1)/2]
	}
	for _, w := range s.order {
		each := s.each(w)
		if w.takesTasks() {
			r.rate, r.slots = r.rate+1/each, r.slots+w.slots
		}
		// The few holders of a packed signal are slowed by sending, and none can be spared.
		w.slow = !s.packed() && !s.graph.Deal && (r.work.n > 0 || w.slowness > slowFactor) && each > slowFactor*r.usual() && 5*len(r.slow) < len(s.order)
		if w.slow {
			r.slow = append(r.slow, w.node)
		}
	}
}

// packed reports whether most workers store none of the input.
func (s *Schedule) packed() bool { return s.graph.Sources > 0 && 2*s.graph.Sources < len(s.order) }

// Slow lists the nodes that tasks should neither read from nor send rows to, if
// they have a choice. They are a fifth of all at most.
func (s *Schedule) Slow() []int { return s.round.slow }

// retime starts the meters for a new stage. The last one may be nil.
func (s *Schedule) retime(last *round) {
	if last != nil {
		s.usuals[last.stage] = last.usual()
	}
	for _, w := range append(s.order, &s.anywhere) {
		if last != nil && last.work.n > 0 {
			w.slowness = min(max(s.each(w)/last.usual(), leastSlowness), mostSlowness)
		}
		for _, m := range []*meter{&w.work, &w.link} {
			*m = meter{width: m.width, memory: m.memory, busy: m.busy, at: s.now}
		}
	}
}
