package service

import (
	"cmp"
	"context"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// A job is priced by the node that takes it, and then offered to the admitter, which
// answers with its deadline, its plan and its nodes. Most jobs need not wait, and enter
// the catalog as running. That saves a commit, and the reads of a client that waits.

const (
	// promiseLasts is how long room is kept for a job that has not appeared in the catalog.
	promiseLasts = 2 * time.Second
	// offerTimeout bounds the wait for an answer. The queue is always there instead.
	offerTimeout = 500 * time.Millisecond
)

// offer asks the admitter about a job.
type offer struct {
	ID           string             `json:"id"`
	User         string             `json:"user"`
	Submitted    time.Time          `json:"submitted"`
	Alternatives *plan.Alternatives `json:"alternatives"`
	Driver       int                `json:"driver"` // the node that asks
	Purpose      purpose            `json:"purpose"`
	Bulk         int                `json:"bulk,omitempty"`
}

type purpose int

const (
	toExplain purpose = iota // nothing is entered
	toQueue
	toReplan // the job is running, and gives up its old nodes for the new
)

// verdict answers an offer.
type verdict struct {
	Due time.Time `json:"due"`
	// Grant is the job's own if it has Started, and otherwise what it would get now.
	Grant   *admit.Grant `json:"grant"`
	Started time.Time    `json:"started,omitzero"`
	Driver  int          `json:"driver"`
	Prices  []plan.Price `json:"prices,omitempty"` // to explain
	// Full says why its user may not queue another.
	Full *errs.Error `json:"full,omitempty"`
}

// offer asks the admitter. Between admitters it answers from the catalog, and starts only a short job whose admitter is silent.
func (s *Service) offer(ctx context.Context, r *record, why purpose) (v verdict, err error) {
	o := offer{r.ID, r.User, r.Submitted, r.Alternatives, s.Peers.Self(), why, bulk(r.Job)}
	asking, cancel := context.WithTimeout(rpc.Hurried(ctx, true), offerTimeout)
	defer cancel()
	failure := s.askAdmitter(asking, offerPath, o, &v)
	if failure == nil {
		return v, nil
	}
	var jobs []*admit.Job
	queued := queuedBulk{}
	for other, err := range s.allActive(ctx) {
		if err != nil {
			return v, err
		}
		if other.ID != r.ID { // as it is if the job is being planned again
			jobs = append(jobs, other.demand())
		}
		if other.State == api.Queued {
			queued.add(other.User, bulk(other.Job))
		}
	}
	v = o.consider(o.demand(jobs, new(admit.Lag).Advance(s.Clock.Now(), jobs)), jobs, queued, s.cluster())
	if why == toQueue && v.Full == nil && v.Grant != nil && s.mayStartAlone(o.Alternatives.Length(), failure) {
		v.Started, v.Driver = s.Clock.Now(), o.Driver
	}
	return v, nil
}

// demand returns an offered job, with its deadline.
func (o *offer) demand(others []*admit.Job, lag time.Duration) *admit.Job {
	job := &admit.Job{ID: o.ID, User: o.User, Length: o.Alternatives.Length(), Size: admit.SizeOf(o.Alternatives), Alternatives: o.Alternatives}
	job.Due = admit.Deadline(job, o.Submitted.Add(-lag), others)
	return job
}

// consider says what a job would get now.
func (o *offer) consider(job *admit.Job, others []*admit.Job, queued queuedBulk, c admit.Cluster) verdict {
	v := verdict{Due: job.Due}
	if v.Grant, v.Prices = admit.Place(job, others, c); o.Purpose != toExplain {
		v.Prices = nil
	}
	if err := cmp.Or(admit.CheckQueue(others, o.User), queued.check(o.User, o.Bulk)); err != nil && o.Purpose == toQueue {
		v.Full = errs.From(err)
	}
	return v
}

func (s *Service) serveOffer(_ context.Context, o offer) (verdict, error) {
	a := s.admitter.Load()
	if a == nil {
		return verdict{}, s.notAdmitting()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	e, known := a.mu.jobs[o.ID] // as it is if the offer came twice
	if !known {
		e = &entry{Job: o.demand(a.jobs(), a.lag()), offered: monotonic.Now(), aged: monotonic.Now(), bulk: o.Bulk}
	}
	if o.Purpose == toReplan {
		e.Alternatives = o.Alternatives
	}
	c := a.cluster()
	v := o.consider(e.Job, a.jobs(), a.queuedBulk(), c)
	switch {
	case o.Purpose == toReplan:
		e.Take(v.Grant)
		a.mu.jobs[o.ID], e.heard = e, monotonic.Now()
	case o.Purpose == toQueue && (known || v.Full == nil):
		a.mu.jobs[o.ID], v.Full = e, nil
		if a.start(c); e.Grant != nil {
			v.Grant, v.Started, v.Driver = e.Grant, a.Clock.Now(), a.pickDriver(c, o.Driver, -1)
		}
	}
	return v, nil
}

// withdraw gives back the nodes, and the place in the queue, of an offered job that is not to be written.
func (s *Service) withdraw(ctx context.Context, id string) {
	asking, cancel := context.WithTimeout(rpc.Hurried(context.WithoutCancel(ctx), true), offerTimeout)
	defer cancel()
	_ = s.askAdmitter(asking, withdrawPath, id, nil) // or its promise runs out
}

func (s *Service) serveWithdrawal(_ context.Context, id string) (any, error) {
	a := s.admitter.Load()
	if a == nil {
		return nil, s.notAdmitting()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if e := a.mu.jobs[id]; e != nil && e.record == nil {
		delete(a.mu.jobs, id)
		a.nudge()
	}
	return nil, nil
}

func (s *Service) askAdmitter(ctx context.Context, path string, in, out any) error {
	node, ok := s.Members.Leader(admission)
	if !ok {
		return errs.Unavailable.Errorf("no node is admitting jobs")
	} else if !s.reachable(node) {
		return errs.Unavailable.Errorf("node %d, which admits jobs, %w", node, rpc.ErrUnreachable)
	}
	return s.Peers.Call(ctx, node, path, in, out)
}

func (s *Service) notAdmitting() error {
	return errs.NotFound.Errorf("node %d is not admitting jobs", s.Peers.Self())
}

// awaitStart answers when a job has left the queue, or after the wait. It says
// whether it saw the job leave, and answers at once for one that it doesn't have.
func (s *Service) awaitStart(ctx context.Context, q inquiry) (left bool, err error) {
	a := s.admitter.Load()
	if a == nil {
		return false, s.notAdmitting()
	}
	var leaves chan struct{}
	a.mu.Lock()
	if e := a.mu.jobs[q.ID]; e != nil && e.record != nil && e.record.State == api.Queued {
		leaves = e.leaves
	}
	a.mu.Unlock()
	if leaves == nil {
		return false, nil
	}
	select {
	case <-leaves:
		return true, nil
	case <-time.After(q.Wait):
		return false, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}
