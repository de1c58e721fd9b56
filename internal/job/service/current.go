package service

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A request with IfStale makes a job only if that is needed. The results' own records decide, so a result counts however it came
// to be there, and no longer once it has gone. The reads are in this order:
//
//  1. The key that every such submission for that result's name rewrites. The job is committed only if it is unchanged.
//  2. The jobs under way.
//  3. The stored results. A job ends in the commit that publishes them, so one that step 2 missed has left them here.

// turnKeys is how many keys all names share for step 1. They are never deleted, so one can't return to an earlier state.
const turnKeys = 4096

func turnKey(name string) string {
	return fmt.Sprintf("%s%03x", turnPrefix, crc32.ChecksumIEEE([]byte(name))%turnKeys)
}

// findCurrent sets a draft's standIn, if the job is not needed, and its turn.
func (s *Service) findCurrent(ctx context.Context, d *draft, problem *worker.Problem) (err error) {
	var names []string
	for _, result := range d.Results {
		if names = append(names, result.Signal); slices.Contains(inputNames(d.Request), result.Signal) {
			return errs.Invalid.Errorf("the result would become the latest version of its own input, %s, and so would always be stale: give another name with --into", result.Signal)
		}
	}
	if err := s.Store.CanPublish(ctx, d.Caller, names...); err != nil {
		return err
	}
	turn, err := s.Catalog.Get(ctx, turnKey(names[0]))
	if err != nil {
		return err
	}
	d.turn = turn.Same()
	w := &wanted{record: d.record, problem: problem, byDefinition: map[int][]version.Result{problem.Recipe.Args.Definition: d.results(problem)}}
	if d.standIn, err = s.underWay(ctx, w); d.standIn == nil && err == nil {
		d.standIn, err = s.stored(ctx, w)
	}
	return err
}

// wanted is the results that a request asks for.
type wanted struct {
	*record
	problem      *worker.Problem
	byDefinition map[int][]version.Result
}

// madeBy reports whether a record is that of result i, in the recipe's order. A request that names no definition takes a result of any,
// so that an upgrade leaves nothing stale.
func (w *wanted) madeBy(ctx context.Context, i int, made *api.Provenance) (bool, error) {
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
	return results != nil && results[i].Made.SameInputs(made) && sameArgs(results[i].Made.Args(), made.Args()), nil
}

// sameArgs compares the arguments in two results' records.
func sameArgs(a, b recipe.Args) bool {
	asStored := func(args recipe.Args) []byte {
		args = args.Canonical()
		args.Par, args.Delays = "", nil // a driver measures the delays
		text, _ := json.Marshal(args)   // its numbers are finite
		return text
	}
	return bytes.Equal(asStored(a), asStored(b)) && polyco.SameEphemeris(a.Par, b.Par)
}

// underWay returns the user's unfinished job that will make the wanted results, if there is one.
func (s *Service) underWay(ctx context.Context, w *wanted) (*api.Job, error) {
	holders, err := s.Store.Holders(ctx, w.Refs[0])
	if err != nil {
		return nil, err
	}
	sameName := func(a, b api.JobResult) bool { return a.Signal == b.Signal }
others:
	for _, id := range holders {
		other, err := s.active(ctx, id)
		if errors.Is(err, errs.NotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		if other.User != w.User || !slices.Equal(other.Refs, w.Refs) || other.InputSamples != w.InputSamples || !slices.EqualFunc(other.Results, w.Results, sameName) {
			continue
		}
		problem, err := worker.NewProblem(ctx, other.args(), w.problem.Inputs)
		if err != nil {
			return nil, err
		}
		for i, result := range other.results(problem) {
			if same, err := w.madeBy(ctx, i, &result.Made); err != nil {
				return nil, err
			} else if !same {
				continue others
			}
		}
		other.UnderWay = true
		return &other.Job, nil
	}
	return nil, nil
}

// stored returns a job that stands for the wanted results, if they are all current.
func (s *Service) stored(ctx context.Context, w *wanted) (*api.Job, error) {
	var latest []signal.Ref
	for _, ref := range w.Refs {
		if head, err := s.Store.Head(ctx, ref.Name); err != nil {
			return nil, err
		} else if head.Latest == ref.Version {
			latest = append(latest, ref)
		}
	}
	job := w.Job
	job.State, job.Current, job.Results = api.Done, true, slices.Clone(job.Results)
	for listed, i := range w.listing(w.problem.Recipe) {
		current, err := s.currentVersion(ctx, w, i, latest)
		if current == nil || err != nil {
			return nil, err
		}
		if job.Results[listed].Version = current.Version; listed == 0 {
			job.ID, job.Submitted, job.JobResult = current.Made.Job, current.Created, job.Results[0]
		}
	}
	return &job, nil
}

// currentVersion returns the last version that is result i, unless a later one has replaced it. It need not be its name's latest,
// since that name may also take other inputs' results, or other stretches'. latest has those of its inputs that are their names' latest.
func (s *Service) currentVersion(ctx context.Context, w *wanted, i int, latest []signal.Ref) (current *api.Signal, _ error) {
	result := &w.byDefinition[w.problem.Recipe.Args.Definition][i]
	for v, err := range s.resultsCalled(ctx, w.Caller, result.Name) {
		if err != nil {
			return nil, err
		} else if v.Made.Input.Name != w.Refs[0].Name {
			continue
		}
		usedOtherVersion := func(ref signal.Ref) bool {
			return v.Made.Input != ref && v.Made.Response != ref && (v.Made.Input.Name == ref.Name || v.Made.Response.Name == ref.Name)
		}
		switch same, err := w.madeBy(ctx, i, v.Made); {
		case err != nil:
			return nil, err
		case same && w.describesInputs(&v):
			current = &v
		case slices.ContainsFunc(latest, usedOtherVersion): // as after an amendment, or new taps, that have been dropped since
			current = nil
		case v.Made.Input == w.Refs[0] && polyco.Revises(v.Made.Request.Par, result.Made.Request.Par): // an edit that has been undone since
			current = nil
		}
	}
	return current, nil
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
			// A job of several pulsars settles the last two for them all.
			args.Predictor, args.Definition = was.Predictor, cmp.Or(args.Definition, was.Definition)
			args.Pulsar, args.Length = cmp.Or(args.Pulsar, was.Pulsar), cmp.Or(args.Length, was.Length)
			if problem, err := worker.NewProblem(ctx, args, inputs); err == nil && sameArgs(problem.Recipe.ArgsOf(0), was) {
				predictor = was.Predictor
			}
		}
	}
	return predictor
}
