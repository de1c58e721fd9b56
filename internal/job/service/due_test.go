package service

import (
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

func TestTasksAtTheDataPassAnOlderJob(t *testing.T) {
	startedAt := func(at time.Time) *run {
		r := &record{Plan: plan.Choice{Stages: []plan.Stage{{PlanStage: api.PlanStage{Predicted: plan.Cost{Seconds: 0.1}}}, {}}}}
		r.Started, r.Due = at, at.Add(40*time.Second)
		return &run{driver: &driver{record: r}, workers: workers{choice: r.Plan}, stages: []flow.Stage{{AtData: true}, {}}}
	}
	now := time.Now()
	older, newer := startedAt(now), startedAt(now.Add(4*time.Second))
	if !newer.due(0).Before(older.due(1)) || !older.due(1).Before(newer.due(1)) {
		t.Errorf("the newer job is due at %v and %v, and the older at %v", newer.due(0), newer.due(1), older.due(1))
	}
}
