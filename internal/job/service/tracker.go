package service

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// maxSpans bounds a timeline, so that it fits one catalog value.
const maxSpans = 50_000

// tracker has a job's progress and timeline, for those who ask. Nothing is decided by it.
type tracker struct {
	mu    sync.Mutex
	job   api.Job
	spans []api.Span
	// For each stage: which tasks have finished, where, and when the first began.
	finished [][]bool
	nodes    []map[int]bool
	began    []float64
	// section is the one that is running, if the job has any.
	section *flow.Section
}

// follow takes attempts to be of some work's tasks from now on.
func (p *tracker) follow(w worker.Work) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.section = w.Section
}

// named returns the job's name for a task, and whether the task counts towards its progress.
// A section's twins do not, and nor do the tasks that it repeats or that save its tiles.
func (p *tracker) named(t flow.Task) (_ flow.Task, counts bool) {
	if p.section == nil {
		return t, true
	}
	tasks := p.section.Stages()[t.Stage].Tasks
	whole, own := p.section.Whole(flow.Task{Stage: t.Stage, Index: t.Index % tasks})
	return whole, own && t.Index < tasks
}

// open starts on a new run. The timeline carries on.
func (p *tracker) open(job api.Job) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !job.State.Ended() {
		job.TasksRedone = max(job.TasksRedone, p.job.TasksRedone+p.job.TasksDone-job.TasksDone)
		job.WireBytes, job.Holdup = max(job.WireBytes, p.job.WireBytes), cmp.Or(p.job.Holdup, job.Holdup)
	}
	p.job, p.finished, p.nodes, p.began = job, nil, nil, nil
	p.job.Stages = slices.Clone(job.Stages)
	for _, stage := range job.Stages {
		p.finished, p.nodes, p.began = append(p.finished, make([]bool, stage.Tasks)), append(p.nodes, map[int]bool{}), append(p.began, math.Inf(1))
	}
}

func (p *tracker) status() api.Job {
	p.mu.Lock()
	defer p.mu.Unlock()
	job := p.job
	job.Stages, job.CoreSeconds = slices.Clone(job.Stages), job.CoreSeconds.Rounded()
	return job
}

func (p *tracker) timeline() []api.Span {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.spans)
}

func (p *tracker) update(change func(*api.Job)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change(&p.job)
}

// heldUp shows why a running job is waiting, until a task next finishes.
func (p *tracker) heldUp(err error) { p.update(func(job *api.Job) { job.Error = errs.From(err) }) }

// attempt enters an attempt that has ended. Only one that counted has an outcome.
func (p *tracker) attempt(span api.Span, outcome *worker.Outcome, a *schedule.Attempt) {
	p.mu.Lock()
	defer p.mu.Unlock()
	task, counts := p.named(flow.Task{Stage: span.Stage, Index: span.Task})
	span.Stage, span.Task = task.Stage, task.Index
	span.Start, span.End, span.Wasted = math.Round(span.Start*1e4)/1e4, math.Round(span.End*1e4)/1e4, outcome == nil
	if outcome != nil {
		span.Spent = outcome.Spent.Rounded()
		p.job.CoreSeconds.Add(outcome.CoresSpent, 1)
	}
	if len(p.spans) < maxSpans {
		p.spans = append(p.spans, span)
	}
	if outcome == nil {
		return
	}
	if a.Duplicate {
		p.job.Stages[span.Stage].WireBytes += outcome.Report.Wire
		p.job.WireBytes += outcome.Report.Wire
		return
	}
	p.job.Error = nil
	if counts && p.finished[span.Stage][span.Task] {
		if !a.Remake { // which, like a spare attempt, replaces nothing that was lost
			p.job.TasksRedone++
		}
	} else if counts {
		// A stage's seconds may go on from a checkpoint's.
		if math.IsInf(p.began[span.Stage], 1) {
			p.began[span.Stage] = span.Start - p.job.Stages[span.Stage].Seconds
		}
		p.began[span.Stage] = min(p.began[span.Stage], span.Start)
		p.job.Stages[span.Stage].Seconds = span.End - p.began[span.Stage]
	}
	p.enter(span.Node, &outcome.Report)
}

// adopt enters what the workers were found to hold. Tasks missing from before
// the last stage that has any were once done, and will be done again.
func (p *tracker) adopt(held map[int][]worker.Report) {
	p.mu.Lock()
	defer p.mu.Unlock()
	inherited, last := p.job.TasksDone == 0 && p.section == nil, 0
	for node, reports := range held {
		for _, report := range reports {
			task, counts := p.named(report.Task)
			if last = max(last, task.Stage); counts && !p.finished[task.Stage][task.Index] {
				p.enter(node, &report)
			}
		}
	}
	if inherited {
		for _, stage := range p.job.Stages[:last] {
			p.job.TasksRedone += stage.Tasks - stage.TasksDone
		}
	}
}

func (p *tracker) enter(node int, report *worker.Report) {
	task, counts := p.named(report.Task)
	i, stage := task.Stage, &p.job.Stages[task.Stage]
	if counts && !p.finished[i][task.Index] {
		p.finished[i][task.Index] = true
		stage.TasksDone++
		p.job.TasksDone++
	}
	p.nodes[i][node] = true
	stage.Nodes = len(p.nodes[i])
	stage.WireBytes += report.Wire
	p.job.WireBytes += report.Wire
	p.job.SpilledBytes += report.Spilled
}
