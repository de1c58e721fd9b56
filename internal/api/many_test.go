package api

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestASetWaitsAtAFullQueueUnlessItIsCancelled(t *testing.T) {
	for state, want := range map[JobState]string{Queued: "[a c] 1 <nil>", Done: "[a c] 1 <nil>", Cancelled: "[a] 0 cancelled"} {
		answers := []error{nil, errs.NotFound, errs.Retry(time.Millisecond, "full"), errs.Retry(time.Millisecond, "full"), nil}
		jobs, refused, err := Queue{
			Submit: func(_ context.Context, r JobRequest) (job Job, err error) {
				if r.Label != "k" || r.Key != "k/"+r.Input {
					t.Errorf("got %+v", r)
				}
				err, answers = answers[0], answers[1:]
				return Job{ID: r.Input, State: Queued}, err
			},
			Get: func(context.Context, string) (Job, error) { return Job{State: state}, nil },
		}.SubmitAll(t.Context(), []JobRequest{{Input: "a", Key: "k"}, {Input: "b", Key: "k"}, {Input: "c", Key: "k"}})
		var ids []string
		for _, job := range jobs {
			ids = append(ids, job.ID)
		}
		if errors.Is(err, errs.Cancelled) {
			err = errors.New("cancelled")
		}
		if got := fmt.Sprint(ids, len(refused), err); got != want || len(refused) > 0 && !errors.Is(refused.Of(3), errs.NotFound) {
			t.Errorf("with the oldest job %s: got %s, want %s", state, got, want)
		}
	}
}

func TestAJobSubmittedDuringACancellationIsCancelled(t *testing.T) {
	states := map[string]JobState{}
	get := func(_ context.Context, id string) (Job, error) { return Job{ID: id, State: states[id]}, nil }
	_, _, err := Queue{
		Submit: func(ctx context.Context, r JobRequest) (Job, error) {
			if states[r.Input] = Queued; r.Input == "last" {
				states["first"] = Cancelled // by one whose last look was too early for this job
			}
			return get(ctx, r.Input)
		},
		Get:    get,
		Cancel: func(ctx context.Context, id string) (Job, error) { states[id] = Cancelled; return get(ctx, id) },
	}.SubmitAll(t.Context(), []JobRequest{{Input: "first"}, {Input: "last"}})
	if !errors.Is(err, errs.Cancelled) || states["last"] != Cancelled {
		t.Errorf("the jobs are %v, with the error %v", states, err)
	}
}

func TestLatecomersAreOnlyOfLabelsThatWereWhollyCancelled(t *testing.T) {
	jobs := func(state JobState, ids ...string) (all []Job) { // an ID begins with its user and its label
		for _, id := range ids {
			all = append(all, Job{ID: id, User: id[:1], State: state, Request: JobRequest{Label: strings.Trim(id[1:2], "-")}})
		}
		return all
	}
	before, cancelled := jobs(Queued, "ax1", "ay1", "ay2", "a-1"), jobs(Cancelled, "ax1", "ay1", "a-1")
	if late := Latecomers(before, cancelled, jobs(Queued, "ax2", "bx2", "ay2", "ay3", "a-2", "az1")); len(late) != 1 || late[0].ID != "ax2" {
		t.Errorf("got %+v", late)
	}
}

func TestPositionsAreReadAndCompared(t *testing.T) {
	for pair, want := range map[[2]string]float64{
		{"23:59:00,0", "00:01:00,0"}: 0.5, {"0,-00:30:00", "0,+0.5"}: 1, {"10,89", "190,89"}: 2, {"6:00,0", "270,0"}: 180,
	} {
		p, okP := signal.ParsePosition(pair[0])
		q, okQ := signal.ParsePosition(pair[1])
		if got := p.Separation(q); !okP || !okQ || math.Abs(got-want) > 1e-9 {
			t.Errorf("%v are %g degrees apart, want %g", pair, got, want)
		}
	}
	for _, bad := range []string{"", "12", "25:00:00,0", "1,91", "1:61,0", "NaN,0", "1,--2", "1,2,3"} {
		if _, ok := signal.ParsePosition(bad); ok {
			t.Errorf("%q was taken for a position", bad)
		}
	}
}

func FuzzWhere(f *testing.F) {
	f.Add("J19*", "PID=P4?6", "19:39:38.6,+21:34:59", "0.5", "2024-05-01T18:30")
	f.Add("(\\", "\xff=\xff", "1e400,0", "-1", "mjd:60431.5")
	f.Fuzz(func(t *testing.T, source, header, near, radius, since string) {
		w := Where{Source: source, Header: []string{header}, Near: near, Radius: radius, Since: since}
		if meets, err := WhereIn(w.Query()).Compile(); err != nil && !errors.Is(err, errs.Invalid) {
			t.Fatal(err)
		} else if err == nil && source+header+near != "" && meets(&Signal{}) {
			t.Fatalf("a signal with no header meets %+v", w)
		}
	})
}

func TestAJobKeepsItsKeyWhileItWaitsForRoom(t *testing.T) {
	var keys []string
	_, _, err := Queue{Submit: func(_ context.Context, r JobRequest) (Job, error) {
		if keys = append(keys, r.Key); len(keys) == 1 {
			return Job{}, errs.Retry(time.Millisecond, "full")
		}
		return Job{}, nil
	}}.SubmitAll(t.Context(), []JobRequest{{Input: "a"}})
	if err != nil || keys[0] == "" || keys[0] != keys[1] {
		t.Errorf("the keys were %q: %v", keys, err)
	}
}

func TestASetThatWaitsForRoomIsCancelledThoughAllItsJobsHaveEnded(t *testing.T) {
	for _, refusal := range []error{errs.Retry(time.Millisecond, "full"), errs.NotFound} {
		tries := 0
		jobs, _, err := Queue{
			Submit: func(_ context.Context, r JobRequest) (Job, error) {
				if tries++; tries > 1 && tries < 5 {
					return Job{}, refusal
				}
				return Job{ID: r.Input}, nil
			},
			Get: func(_ context.Context, id string) (Job, error) {
				return Job{ID: id, State: Done, CancelledLate: id == "a" && tries > 3}, nil
			},
		}.SubmitAll(t.Context(), []JobRequest{{Input: "a"}, {Input: "b"}, {Input: "c"}, {Input: "d"}, {Input: "e"}})
		if len(jobs) != 1 || !errors.Is(err, errs.Cancelled) {
			t.Errorf("after %v, it submitted %d jobs and ended with %v", refusal, len(jobs), err)
		}
	}
}

func TestASetThatIsCancelledAsItWaitsForRoomSubmitsNoMore(t *testing.T) {
	tries, cancelled := 0, false
	_, _, err := Queue{
		Submit: func(context.Context, JobRequest) (Job, error) {
			if tries++; tries == 2 {
				return Job{}, errs.Retry(time.Millisecond, "full")
			}
			return Job{}, nil
		},
		Waiting: func(int) { cancelled = true },
		Get:     func(context.Context, string) (Job, error) { return Job{State: Done, CancelledLate: cancelled}, nil },
		Cancel:  func(context.Context, string) (Job, error) { return Job{}, nil },
	}.SubmitAll(t.Context(), []JobRequest{{Input: "a"}, {Input: "b"}})
	if tries != 2 || !errors.Is(err, errs.Cancelled) {
		t.Errorf("it tried %d submissions, and ended with %v", tries, err)
	}
}

func TestEachDistinctRequestOfOneInputHasItsOwnKey(t *testing.T) {
	requests := []JobRequest{{Input: "a", Into: "{}.x"}, {Input: "a", Into: "{}.y"}, {Input: "b", Into: "{}.y"}, {Input: "a", Into: "{}.x"}}
	for i := range requests {
		requests[i].Key = "k"
	}
	if err := together(requests); err != nil {
		t.Fatal(err)
	}
	for i, want := range []string{"k/a", "k/2/a", "k/b", "k/a"} {
		if requests[i].Key != want {
			t.Errorf("request %d has the key %s, want %s", i, requests[i].Key, want)
		}
	}
}

func TestACancelledSetLeavesAloneTheJobsThatItFound(t *testing.T) {
	replies := map[string]Job{
		"current": {ID: "forgotten", State: Done, Current: true, Results: []JobResult{{Signal: "out", Version: 3}}},
		"own":     {ID: "own", Request: JobRequest{Label: "ours"}},
		"found":   {ID: "found", UnderWay: true, Request: JobRequest{Label: "theirs"}},
	}
	submitted := 0
	jobs, _, err := Queue{
		Submit: func(_ context.Context, r JobRequest) (Job, error) { submitted++; return replies[r.Input], nil },
		Get: func(_ context.Context, id string) (Job, error) {
			if id != "own" {
				t.Errorf("the set follows job %s", id)
			}
			return Job{ID: id, State: map[bool]JobState{false: Running, true: Cancelled}[submitted == 4]}, nil
		},
		Cancel: func(_ context.Context, id string) (Job, error) {
			t.Errorf("job %s is cancelled", id)
			return Job{}, nil
		},
	}.SubmitAll(t.Context(), []JobRequest{{Input: "current"}, {Input: "found"}, {Input: "own"}, {Input: "found"}, {Input: "own"}})
	if set := SetOf(jobs); !errors.Is(err, errs.Cancelled) || len(set.Jobs) != 3 || len(set.Current) != 1 || set.Current[0].String() != "out@3" || set.Label() != "ours" {
		t.Errorf("the set is %+v: %v", set, err)
	}
}
