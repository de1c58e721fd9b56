package service

import (
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// maxDescribed bounds the descriptions of a job's results, which commit together.
// The rest of the transaction is for the job's own record.
const maxDescribed = catalog.MaxBytes * 7 / 8

// checkDescriptions refuses, before any work, a job whose commit would be too large.
func (r *record) checkDescriptions(problem *worker.Problem) error {
	results := r.results(problem)
	if err := results[0].CheckSources(); err != nil {
		return err
	}
	size, err := version.CommitBytes(results)
	if size > maxDescribed {
		return errs.Invalid.Errorf("the records of the job's results would take %d bytes, and may take %d: give at most %d DMs to a job", size, maxDescribed, len(results)*maxDescribed/size)
	}
	return err
}

// results describes the job's results, in the recipe's order and still without their pieces.
func (r *record) results(problem *worker.Problem) []version.Result {
	all := version.Result{Caller: r.Caller, Keep: time.Duration(r.Request.Keep * float64(time.Second))}
	for _, input := range problem.Inputs {
		all.Inherit(input.Signal, input.IDs)
	}
	results := slices.Repeat([]version.Result{all}, len(r.Results))
	for listed, i := range r.listing(problem.Recipe) {
		name := r.Results[listed].Signal
		results[i].Name, results[i].Meta, results[i].Made = name, problem.Recipe.Results[i].Meta, r.provenance(problem, i, name)
	}
	return results
}

// named returns the results with only their names and their caller.
func (r *record) named(problem *worker.Problem) []version.Result {
	results := make([]version.Result, len(r.Results))
	for listed, i := range r.listing(problem.Recipe) {
		results[i] = version.Result{Caller: r.Caller, Name: r.Results[listed].Signal}
	}
	return results
}

// listing returns the place in the recipe of each of the job's Results.
func (r *record) listing(rec *recipe.Recipe) []int {
	order := rec.OrderGiven()
	if !r.InOrderGiven {
		return slices.Sorted(slices.Values(order))
	}
	return order
}

// provenance returns the record that result i keeps. Options that only say
// where to compute, or how long to keep the result, stay in the job's record.
func (r *record) provenance(problem *worker.Problem, i int, name string) api.Provenance {
	made := api.Provenance{
		Job: r.ID, Input: r.Refs[0], InputChecksum: problem.Inputs[0].Checksum, Release: api.Release, Method: r.Method,
		Request: api.JobRequest{
			Args: problem.Recipe.ArgsOf(i), Input: r.Refs[0].String(), Into: name,
			Method: r.Request.Method, Key: r.Request.Key, IfStale: r.Request.IfStale, Label: r.Request.Label, InputSamples: r.InputSamples,
		},
		RecordingStart: problem.Inputs[0].RecordingStart(),
	}
	if made.Request.Form() != packed.Default {
		made.Tolerance = made.Request.Tolerance()
	}
	if made.Request.Period != 0 || made.Request.Output == signal.Pulses {
		start := problem.Inputs[0].Start
		made.InputStart = &start
	}
	var response *api.Signal
	if len(r.Refs) > 1 {
		response = &problem.Inputs[1].Signal
		made.Response, made.ResponseChecksum = r.Refs[1], response.Checksum
		made.Request.SetSecondInput(made.Response)
	}
	made.InputDigest = api.HiddenDigest(made.Request.Args, &problem.Inputs[0].Signal, response)
	return made
}
