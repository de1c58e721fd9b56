package service

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
)

func TestAnAdmitterThatReachesNobodyGivesWay(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, smallMemory)
		var first int
		c.await("some node admits jobs", func() (elected bool) {
			first, elected = c.nodes[0].Members.Leader(admission)
			return elected
		})
		c.links[first].Stranded.Store(true)
		for _, node := range c.nodes { // as its calls would soon find
			if id := node.Peers.Self(); id != first {
				c.links[first].Doubt(id)
			}
		}
		other := c.nodes[(first+1)%4]
		job, err := other.Submit(t.Context(), alice, c.request())
		c.must(err)
		c.await("another node admits jobs", func() bool {
			next, elected := other.Members.Leader(admission)
			return elected && next != first
		})
		c.awaitAndVerify(other.Peers.Self(), job)
	})
}

func TestAJobWaitsForNodesThatStartLate(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		long := time.Now().Add(-10 * stallLimit)
		waits := func(started, submitted time.Time, s *stall) bool {
			node := &Service{Config: c.nodes[0].Config, started: started}
			return (&driver{Service: node, record: new(record), submitted: submitted}).mayWait(s, errs.Unavailable)
		}
		c.members.Stop(2)
		time.Sleep(time.Nanosecond) // or the virtual clock might still show the instant at which it went down
		before, stalled := long.Add(-time.Second), stall{since: long}
		switch {
		case waits(long, long.Add(time.Second), &stall{since: long}):
			t.Error("it waits for a node that went down later")
		case !waits(time.Now(), time.Now(), &stall{since: long}):
			t.Error("a new job does not wait for a node that has yet to start")
		case waits(long.Add(-lateStart), before.Add(-lateStart), &stall{since: long}):
			t.Error("it waits for ever")
		case !waits(long, before, &stalled):
			t.Error("a job from before the start does not wait")
		}
		if c.members.Start(2); !waits(long, before, &stalled) {
			t.Error("it fails as the node comes up")
		}
	})
}

func TestAJobThatKeepsStoppingItsDriverFails(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		c.on("/join", func(_ int, w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			// The driver goes no further, and says nothing.
			for _, s := range c.nodes {
				s.mu.Lock()
				for _, d := range s.mu.drivers {
					d.cancel()
				}
				s.mu.Unlock()
			}
			http.Error(w, "stopped", http.StatusServiceUnavailable)
		})
		job := c.submit(c.request())
		c.await("the job ends", func() bool {
			job, _ = c.nodes[0].Get(t.Context(), job.ID)
			return job.State.Ended()
		})
		if job.State != api.Failed || job.Error.Kind != errs.Internal || !strings.Contains(job.Error.Message, "drivers in a row") {
			t.Errorf("the job is %s: %v", job.State, job.Error)
		}
	})
}
