package service

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/dispatch"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const (
	// longestPause bounds the wait between tries.
	longestPause = 5 * time.Second
	// maxRuns bounds the fresh starts of a job whose checks keep failing.
	maxRuns = 3
	// fenceEvery is how often a driver looks whether the job is still its own.
	fenceEvery = 2 * time.Second
	// linger is how long a driver that has committed stays to answer. A short job
	// can end before its client's question or its admitter's call has come.
	linger = 2 * time.Second
)

// appointment makes a node the driver of a job.
type appointment struct {
	Record *record `json:"record"`
	Rev    int64   `json:"rev"`
	// Silent is the driver before, if the admitter could not reach it; or -1.
	Silent int `json:"silent"`
	// Lent is dispatch.History's.
	Lent []int `json:"lent,omitempty"`
}

// phase is how far a driver has come with the job's present run.
type phase int32

const (
	// unplanned: the job needs a new run, being new or having failed its self-check.
	unplanned phase = iota
	// planned: the run is in the job's record, and no worker has anything of it.
	planned
	// running: workers may hold tasks of the run, for this driver or one before it.
	running
	// committing: every task has finished, and the transaction may have ended the job.
	committing
)

// driver takes one job to its end, under one epoch.
type driver struct {
	*Service
	id        string
	epoch     int
	cancel    context.CancelFunc
	done      chan struct{}
	published chan struct{}   // closed once the job is committed, before its timeline is kept
	resigned  error           // why another node should drive; set before done is closed
	calls     chan func(*run) // from workers
	tracker   tracker
	advice    atomic.Pointer[dispatch.Advised] // the admitter's, until it is taken
	involved  sync.Map                         // see involve
	phase     atomic.Int32                     // set by the driver's goroutine

	// The rest belongs to the driver's goroutine.
	record  *record
	problem *worker.Problem
	// takingOver is set until a driver that is not the job's first has been counted.
	takingOver bool
	history    dispatch.History
	// offered is the job's seconds in its last transaction, by which that is recognised.
	offered float64
	// submitted is the record's time on this process's monotonic clock.
	submitted time.Time
}

// drive answers the admitter when this node is done with the job, and says whether
// it committed. The driver goes on if the admitter hangs up, and its successor's
// call joins it.
func (s *Service) drive(ctx context.Context, a appointment) (committed bool, err error) {
	a.Record.rev = a.Rev
	if a.Silent >= 0 && a.Silent != s.Peers.Self() {
		s.Peers.Doubt(a.Silent) // or the wait for its silence would be paid twice
	}
	d := s.driverFor(a.Record, a.Lent...)
	select {
	case <-d.done:
		return d.committed(), cmp.Or(s.life.Err(), d.resigned)
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func (d *driver) enter(p phase)   { d.phase.Store(int32(p)) }
func (d *driver) in(p phase) bool { return phase(d.phase.Load()) == p }

func (d *driver) committed() bool { return d.tracker.status().State == api.Done }

func (s *Service) driverFor(r *record, lent ...int) *driver {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.mu.drivers[r.ID]
	if old != nil && old.epoch >= r.Epoch {
		return old
	}
	if old != nil {
		old.cancel()
	}
	ctx, cancel := context.WithCancel(r.hurry(s.life))
	d := &driver{
		Service: s, id: r.ID, epoch: r.Epoch, record: r, history: dispatch.History{Serial: int64(r.Epoch) << 40, Lent: lent},
		submitted: s.Clock.Local(r.Submitted), cancel: cancel, done: make(chan struct{}), published: make(chan struct{}),
		calls: make(chan func(*run), 1024),
	}
	switch {
	case r.needsPlan():
		d.enter(unplanned)
	case r.Epoch == 1 && s.Clock.Since(r.Started) <= fenceEvery: // or else this node may have restarted
		d.enter(planned)
	default:
		d.enter(running)
	}
	d.takingOver = r.Epoch > 1 || d.in(running)
	d.history.Littered = d.takingOver || d.submitted.Before(s.started) // a restart can be quicker than fenceEvery
	d.tracker.open(r.Job)
	s.mu.drivers[r.ID] = d
	go d.watchFence(ctx)
	go d.watchCheckpoints(ctx)
	go d.watchStrain(ctx, s.Clock.Local(r.Started), r.Length)
	go func() {
		d.finish(ctx)
		cancel()
		if d.committed() {
			time.AfterFunc(linger, d.leave)
		} else {
			d.leave()
		}
		close(d.done)
	}()
	return d
}

func (d *driver) leave() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.mu.drivers[d.id] == d {
		delete(d.mu.drivers, d.id)
	}
}

func (s *Service) driverOf(id string) *driver {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.drivers[id]
}

// stop tells the driver of a job that has ended what watchFence would soon find, and has its workers free their tiles.
func (s *Service) stop(_ context.Context, id string) (any, error) {
	if d := s.driverOf(id); d != nil {
		d.cancel()
		<-d.done
		d.dismiss()
	}
	return nil, nil
}

// watchFence saves the work of a driver that could no longer commit. It leaves one that
// is committing, which may itself have ended the job, and whose transaction is fenced.
func (d *driver) watchFence(ctx context.Context) {
	for sleep.For(ctx, fenceEvery) {
		if _, err := d.own(ctx); errors.Is(err, errs.Conflict) && !d.in(committing) {
			d.cancel()
		}
	}
}

// own returns the job's record, or errs.Conflict if the job has ended or has
// another driver.
func (d *driver) own(ctx context.Context) (*record, error) {
	r, err := d.active(ctx, d.id)
	if errors.Is(err, errs.NotFound) || err == nil && r.Epoch != d.epoch {
		return nil, errs.Conflict.Errorf("job %s has ended, or has another driver", d.id)
	}
	return r, err
}

// finish tries the job until it commits, fails, or is no longer this node's.
// Every try after the first is a takeover from itself: it reads the record, and
// asks the workers what they hold.
func (d *driver) finish(ctx context.Context) {
	var stalled stall
	for {
		began := monotonic.Now()
		err := d.try(ctx)
		if err == nil || ctx.Err() != nil {
			return
		}
		slog.Warn("a job was held up", "job", d.id, "cause", err)
		d.tracker.heldUp(err)
		if d.blockedBySpill(err) {
			stalled.noteWork(d.tracker.status().TasksDone, time.Since(began))
		} else {
			stalled.note(d.tracker.status().TasksDone)
		}
		if errors.Is(err, errs.Overloaded) && d.Store.Files.EmptyCaches(ctx) {
			// Disks are seen to have room one by one. Each try before two are would leave a lone copy there, and fill it again.
			sleep.For(ctx, 2*d.Store.Pace)
		}
		asked := monotonic.Now()
		r, ok := d.reread(ctx)
		if !ok {
			d.checkCommit(ctx)
			return
		}
		if r.Run != d.record.Run { // it was saved without this driver's knowing
			d.problem = nil
			d.tracker.open(r.Job)
			d.enter(planned)
		} else if r.Section != d.record.Section { // likewise, or its appointment was out of date
			d.tracker.open(r.Job)
			d.enter(running)
		} else if d.in(committing) {
			d.enter(running)
		}
		// A job outlasts any outage of the catalog, so that wait is not counted.
		d.record, stalled.since = r, stalled.since.Add(time.Since(asked))
		switch kind, waited := errs.From(err).Kind, time.Since(stalled.since); {
		case strings.Contains(err.Error(), worker.ErrFill.Error()) && !r.HasFill: // only its text crosses the wire
			d.dismiss()
			r.HasFill, r.Repeats, d.problem = true, r.Repeats+1, nil // the next plan saves them
			d.enter(unplanned)
			stalled = stall{}
		case kind == errs.Corrupt && r.mayRepeatSection():
			d.repeatSection(ctx)
		case kind == errs.Unavailable && waited > resignAfter && d.mayResign():
			d.resign(ctx, err)
			return
		case (kind == errs.Unavailable || kind == errs.Overloaded || kind == errs.Conflict) && d.mayWait(&stalled, err):
			sleep.For(ctx, min(retryPause+waited/10, longestPause))
			d.awaitRoom(ctx, &stalled, err)
		case r.mayStartAfresh() && d.freshStartMayHelp(ctx, err):
			d.dismiss()
			d.enter(unplanned)
			stalled = stall{}
		default:
			if d.abort(ctx, r, d.tracker.status(), api.Failed, d.blameSpill(err)) == nil {
				d.dismiss()
				return
			}
			sleep.For(ctx, retryPause)
		}
	}
}

func (r *record) mayStartAfresh() bool { return r.Run > 0 && r.Run-r.Repeats < maxRuns }

// freshStartMayHelp reports whether a job that would otherwise fail with an error may succeed from its beginning.
func (d *driver) freshStartMayHelp(ctx context.Context, err error) bool {
	kind := errs.From(err).Kind
	_, lost := errors.AsType[*replica.LostError](err)
	return d.crowdedByItself(err) || lost || kind == errs.Corrupt || kind == errs.Unavailable && d.record.Checkpoint != nil && d.Store.ProgressOutOfReach(ctx, d.id, d.record.writer())
}

// crowdedByItself reports whether an error may be for lack of the room that the job's own lost rows take.
func (d *driver) crowdedByItself(err error) bool {
	return d.history.Littered && errors.Is(err, errs.Overloaded) && !d.blockedBySpill(err)
}

// reread waits for the catalog, and returns the record if the job is still ours.
func (d *driver) reread(ctx context.Context) (*record, bool) {
	for {
		r, err := d.own(ctx)
		if err == nil || errors.Is(err, errs.Conflict) || !sleep.For(ctx, retryPause) {
			return r, err == nil
		}
	}
}

// panicked logs the cause that has just been recovered, and returns the job's error.
func (d *driver) panicked(cause any) error {
	slog.Error("a driver panicked", "job", d.id, "cause", cause, "stack", string(debug.Stack()))
	return errs.Internal.Errorf("the job's driver panicked on node %d: %v", d.Peers.Self(), cause)
}

// try turns a panic into the job's failure. Otherwise the job would be handed
// to one node after another, and stop each of them.
func (d *driver) try(ctx context.Context) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = d.panicked(cause)
		}
	}()
	if err := d.countTakeover(ctx); err != nil {
		return err
	}
	if d.problem == nil {
		if d.problem, err = worker.Attach(ctx, d.Store, d.record.args(), d.record.Inputs); err != nil {
			return err
		}
	}
	if err := d.measureDelays(ctx); err != nil {
		return err
	}
	if d.in(unplanned) {
		if err := d.replan(ctx); err != nil {
			return err
		}
		d.tracker.open(d.record.Job)
		d.enter(planned)
	}
	d.problem.Homes = d.problem.HomesOn(d.record.Plan.Homes)
	if err := d.problem.Rejoin(ctx, d.record.Plan.Shape); err != nil {
		return err
	}
	program, err := d.problem.Program(d.record.Plan.Method, d.record.Plan.Shape)
	if err != nil {
		return err
	}
	if flow.CutOf(program) != d.record.Cut {
		return errs.Corrupt.Errorf("node %d cuts the job into other tasks than the node that planned it", d.Peers.Self())
	}
	run := d.runWhole
	if d.record.Plan.Shape.Passes != nil {
		run = d.runSections
	} else {
		ctx = d.Store.PublishingSoon(ctx, d.record.writer(), d.record.named(d.problem))
	}
	made, err := run(ctx, program)
	if err != nil {
		return err
	}
	d.enter(committing)
	return d.commit(ctx, made)
}

// gatherer gives each result its pieces, and checks the proofs of the tasks that made them.
type gatherer func([]version.Result) error

// runWhole runs a job that has no sections.
func (d *driver) runWhole(ctx context.Context, program flow.Program) (gatherer, error) {
	w, err := d.prepare(ctx, program, nil)
	if err != nil {
		return nil, err
	}
	reports, err := d.runTasks(ctx, w)
	return func(results []version.Result) error {
		return d.check(w.Program, reports.Gather(results), results)
	}, err
}

// dismiss lets the workers free the present run's tiles.
func (d *driver) dismiss() {
	run := d.record.run()
	if run.Section > 0 && run.Section == flow.Sections(d.record.Plan.Shape.Passes) {
		run.Section--
	}
	for node := range d.history.Enlisted {
		go func() { _ = d.Peers.Call(d.life, node, worker.ForgetPath, run, nil) }() // or their sweep will
	}
}
