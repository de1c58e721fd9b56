package service

import (
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// maxDescribed bounds the descriptions of a job's results, which commit together.
// The rest of the transaction is for the job's own record.
const maxDescribed = catalog.MaxBytes * 7 / 8

// checkDescriptions refuses, before any work, a job whose commit would be too large.
func (r *record) checkDescriptions(problem *worker.Problem) error {
	results := make([]version.Result, len(problem.Recipe.Results))
	for i, result := range problem.Recipe.Results {
		results[i] = version.Result{Name: r.Results[i].Signal, Meta: result.Meta, Made: r.provenance(problem, i)}
	}
	size, err := version.CommitBytes(results)
	if size > maxDescribed {
		return errs.Invalid.Errorf("the records of the job's results would take %d bytes, and may take %d: give at most %d DMs to a job", size, maxDescribed, len(results)*maxDescribed/size)
	}
	return err
}

// provenance returns the record that result i keeps. Options that only say
// where to compute, or how long to keep the result, stay in the job's record.
func (r *record) provenance(problem *worker.Problem, i int) api.Provenance {
	made := api.Provenance{
		Job: r.ID, Input: r.Refs[0], InputChecksum: problem.Inputs[0].Checksum, Release: api.Release, Method: r.Method,
		Request: api.JobRequest{
			Args: problem.Recipe.ArgsOf(i), Input: r.Refs[0].String(), Into: r.Results[i].Signal,
			Method: r.Request.Method, Key: r.Request.Key,
		},
	}
	if made.Request.Period != 0 {
		start := problem.Inputs[0].Start
		made.InputStart = &start
	}
	if len(r.Refs) > 1 {
		made.Response, made.ResponseChecksum = r.Refs[1], problem.Inputs[1].Checksum
		made.Request.Response = made.Response.String()
	}
	return made
}
