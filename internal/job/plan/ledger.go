package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/job/ledger"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
)

const (
	// mostFinalists is how many plans the ledger prices at most.
	mostFinalists = 4
	// mostSolved is the most tasks of such a plan. With more, they divide as finely as the closed forms suppose.
	mostSolved = 1 << 15
	// leastSolved is its least seconds. Solving shorter ones would take a busy cluster more time than it saves.
	leastSolved = 1
	// But one of leastWork node-seconds is solved if it depends on a node that is plainlySlow times slower than usual.
	leastWork, plainlySlow = 0.5, 2
)

// solveFinalists has the ledger price the quickest plan, and again for as long as that puts another ahead.
func (s *Planner) solveFinalists(t *Alternatives) {
	seconds := func(c *candidate) float64 { return s.summarize(t, c).Seconds }
	all := make([]float64, len(s.found))
	for i := range all {
		all[i] = seconds(&s.found[i])
	}
	for range mostFinalists {
		best := slices.Index(all, slices.Min(all))
		if best < 0 || s.found[best].solved {
			return
		}
		s.solve(&s.found[best])
		all[best] = seconds(&s.found[best])
	}
}

// solve deals and balances a plan as its driver would, and makes it last until its last node would end.
// It passes over those that have nothing to balance: transposes, and plans whose rows lie evenly on usual nodes, or soon will.
func (s *Planner) solve(c *candidate) {
	c.solved = true
	tasks := 0
	for _, st := range c.stages {
		tasks += st.Tasks
	}
	if s.request.Graph == nil || tasks > mostSolved || c.Seconds < leastSolved && c.work < leastWork || c.method.AllToAll || len(c.nodes) < 2 || c.placement != Stay && c.placement != Spread {
		return
	}
	s.price(c.layoutPlan)
	choice := Choice{Nodes: s.ids(c.nodes), Stages: c.predicted, Shares: s.shares(&c.layoutPlan), Slowness: s.slowness()}
	slowest := 0.0
	for _, slow := range choice.Slowness {
		slowest = max(slowest, slow.Most())
	}
	if len(choice.Slowness) == 0 && s.input.evenOn(c.nodes) || c.Seconds < leastSolved && slowest < plainlySlow {
		return
	}
	graph, err := s.request.Graph(c.method.Name, c.shape, s.ring)
	if err != nil {
		return
	}
	var workers []schedule.Worker
	for _, i := range s.active {
		workers = append(workers, choice.Worker(s.nodes[i].id, int(s.nodes[i].cores), false))
	}
	graph.Advice, graph.Racks = choice.Advice, s.request.Racks
	ends, elapsed := schedule.Forecast(graph, workers), 0.0
	for k := range c.predicted {
		stage := &c.predicted[k].Predicted
		if excess := ends[k] - elapsed - stage.Seconds; excess > 0 {
			stage.Seconds, c.Seconds, c.uneven = stage.Seconds+excess, c.Seconds+excess, true
		}
		elapsed += stage.Seconds
	}
}

// prices returns the terms of usage, for one task of a stage on one core of a usual node.
func (p *pricer) prices(t *traffic) ledger.Prices {
	usual := node{diskPass: load.FileShare(p.typical), compute: 1 / p.typical.Compute, handle: 1 / p.typical.Handle, read: 1 / p.typical.Read, write: 1 / p.typical.Write, seeks: p.seeks}
	if !p.oneMachine {
		usual.wire = 1 / p.typical.Wire
	}
	of := func(times float64, w work) ledger.Usage {
		u := usual.usage(1, &w)
		return ledger.Usage{CPU: times * u.processors, Disk: times * u.disks, In: times * u.in, Out: times * u.out}
	}
	each, mirrors := 1/t.tasks, float64(max(1, len(p.nodes)-len(p.slowDisks)))
	return ledger.Prices{
		Own:  of(each, work{arithmetic: t.arithmetic, overhead: t.tasks * load.RequestPass, files: t.files, sent: t.mirrored, written: t.written}),
		Core: of(each, work{arithmetic: t.arithmetic, written: t.written}).CPU,
		Copy: of(each/mirrors, work{received: t.mirrored, written: t.mirrored}),
		Read: of(1, work{read: 1}), Send: of(1, work{sent: 1}), Receive: of(1, work{received: 1}),
	}
}

// slowness returns that of the nodes and holders of the last plan priced, leaving out the usual ones.
func (p *pricer) slowness() map[int]ledger.Slowness {
	all := map[int]ledger.Slowness{}
	round := func(x float64) float64 { return max(0.1, math.Round(10*cmp.Or(x, 1))/10) }
	for _, i := range p.active {
		n := &p.nodes[i]
		slow := ledger.Slowness{CPU: round(n.compute * p.typical.Compute), Disk: round(max(n.write*p.typical.Write, n.read*p.typical.Read)), Link: round(n.wire * p.typical.Wire)}
		if slow != ledger.Usual {
			all[n.id] = slow
		}
	}
	return all
}
