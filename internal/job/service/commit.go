package service

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

const (
	// shortTimeline is the most bytes of a timeline that is committed with its job's results. A longer one goes ahead of them.
	shortTimeline = 8 << 10
	// slowCommit is the most that a job's recorded time may lack. The transaction that records it can't include its own length.
	slowCommit = time.Second
)

// commit checks the job's proofs, then publishes its results and ends it in one
// transaction.
func (d *driver) commit(ctx context.Context, gather gatherer) error {
	began, r := monotonic.Now(), d.record
	var timeline []catalog.Op
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() { timeline = d.sendTimeline(ctx, r.unchanged()) })
	results := r.results(d.problem)
	if err := gather(results); err != nil {
		return err
	}

	if r.Request.IfStale {
		if err := d.giveWay(ctx, r, results); err != nil {
			return err
		}
	}

	job := d.tracker.status()
	job.State, job.Error, job.Results = api.Done, nil, slices.Clone(job.Results)
	job.LeftOut, job.Unlisted = results[0].Made.LeftOut, results[0].Made.Unlisted
	order := d.record.listing(d.problem.Recipe)
	for listed := 0; listed < len(results) && job.LeftOut != nil; listed++ {
		own := results[order[listed]].Made.LeftOut
		if job.Results[listed].LeftOutShare = own.Share; job.LeftOut.Warning == "" && own.Warning != "" {
			job.LeftOut = new(*job.LeftOut)
			job.LeftOut.Warning = "in " + job.Results[listed].Signal + ", " + own.Warning
		}
	}
	stopClock := func() {
		job.Seconds, job.CommitSeconds = time.Since(d.submitted).Seconds(), time.Since(began).Seconds()
	}
	ids := make([]string, len(results))
	for i := range results {
		results[i].ID = &ids[i]
	}
	//guard:job-commit-record r.unchanged()
	_, err := d.Store.Publish(ctx, r.writer(), results, []catalog.Cond{r.unchanged()}, func(versions []int64) []catalog.Op {
		job.Signals = slices.Clip(r.Signals)
		for listed, i := range order {
			job.Results[listed].Signal = results[i].Name
			if job.Results[listed].Version = versions[i]; len(r.Signals) > 0 { // or else its inputs' are unknown, and the list must say so
				job.Signals = append(job.Signals, ids[i])
			}
		}
		job.JobResult = job.Results[0]
		sending.Wait()
		stopClock()
		d.offered = job.Seconds
		return append(r.ending(job), timeline...)
	})
	if err != nil {
		return d.noteLost(err)
	}
	stopClock()
	d.conclude(job)
	if job.Seconds-d.offered > slowCommit.Seconds() {
		d.completeRecord(job)
	}
	return nil
}

// noteLost takes the error of a commit. If rows were lost, the next try runs their tasks again.
// If those are still missing then, they were an earlier section's, and only a new run can make them.
func (d *driver) noteLost(err error) error {
	if _, lost := errors.AsType[*replica.LostError](err); lost && !d.history.LearnLosses(err) {
		return errs.Corrupt.Errorf("%w", err)
	}
	return err
}

// conclude does what is left once a job is committed.
func (d *driver) conclude(job api.Job) {
	d.tracker.open(job)
	close(d.published)
	d.dismiss()
	slog.Info("job committed", "job", d.id, "user", d.record.User, "signal", job.Signal, "version", job.Version, "seconds", job.Seconds)
}

// sendTimeline commits a long timeline at once, so that no job ends without one. It returns a short one, to go with the results.
func (d *driver) sendTimeline(ctx context.Context, ours catalog.Cond) (short []catalog.Op) {
	put := catalog.PutPacked(timelinePrefix+d.id, d.tracker.timeline())
	if len(put.Value()) <= shortTimeline {
		return []catalog.Op{put}
	}
	if _, err := d.Catalog.Commit(ctx, []catalog.Cond{ours}, put); err != nil {
		slog.Warn("a job's timeline was not kept", "job", d.id, "cause", err)
	}
	return nil
}

// completeRecord gives a committed job the time that its transaction took.
func (d *driver) completeRecord(job api.Job) {
	if _, err := d.Catalog.Commit(d.life, nil, catalog.PutJSON(endedPrefix+d.id, job)); err != nil {
		slog.Warn("the time of a job's commit was not kept", "job", d.id, "cause", err)
	}
}

// checkCommit concludes a job whose transaction was made although its answer was lost.
func (d *driver) checkCommit(ctx context.Context) {
	var job api.Job
	if !d.in(committing) {
		return
	}
	if entry, err := d.Catalog.Get(ctx, endedPrefix+d.id); err == nil && entry.Decode(&job) == nil && job.State == api.Done && job.Seconds == d.offered {
		d.conclude(job)
		d.completeRecord(job)
	}
}
