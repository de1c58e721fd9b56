package service

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
	"unicode"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const (
	maxKey = 256
	// maxRaces bounds the tries of a change that keeps meeting other changes.
	maxRaces = 5
)

// Explain plans a job without running it.
func (s *Service) Explain(ctx context.Context, caller api.Caller, request api.JobRequest) (api.Explanation, error) {
	d, err := s.draft(ctx, caller, request, toExplain)
	if err != nil {
		return api.Explanation{}, err
	}
	return d.explanation, nil
}

// Submit queues a job. If the caller has used its key before, it returns that job. With IfStale it may return one that is Current or UnderWay.
func (s *Service) Submit(ctx context.Context, caller api.Caller, request api.JobRequest) (job api.Job, err error) {
	if request.IfStale { // a key would forbid a second try, so its repeats are known by catalog.Outcome
		request.Key = ""
	}
	if request.Key, err = s.presentKey(ctx, caller, request); err != nil {
		return api.Job{}, err
	}
	for races, lostTurns := 0, 0; races < maxRaces; {
		var d *draft
		if d, err = s.draft(ctx, caller, request, toQueue); err == nil {
			if d.standIn != nil {
				return *d.standIn, nil
			}
			if err = s.enqueue(ctx, d); err == nil {
				if d.fillCache != nil {
					go d.fillCache()
				}
				return d.Job, nil
			}
		}
		// Nearly every key is new, so it is looked up only after a failure.
		if earlier, err := s.resubmitted(ctx, caller, request, err); !errors.Is(err, errs.NotFound) {
			return earlier, err
		}
		if !errors.Is(err, errs.Conflict) && !errors.Is(err, plan.ErrChanged) { // such as a drop of the input
			break
		}
		if d == nil || !s.lostTurn(ctx, d) {
			races++
			continue
		}
		lostTurns++ // to a rival that has got through, so any number of those do in the end
		sleep.For(ctx, rand.N(time.Millisecond<<min(lostTurns, 8)))
	}
	return api.Job{}, err
}

// draft is a job that has been checked and priced.
type draft struct {
	*record
	explanation api.Explanation
	uses        uses   // of its input, with this job
	fillCache   func() // nil unless it has opened one
	earlyNodes  []int  // see early.go
	keyIsNew    catalog.Cond
	// These are set only with IfStale: see current.go. A draft with a standIn has not been priced, and is not to be queued.
	standIn *api.Job
	turn    catalog.Cond
}

// draft returns a job as it would enter the catalog: running, if the admitter has started it.
func (s *Service) draft(ctx context.Context, caller api.Caller, request api.JobRequest, why purpose) (*draft, error) {
	now := s.Clock.Now()
	d := &draft{record: &record{Caller: caller, Job: api.Job{
		ID: newID(now), User: caller.Name, State: api.Queued, Request: request, Submitted: now, Driver: s.Peers.Self(),
	}}}
	ctx = catalog.Expecting(ctx, s.keysOfDraft(caller.Name, request)...)
	var copying errgroup.Group
	copying.Go(func() error { s.copyPicture(ctx); return nil })
	inputs, err := s.openInputs(ctx, caller, request)
	if err != nil {
		return nil, err
	}
	planned, err := s.awaitPlanning(ctx, request.Args, inputs[0].Meta)
	if err != nil {
		return nil, err
	}
	defer planned()
	problem, err := worker.NewProblem(ctx, request.Args, inputs)
	if err != nil {
		return nil, err
	}
	if problem.Recipe.Args.MovesGaps() {
		if err := inputs[0].CheckGapsPlaced(ctx); err != nil {
			return nil, err
		}
	}
	if request.Placement == plan.Rebalance {
		if err := version.MayRebalance(caller, problem.Inputs[0].Signal, true); err != nil {
			return nil, err
		}
	}
	veil, err := s.noteInputs(ctx, d.record, problem.Inputs)
	if err != nil {
		return nil, err
	}
	if err := d.nameResults(problem, veil); err != nil {
		return nil, err
	}
	if err := d.checkDescriptions(problem); err != nil {
		return nil, err
	}
	if request.IfStale && why == toQueue {
		if err := s.findCurrent(ctx, d, problem); err != nil || d.standIn != nil {
			return d, err
		}
	}
	// The job is priced while these are checked, and offered only if they pass.
	reads, checking := errgroup.WithContext(ctx)
	if request.Key != "" && why == toQueue {
		reads.Go(func() (err error) { d.keyIsNew, err = s.keyNotArchived(ctx, d.User, request.Key); return err })
	}
	var names []string
	for _, result := range d.Results {
		names = append(names, result.Signal)
	}
	reads.Go(func() error { return s.Store.CanPublish(ctx, caller, names...) })
	sizes := map[string]int64{}
	for given, i := range problem.Recipe.OrderGiven() {
		sizes[names[given]] = version.ResultBytes(problem.Recipe.Results[i].Meta, problem.Recipe.Args.Form())
	}
	reads.Go(func() error { return s.Store.CanAfford(ctx, caller.Name, sizes) })
	var counting errgroup.Group
	counting.Go(func() (err error) { d.uses, err = s.usesOf(ctx, d.Refs[0]); return err })
	_ = copying.Wait() // it never fails
	ask := s.planRequest(ctx, d.record, problem)
	var planner *plan.Planner
	if err = counting.Wait(); err == nil {
		d.uses.tell(&ask, now)
		planner, err = d.price(checking, ask, why)
		err = s.Store.MakeRoom(ctx, err)
	}
	if err := cmp.Or(reads.Wait(), err); err != nil {
		return nil, err
	}
	awaited := d.Alternatives.Cache != nil
	if ring := d.uses.count(planner, awaited, now); ring != nil {
		d.fillCache = func() { s.fillCache(problem, ring, awaited) }
	}
	v, err := s.offer(ctx, d.record, why)
	if err != nil {
		return nil, err
	}
	if v.Full != nil {
		return nil, v.Full
	}
	choice, err := d.fit(planner, v.Grant)
	if err != nil {
		s.withdraw(ctx, d.ID)
		return nil, err
	}
	d.setPlan(choice, problem, s.reports)
	d.Size = admit.SizeOf(d.Alternatives)
	d.Length, d.Due, d.PlanSeconds = d.Alternatives.Length(), v.Due, s.Clock.Since(now).Seconds()
	if why == toExplain {
		d.explanation = planner.Explain(choice, v.Prices)
		return d, nil
	}
	if !v.Started.IsZero() {
		d.start(v.Started)
		if d.Driver, d.Grant = v.Driver, v.Grant; choice.Placement != plan.Rebalance {
			d.nextRun()
			d.earlyNodes = s.earlyWorkers(d.record, *problem)
		}
	}
	return d, nil
}

func (s *Service) openInputs(ctx context.Context, caller api.Caller, request api.JobRequest) ([]*read.Snapshot, error) {
	if len(request.Key) > maxKey {
		return nil, errs.Invalid.Errorf("a key may have at most %d bytes", maxKey)
	}
	if len(request.Label) > maxKey || strings.ContainsFunc(request.Label, unicode.IsControl) {
		return nil, errs.Invalid.Errorf("a label is one line of at most %d bytes", maxKey)
	}
	if !(request.Keep >= 0 && request.Keep <= api.MaxKeep.Seconds()) {
		return nil, errs.Invalid.Errorf("--keep must be between 0 (until dropped) and 100 years")
	}
	if !(request.Checkpoint >= 0) || math.IsInf(request.Checkpoint, 0) {
		return nil, errs.Invalid.Errorf("--checkpoint must be a positive number of seconds")
	}
	if request.Response != "" && request.Taps != "" {
		return nil, errs.Invalid.Errorf("there is both a response and taps: give one, and filter the result by the other")
	}
	var inputs []*read.Snapshot
	for _, name := range inputNames(request) {
		input, err := s.Store.Peek(ctx, name)
		if err == nil {
			err = s.Store.MayRead(ctx, caller, input.Signal)
		}
		if err != nil {
			return nil, err
		}
		inputs = append(inputs, input)
	}
	return inputs, takeSoFar(ctx, request, inputs)
}

// takeSoFar ends a job's input where the request says, and refuses any other open ingest.
func takeSoFar(ctx context.Context, request api.JobRequest, inputs []*read.Snapshot) error {
	switch input := inputs[0]; {
	case len(inputs) > 1 && inputs[1].Open:
		return errs.Invalid.Errorf("%s is still being ingested: finish the ingest, or name an earlier version", inputNames(request)[1])
	case request.SoFar || request.InputSamples != 0:
		return input.EndAt(ctx, cmp.Or(request.InputSamples, input.Samples))
	case input.Open:
		return errs.Invalid.Errorf("%s is still being ingested: finish the ingest, name an earlier version, or take what has arrived with --so-far", request.Input)
	}
	return nil
}

// noteInputs enters a job's inputs in its record, and returns the veil for its results' names.
func (s *Service) noteInputs(ctx context.Context, r *record, inputs []*read.Snapshot) (recipe.Veil, error) {
	var embargoes []api.Embargo
	for _, input := range inputs {
		r.Refs = append(r.Refs, signal.Ref{Name: input.Name, Version: input.Version})
		r.Inputs = append(r.Inputs, input.Handle())
		r.Signals, embargoes = append(r.Signals, input.IDs...), append(embargoes, input.Embargoes...)
	}
	r.PrivateTo = access.PrivateTo(embargoes, r.Submitted)
	r.InputSamples = r.Inputs[0].Samples
	if r.PrivateTo == "" {
		return nil, nil
	}
	return user.Veil(ctx, s.Catalog, r.Signals) // names are public
}

func (r *record) nameResults(problem *worker.Problem, veil recipe.Veil) error {
	rec := problem.Recipe
	into, err := api.ExpandInto(r.Request.Into, &problem.Inputs[0].Signal)
	if err != nil {
		return err
	}
	for _, i := range rec.OrderGiven() {
		result := &rec.Results[i]
		name := rec.Name(i, into, r.Refs[0].Name, r.User, veil)
		if err := signal.CheckName(name); err != nil {
			return errs.Invalid.Errorf("the result needs another name, given with --into: %w", err)
		}
		if slices.ContainsFunc(r.Results, func(other api.JobResult) bool { return other.Signal == name }) {
			return errs.Invalid.Errorf("two results would both be called %s: give each DM and each pulsar once", name)
		}
		r.Results = append(r.Results, api.JobResult{Signal: name, Samples: result.Meta.Samples, FirstSample: result.First})
	}
	r.InOrderGiven = true
	r.JobResult, r.TransformLength, r.Definition = r.Results[0], rec.Length, rec.Args.Definition
	return nil
}

// enqueue puts a job in the catalog, with its hold on its inputs.
func (s *Service) enqueue(ctx context.Context, d *draft) error {
	conds := []catalog.Cond{d.unchanged()}
	ops := []catalog.Op{
		catalog.PutJSON(activePrefix+d.ID, d.record).IfRoom(),
		catalog.PutJSON(usesKey(d.Refs[0]), d.uses),
		version.Register(d.ID),
	}
	for _, ref := range d.held() {
		exists, hold := version.Hold(d.ID, ref)
		conds, ops = append(conds, exists...), append(ops, hold, version.Used(ref, d.Submitted))
	}
	if d.Request.Key != "" {
		key := submitKey(d.User, d.Request.Key)
		//guard:submit-key-new catalog.Cond{Key: key}
		conds, ops = append(conds, catalog.Cond{Key: key}, d.keyIsNew), append(ops, catalog.Put(key, []byte(d.ID)))
	}
	if d.Request.IfStale {
		//guard:submit-if-stale-alone d.turn
		conds, ops = append(conds, d.turn), append(ops, catalog.Put(d.turn.Key, nil))
	}
	outcome, err := s.Catalog.LongOutcome(ctx, d.Job)
	if err != nil {
		return err
	}
	ops = append(ops, outcome...)
	s.joinEarly(d.record, d.earlyNodes)
	rev, err := s.Catalog.Commit(ctx, conds, ops...)
	if errors.Is(err, errs.Conflict) || errors.Is(err, errs.Overloaded) { // after any other error it may have been written
		s.withdraw(ctx, d.ID)
	}
	if err == nil && d.State == api.Running && d.Driver == s.Peers.Self() {
		own := *d.record
		own.rev = rev
		s.driverFor(&own) // the admitter's call will join it
	}
	return err
}
