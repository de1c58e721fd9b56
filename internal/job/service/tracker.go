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

// tracker has a job's progress and timeline, for those who ask. Nothing is decided by it.
type tracker struct {
	mu    sync.Mutex
	job   api.Job
	spans []api.Span
	// For each stage: which tasks have finished, where, and when the first began.
	finished [][]bool
	nodes    []map[int]bool
	began    []float64
}

// open starts on a new run. The timeline carries on.
func (p *tracker) open(job api.Job) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !job.State.Ended() {
		job.TasksRedone, job.WireBytes = p.job.TasksRedone+p.job.TasksDone, max(job.WireBytes, p.job.WireBytes)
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
	job.Stages = slices.Clone(job.Stages)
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

// attempt enters an attempt that has ended. Only one that counted has a report.
func (p *tracker) attempt(span api.Span, report *worker.Report) {
	p.mu.Lock()
	defer p.mu.Unlock()
	span.Start, span.End, span.Wasted = math.Round(span.Start*1e4)/1e4, math.Round(span.End*1e4)/1e4, report == nil
	if len(p.spans) < maxSpans {
		p.spans = append(p.spans, span)
	}
	if report == nil {
		return
	}
	p.job.Error = nil
	if p.finished[span.Stage][span.Task] {
		p.job.TasksRedone++
	} else {
		p.began[span.Stage] = min(p.began[span.Stage], span.Start)
		p.job.Stages[span.Stage].Seconds = span.End - p.began[span.Stage]
	}
	p.enter(span.Node, report)
}

// adopt enters what the workers were found to hold. Tasks missing from before
// the last stage that has any were once done, and will be done again.
func (p *tracker) adopt(held map[int][]worker.Report) {
	p.mu.Lock()
	defer p.mu.Unlock()
	inherited, last := p.job.TasksDone == 0, 0
	for node, reports := range held {
		for _, report := range reports {
			if last = max(last, report.Task.Stage); !p.finished[report.Task.Stage][report.Task.Index] {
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
	i, stage := report.Task.Stage, &p.job.Stages[report.Task.Stage]
	if !p.finished[i][report.Task.Index] {
		p.finished[i][report.Task.Index] = true
		stage.TasksDone++
		p.job.TasksDone++
	}
	p.nodes[i][node] = true
	stage.Nodes = len(p.nodes[i])
	stage.WireBytes += report.Wire
	p.job.WireBytes += report.Wire
	p.job.SpilledBytes += report.Spilled
}
