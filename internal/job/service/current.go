package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A request with IfStale makes a job only if that is needed. The results' own records decide, so a result counts however it came
// to be there, and no longer once it has gone. The reads are in this order:
//
//  1. The key that every such submission for that input and result's name rewrites. The job is committed only if it is unchanged.
//     A request that would replace a result is refused if that key is later than its client's revision, since it may have come late.
//  2. The jobs under way.
//  3. The stored results. A job ends in the commit that publishes them, so one that step 2 missed has left them here.
//
// Invariant: once such a request has succeeded, the newest version in each result's slot (see api.Provenance.SharesSlot) answers it,
// can be read, lasts as long as was asked, and has the label that was asked for. No earlier job with IfStale then takes its place.

// turnKeys is how many keys all names share for step 1. They are never deleted, so one can't return to an earlier state.
const turnKeys = 4096

// maxLabelBytes bounds a result's labels together. One that has no room for another is made again.
const maxLabelBytes = 4 << 10

func turnKey(input, result string) string {
	return fmt.Sprintf("%s%03x", turnPrefix, crc32.ChecksumIEEE([]byte(input+" "+result))%turnKeys)
}

// lostTurn reports whether another submission has rewritten a draft's key since it was read.
func (s *Service) lostTurn(ctx context.Context, d *draft) bool {
	if d.turn.Key == "" {
		return false
	}
	now, err := s.Catalog.Get(ctx, d.turn.Key)
	return err == nil && now.Rev != d.turn.Rev
}

// findCurrent sets a draft's standIn, if the job is not needed, and its turn.
func (s *Service) findCurrent(ctx context.Context, d *draft, problem *worker.Problem) error {
	var names []string
	for _, result := range d.Results {
		if names = append(names, result.Signal); slices.Contains(inputNames(d.Request), result.Signal) {
			return errs.Invalid.Errorf("the result would become the latest version of its own input, %s, and so would always be stale: give another name with --into", result.Signal)
		}
	}
	if err := s.Store.CanPublish(ctx, d.Caller, names...); err != nil {
		return err
	}
	turn, err := s.Catalog.Get(ctx, turnKey(d.Refs[0].Name, names[0]))
	if err != nil {
		return err
	}
	d.turn = turn.Same()
	if d.Preceded, err = s.Store.LastNumbers(ctx, names); err != nil {
		return err
	}
	w, err := s.newWanted(ctx, d.record, problem)
	if err != nil {
		return err
	}
	var displaced bool
	if d.standIn, displaced, err = s.underWay(ctx, w); d.standIn == nil && !displaced && err == nil {
		err = version.UntilSettled(ctx, func() (err error) {
			d.standIn, err = s.stored(ctx, w)
			return err
		})
	}
	switch seen := catalog.Seen(ctx); {
	case err != nil:
	case d.standIn != nil: // so that an earlier request which comes late finds that there has been this one
		_, err = s.Catalog.Commit(ctx, nil, catalog.Put(d.turn.Key, nil))
	//guard:if-stale-not-late turn.Rev > seen
	case seen != 0 && turn.Rev > seen && (displaced || w.hasOccupant):
		err = catalog.ErrOvertaken
	}
	return err
}

// wanted is the results that a request asks for.
type wanted struct {
	*record
	problem *worker.Problem
	// made has them as the request's job would describe them, and byDefinition as each definition would, if it takes the request.
	made         []version.Result
	byDefinition map[int][]version.Result
	// earlier has those of its inputs that are not their names' latest versions.
	earlier []signal.Ref
	// hasOccupant is set once some result's slot has been seen to have a version.
	hasOccupant bool
}

func (s *Service) newWanted(ctx context.Context, r *record, problem *worker.Problem) (*wanted, error) {
	w := &wanted{record: r, problem: problem, made: r.results(problem)}
	w.byDefinition = map[int][]version.Result{problem.Recipe.Args.Definition: w.made}
	for _, ref := range r.Refs {
		head, err := s.Store.Head(ctx, ref.Name)
		if err != nil {
			return nil, err
		} else if head.Latest != ref.Version {
			w.earlier = append(w.earlier, ref)
		}
	}
	return w, nil
}

// label returns the one that the results must have, if any.
func (w *wanted) label() string {
	if w.Request.LabelMadeUp {
		return ""
	}
	return w.Request.Label
}

// sharesSlot reports whether another result of the name would take the place of result i.
// A request for an earlier version of an input leaves the later versions their own results.
func (w *wanted) sharesSlot(i int, other *api.Provenance) bool {
	return w.made[i].Made.SharesSlot(other) && !slices.ContainsFunc(w.earlier, func(ref signal.Ref) bool {
		return isLater(other.Input, ref) || isLater(other.Response, ref)
	})
}

func isLater(a, b signal.Ref) bool { return a.Name == b.Name && a.Version > b.Version }

// madeBy reports whether a record is that of result i, in the recipe's order. A request that names no definition takes
// a result of any, unless a later one has corrected that. So an upgrade makes stale only what may be wrong.
func (w *wanted) madeBy(ctx context.Context, i int, made *api.Provenance) (bool, error) {
	if isOutdated(w.Request, made, w.problem.Inputs[0]) {
		return false, nil
	}
	definition := cmp.Or(w.Request.Definition, made.Args().Definition)
	results, known := w.byDefinition[definition]
	if !known {
		args := w.Request.Args
		args.Definition = definition
		if problem, err := worker.NewProblem(ctx, args, w.problem.Inputs); err == nil {
			results = w.results(problem)
		} else if !errors.Is(err, errs.Invalid) {
			return false, err
		}
		w.byDefinition[definition] = results
	}
	return results != nil && results[i].Made.Repeats(made), nil
}

// isOutdated reports whether a result of an input was made by other rules than a request accepts.
func isOutdated(request api.JobRequest, made *api.Provenance, input *read.Snapshot) bool {
	gapped := input.HasGaps() || input.StoresWeights()
	return made.HasOtherRules(gapped) || request.Definition == 0 && made.Args().Outdated(input.Meta, gapped)
}

// checkRulesKept refuses to make a result again if no definition would give the same.
func (s *Service) checkRulesKept(ctx context.Context, result *api.Signal) error {
	if result.Made == nil || !result.Made.HasOtherRules(true) {
		return nil
	}
	input, err := s.Store.Peek(ctx, result.Made.Input.String())
	if err != nil {
		return fmt.Errorf("%s can't be made again without %s: %w", result.Ref(), result.Made.Input, err)
	} else if result.Made.HasOtherRules(input.HasGaps() || input.StoresWeights()) {
		return errs.Conflict.Errorf("%s can't be made again: release 0.4.0 did not allow for its response's echoes, and so may have dimmed it. Run a new job", result.Ref())
	}
	return nil
}

// stored returns a job that stands for the wanted results, if they are all current. They then last as long as was asked, and have the label.
func (s *Service) stored(ctx context.Context, w *wanted) (*api.Job, error) {
	job, gauge := w.Job, s.Store.NewGauge()
	job.State, job.Current, job.Results = api.Done, true, slices.Clone(job.Results)
	for listed, i := range w.listing(w.problem.Recipe) {
		current, err := s.currentVersion(ctx, w, i)
		if current == nil || err != nil {
			return nil, err
		}
		margin, err := gauge.Margin(ctx, current)
		if errors.Is(err, errs.NotFound) {
			return nil, version.ErrRaced
		} else if margin < 0 || err != nil {
			return nil, err
		}
		if job.Results[listed].Version = current.Version; listed == 0 {
			job.ID, job.Submitted, job.JobResult = current.Made.Job, current.Created, job.Results[0]
		}
	}
	for _, result := range job.Results {
		ref := signal.Ref{Name: result.Signal, Version: result.Version}
		if err := s.Store.Retain(ctx, w.Caller, ref, time.Duration(w.Request.Keep*float64(time.Second)), w.label()); err != nil {
			return nil, err
		}
	}
	return &job, nil
}

// currentVersion returns the newest version in the slot of result i, if it is that result.
func (s *Service) currentVersion(ctx context.Context, w *wanted, i int) (newest *api.Signal, _ error) {
	for v, err := range s.resultsCalled(ctx, w.Caller, w.made[i].Name) {
		if err != nil {
			return nil, err
		} else if w.sharesSlot(i, v.Made) {
			newest, w.hasOccupant = &v, true
		}
	}
	if newest == nil {
		return nil, nil
	}
	if same, err := w.madeBy(ctx, i, newest.Made); err != nil || !same || !w.describesInputs(newest) || !w.canLabel(newest) {
		return nil, err
	}
	return newest, nil
}

// canLabel reports whether a result can count under the request's label. One that has changed hands counts under nobody's.
func (w *wanted) canLabel(v *api.Signal) bool {
	label, user := w.label(), v.LabelUser(cmp.Or(v.Maker, v.Owner))
	if label == "" || user != "" && v.HasLabel(label) {
		return true
	}
	return user == w.User && len(strings.Join(v.AllLabels(), " "))+len(label) < maxLabelBytes
}

// describesInputs is false for a result that was loaded from a cluster where its inputs' names and numbers meant something else.
func (w *wanted) describesInputs(v *api.Signal) bool {
	var response *api.Signal
	if len(w.problem.Inputs) > 1 {
		response = &w.problem.Inputs[1].Signal
	}
	return v.Maker != "" || v.CheckDescription(&w.problem.Inputs[0].Signal, response) == nil
}

// resultsCalled yields the versions of a name that jobs made, from the oldest. Those that the caller may not read are left out, so that no answer depends on them.
func (s *Service) resultsCalled(ctx context.Context, caller api.Caller, name string) iter.Seq2[api.Signal, error] {
	return func(yield func(api.Signal, error) bool) {
		for request := (api.ListRequest{Name: name, Versions: true}); ; {
			page, err := s.Store.List(ctx, request)
			if err != nil {
				yield(api.Signal{}, err)
				return
			}
			for _, v := range page.Signals {
				if err := s.Store.MayRead(ctx, caller, v); v.Made != nil && !errors.Is(err, errs.Denied) && !yield(v, err) {
					return
				}
			}
			if request.After = page.Next; page.Next == "" {
				return
			}
		}
	}
}

// storedPredictor returns the predictor of a stored result that a request for one pulsar asks for again, or "". It only spares a run of tempo2,
// and leaves every decision and every error to the submission.
func (s *Service) storedPredictor(ctx context.Context, caller api.Caller, request api.JobRequest) (predictor string) {
	inputs, err := s.openInputs(ctx, caller, request)
	if err != nil || inputs[0].Open || len(request.Canonical().DMs) != 1 { // a record has only the blocks for its own samples
		return ""
	}
	planned, err := s.awaitPlanning(ctx, request.Args, inputs[0].Meta)
	if err != nil {
		return ""
	}
	defer planned()
	r := &record{Job: api.Job{Request: request, Submitted: s.Clock.Now()}}
	veil, err := s.noteInputs(ctx, r, inputs)
	if err != nil {
		return ""
	}
	into, err := api.ExpandInto(request.Into, &inputs[0].Signal)
	if err != nil {
		return ""
	}
	for _, name := range request.ProfileNames(into, inputs[0].Name, caller.Name, veil) {
		for v, err := range s.resultsCalled(ctx, caller, name) {
			if err != nil {
				return ""
			}
			args, was := request.Args, v.Made.Args()
			if v.Made.Input != r.Refs[0] || v.Made.InputChecksum != inputs[0].Checksum || was.Predictor == "" || !polyco.SameEphemeris(was.Par, args.Par) {
				continue
			}
			if isOutdated(request, v.Made, inputs[0]) {
				continue
			}
			// A job of several pulsars settles the last two for them all.
			args.Predictor, args.Definition = was.Predictor, cmp.Or(args.Definition, was.Definition)
			args.Pulsar, args.Length = cmp.Or(args.Pulsar, was.Pulsar), cmp.Or(args.Length, was.Length)
			if problem, err := worker.NewProblem(ctx, args, inputs); err == nil && api.SameArgs(problem.Recipe.ArgsOf(0), was) {
				predictor = was.Predictor
			}
		}
	}
	return predictor
}
