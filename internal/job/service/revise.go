package service

import (
	"log/slog"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

const (
	// othersEvery is how often a run asks which other jobs there are.
	othersEvery = 2 * time.Second
	// firstSurvey is when a run first asks its nodes for their load, which takes
	// them about that long to measure. Later surveys are rarer, down to othersEvery.
	firstSurvey = 250 * time.Millisecond
)

// revision is what a run knows when it chooses its nodes again.
type revision struct {
	others       outlook
	heard, asked time.Time // of others
	// team has the nodes with which the open stage began, and the input's holders.
	team            []int
	began, surveyed time.Time
}

// askOfOthers keeps the run from taking nodes that other jobs have. Nothing
// waits for the answer, so a run outlives the admitter.
func (r *run) askOfOthers() {
	if time.Since(r.asked) < othersEvery {
		return
	}
	r.asked = time.Now()
	job := asker{r.id, r.record.User}
	go func() {
		var o outlook
		if r.askAdmitter(r.ctx, outlookPath, job, &o) == nil {
			r.post(func() error {
				r.others, r.heard = o, time.Now()
				return nil
			})
		}
	}()
}

// survey asks a spread's team for its load, and then looks at the plan again. A node
// that has no task, or is too busy to end one, would otherwise report nothing.
func (r *run) survey() {
	if !r.mayFallBack() || time.Since(r.surveyed) < min(othersEvery, max(firstSurvey, time.Since(r.began)/8)) {
		return
	}
	r.surveyed = time.Now()
	team := r.liveTeam()
	go func() {
		r.Picture.Take(r.ctx, team, nil)
		r.post(func() error {
			r.reviseInStage()
			return nil
		})
	}()
}

// mayFallBack reports whether the input's holders could take over in mid-stage.
// Those of a relay are too many to watch, or too few to matter.
func (r *run) mayFallBack() bool { return r.choice.Placement == plan.Spread && !r.choice.Shape.Relay }

func (r *run) liveTeam() []int {
	return slices.DeleteFunc(slices.Clone(r.team), func(node int) bool { return r.dropped[node] || !r.reachable(node) })
}

// revise lets the planner choose from all nodes when a stage first opens.
// Losses that reopen a stage don't count: the others just pull more tasks.
// A job with stretches keeps its nodes, unless it has just been taken over.
func (r *run) revise() {
	if r.revised >= 0 && slices.ContainsFunc(r.stages, func(stage flow.Stage) bool { return stage.Along }) {
		return
	}
	if stage := r.schedule.Stage(); stage > r.revised && stage < len(r.stages) {
		r.revised, r.team = stage, nil
		choice, err := r.reconsider(slices.DeleteFunc(r.up(), func(node int) bool { return r.shunned[node] }), false)
		if err != nil {
			r.trouble, choice = err, r.choice
		}
		r.follow(choice)
	}
	if r.team == nil {
		r.team = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.choice.Nodes, holders(r.pieces)))))
	}
	if r.began.IsZero() {
		r.began, r.surveyed = time.Now(), time.Now()
	}
	r.askOfOthers()
	r.survey()
}

// reviseInStage abandons a move that has clearly stopped paying. Running tasks
// go on: their rows have already crossed the holders' links.
func (r *run) reviseInStage() {
	if r.schedule.Stage() != r.revised || !r.mayFallBack() {
		return
	}
	if choice, err := r.reconsider(r.liveTeam(), true); err == nil && choice.Placement == plan.Stay {
		choice.SlowDisks = r.choice.SlowDisks // which lists nodes outside the team too
		r.follow(choice)
	}
}

// reconsider asks the planner which of some nodes should run what remains.
func (r *run) reconsider(nodes []int, inStage bool) (plan.Choice, error) {
	kept := make([]map[int]int64, r.revised)
	for i := range kept {
		kept[i] = map[int]int64{}
		for index := range r.stages[i].Tasks {
			if node := r.schedule.Holder(flow.Task{Stage: i, Index: index}); node >= 0 {
				kept[i][node] += r.stages[i].KeepBytes / int64(r.stages[i].Tasks)
			}
		}
	}
	others := slices.Clone(r.others.Admitted)
	for i := range others {
		others[i].Seconds = stillToRun(others[i].Seconds, time.Since(r.heard))
	}
	request := r.record.Request
	return plan.Revise(plan.Request{
		Nodes: r.Picture.Cached(nodes), Admitted: others, Queued: r.others.Queued, Pieces: r.pieces, InStage: inStage, Spared: r.spared(),
		Placement: request.Placement, Width: request.Width, Seed: r.choice.Shape.Seed,
	}, r.choice, kept)
}

func (r *run) follow(choice plan.Choice) {
	if !slices.Equal(choice.Nodes, r.choice.Nodes) {
		slog.Info("a job changed its nodes", "job", r.id, "stage", r.stages[r.revised].Name, "placement", choice.Placement,
			"from", len(r.choice.Nodes), "to", len(choice.Nodes), "seconds", r.clock().Seconds())
	}
	r.choice = choice
	r.tracker.update(func(job *api.Job) { job.Placement, job.Nodes = choice.Placement, len(choice.Nodes) })
	r.schedule.Choose(choice.Nodes)
	for _, node := range choice.Nodes {
		if !r.schedule.Has(node) && !r.joining[node] {
			r.join(node, false, nil)
		}
	}
}
