package sql

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

// subject is the signals or jobs that a statement acts on: one, or the rows of a query.
type subject struct {
	one   term
	query *query.Query
}

// subject takes a query in parentheses, whose first column is the names, or else what one takes.
func (p *parser) subject(one func() term) subject {
	if !p.Sees("(") {
		return subject{one: one()}
	}
	p.Expect("(")
	q := query.CompileWithin(p.parsing, p.Tokens, p.params, p.schema())
	if p.params = q.Params; q.Columns[0].Type != pg.Text {
		p.Fail(pg.Syntax, "the first column of this query must be text: a signal's name, or a job's ID")
	}
	p.Expect(")")
	p.querySize = q.Size()
	return subject{query: q}
}

// reads reports whether a subject is a query that reads a view.
func (s subject) reads(view string) bool {
	return s.query != nil && slices.ContainsFunc(s.query.Tables, func(t *query.Table) bool { return t.Name == view })
}

// named is one row of a subject, as text. A column called version is a part of the name.
type named struct {
	name string
	// others has the other columns that are not NULL.
	others map[string]string
}

// others returns the names of the columns that go into named.others.
func (s subject) others() (names []string) {
	if s.query != nil {
		for _, c := range s.query.Columns[1:] {
			names = append(names, c.Name)
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "version" })
}

// rowsOf reads all of a subject before the statement changes anything. The session keeps the rows' memory until its next statement.
func (s *Session) rowsOf(ctx context.Context, of subject, params []any) (all []named, _ error) {
	if of.query == nil {
		return []named{{name: of.one(params)}}, nil
	}
	ctx, cancel := s.Limit(ctx, &Statement{Tag: "SELECT"})
	defer cancel()
	for row, err := range s.selectRows(ctx, of.query, params) {
		switch {
		case err != nil:
			return nil, err
		case row[0] == nil && of.reads("pulses"):
			return nil, pg.NullNotAllowed.Errorf("the query gave NULL for a name, as a loaded table of pulses does if its input's name and number " +
				"now mean other data: select that recording's present name")
		case row[0] == nil:
			return nil, pg.NullNotAllowed.Errorf("the query gave NULL for a name")
		case len(all) == api.MaxTogether:
			return nil, pg.LimitExceeded.Errorf("a statement acts on at most %d signals or jobs", api.MaxTogether)
		}
		if err := s.keep(s.kept.statements, s.kept.rows+query.SizeOf(row)); err != nil {
			return nil, err
		}
		item := named{row[0].(string), map[string]string{}}
		for i, c := range of.query.Columns[1:] {
			switch value := row[i+1]; {
			case c.Name == "version" && value == nil: // a bare name would mean every version
				return nil, pg.NullNotAllowed.Errorf("the query gave NULL for the version of %s", item.name)
			case c.Name == "version":
				item.name += "@" + c.Type.Format(value)
			case value != nil:
				item.others[c.Name] = textOf(c.Type, value)
			}
		}
		all = append(all, item)
	}
	return all, nil
}

// namesOnly refuses a query with columns that the statement would ignore.
func (p *parser) namesOnly(s subject) subject {
	if others := s.others(); len(others) > 0 {
		p.Fail(pg.Syntax, "the column %s means nothing here: select only the names", others[0])
	}
	return s
}

// rowOptions are those that a column of a query may give for one job.
func (s *submission) rowOptions() options {
	all := s.options()
	all["into"] = &s.Into
	delete(all, "detach")
	return all
}

// jobs makes the statement that submits a job for each row of a query.
func (p *parser) jobs(op string, inputs subject) *Statement {
	for _, name := range inputs.others() {
		if new(submission).rowOptions()[name] == nil {
			p.Fail(pg.Syntax, "the column %s is not one of a job's options: after the names, select only version and options such as dm", name)
		}
	}
	build := p.submission(op, func([]any) string { return "" })
	return p.writing(p.action(strings.ToUpper(op), resultColumns.describe(), func(ctx context.Context, params []any, emit emitter) error {
		rows, err := p.rowsOf(ctx, inputs, params)
		if err != nil {
			return err
		}
		var requests []api.JobRequest
		common := build(params) // whose lists the jobs share
		for _, row := range rows {
			s := common
			s.Input = row.name
			for name, text := range row.others {
				s.ForgetOthers(name)
				replace(s.rowOptions()[name], text)
			}
			if err := inputs.checkCutOut(s.Selection); err != nil {
				return err
			}
			requests = append(requests, s.JobRequest)
		}
		jobs, err := p.runJobs(ctx, requests, common.detach)
		if err == nil {
			emitResults(emit, jobs...)
		}
		return err
	}))
}

// replace is assign, except that a list loses what it had.
func replace(field any, text string) {
	if nth, ok := field.(eachPulsar); ok {
		field = nth(0)
	}
	if dms, ok := field.(listOrRange); ok {
		*dms.list, *dms.span = nil, ""
	} else if pointer := reflect.ValueOf(field); pointer.Kind() == reflect.Pointer { // the others are assigned whole
		pointer.Elem().SetZero()
	}
	assign(field, text)
}

// runJobs is runJob for many.
func (s *Session) runJobs(ctx context.Context, requests []api.JobRequest, detach bool) ([]api.Job, error) {
	told := -1
	begun := false
	submit := func(ctx context.Context, request api.JobRequest) (api.Job, error) {
		if begun { // the statement was not late, and its own jobs must not seem to have overtaken it
			ctx = catalog.AsOf(ctx, 0)
		}
		job, err := s.submit(ctx, request)
		begun = begun || err == nil
		return job, err
	}
	jobs, refused, err := api.Queue{Submit: submit, Get: s.Jobs.Get, Cancel: s.cancelJob, Waiting: func(submitted int) {
		if submitted != told {
			s.client.Notify(pg.Success, fmt.Sprintf("%d of %d jobs submitted: waiting for room in the queue", submitted, len(requests)))
		}
		told = submitted
	}}.SubmitAll(ctx, requests)
	set := api.SetOf(jobs)
	if jobs = set.Jobs; len(set.Current) > 0 {
		s.client.Notify(pg.Success, fmt.Sprintf("%d results are current", len(set.Current)))
	}
	if len(jobs) == 0 {
		return nil, cmp.Or(err, refused.Of(len(requests)))
	}
	label, own := set.Label(), slices.DeleteFunc(slices.Clone(jobs), func(job api.Job) bool { return !job.IsOwn() })
	if len(own) < len(jobs) {
		s.client.Notify(pg.Success, fmt.Sprintf("%d jobs were under way already", len(jobs)-len(own)))
	}
	if len(own) > 0 {
		s.client.Notify(pg.Success, fmt.Sprintf("%d jobs submitted, with the label '%s'", len(own), label))
	}
	if err == nil && detach {
		err = refused.Of(len(requests))
	} else if err == nil {
		err = s.awaitAll(ctx, jobs, refused)
	}
	if cause := cancellation(ctx); cause != nil && (err != nil || detach) {
		var doubt error
		if err != nil && pg.ErrorOf(err).Code == pg.InDoubt { // of a submission
			doubt = err
		}
		lasting, stop := context.WithTimeout(context.WithoutCancel(ctx), tidyLimit)
		defer stop()
		if err = s.cancelAll(lasting, own); err != nil {
			return nil, pg.InDoubt.Errorf("some jobs may be going on, since cancelling them failed (%v): look in the view queue", err)
		}
		return nil, cmp.Or(doubt, cause)
	}
	if !slices.ContainsFunc(jobs, func(job api.Job) bool { return !job.State.Ended() }) {
		return jobs, err
	}
	return jobs, doubted(ctx, err, fmt.Sprintf("the jobs with the label '%s' may go on: look in the view jobs", label))
}

// awaitAll replaces each job with how it ended. It fails if any did, or if others were refused.
func (s *Session) awaitAll(ctx context.Context, jobs []api.Job, refused api.Failures) (err error) {
	failures := slices.Clone(refused)
	for i, job := range jobs {
		switch job, err = s.await(ctx, job.ID); {
		case job.State == api.Failed || job.State == api.Cancelled:
			failures = append(failures, fmt.Errorf("%s: %w", job.Request.Input, err))
		case err != nil:
			return err
		}
		jobs[i] = job
	}
	return failures.Of(len(jobs) + len(refused))
}

// cancelAll replaces each job with how it ended. It starts with the newest, so
// that none starts in the place of one that was stopped.
func (s *Session) cancelAll(ctx context.Context, jobs []api.Job) (err error) {
	slices.SortFunc(jobs, func(a, b api.Job) int { return cmp.Compare(b.ID, a.ID) })
	for i, job := range jobs {
		if jobs[i], err = s.cancelJob(ctx, job.ID); err != nil {
			return err
		}
		s.block.wrote = true
	}
	return nil
}

func (s *Session) cancelJob(ctx context.Context, id string) (api.Job, error) {
	return s.Jobs.Cancel(ctx, s.caller, id)
}

// cancelChosen cancels the jobs that choose gives, and then any of the same submission that came meanwhile.
func (s *Session) cancelChosen(ctx context.Context, choose func() ([]api.Job, error)) (ended []api.Job, _ error) {
	unfinished := api.JobFilter{Active: true}
	before, err := s.Jobs.List(ctx, unfinished)
	if err != nil {
		return nil, doubted(ctx, err, cancelInDoubt)
	}
	jobs, err := choose()
	if err != nil {
		return nil, err
	}
	for len(jobs) > 0 {
		var now []api.Job
		if err = s.cancelAll(ctx, jobs); err == nil {
			now, err = s.Jobs.List(ctx, unfinished)
		}
		ended = append(ended, jobs...)
		if jobs = api.Latecomers(before, ended, now); err == nil && len(jobs) > 0 {
			var again []api.Job
			again, err = choose()
			jobs = slices.DeleteFunc(jobs, func(late api.Job) bool {
				return !slices.ContainsFunc(again, func(job api.Job) bool { return job.ID == late.ID })
			})
		}
		if err != nil {
			return nil, doubted(ctx, err, cancelInDoubt)
		}
	}
	return ended, nil
}

const cancelInDoubt = "the job may or may not be cancelled: look in the view jobs"
