package dispatch

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// tend reports to the admitter, and keeps the job's nodes complete. Those are looked at when
// a run is taken over, and when a stage of a transpose first opens. A loss at other times
// only leaves the rest more to do.
func (r *Run) tend() {
	if r.now-r.reported >= ReportEvery {
		r.reported = r.now
		r.emit(Report{r.schedule.Left()})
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

// reviewNodes gives the nodes that were dropped another chance, and has the admitter replace those that are down.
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
		for _, node := range r.choice.Nodes {
			if unfit(node) && !down(node) && len(nodes)+len(spare) > 0 && lost > len(spare) {
				nodes, lost = append(nodes, node), lost-1
			}
		}
		if slices.Sort(nodes); len(spare) > 0 {
			r.state = Replacing
			r.emit(Replace{admit.Vacancy{Kept: nodes, Lost: lost, Candidates: spare}})
			return
		}
	}
	r.choose(nodes)
}

// replaced takes the admitter's nodes, and goes on with the turn that asked for them.
func (r *Run) replaced(nodes []int) error {
	r.state, r.choice.Nodes = Running, nodes
	if r.choose(nodes); r.state == Replacing {
		return nil
	}
	return r.handOut()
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
