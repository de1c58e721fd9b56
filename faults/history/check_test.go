package history

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

var (
	raw    = client.Ref{Name: "a+raw", Version: 1}
	first  = client.Ref{Name: "b+dm1", Version: 1}
	second = client.Ref{Name: "b+dm2", Version: 1}
	noise  = Noise{Seed: 7, NChan: 1, NPol: 2}
	absent = errs.From(errs.NotFound.Errorf("no such signal"))
)

// story is a sound record, one Op after another. Each Note is a name for tests.
func story() []Op {
	half, whole, result := Seen{raw, true, 8, 2, "half"}, Seen{raw, false, 16, 4, "whole"}, Seen{first, false, 16, 2, "result"}
	near := &client.Report{RelL2: 3e-7, Tolerance: 2e-6}
	ops := []Op{
		{Kind: Begin, Ref: raw, Noise: noise, To: 16},
		{Kind: Batch, Ref: raw, To: 8},
		{Kind: Info, Ref: client.Ref{Name: raw.Name}, Seen: []Seen{half}, Note: "prefix"},
		{Kind: Batch, Ref: raw, To: 8, Earlier: true, Note: "resume"},
		{Kind: Batch, Ref: raw, From: 8, To: 16},
		{Kind: Close, Ref: raw, Seen: []Seen{whole}},
		{Kind: Move, Ref: raw, Seen: []Seen{whole}, Note: "move"},
		{Kind: Read, Ref: raw, From: 3, To: 11, Digest: noise.Digest(3, 11), Note: "read"},
		{Kind: Submit, Ref: raw, Key: "k", Job: "1"},
		{Kind: Submit, Ref: raw, Key: "k", Job: "1", Note: "resubmit"},
		{Kind: List, Ref: client.Ref{Name: "b+"}, Note: "before"},
		{Kind: Job, Key: "k", State: "done", Results: []client.Ref{first, second}, Note: "job"},
		{Kind: Cancel, Key: "k", State: "done", Results: []client.Ref{first, second}, Note: "cancel"},
		{Kind: Info, Ref: first, Seen: []Seen{result}, Note: "after"},
		{Kind: Read, Ref: first, To: 16, Key: "k", Digest: 1, Against: near, Note: "verify"},
		{Kind: Read, Ref: first, To: 16, Key: "k", Digest: 1, Against: near, Note: "reread"},
		{Kind: Drop, Ref: client.Ref{Name: raw.Name}},
		{Kind: Info, Ref: raw, Error: absent, Note: "gone"},
	}
	for i := range ops {
		ops[i].Call, ops[i].Return = time.Duration(2*i), time.Duration(2*i+1)
	}
	return ops
}

func TestASoundRecordPasses(t *testing.T) {
	if found := Violations(story()); len(found) > 0 {
		t.Fatal(found)
	}
}

func TestEachWrongReplyBreaksItsPromise(t *testing.T) {
	for _, c := range []struct {
		name, note string
		want       Promise
		spoil      func(*Op)
	}{
		{"a prefix lacks an acknowledged batch", "prefix", Saved, func(op *Op) { op.Seen[0].Samples = 0 }},
		{"a resumed ingest has forgotten a batch", "resume", Saved, func(op *Op) { op.Earlier = false }},
		{"a move duplicates a row", "move", Steady, func(op *Op) { op.Seen[0].Rows++ }},
		{"a move changes the checksum", "move", Steady, func(op *Op) { op.Seen[0].Checksum = "other" }},
		{"a closed ingest opens again", "move", Latest, func(op *Op) { op.Seen[0].Open = true }},
		{"a read is one sample out", "read", Faithful, func(op *Op) { op.Digest = noise.Digest(4, 12) }},
		{"a read fails its checksum", "read", Clear, func(op *Op) { op.Error = errs.From(errs.Corrupt.Errorf("rot")) }},
		{"another user's signal is rebalanced", "resubmit", Clear, func(op *Op) {
			op.Request = &api.JobRequest{Into: "other.out", Placement: "rebalance"}
		}},
		{"an administrator is refused a rebalance", "resubmit", Clear, func(op *Op) {
			op.Request, op.Error = &api.JobRequest{Into: "other" + AdminSuffix + ".out", Placement: Rebalance}, errs.From(errs.Denied.Errorf("not yours"))
		}},
		{"an owner is refused a rebalance", "resubmit", Clear, func(op *Op) {
			op.Ref.Name, op.Request, op.Error = "ann.raw", &api.JobRequest{Into: "ann.out", Placement: Rebalance}, errs.From(errs.Denied.Errorf("not yours"))
		}},
		{"a key makes a second job", "resubmit", Once, func(op *Op) { op.Job = "2" }},
		{"a job fails", "job", Finishes, func(op *Op) { op.State, op.Results = "failed", nil }},
		{"a cancelled job leaves a result", "job", Latest, func(op *Op) { op.State, op.Results = "cancelled", nil }},
		{"a job is both cancelled and done", "cancel", Once, func(op *Op) { op.State, op.Results = "cancelled", nil }},
		{"one of two results appears alone", "before", Latest, func(op *Op) { op.Seen, op.Return = []Seen{{first, false, 16, 2, "result"}}, 23 }},
		{"a read is stale", "after", Latest, func(op *Op) { op.Seen, op.Error = nil, absent }},
		{"a result is wrong", "verify", Right, func(op *Op) { op.Against = &client.Report{RelL2: 3e-6, Tolerance: 2e-6} }},
		{"a version holds another job's result", "verify", Right, func(op *Op) { op.Key = "other" }},
		{"a result changes", "reread", Steady, func(op *Op) { op.Digest++ }},
		{"a dropped version comes back", "gone", Latest, func(op *Op) { op.Error, op.Seen = nil, []Seen{{raw, false, 16, 4, "whole"}} }},
		{"files are left", "gone", Collected, func(op *Op) { *op = Op{Kind: Missed, Promise: Collected} }},
	} {
		t.Run(c.name, func(t *testing.T) {
			ops := story()
			c.spoil(&ops[slices.IndexFunc(ops, func(op Op) bool { return op.Note == c.note })])
			if found := Violations(ops); !slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == c.want }) {
				t.Fatalf("found %v, want a breach of %q", found, c.want)
			}
		})
	}
}

func TestABatchMayBeAskedForAgainOnlyWhileTwoNodesAreOut(t *testing.T) {
	for name, c := range map[string]struct {
		fault            Op
		onRecord, passes bool
	}{
		"two are out":             {Op{Return: time.Minute, TwoOut: true}, true, true},
		"the batch is forgotten":  {Op{Return: time.Minute, TwoOut: true}, false, false},
		"one is out":              {Op{Return: time.Minute}, true, false},
		"two were out long since": {Op{Call: -time.Hour, Return: -time.Minute, TwoOut: true}, true, false},
		"two are out later":       {Op{Call: time.Second, Return: time.Minute, TwoOut: true}, true, false},
	} {
		ops := story()
		resume := &ops[slices.IndexFunc(ops, func(op Op) bool { return op.Note == "resume" })]
		resume.Earlier, resume.Again, c.fault.Kind = false, c.onRecord, Fault
		if found := Violations(append(ops, c.fault)); (len(found) == 0) != c.passes {
			t.Errorf("%s: found %v", name, found)
		}
	}
}

func TestARecordLoadsAsItWasWritten(t *testing.T) {
	var file bytes.Buffer
	log := NewLog(&file)
	for _, op := range story() {
		log.Add(op, nil)
	}
	log.Add(Op{Kind: Settled}, nil)
	written, writeErr := log.Ops()
	loaded, readErr := Load(&file)
	if err := errors.Join(writeErr, readErr); err != nil || !slices.EqualFunc(written, loaded, func(a, b Op) bool { return a.String() == b.String() }) {
		t.Fatalf("wrote %v, and loaded %v: %v", written, loaded, err)
	}
}

// No order of events explains a result whose job had not yet answered, and the search for one can take minutes.
func TestAnInterruptedRecordIsCalledSoAndNotSearched(t *testing.T) {
	var file bytes.Buffer
	log := NewLog(&file)
	log.Add(Op{Kind: Info, Ref: first, Seen: []Seen{{Ref: first}}}, nil)
	log.Add(Op{Kind: Job, Key: "k", State: "done", Results: []client.Ref{first}}, nil)
	file.Truncate(file.Len() - 10)
	ops, err := Load(&file)
	if found := Violations(ops); err != nil || len(found) != 1 || found[0].Promise != Finishes {
		t.Errorf("found %v, with error %v", found, err)
	}
}
