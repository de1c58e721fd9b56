package service

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// retryPause spaces the tries at something that was unavailable.
const retryPause = 200 * time.Millisecond

// admitter is the one node that starts jobs and sees that each has a driver. It
// keeps nothing that its successor needs.
type admitter struct {
	*Service
	fence catalog.Cond
	// records caches the decoded queue, and known the jobs that have a supervisor.
	records map[string]*record
	known   map[string]time.Time // when each was started
	ended   []admit.Job
	// promised has the jobs that were told to start, and are not yet in the catalog.
	promised map[string]admit.Job

	// The rest is used by other goroutines.
	offers chan offer
	view   atomic.Pointer[queueView]
	// waiting has a channel for each queued job's ID, closed when it is no longer queued.
	waiting sync.Map
}

func (s *Service) admit(ctx context.Context, fence catalog.Cond) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	queue, err := s.Catalog.Follow(ctx, activePrefix)
	for ; err != nil; queue, err = s.Catalog.Follow(ctx, activePrefix) {
		if !sleep.For(ctx, retryPause) {
			return
		}
	}
	tasks.Go(func() { s.pruneHistory(ctx) })
	tasks.Go(func() { // keeps the picture of capacity current while jobs wait
		for ok := true; ok; ok = sleep.For(ctx, 2*time.Second) {
			if len(queue.Entries()) > 0 {
				s.Picture.Take(ctx, s.up(), nil)
			}
		}
	})
	a := &admitter{
		Service: s, fence: fence, records: map[string]*record{}, known: map[string]time.Time{},
		promised: map[string]admit.Job{}, offers: make(chan offer),
	}
	defer a.retire()
	for ctx.Err() == nil {
		changed := queue.Changed()
		for _, r := range a.due(queue.Entries()) {
			tasks.Go(func() { a.supervise(ctx, r) })
		}
		a.publish()
		select {
		case o := <-a.offers:
			o.started <- a.promise(o.record)
		case <-changed:
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}

// publish shows the queue to those who ask, and wakes those who wait for a job that has left it.
func (a *admitter) publish() {
	a.view.Store(&queueView{slices.Collect(maps.Values(a.records)), len(a.up())})
	a.wake()
	a.admitter.Store(a)
}

func (a *admitter) wake() {
	for id, left := range a.waiting.Range {
		if r := a.records[id.(string)]; r == nil || r.State != api.Queued {
			a.waiting.Delete(id)
			close(left.(chan struct{}))
		}
	}
}

func (a *admitter) retire() {
	a.admitter.Store(nil)
	a.records = nil
	a.wake()
}

// due returns the jobs that need a supervisor: those to start now, and running
// ones left by an earlier admitter.
func (a *admitter) due(entries []catalog.Entry) (due []record) {
	now, previous := a.Clock.Now(), a.records
	a.records = make(map[string]*record, len(entries))
	for _, entry := range entries {
		id := entry.Key[len(activePrefix):]
		r := previous[id]
		if r == nil || r.rev != entry.Rev {
			var err error
			if r, err = decodeRecord(entry); err != nil {
				slog.Error("a job's record is unreadable", "job", id, "cause", err)
				continue
			}
			if r.State == api.Queued {
				a.waiting.LoadOrStore(id, make(chan struct{}))
			}
		}
		a.records[id] = r
		if _, ok := a.known[id]; !ok && r.State == api.Running {
			a.known[id], due = r.Started, append(due, *r)
		}
	}
	for id, started := range a.known {
		if a.records[id] == nil {
			job := previous[id].demand()
			job.Started, job.Ended = started, now
			a.ended = append(a.ended, job)
			delete(a.known, id)
		}
	}
	a.ended = slices.DeleteFunc(a.ended, func(job admit.Job) bool { return now.Sub(job.Ended) > admit.History })
	maps.DeleteFunc(a.promised, func(id string, job admit.Job) bool {
		return a.records[id] != nil || now.Sub(job.Started) > promiseLasts
	})
	if len(a.known) == len(a.records) {
		return due
	}
	for _, id := range a.next(now) {
		a.known[id], due = now, append(due, *a.records[id])
	}
	return due
}

// next returns the IDs of the jobs to start, of those queued and some more.
func (a *admitter) next(now time.Time, more ...admit.Job) []string {
	jobs := slices.AppendSeq(slices.Concat(more, a.ended), maps.Values(a.promised))
	for id, r := range a.records {
		job := r.demand()
		job.Started = a.known[id] // the catalog may not show it yet
		jobs = append(jobs, job)
	}
	return admit.Next(jobs, admit.CapacityOf(a.Picture.Cached(a.up())), now)
}

// supervise starts a job, then keeps a call open to its driver until the job
// ends. The call's failure is how a lost driver is noticed.
func (a *admitter) supervise(ctx context.Context, first record) {
	r, lost, silent := &first, -1, -1
	for {
		err := a.appoint(ctx, r, lost)
		if err == nil {
			order := appointment{r, r.rev, silent}
			lost, silent = -1, -1
			var committed bool
			if err = a.callWhileUp(ctx, r.Driver, drivePath, order, &committed); err != nil {
				if lost = r.Driver; errors.Is(err, rpc.ErrUnreachable) {
					silent = lost
				}
			} else if committed {
				return
			}
		}
		if err != nil && lost < 0 && !errors.Is(err, errs.Conflict) || r.Epoch > 2 {
			sleep.For(ctx, retryPause)
		}
		for r, err = a.active(ctx, first.ID); err != nil; r, err = a.active(ctx, first.ID) {
			if errors.Is(err, errs.NotFound) || !sleep.For(ctx, retryPause) {
				return
			}
		}
	}
}

// appoint starts a queued job, or replaces a lost driver.
func (a *admitter) appoint(ctx context.Context, r *record, lost int) error {
	if r.State == api.Running && r.Driver != lost {
		return nil
	}
	a.nameDriver(r, lost)
	return a.save(ctx, r, a.fence)
}

func (a *admitter) nameDriver(r *record, lost int) {
	if r.State == api.Queued {
		r.State, r.Started = api.Running, a.Clock.Now()
		r.QueuedSeconds = max(0, r.Started.Sub(r.Submitted).Seconds()-r.PlanSeconds)
		if r.QueuedSeconds < freshPlan.Seconds() && r.Plan.Placement != plan.Rebalance {
			r.Run = 1
		}
	} else {
		slog.Warn("replacing a job's driver", "job", r.ID, "driver", lost)
	}
	// The node that took the submission drives, since it has the manifest and the
	// waiting client. But not this one: losing both roles at once would add an
	// election to the takeover.
	barred := slices.Concat([]int{lost, a.Peers.Self()}, a.spared())
	unfit := func(node int) bool { return slices.Contains(barred, node) || !a.reachable(node) }
	if unfit(r.Driver) {
		r.Driver = a.Peers.Self()
		if others := slices.DeleteFunc(a.up(), unfit); len(others) > 0 {
			r.Driver = others[rand.IntN(len(others))]
		}
	}
	r.Epoch++
}
