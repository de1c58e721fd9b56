package dispatch

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// A driver reports after one part in reportsAhead of its job's remaining time, but within these bounds.
const reportsAhead, reportEvery, mostUnreported = 8, 100 * time.Millisecond, 400 * time.Millisecond

// tend reports to the admitter, and keeps the job's nodes complete. Those are looked at when
// a run is taken over, and when a stage of a transpose first opens. A loss at other times
// leaves the rest more to do, until the pool has a free node.
func (r *Run) tend() {
	if r.now >= r.reportAt {
		r.report()
	}
	for node, until := range r.resting {
		if r.now > until && r.cluster.Reachable(node) {
			delete(r.resting, node)
			r.schedule.Recall(node)
		}
	}
	stretches := slices.ContainsFunc(r.stages, func(stage flow.Stage) bool { return stage.Along })
	if stage := r.schedule.Stage(); stage > r.reviewed && stage < len(r.stages) && (r.reviewed < 0 || !stretches) {
		r.reviewed = stage
		r.reviewNodes()
	}
}

// reviewNodes gives the nodes that were dropped another chance, and replaces those that are down.
// Those that were tried in vain are replaced only as far as there are others.
func (r *Run) reviewNodes() {
	down := func(node int) bool { return r.shunned[node] || !r.cluster.Reachable(node) }
	unfit := func(node int) bool { return down(node) || slices.Contains(r.history.tried, node) }
	nodes := slices.DeleteFunc(slices.Clone(r.choice.Nodes), unfit)
	if lost := len(r.choice.Nodes) - len(nodes); lost > 0 {
		spare, spared := r.cluster.Up(), r.cluster.Spared()
		if r.choice.Placement == plan.Stay || r.choice.Placement == plan.Naive {
			spare, spared = slices.Clone(r.config.Holders), nil
		}
		spare = slices.DeleteFunc(spare, func(node int) bool {
			return unfit(node) || slices.Contains(nodes, node) || slices.Contains(spared, node)
		})
		r.random.Shuffle(len(spare), func(i, j int) { spare[i], spare[j] = spare[j], spare[i] })
		for _, node := range slices.Backward(r.standby) {
			if i := slices.Index(spare, node); i > 0 {
				spare = slices.Insert(slices.Delete(spare, i, i+1), 0, node)
			}
		}
		for _, node := range r.choice.Nodes {
			if unfit(node) && !down(node) && len(nodes)+len(spare) > 0 && lost > len(spare) {
				nodes, lost = append(nodes, node), lost-1
			}
		}
		nodes = append(nodes, spare[:min(lost, len(spare))]...)
		if slices.Sort(nodes); len(spare) > 0 {
			r.choice.Nodes = nodes
		}
	}
	r.choose(nodes)
}

// choose gives the run's tasks to some nodes from now on.
func (r *Run) choose(nodes []int) {
	if len(nodes) == 0 && len(r.history.tried) > 0 { // all have had their turn
		r.history.tried = nil
		r.reviewNodes()
		return
	}
	r.schedule.Choose(nodes)
	for _, node := range nodes {
		if !r.schedule.Has(node) && !r.joining[node] {
			r.join(node, false)
		}
	}
}

// report tells the pool what is left of the job. A job that is far from its end does so less often.
func (r *Run) report() {
	p, longest := admit.Progress{Work: r.schedule.Left(), Widest: r.schedule.Widest()}, 0.0
	for _, seconds := range p.Work {
		longest = max(longest, seconds)
	}
	p.Nodes = slices.DeleteFunc(slices.Clone(r.choice.Nodes), r.isBarred)
	p.Barred = slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Keys(r.dropped)), slices.Collect(maps.Keys(r.shunned)), r.history.tried)))
	r.reportAt = r.now + min(max(reportEvery, time.Duration(longest*float64(time.Second))/reportsAhead), mostUnreported)
	r.emit(Report{p})
}

func (r *Run) isBarred(node int) bool {
	return r.dropped[node] || r.shunned[node] || slices.Contains(r.history.tried, node) && !r.schedule.Has(node)
}

// borrow takes in what the pool says of the job's nodes, and puts those that it has lent to work.
func (r *Run) borrow(loan admit.Loan) {
	if loan.Due.IsZero() {
		return
	}
	if r.standby = loan.Standby; loan.Due.Before(r.config.Due) {
		r.config.Due = loan.Due
	}
	r.schedule.Foresee(loan.Waits, loan.Crowding, r.now)
	for _, node := range loan.Lent {
		at, has := slices.BinarySearch(r.choice.Nodes, node)
		if has || r.state != Running || r.isBarred(node) || !r.cluster.Reachable(node) {
			continue
		}
		r.choice.Nodes, r.history.Lent = slices.Insert(slices.Clone(r.choice.Nodes), at, node), append(r.history.Lent, node)
		if r.schedule.Has(node) {
			r.schedule.Add(node)
		} else if !r.joining[node] {
			r.join(node, false)
		}
	}
}

// Nodes lists those that take the run's tasks, in order. The caller must not change the list.
func (r *Run) Nodes() []int { return r.choice.Nodes }
