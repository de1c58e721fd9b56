package service

import (
	"math"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// maxSpans bounds a timeline, so that it fits one catalog value.
const maxSpans = 50_000

// books is a driver's account of its job for those who ask. Nothing is decided by it.
type books struct {
	mu    sync.Mutex
	job   api.Job
	spans []api.Span
	// For each stage: which tasks have finished, where, and when the first began.
	finished []map[int]bool
	nodes    []map[int]bool
	began    []float64
}

// open starts the account of a run. The timeline carries on.
func (b *books) open(job api.Job) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !job.State.Ended() {
		job.TasksRedone, job.WireBytes = b.job.TasksRedone+b.job.TasksDone, max(job.WireBytes, b.job.WireBytes)
	}
	b.job, b.finished, b.nodes, b.began = job, nil, nil, nil
	b.job.Stages = slices.Clone(job.Stages)
	for range job.Stages {
		b.finished, b.nodes, b.began = append(b.finished, map[int]bool{}), append(b.nodes, map[int]bool{}), append(b.began, math.Inf(1))
	}
}

func (b *books) status() api.Job {
	b.mu.Lock()
	defer b.mu.Unlock()
	job := b.job
	job.Stages = slices.Clone(job.Stages)
	return job
}

func (b *books) timeline() []api.Span {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.spans)
}

func (b *books) update(change func(*api.Job)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change(&b.job)
}

// heldUp shows why a running job is waiting, until a task next finishes.
func (b *books) heldUp(err error) { b.update(func(job *api.Job) { job.Error = errs.From(err) }) }

// attempt enters an attempt that has ended. Only one that counted has a report.
func (b *books) attempt(span api.Span, report *worker.Report) {
	b.mu.Lock()
	defer b.mu.Unlock()
	span.Start, span.End, span.Wasted = math.Round(span.Start*1e4)/1e4, math.Round(span.End*1e4)/1e4, report == nil
	if len(b.spans) < maxSpans {
		b.spans = append(b.spans, span)
	}
	if report == nil {
		return
	}
	b.job.Error = nil
	if b.finished[span.Stage][span.Task] {
		b.job.TasksRedone++
	} else {
		b.began[span.Stage] = min(b.began[span.Stage], span.Start)
		b.job.Stages[span.Stage].Seconds = span.End - b.began[span.Stage]
	}
	b.enter(span.Node, report)
}

// adopt enters what the workers were found to hold. Tasks missing from before
// the last stage that has any were once done, and will be done again.
func (b *books) adopt(held map[int][]worker.Report) {
	b.mu.Lock()
	defer b.mu.Unlock()
	inherited, last := b.job.TasksDone == 0, 0
	for node, reports := range held {
		for _, report := range reports {
			if last = max(last, report.Task.Stage); !b.finished[report.Task.Stage][report.Task.Index] {
				b.enter(node, &report)
			}
		}
	}
	if inherited {
		for _, stage := range b.job.Stages[:last] {
			b.job.TasksRedone += stage.Tasks - stage.TasksDone
		}
	}
}

func (b *books) enter(node int, report *worker.Report) {
	i, stage := report.Task.Stage, &b.job.Stages[report.Task.Stage]
	if !b.finished[i][report.Task.Index] {
		b.finished[i][report.Task.Index] = true
		stage.TasksDone++
		b.job.TasksDone++
	}
	b.nodes[i][node] = true
	stage.Nodes = len(b.nodes[i])
	stage.WireBytes += report.Wire
	b.job.WireBytes += report.Wire
	b.job.SpilledBytes += report.Spilled
}
