package sql

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

const (
	// noticeEvery is how often a client hears of a job's progress.
	noticeEvery = time.Second
	// tidyLimit bounds a submission or a cancellation that its statement no longer
	// waits for.
	tidyLimit = 30 * time.Second
)

// submission is a job as a statement gives it.
type submission struct {
	api.JobRequest
	detach bool
}

// options has the names of the command's flags.
func (s *submission) options() options {
	all := options{"detach": &s.detach}
	for _, o := range s.Options() {
		if all[o.Name] = o.Field; o.As == api.AsDuration {
			all[o.Name] = (*lifetime)(o.Field.(*float64))
		} else if o.Range != nil {
			all[o.Name] = listOrRange{o.Field.(*[]float64), o.Range}
		}
	}
	delete(all, "into") // which is a clause of its own
	return all
}

// submission takes NAME [WITH (...)] [INTO NAME], or the last two the other way round.
func (p *parser) submission(op string) func(params []any) submission {
	input := p.signalName()
	var into term
	if p.Accept("into") {
		into = p.signalName()
	}
	set := p.with(new(submission).options())
	if into == nil && p.Accept("into") {
		into = p.signalName()
	}
	return func(params []any) (s submission) {
		s.Op, s.Input = recipe.Op(op), input(params)
		if set(params, s.options()); into != nil {
			s.Into = into(params)
		}
		return s
	}
}

// result is one of the signals that a job makes.
type result struct {
	api.Job
	api.JobResult
}

var resultColumns = columns[result]{
	text("job", func(r result) string { return r.ID }),
	text("state", func(r result) string { return string(r.State) }),
	text("signal", func(r result) string { return r.Signal }),
	integer("version", func(r result) int64 { return r.Version }).unless(func(r result) bool { return r.Version == 0 }),
	integer("samples", func(r result) int64 { return r.Samples }),
	integer("first_sample", func(r result) int64 { return r.FirstSample }),
}.and(within(runColumns, func(r result) api.Job { return r.Job })...)

func emitResults(job api.Job, emit emitter) {
	for _, r := range job.Results {
		emit(resultColumns.row(result{job, r})...)
	}
}

func (p *parser) job(op string) *Statement {
	build := p.submission(op)
	return writing(p.action(strings.ToUpper(op), resultColumns.describe(), func(ctx context.Context, params []any, emit emitter) error {
		job, err := p.runJob(ctx, build(params))
		if err == nil {
			emitResults(job, emit)
		}
		return err
	}))
}

// runJob cancels its job if the statement is cancelled. If the client merely
// goes away, the job goes on.
func (s *Session) runJob(ctx context.Context, request submission) (api.Job, error) {
	lasting, stop := context.WithTimeout(context.WithoutCancel(ctx), tidyLimit) // so as to learn which job to cancel
	defer stop()
	job, err := s.Jobs.Submit(lasting, s.caller, request.JobRequest)
	if err != nil {
		if ctx.Err() != nil && errs.From(err).Kind == errs.Unavailable {
			err = pg.InDoubt.Errorf("the job may have been submitted, and is not cancelled (%v): look for it in the view jobs", err)
		}
		return job, err
	}
	if s.block.wrote = true; request.detach {
		return job, nil
	}
	s.client.Notify(pg.Success, fmt.Sprintf("job %s submitted", job.ID))
	ended, err := s.await(ctx, job.ID)
	if cause := context.Cause(ctx); err != nil && cause != nil && pg.ErrorOf(cause).Code == pg.Cancelled {
		lasting, stop := context.WithTimeout(context.WithoutCancel(ctx), tidyLimit)
		defer stop()
		if ended, err = s.Jobs.Cancel(lasting, s.caller, job.ID); err != nil {
			err = pg.InDoubt.Errorf("job %s may be going on, since cancelling it failed (%v): try CANCEL JOB '%[1]s'", job.ID, err)
		} else if ended.State != api.Done {
			err = cause
		}
	}
	return ended, err
}

// await returns a job when it is done, or the error with which it ended.
func (s *Session) await(ctx context.Context, id string) (api.Job, error) {
	for told := ""; ; {
		job, err := s.Jobs.Wait(ctx, id, noticeEvery)
		switch {
		case errors.Is(err, errs.Unavailable) && sleep.For(ctx, noticeEvery): // the job outlives a change of leader
			continue
		case err != nil || job.State == api.Done:
			return job, err
		case job.State.Ended():
			return job, fmt.Errorf("job %s: %w", id, job.Err())
		}
		news := fmt.Sprintf("job %s is %s: %d of %d tasks done", id, job.State, job.TasksDone, job.Tasks)
		if job.Error != nil {
			news += "; " + job.Error.Message
		}
		if news != told {
			s.client.Notify(pg.Success, news)
		}
		told = news
	}
}

func (p *parser) wait() *Statement {
	p.Expect("for", "job")
	id := p.term(pg.Text)
	return p.action("WAIT", resultColumns.describe(), func(ctx context.Context, params []any, emit emitter) error {
		job, err := p.await(ctx, id(params))
		if err == nil {
			emitResults(job, emit)
		}
		return err
	})
}

func (p *parser) cancel() *Statement {
	p.Expect("job")
	id := p.term(pg.Text)
	return writing(p.action("CANCEL JOB", resultColumns[:2].describe(), func(ctx context.Context, params []any, emit emitter) error {
		job, err := p.Jobs.Cancel(ctx, p.caller, id(params))
		if err == nil {
			p.block.wrote = true
			emit(resultColumns[:2].row(result{Job: job})...)
		}
		return doubted(ctx, err, "the job may or may not be cancelled: look in the view jobs")
	}))
}

func (p *parser) explain() *Statement {
	analyze := p.OneOf("analyze", "analyse") != "" || p.Accept("(", "analyze", ")")
	op := p.OneOf(ops...)
	if op == "" {
		p.Fail(pg.Unsupported, "EXPLAIN takes DEDISPERSE, FILTER, FFT or IFFT")
	}
	build := p.submission(op)
	statement := p.action("EXPLAIN", []pg.Column{{Name: "QUERY PLAN", Type: pg.Text}}, func(ctx context.Context, params []any, emit emitter) error {
		request := build(params)
		explanation, err := p.Jobs.Explain(ctx, p.caller, request.JobRequest)
		if err != nil {
			return err
		}
		lines := explanation.Motions()
		if request.detach = false; analyze {
			job, err := p.runJob(ctx, request)
			if err != nil {
				return err
			}
			lines = analysed(lines, job)
		}
		for _, line := range lines {
			emit(line)
		}
		return nil
	})
	statement.writes = analyze
	return statement
}

// analysed writes what a job did beside the lines of its plan. The job is planned
// again when it starts, so a stage that matches no line gets one of its own.
func analysed(lines []string, job api.Job) []string {
	size := func(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
	lines[0] += fmt.Sprintf(" (actual method=%s placement=%s nodes=%d time=%.3f s)", job.Method, job.Placement, job.Nodes, job.Seconds)
stages:
	for _, stage := range job.Stages {
		actual := fmt.Sprintf(" (actual tasks=%d nodes=%d time=%.3f s wire=%s)", stage.Tasks, stage.Nodes, stage.Seconds, size(stage.WireBytes))
		for i, line := range lines {
			if strings.Contains(line, "Stage "+stage.Name+"  (") && !strings.Contains(line, "(actual") {
				lines[i] += actual
				continue stages
			}
		}
		lines = append(lines, "Replanned: Stage "+stage.Name+actual)
	}
	lines = append(lines, fmt.Sprintf("Job: %s  (tasks=%d redone=%d wire=%s spilled=%s)", job.ID, job.Tasks, job.TasksRedone, size(job.WireBytes), size(job.SpilledBytes)))
	for _, r := range job.Results {
		lines = append(lines, fmt.Sprintf("Result: %s@%d  (samples=%d)", r.Signal, r.Version, r.Samples))
	}
	return append(lines, fmt.Sprintf("Execution Time: %.3f s  (queued=%.3f planning=%.3f commit=%.3f)", job.Seconds, job.QueuedSeconds, job.PlanSeconds, job.CommitSeconds))
}
