package service

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/dispatch"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

func TestAReportIsAnsweredWithFreeNodesWhichALaterDriverIsToldOf(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		var a *admitter
		for k := 0; a == nil; k++ {
			time.Sleep(time.Millisecond)
			a = c.nodes[k%3].admitter.Load()
		}
		later := time.Now().Add(time.Hour)
		busy := &admit.Job{ID: "busy", Due: time.Now(), Grant: &admit.Grant{Nodes: []int{1}}, Work: map[int]float64{1: 100}}
		narrow := &admit.Job{ID: "narrow", Due: later, Grant: &admit.Grant{Nodes: []int{0}, Scales: []plan.Scale{{Nodes: 1, Seconds: 3, Work: 3}, {Nodes: 3, Seconds: 1, Work: 3}}}}
		a.mu.Lock()
		for _, job := range []*admit.Job{busy, narrow} {
			a.mu.jobs[job.ID] = &entry{Job: job, offered: later, heard: later}
		}
		a.mu.Unlock()
		var advice dispatch.Advised
		left := workLeft{ID: narrow.ID, Progress: admit.Progress{Nodes: []int{0}, Work: map[int]float64{0: 30}, Widest: 3}}
		if c.must(a.askAdmitter(t.Context(), reportPath, left, &advice)); !slices.Equal(advice.Lent, []int{2}) {
			t.Errorf("the job is lent %v", advice.Lent)
		}
		taken := &record{Epoch: 2, Plan: plan.Choice{Nodes: []int{0}}}
		if taken.ID = narrow.ID; !slices.Equal(a.lentTo(taken), []int{2}) {
			t.Errorf("its next driver is told of %v", a.lentTo(taken))
		}
	})
}
