package service

import (
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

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
