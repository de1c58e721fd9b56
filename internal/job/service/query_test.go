package service

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
)

func TestEveryNodeListsARunningJobWithItsProgress(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		job, release := c.holdLastStage()
		defer release()
		alone, err := c.nodes[0].Wait(t.Context(), job.ID, 0)
		c.must(err)
		for node, s := range c.nodes {
			jobs, err := s.ListWithProgress(t.Context(), api.JobFilter{})
			c.must(err)
			if got := jobs[0]; got.State != api.Running || got.TasksDone < max(alone.TasksDone, 1) || got.Seconds <= 0 {
				t.Errorf("node %d lists it as %s, with %d tasks done in %g s, and %d were done before", node, got.State, got.TasksDone, got.Seconds, alone.TasksDone)
			}
		}
	})
}
