package dispatch

import (
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// startedAt returns a run of 5 s, of which 0.1 s is at the data, by a user with so many such jobs.
func startedAt(at time.Time, jobs time.Duration) *Run {
	choice := plan.Choice{Seconds: 5, Stages: []plan.Stage{{PlanStage: api.PlanStage{Predicted: plan.Cost{Seconds: 0.1}}}, {}}}
	config := Config{Size: 5, Due: at.Add(jobs * 40 * time.Second)}
	return &Run{config: config, workers: workers{choice: choice}, stages: []flow.Stage{{AtData: true}, {}}}
}

func TestAFloodsTasksAtTheDataPassOnlyTheFlood(t *testing.T) {
	now := time.Now()
	other, earlier, flood := startedAt(now, 1), startedAt(now, 69), startedAt(now, 70)
	if !other.due(1).Before(flood.due(0)) || !flood.due(0).Before(earlier.due(1)) {
		t.Errorf("they are due at %v, the other user's job at %v and the flood's last at %v", flood.due(0), other.due(1), earlier.due(1))
	}
}

func TestTasksAtTheDataPassAnOlderJob(t *testing.T) {
	now := time.Now()
	older, newer := startedAt(now, 1), startedAt(now.Add(4*time.Second), 1)
	if !newer.due(0).Before(older.due(1)) || !older.due(1).Before(newer.due(1)) {
		t.Errorf("the newer job is due at %v and %v, and the older at %v", newer.due(0), newer.due(1), older.due(1))
	}
}

func TestOnlyABriefStageThatStretchesWaitForPassesAnOlderJob(t *testing.T) {
	now := time.Now()
	older := startedAt(now, 1)
	for _, c := range []struct {
		seconds           float64
		stretches, passes bool
	}{{0.1, true, true}, {2, true, false}, {0.1, false, false}} {
		newer := startedAt(now.Add(time.Second), 1)
		newer.stages, newer.choice.Stages[0].Predicted.Seconds = []flow.Stage{{}, {Along: c.stretches}}, c.seconds
		if newer.due(0).Before(older.due(1)) != c.passes || newer.due(1).Before(older.due(1)) {
			t.Errorf("%+v: the newer job is due at %v and %v, and the older at %v", c, newer.due(0), newer.due(1), older.due(1))
		}
	}
}
