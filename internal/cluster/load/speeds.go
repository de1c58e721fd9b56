package load

const (
	// leastHandled is the bytes that make a span one of work, in which what an
	// idle node spends can be ignored.
	leastHandled = 8 << 20
	// freshMemory is the growth, in bytes a core-second, at which a span counts
	// half. Pages are slow on first touch, and the next job finds them warm.
	freshMemory = 8 << 20
	// A span that shows a Handle rate outside these bounds was spent on something else.
	slowestHandle, quickestHandle = 90e6, 6e9
)

// speeds learns what a node's processors do in a second, a span at a time.
type speeds struct {
	compute ratio             // model seconds over core-seconds
	stages  map[string]*ratio // the same, by the name of the stage
	handle  ratio             // bytes over core-seconds of the process
	carry   ratio             // core-seconds outside it, over gigabytes on the link

	// The open span's tasks, and their transfers: in bytes through system calls,
	// and in socket bytes of the same cost.
	tasks           map[string]arithmetic
	passed, handled float64
}

type arithmetic struct{ model, took float64 }

func newSpeeds() speeds {
	return speeds{compute: ratio{span: 5}, handle: ratio{span: 3}, carry: ratio{span: 1}, stages: map[string]*ratio{}, tasks: map[string]arithmetic{}}
}

func (s *speeds) task(stage string, model, took float64) {
	s.tasks[stage] = arithmetic{s.tasks[stage].model + model, s.tasks[stage].took + took}
}

func (s *speeds) transfer(t Transfer, bytes float64) {
	sockets, files := 1.0, 0.0
	switch t {
	case Read, Write:
		sockets, files = 0, 1
	case Store: // sent, received and written, beside its Write
		sockets, files = 2, 1
	default:
		s.handled += RequestPass
	}
	s.passed += (sockets + files) * bytes
	s.handled += (sockets + DiskPass*files) * bytes
}

// closeSpan learns from the open span. carrying is the processor time that its
// traffic took outside the process.
func (s *speeds) closeSpan(from, to *counters, carrying float64) {
	spent := to.ownCPU - from.ownCPU
	weight := 1 / (1 + max(0, to.resident-from.resident)/freshMemory/max(spent, 0.01))
	for name, a := range s.tasks {
		if s.stages[name] == nil {
			s.stages[name] = &ratio{span: 2}
		}
		s.stages[name].add(a.model, a.took, weight)
		s.compute.add(a.model, a.took, weight)
		spent -= a.took
	}
	// Processor time that tasks did not spend computing went on moving bytes. Those
	// of no task here are reads, ingest and others' rows, between file and socket.
	if s.handled >= leastHandled {
		s.carry.add(carrying, (to.received-from.received+to.sent-from.sent)/1e9, weight)
		handled := s.handled + (1+DiskPass)/2*max(0, to.passed-from.passed-s.passed)
		s.handle.add(handled, min(handled/slowestHandle, max(handled/quickestHandle, spent)), weight)
	}
	clear(s.tasks)
	s.passed, s.handled = 0, 0
}

// handling returns Rates.Handle and Rates.Carried.
func (s *speeds) handling() (rate, carried float64) {
	inside := s.handle.value()
	if inside == 0 || s.carry.under == 0 {
		return inside, 0
	}
	rate = max(slowestHandle, 1/(1/inside+s.carry.over/s.carry.under/1e9))
	return rate, max(0, 1-rate/inside)
}

// ratio is a quotient of two sums that forgets: a new term whose divisor is span
// halves all that came before.
type ratio struct {
	over, under, span float64
	seen              float64 // divisors, whatever their weight
}

func (r *ratio) add(over, under, weight float64) {
	keep := r.span / (r.span + under*weight)
	r.over, r.under, r.seen = r.over*keep+over*weight, r.under*keep+under*weight, r.seen+under
}

// value returns 0 until there is a two-hundredth of a span of evidence.
func (r *ratio) value() float64 {
	if r.seen < r.span/200 {
		return 0
	}
	return r.over / r.under
}
