package service

import (
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

const searchMemory = 64 << 20

// searchRequest has so low a threshold that noise overfills its table.
func (c *testCluster) searchRequest() api.JobRequest {
	return api.JobRequest{
		Args:  recipe.Args{Op: recipe.Search, DMRange: "0:10:0.02", Channels: 16, Average: 1, Searching: recipe.Searching{MaxWidth: 3e-5, Sigma: 4, Most: 20}},
		Input: "raw", Into: "out", Width: len(c.nodes),
	}
}

func (c *testCluster) verifySearch(via int, id string) {
	c.t.Helper()
	job := c.wait(via, id)
	c.verify(via, job)
	if job.Unlisted == nil || !job.Unlisted.Full || job.Warning() == "" {
		c.t.Errorf("the job does not say that its table is full: %+v", job.Unlisted)
	}
}

func TestASearchGoesOnFromItsSavedPulses(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, searchMemory)
		request := c.searchRequest()
		request.Checkpoint, request.Channels, request.Average, request.DMRange, request.CoherentStep, request.Most = 0.004, 8, 16, "0:100:0.2", 100, 5
		r, release, repeated := c.holdLastSection(request)
		c.kill(r.Driver)
		release()
		c.verifySearch((r.Driver+1)%4, r.ID)
		if repeated() {
			t.Error("an earlier section was repeated")
		}
	})
}

// By then the power and the levels behind those pulses have been freed.
func TestASearchFindsAgainThePulsesThatALostNodeHeld(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, searchMemory)
		const searchStage = 7
		searchers, sifting, killed := make(chan int, 1), make(chan struct{}), make(chan struct{})
		arrive := sync.OnceFunc(func() { close(sifting) })
		c.on(worker.RunPath, func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			switch orderIn(r).Task.Stage {
			case searchStage:
				select {
				case searchers <- node:
				default:
				}
			case searchStage + 1:
				arrive()
				select {
				case <-killed:
				case <-r.Context().Done():
				}
			}
			next.ServeHTTP(w, r)
		})
		job := c.submit(c.searchRequest())
		if slices.IndexFunc(job.Stages, func(s api.JobStage) bool { return s.Name == "search" }) != searchStage {
			t.Fatalf("the stages are %+v", job.Stages)
		}
		<-sifting
		victim := <-searchers
		c.kill(victim)
		close(killed)
		c.verifySearch((victim+1)%4, job.ID)
	})
}

// Every pulse here depends on all of the recording.
func TestALateLossRepeatsNoneOfASearchWhosePulsesAreFound(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const nodes = 4
		c := newCluster(t, nodes, searchMemory)
		var siftStage int
		submitted, sifting, killed := make(chan struct{}), make(chan struct{}), make(chan struct{})
		arrive := sync.OnceFunc(func() { close(sifting) })
		c.on(worker.RunPath, func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			if <-submitted; orderIn(r).Task.Stage == siftStage {
				arrive()
				select {
				case <-killed:
				case <-r.Context().Done():
				}
			}
			next.ServeHTTP(w, r)
		})
		request := c.searchRequest()
		request.MaxWidth, request.Average, request.DMRange, request.CoherentStep = 2e-3, 16, "0:2:1", 100
		job := c.submit(request)
		siftStage = len(job.Stages) - 1
		close(submitted)
		<-sifting
		driver := c.driving(job.ID)
		victim := (driver.Peers.Self() + 1) % nodes
		c.await("the copies are made", func() bool {
			made := make(chan bool)
			driver.calls <- func(r *run) {
				for i := range r.work.Program.Stages()[siftStage-1].Tasks {
					if holder := r.core.Holder(flow.Task{Stage: siftStage - 1, Index: i}); holder != driver.Peers.Self() {
						victim = holder
					}
				}
				made <- !r.core.BackingUp()
			}
			return <-made
		})
		before := driver.tracker.status().TasksRedone
		c.kill(victim)
		close(killed)
		job = c.wait((victim+1)%nodes, job.ID)
		if c.verify((victim+1)%nodes, job); job.TasksRedone > before {
			t.Errorf("%d of %d tasks were done again", job.TasksRedone-before, job.Tasks)
		}
	})
}
