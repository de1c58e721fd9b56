package service

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// tend exchanges news with the admitter, and keeps the job's nodes complete. Those are looked at when
// a run is taken over, and when a stage of a transpose first opens. A loss at other times
// only leaves the rest more to do.
func (r *run) tend() {
	if time.Since(r.reported) >= reportEvery {
		r.reported = monotonic.Now()
		r.report(r.work.withLater(r.schedule.Left()))
	}
	if slow := r.slowDisks.Swap(nil); slow != nil {
		r.choice.SlowDisks = *slow
	}
	for node, until := range r.resting {
		if r.clock() > until && r.reachable(node) {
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
func (r *run) reviewNodes() {
	down := func(node int) bool { return r.shunned[node] || !r.reachable(node) }
	unfit := func(node int) bool { return down(node) || slices.Contains(r.tried, node) }
	nodes := slices.DeleteFunc(slices.Clone(r.choice.Nodes), unfit)
	if lost := len(r.choice.Nodes) - len(nodes); lost > 0 {
		spare, spared := r.up(), r.Spared()
		if r.choice.Placement == plan.Stay || r.choice.Placement == plan.Naive {
			spare, spared = holders(r.pieces), nil
		}
		spare = slices.DeleteFunc(spare, func(node int) bool {
			return unfit(node) || slices.Contains(nodes, node) || slices.Contains(spared, node)
		})
		rand.Shuffle(len(spare), func(i, j int) { spare[i], spare[j] = spare[j], spare[i] })
		for _, node := range r.choice.Nodes {
			if unfit(node) && !down(node) && len(nodes)+len(spare) > 0 && lost > len(spare) {
				nodes, lost = append(nodes, node), lost-1
			}
		}
		if slices.Sort(nodes); len(spare) > 0 {
			nodes = r.replace(r.life, vacancy{r.id, admit.Vacancy{Kept: nodes, Lost: lost, Candidates: spare}})
			slog.Info("a job replaced some nodes", "job", r.id, "lost", lost)
			r.choice.Nodes = nodes
		}
	}
	if len(nodes) == 0 && len(r.tried) > 0 { // all have had their turn
		r.tried = nil
		r.reviewNodes()
		return
	}
	r.schedule.Choose(nodes)
	for _, node := range nodes {
		if !r.schedule.Has(node) && !r.joining[node] {
			r.join(node, false, nil)
		}
	}
}

// due places a stage's tasks among those of other jobs: by the job's deadline, with two
// exceptions. Tasks that must run where their rows are get only their own stage's share of the
// job's time, since they are short, and would otherwise wait for the jobs of every holder. And the
// job's stretches wait for its other stages, so they let those pass.
func (r *run) due(stage int) time.Time {
	due := r.record.Due
	if r.stages[stage].AtData {
		// The factor is greater for a job whose user has many, so a flood's first stages pass only the flood.
		factor := max(admit.DeadlineFactor, due.Sub(r.record.Submitted).Seconds()/max(r.record.Length, leastTask.Seconds()))
		seconds := factor * r.choice.Stages[stage].Predicted.Seconds
		if own := r.record.Started.Add(time.Duration(seconds * float64(time.Second))); own.Before(due) {
			due = own
		}
	}
	if r.stages[stage].Along {
		due = due.Add(time.Microsecond)
	}
	return due
}
