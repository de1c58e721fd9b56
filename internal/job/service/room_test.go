package service

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/dispatch"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

func TestAJobComputesNothingWhileEveryDiskIsFull(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		var tries atomic.Int32 // each has the job's nodes join it
		c.on(worker.JoinPath, func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			if node == 0 {
				tries.Add(1)
			}
			next.ServeHTTP(w, r)
		})
		c.disksFull.Store(true)
		job := c.submit(c.request())
		for _, node := range c.nodes {
			c.await("the disks to count as full", func() bool { return !node.Store.Files.Roster().TakesResults() })
		}
		before := tries.Load()
		time.Sleep(15 * retryPause)
		if more := tries.Load() - before; more > 1 { // one may have been beginning
			t.Errorf("the job was tried %d more times on full disks", more)
		}
		c.disksFull.Store(false)
		c.verify(0, c.wait(0, job.ID))
	})
}

func TestTheAdmitterLearnsWhatAJobHasWritten(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		request, release := c.request(), make(chan struct{})
		request.Method, request.SecondCopy, request.DMs = "subbands", plan.Sent, []float64{1}
		explained, err := c.nodes[0].Explain(t.Context(), alice, request)
		c.must(err)
		c.on(worker.RunPath, func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			if orderIn(r).Task == (flow.Task{Stage: len(explained.Stages) - 1}) {
				select {
				case <-release:
				case <-r.Context().Done():
				}
			}
			next.ServeHTTP(w, r)
		})
		job := c.submit(request)
		c.await("the admitter to reserve only what is left", func() bool {
			return slices.ContainsFunc(c.nodes, func(s *Service) bool {
				a := s.admitter.Load()
				if a == nil {
					return false
				}
				a.mu.Lock()
				defer a.mu.Unlock()
				e := a.mu.jobs[job.ID]
				return e != nil && e.Grant != nil && e.Written > e.Grant.Disk/4 && e.Written < e.Grant.Disk
			})
		})
		close(release)
		c.verify(0, c.wait(0, job.ID))
	})
}

// Such a job finishes a task whenever another frees a few tiles.
func TestAJobThatItsOwnSpillBlocksFailsAndSaysSo(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		d := &driver{Service: c.nodes[0], record: &record{Plan: plan.Choice{Room: 1000}}, history: dispatch.History{Spills: map[int]int64{0: 200, 1: 200}}}
		stalled := stall{since: time.Now().Add(-spillLimit - 2*time.Second)}
		if stalled.noteWork(1, time.Second); !d.mayWait(&stalled, errs.Overloaded) {
			t.Error("a job does not wait for room that others have taken")
		}
		if d.history.Spills[2] = 200; d.mayWait(&stalled, errs.Overloaded) || !strings.Contains(d.blameSpill(errs.Overloaded).Error(), "own spill") {
			t.Errorf("it waits on, or fails with %v", d.blameSpill(errs.Overloaded))
		}
		if stalled.noteWork(2, spillLimit); !d.mayWait(&stalled, errs.Overloaded) {
			t.Error("a job that has since worked for long does not wait")
		}
	})
}
