package service

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
)

// retryPause spaces the tries at something that was unavailable.
const retryPause = 200 * time.Millisecond

// admitter is the one node that starts jobs, picks their nodes, and sees that each has a
// driver. It keeps nothing that its successor needs.
type admitter struct {
	*Service
	fence  catalog.Cond
	nudged chan struct{} // has room for one
	aside  int64         // of the budget, for its copy of the queue

	mu struct {
		sync.Mutex
		jobs map[string]*entry
		lag  admit.Lag
		// slowDisks is plan.SlowDisks, as it was when surveyed.
		slowDisks []int
		surveyed  time.Time
		lent      time.Time // when free nodes last were
		writes    []write   // the latest last
	}
}

// entry is an unfinished job.
type entry struct {
	*admit.Job
	// record is nil from its offer until the catalog shows it. It lacks the request and the results, which are only in stored.
	record  *record
	stored  catalog.Entry
	bulk    int
	offered time.Time
	heard   time.Time // when it was last started or reported on
	aged    time.Time // when its Age began
	// unfit is when it was first found not to fit the disks, whatever jobs end. It is zero if it fits.
	unfit time.Time
	// leaves is open while the catalog shows it as queued.
	leaves     chan struct{}
	supervised bool
}

func (s *Service) admit(ctx context.Context, fence catalog.Cond) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { s.Picture.Gather(ctx, s.up) })
	tasks.Go(func() { s.pruneHistory(ctx) })
	a := &admitter{Service: s, fence: fence, nudged: make(chan struct{}, 1)}
	a.mu.jobs = map[string]*entry{}
	defer a.retire()
	for ctx.Err() == nil {
		if a.follow(ctx, func(r record) { tasks.Go(func() { a.supervise(ctx, r) }) }) != nil {
			sleep.For(ctx, retryPause)
		}
	}
}

// follow reads the unfinished jobs, and acts on their changes until an offered job is overdue
// in the catalog. Either that job was never written, or the changes have stopped coming, as
// they can for a minute from an overloaded member. Only reading them again tells which.
func (a *admitter) follow(ctx context.Context, supervise func(record)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	read := monotonic.Now()
	queue, err := a.Catalog.FollowLarge(ctx, activePrefix)
	if err != nil {
		return err
	}
	for ctx.Err() == nil {
		changed := queue.Changed()
		active := queue.Entries()
		due, overdue := a.step(active, read)
		for _, r := range due {
			supervise(r)
		}
		a.failUnfit(ctx)
		a.makeRoomFor(active)
		if a.admitter.Store(a); overdue && time.Since(read) > promiseLasts {
			break
		}
		select {
		case <-a.nudged:
		case <-changed:
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
	return nil
}

func (a *admitter) nudge() {
	select {
	case a.nudged <- struct{}{}:
	default:
	}
}

func (a *admitter) retire() {
	a.admitter.Store(nil)
	a.makeRoomFor(nil)
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, e := range a.mu.jobs {
		e.wake()
	}
}

// wake answers those who wait for the job to leave the queue.
func (e *entry) wake() {
	if e.leaves != nil {
		close(e.leaves)
		e.leaves = nil
	}
}

// step returns the jobs that need a supervisor: those to start now, and running ones that
// were started on offer or by an earlier admitter. It also says whether any offered job is
// overdue. read is when the entries were last known to be current.
func (a *admitter) step(active []catalog.Entry, read time.Time) (due []record, overdue bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	listed, waiting := make(map[string]bool, len(active)), false
	for _, stored := range active {
		id := stored.Key[len(activePrefix):]
		listed[id] = true
		if e := a.mu.jobs[id]; e == nil || e.record == nil || e.record.rev != stored.Rev {
			a.enter(stored)
		} else {
			e.stored = stored // lets go of an earlier reading's copy
		}
	}
	for id, e := range a.mu.jobs {
		overdue = overdue || e.record == nil && time.Since(e.offered) > promiseLasts
		switch {
		case !listed[id] && (e.record != nil || read.Sub(e.offered) > promiseLasts):
			if e.record != nil && e.Grant != nil {
				a.noteWritten(e, e.Grant.Disk-e.Grant.Spill)
			}
			e.wake()
			delete(a.mu.jobs, id)
		case e.Grant == nil:
			waiting = true
		case time.Since(e.heard) > reportLasts:
			e.Work = nil
		}
	}
	if a.lag(); waiting {
		a.start(a.cluster())
	}
	for _, e := range a.mu.jobs {
		if e.record != nil && e.Grant != nil && !e.supervised {
			r, _ := decodeRecord(e.stored) // as enter has
			r.Due, r.Grant = e.Due, e.Grant
			e.supervised, due = true, append(due, *r)
		}
	}
	return due, overdue
}

// enter takes in a record that is new or has changed.
func (a *admitter) enter(stored catalog.Entry) {
	r, err := decodeRecord(stored)
	if err != nil {
		slog.Error("a job's record is unreadable", "key", stored.Key, "cause", err)
		return
	}
	e := a.mu.jobs[r.ID]
	if e == nil || e.Grant == nil && r.State == api.Running {
		if e != nil {
			e.wake()
		}
		e = &entry{Job: r.demand(), heard: monotonic.Now(), aged: a.Clock.Local(cmp.Or(r.Started, r.Submitted))}
		a.mu.jobs[r.ID] = e
	}
	e.stored, e.bulk = stored, bulk(r.Job)
	r.Request, r.Results = api.JobRequest{}, nil
	if e.record = r; r.State != api.Queued {
		e.wake()
	} else if e.leaves == nil {
		e.leaves = make(chan struct{})
	}
}

// jobs lists the unfinished jobs. The lock must be held.
func (a *admitter) jobs() []*admit.Job {
	jobs, now := make([]*admit.Job, 0, len(a.mu.jobs)), monotonic.Now()
	for _, e := range a.mu.jobs {
		e.Age = now.Sub(e.aged).Seconds()
		jobs = append(jobs, e.Job)
	}
	return jobs
}

// lag brings the clock of deadlines up to date, and returns how far behind it is. The lock must be held.
func (a *admitter) lag() time.Duration { return a.mu.lag.Advance(a.Clock.Now(), a.jobs()) }

// queuedBulk sums the jobs that wait. The lock must be held.
func (a *admitter) queuedBulk() queuedBulk {
	queued := queuedBulk{}
	for _, e := range a.mu.jobs {
		if e.Grant == nil {
			queued.add(e.User, e.bulk)
		}
	}
	return queued
}

// start gives grants to the jobs whose turn has come. The lock must be held.
func (a *admitter) start(c admit.Cluster) {
	for _, job := range admit.Start(a.jobs(), c) {
		e := a.mu.jobs[job.ID]
		e.heard, e.aged = monotonic.Now(), monotonic.Now()
		if e.record != nil {
			a.nudge()
		}
	}
}

func (s *Service) cluster() admit.Cluster { return admit.ClusterOf(s.Picture.Cached(s.up())) }

// cluster adds what only the admitter knows. The lock must be held while it is used.
func (a *admitter) cluster() admit.Cluster {
	c := a.Service.cluster()
	c.Usual, c.Surge = a.mu.lag.Crowd()
	c.Unreported = a.writtenWithin(c.ReportAge)
	for _, node := range a.Spared() {
		c.Unfit[node] = true
	}
	return c
}

// supervise starts a job, then keeps a call open to its driver until the job
// ends. The call's failure is how a lost driver is noticed.
func (a *admitter) supervise(ctx context.Context, first record) {
	r, lost, silent := &first, -1, -1
	for {
		if r.State == api.Queued { // as it still is if its start was not saved
			r.Due, r.Grant = first.Due, first.Grant
		}
		err := a.appoint(ctx, r, lost)
		if err == nil {
			order := appointment{r, r.rev, silent, a.lentTo(r)}
			lost, silent = -1, -1
			var committed bool
			if err = a.callWhileUp(r.hurry(ctx), r.Driver, drivePath, order, &committed); err != nil {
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

// lentTo lists the nodes that a job has besides its plan's, for a driver that takes it over.
func (a *admitter) lentTo(r *record) []int {
	a.mu.Lock()
	defer a.mu.Unlock()
	e := a.mu.jobs[r.ID]
	if e == nil || e.Grant == nil || r.Epoch <= 1 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(e.Grant.Nodes), func(node int) bool { return slices.Contains(r.Plan.Nodes, node) })
}

// appoint starts a queued job, or replaces a lost driver.
func (a *admitter) appoint(ctx context.Context, r *record, lost int) error {
	if r.State == api.Running && r.Driver != lost {
		return nil
	}
	if r.State == api.Queued {
		r.start(a.Clock.Now())
	} else {
		slog.Warn("replacing a job's driver", "job", r.ID, "driver", lost)
		r.Epoch++
	}
	a.mu.Lock()
	r.Driver = a.pickDriver(a.cluster(), r.Driver, lost)
	a.mu.Unlock()
	return a.save(ctx, r, a.fence)
}

// pickDriver prefers the node that took the submission, since it has the manifest and the
// waiting client. But not this one: losing both roles at once would add an election to the takeover.
// Nor a hogged one, on which every call of the job would wait. The lock must be held.
func (a *admitter) pickDriver(c admit.Cluster, asker, lost int) int {
	unfit := func(node int) bool {
		return node == lost || node == a.Peers.Self() || c.Unfit[node] || !a.Store.Files.Prompt(node)
	}
	if !unfit(asker) {
		return asker
	}
	if others := slices.DeleteFunc(a.up(), unfit); len(others) > 0 {
		return others[rand.IntN(len(others))]
	}
	return a.Peers.Self()
}
