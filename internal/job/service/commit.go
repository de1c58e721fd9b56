package service

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/table"
)

// commit checks the job's proofs, then publishes its results and ends it in one
// transaction.
func (d *driver) commit(ctx context.Context, program flow.Program, reports [][]*worker.Report) error {
	began, r := time.Now(), d.record
	results := d.results()
	proofs := gather(reports, results)
	if err := program.Check(proofs); err != nil {
		return err
	}

	job := d.books.status()
	if stages := program.Stages(); stages[len(stages)-1].Twins {
		for i := range results {
			paired, copied, err := d.Store.Pair(ctx, r.ID, results[i].Pieces)
			if err != nil {
				return err
			}
			results[i].Pieces, job.WireBytes = paired, job.WireBytes+copied
		}
	}
	job.State, job.Error, job.Results = api.Done, nil, slices.Clone(job.Results)
	stopClock := func() {
		job.Seconds, job.CommitSeconds = time.Since(d.submitted).Seconds(), time.Since(began).Seconds()
	}
	_, err := d.Store.Publish(ctx, r.ID, results, []catalog.Cond{r.unchanged()}, func(versions []int64) []catalog.Op {
		for i, version := range versions {
			job.Results[i].Version = version
		}
		job.JobResult = job.Results[0]
		stopClock()
		return r.ending(job)
	})
	if _, lost := errors.AsType[*table.LostError](err); lost {
		return errs.Corrupt.Errorf("%w", err) // only a new run makes the rows again
	}
	if err != nil {
		return err
	}
	stopClock()
	d.books.open(job)
	d.dismiss()
	slog.Info("job committed", "job", r.ID, "user", r.User, "signal", job.Signal, "version", job.Version, "seconds", job.Seconds)

	// The committed record's time lacks the transaction itself.
	if _, err := d.Catalog.Commit(ctx, nil, catalog.PutJSON(endedPrefix+r.ID, job), putTimeline(r.ID, d.books.timeline())); err != nil {
		slog.Warn("a job's timeline was not kept", "job", r.ID, "cause", err)
	}
	return nil
}

// gather gives each result the pieces that the tasks stored, and returns their proofs.
func gather(reports [][]*worker.Report, results []table.Result) [][]flow.Proof {
	proofs := make([][]flow.Proof, len(reports))
	for stage := range reports {
		for _, report := range reports[stage] {
			proofs[stage] = append(proofs[stage], report.Proof)
			for _, stored := range report.Stored {
				results[stored.Result].Pieces = append(results[stored.Result].Pieces, stored.Piece)
			}
		}
	}
	return proofs
}

// results describes the job's results, still without their pieces.
func (d *driver) results() []table.Result {
	r := d.record
	results := make([]table.Result, len(r.Results))
	for i, result := range r.Results {
		results[i] = table.Result{
			Name: result.Signal, Caller: r.Caller, Meta: d.problem.Recipe.Results[i].Meta, Made: r.provenance(d.problem, i),
			Keep: time.Duration(r.Request.Keep * float64(time.Second)),
		}
	}
	return results
}
