package service

import (
	"encoding/json"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// maxDescribed bounds the descriptions of a job's results, which commit together.
// The rest of the transaction is for the job's own record, and the results' placement.
const maxDescribed = catalog.MaxBytes * 3 / 4

// checkDescriptions refuses, before any work, a job whose commit would be too large.
func (r *record) checkDescriptions(problem *worker.Problem) error {
	size := 0
	for i, result := range problem.Recipe.Results {
		text, err := json.Marshal(api.Signal{Meta: result.Meta, Made: new(r.provenance(problem, i))})
		if err != nil {
			return err
		}
		if size += len(text); size > maxDescribed {
			return errs.Invalid.Errorf("each result's record holds %d bytes of header and polyco, and one job's may hold %d in all: give at most %d DMs to a job", len(text), maxDescribed, i)
		}
	}
	return nil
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
	if len(r.Refs) > 1 {
		made.Response, made.ResponseChecksum = r.Refs[1], problem.Inputs[1].Checksum
		made.Request.Response = made.Response.String()
	}
	return made
}
