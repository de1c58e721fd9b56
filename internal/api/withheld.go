package api

import (
	"cmp"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A recording's header says what was observed, and is public. What jobs are asked to do with its samples, and what they
// report, says what was found there: a cut-out's start and DM are those of a burst. So those are as private as the samples.

// ForOutsiders returns what those who may not read a version see of it. A result or an extract then has its recording's start, unless that is private too.
func (s Signal) ForOutsiders() Signal {
	if !s.HasPrivateDescription() {
		return s
	}
	start := s.RecordingStart()
	if s.HasPrivateStart() {
		start = nil
	}
	// The rest would show the job's options: the header has its RM, the rate its period, and the time folded its sweep.
	s.Withheld, s.Meta = true, signal.Meta{
		Kind: s.Kind, Coding: s.Coding, Samples: s.Samples, NChan: s.NChan, NPol: s.NPol, Bins: s.Bins,
		FreqMHz: s.FreqMHz, BWMHz: s.BWMHz, Start: *cmp.Or(start, &signal.Time{}),
	}
	if s.Extracted != nil {
		s.Extracted = &Extraction{Input: s.Extracted.Input, RecordingStart: s.Start}
	}
	s.Members = slices.Clone(s.Members)
	for i := range s.Members {
		s.Members[i].First = 0 // which would place an extract against another member
	}
	made := s.Made
	if made == nil {
		return s
	}
	s.Made = &Provenance{
		Job: made.Job, Request: made.Request.forOutsiders(), Release: made.Release, Method: made.Method, Tolerance: made.Tolerance,
		Input: made.Input, InputChecksum: made.InputChecksum, RecordingStart: start, Response: made.Response, ResponseChecksum: made.ResponseChecksum,
	}
	return s
}

// ForOutsiders also leaves out where a result's gaps are, which would place it in its recording.
func (s SignalInfo) ForOutsiders() SignalInfo {
	if s.Signal = s.Signal.ForOutsiders(); s.Withheld {
		s.Gaps, s.GapCount, s.GapSamples, s.HasGaps, s.Weighted = nil, 0, 0, false, false
	}
	return s
}

// ForOutsiders returns what those outside a job's project see of it. The bytes that a search sends would count its pulses.
func (j Job) ForOutsiders() Job {
	j.Withheld, j.Request, j.LeftOut, j.Unlisted = true, j.Request.forOutsiders(), nil, nil
	j.JobResult, j.TransformLength, j.WireBytes = j.forOutsiders(), 0, 0
	j.Results, j.Stages = slices.Clone(j.Results), slices.Clone(j.Stages)
	for i, result := range j.Results {
		j.Results[i] = result.forOutsiders()
	}
	for i := range j.Stages {
		j.Stages[i].WireBytes = 0
	}
	if j.Error != nil {
		j.Error = errs.From(j.Error.Kind.Errorf("only %s, the project's members and administrators can see why", j.User))
	}
	return j
}

func (r JobResult) forOutsiders() JobResult { return JobResult{Signal: r.Signal, Version: r.Version} }

func (r JobRequest) forOutsiders() JobRequest {
	r.Args = recipe.Args{Op: r.Op, Taps: r.Taps, Output: r.Output, Bits: r.Bits, Definition: r.Definition}
	return r
}
