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
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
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
		switch all[o.Name] = o.Field; {
		case o.Name == "period":
			all[o.Name] = eachPulsar(func(n int) any { return (*period)(o.Nth(n).(*float64)) })
		case o.Nth != nil:
			all[o.Name] = eachPulsar(o.Nth)
		case o.As == api.AsDuration:
			all[o.Name] = (*lifetime)(o.Field.(*float64))
		case o.As == api.AsPositive:
			all[o.Name] = (*positive)(o.Field.(*float64))
		case o.As == api.AsList:
			all[o.Name] = (*textList)(o.Field.(*string))
		case o.Zero != nil:
			all[o.Name] = orZero{o.Field.(*float64), o.Zero}
		case o.Range != nil:
			all[o.Name] = listOrRange{o.Field.(*[]float64), o.Range}
		case strings.Contains(o.Help, "[seconds]"):
			all[o.Name] = (*seconds)(o.Field.(*float64))
		}
	}
	all["from"], all["reference"] = (*instant)(&s.From), (*numberOrWord)(&s.Reference)
	delete(all, "into") // which is a clause of its own
	return all
}

// withAndInto takes [WITH (...)] [INTO NAME], or the other way round. Without INTO, the name is empty.
func (p *parser) withAndInto(model options) (set func(params []any, fields options), into term) {
	if p.Accept("into") {
		into = p.signalName()
	}
	set = p.with(model)
	if into == nil && p.Accept("into") {
		into = p.signalName()
	}
	if into == nil {
		into = func([]any) string { return "" }
	}
	return set, into
}

// submission takes what follows the input.
func (p *parser) submission(op string, input term) func(params []any) submission {
	set, into := p.withAndInto(new(submission).options())
	return func(params []any) (s submission) {
		s.Op, s.Input, s.Into = recipe.Op(op), input(params), into(params)
		set(params, s.options())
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
	text("state", func(r result) string {
		if r.Current {
			return "current"
		}
		return string(r.State)
	}),
	text("signal", func(r result) string { return r.Signal }),
	integer("version", func(r result) int64 { return r.Version }).unless(func(r result) bool { return r.Version == 0 }),
	integer("samples", func(r result) int64 { return r.Samples }),
	integer("first_sample", func(r result) int64 { return r.FirstSample }),
}.and(within(runColumns, func(r result) api.Job { return r.Job })...)

func emitResults(emit emitter, jobs ...api.Job) {
	for _, job := range jobs {
		for _, r := range job.Results {
			if r.LeftOutShare != 0 {
				job.LeftOut = &recipe.LeftOut{Share: r.LeftOutShare, Warning: job.LeftOut.Warning}
			}
			emit(resultColumns.row(result{job, r})...)
		}
	}
}

func (p *parser) job(op string) *Statement {
	inputs := p.subject(p.signalName)
	if inputs.query != nil {
		return p.jobs(op, inputs)
	}
	build := p.submission(op, inputs.one)
	return p.writing(p.action(strings.ToUpper(op), resultColumns.describe(), func(ctx context.Context, params []any, emit emitter) error {
		job, err := p.runJob(ctx, build(params))
		if err == nil {
			emitResults(emit, job)
		}
		return err
	}))
}

// submit goes on when its statement is cancelled, so as to learn which job to cancel.
func (s *Session) submit(ctx context.Context, request api.JobRequest) (api.Job, error) {
	lasting, stop := context.WithTimeout(context.WithoutCancel(ctx), tidyLimit)
	defer stop()
	job, err := s.Jobs.Submit(lasting, s.caller, request)
	if errors.Is(err, catalog.ErrOvertaken) {
		err = s.inTurn(lasting, func(now context.Context) (err error) {
			job, err = s.Jobs.Submit(now, s.caller, request)
			return err
		})
	}
	if err == nil {
		s.block.wrote = true
	} else if errs.From(err).Kind == errs.Unavailable && !errors.Is(err, catalog.ErrOvertaken) {
		err = pg.InDoubt.Errorf("the job may have been submitted, and is not cancelled (%v): look for it in the view jobs", err)
	}
	return job, err
}

// runJob cancels its job if the statement is cancelled. If the client merely
// goes away, the job goes on.
func (s *Session) runJob(ctx context.Context, request submission) (api.Job, error) {
	job, err := s.submit(ctx, request.JobRequest)
	if err != nil || job.Current || request.detach && cancellation(ctx) == nil {
		return job, err
	}
	if job.UnderWay { // it is not this statement's to cancel
		s.client.Notify(pg.Success, fmt.Sprintf("job %s was under way already", job.ID))
		return s.await(ctx, job.ID)
	}
	s.client.Notify(pg.Success, fmt.Sprintf("job %s submitted", job.ID))
	ended, err := s.await(ctx, job.ID)
	if cause := cancellation(ctx); err != nil && cause != nil {
		lasting, stop := context.WithTimeout(context.WithoutCancel(ctx), tidyLimit)
		defer stop()
		if ended, err = s.Jobs.Cancel(lasting, s.caller, job.ID); err != nil {
			err = pg.InDoubt.Errorf("job %s may be going on, since cancelling it failed (%v): try CANCEL JOB '%[1]s'", job.ID, err)
		} else if ended.State != api.Done {
			err = cause
		}
	} else if ended.State == "" || !ended.State.Ended() { // how it ends is not known
		err = doubted(ctx, err, fmt.Sprintf("job %s may go on: try WAIT FOR JOB '%[1]s'", job.ID))
	}
	return ended, err
}

// cancellation returns the cause with which a statement's context has ended, if that is a cancel request or its time limit.
func cancellation(ctx context.Context) error {
	if cause := context.Cause(ctx); cause != nil && pg.ErrorOf(cause).Code == pg.Cancelled {
		return cause
	}
	return nil
}

// await returns a job when it is done, or the error with which it ended.
func (s *Session) await(ctx context.Context, id string) (api.Job, error) {
	for told := ""; ; {
		job, err := s.Jobs.Wait(ctx, id, noticeEvery)
		switch job = access.NewViewer(s.Store, s.caller).Job(ctx, job); {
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

// jobIDs takes a job's ID or a query for several, and returns the function that gives jobs with only those.
func (p *parser) jobIDs() func(ctx context.Context, params []any) ([]api.Job, error) {
	ids := p.namesOnly(p.subject(func() term { return p.term(pg.Text) }))
	return func(ctx context.Context, params []any) (jobs []api.Job, _ error) {
		rows, err := p.rowsOf(ctx, ids, params)
		for _, row := range rows {
			jobs = append(jobs, api.Job{ID: row.name})
		}
		return jobs, err
	}
}

func (p *parser) wait() *Statement {
	p.Expect("for", "job")
	chosen := p.jobIDs()
	return p.action("WAIT", resultColumns.describe(), func(ctx context.Context, params []any, emit emitter) error {
		jobs, err := chosen(ctx, params)
		if len(jobs) == 1 {
			jobs[0], err = p.await(ctx, jobs[0].ID)
		} else if err == nil {
			err = p.awaitAll(ctx, jobs, nil)
		}
		if err == nil {
			emitResults(emit, jobs...)
		}
		return err
	})
}

func (p *parser) cancel() *Statement {
	p.Expect("job")
	chosen := p.jobIDs()
	statement := p.action("CANCEL JOB", resultColumns[:2].describe(), func(ctx context.Context, params []any, emit emitter) error {
		jobs, err := p.cancelChosen(ctx, func() ([]api.Job, error) { return chosen(ctx, params) })
		if err != nil {
			return err
		}
		for _, job := range jobs {
			emit(resultColumns[:2].row(result{Job: job})...)
		}
		return nil
	})
	statement.writes = true // a job ends for good, so this undoes nothing however late it is
	return statement
}

func (p *parser) explain() *Statement {
	analyze := p.OneOf("analyze", "analyse") != "" || p.Accept("(", "analyze", ")")
	op := p.OneOf(ops...)
	if op == "" {
		p.Fail(pg.Unsupported, "EXPLAIN takes DEDISPERSE, SEARCH, FILTER, FFT or IFFT")
	}
	build := p.submission(op, p.signalName())
	statement := p.action("EXPLAIN", []pg.Column{{Name: "QUERY PLAN", Type: pg.Text}}, func(ctx context.Context, params []any, emit emitter) error {
		request := build(params)
		explanation, err := p.Jobs.Explain(ctx, p.caller, request.JobRequest)
		if err != nil {
			return err
		}
		lines := explanation.Motions()
		if request.detach = false; analyze {
			if request.IfStale {
				return errs.Invalid.Errorf("EXPLAIN ANALYZE must run its job: leave out if_stale")
			}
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
	if analyze {
		return p.writing(statement)
	}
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
