package job

import (
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/flow"
	"github.com/kestrel-ridge/chirpdb/internal/plan"
)

// othersEvery is how often a run asks which other jobs there are.
const othersEvery = 2 * time.Second

// revision is what a run knows when it chooses its nodes again.
type revision struct {
	others       []plan.Admitted
	heard, asked time.Time // of others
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
				r.others, r.heard = o.Admitted, time.Now()
				return nil
			})
		}
	}()
}

// revise lets the planner choose the nodes again, when a stage first opens.
// Losses that reopen a stage don't count: the others just pull more tasks.
func (r *run) revise() {
	r.askOfOthers()
	stage := r.schedule.Stage()
	if stage <= r.revised {
		return
	}
	r.revised = stage
	kept := make([]map[int]int64, stage)
	for i := range kept {
		kept[i] = map[int]int64{}
		for index := range r.stages[i].Tasks {
			if node := r.schedule.Holder(flow.Task{Stage: i, Index: index}); node >= 0 {
				kept[i][node] += r.stages[i].KeepBytes / int64(r.stages[i].Tasks)
			}
		}
	}
	others := slices.Clone(r.others)
	for i := range others {
		others[i].Seconds = stillToRun(others[i].Seconds, r.heard)
	}
	up := slices.DeleteFunc(r.up(), func(node int) bool { return r.shunned[node] })
	request := r.record.Request
	choice, err := plan.Revise(plan.Request{
		Nodes: r.Picture.Cached(up), Admitted: others, Pieces: r.pieces,
		Placement: request.Placement, Width: request.Width, Seed: r.choice.Shape.Seed,
	}, r.choice, kept)
	if err != nil {
		r.trouble, choice = err, r.choice
	}
	r.choice = choice
	r.books.update(func(job *api.Job) { job.Placement, job.Nodes = choice.Placement, len(choice.Nodes) })
	r.schedule.Choose(choice.Nodes)
	for _, node := range choice.Nodes {
		if !r.schedule.Has(node) && !r.joining[node] {
			r.join(node, false, nil)
		}
	}
}
