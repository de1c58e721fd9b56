package service

import (
	"context"
	"encoding/json"
	"net/http"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/job/dispatch"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// An appointment can arrive after its job has ended: from a new admitter whose
// view is a moment old, or out of the socket of a node that was paused.
func TestALateDriverLeavesAFinishedJobAlone(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		job, release := c.holdLastStage()
		record, err := c.nodes[0].active(t.Context(), job.ID)
		c.must(err)
		first := c.nodes[job.Driver].driverOf(job.ID)
		release()
		<-first.done
		ended := c.wait(0, job.ID)

		// It has no watcher of its fence, as if it were quicker than that.
		late := &driver{Service: c.nodes[job.Driver], id: job.ID, epoch: record.Epoch, record: record, submitted: first.submitted}
		late.enter(planned)
		late.tracker.open(record.Job)
		late.finish(t.Context())
		if job = c.wait(0, job.ID); !reflect.DeepEqual(job, ended) || late.tracker.status().State.Ended() {
			t.Errorf("the job ended as %+v, and is now %+v", ended, job)
		}
		c.verify(0, job)
	})
}

func TestALedgerThatPanicsEndsOnlyItsRun(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		r := &run{driver: &driver{Service: c.nodes[0]}, ctx: t.Context(), events: make(chan dispatch.Event), core: dispatch.New(dispatch.Config{History: new(dispatch.History)})}
		go r.solve(dispatch.Solve{})
		r.await(nil)
		if err := r.core.Err(); err == nil || !strings.Contains(err.Error(), "panicked") {
			t.Errorf("the run ends with %v", err)
		}
	})
}

func TestADriverThatPanicsFailsOnlyItsJob(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		c.on("/run", func(_ int, w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			_ = json.NewEncoder(w).Encode(worker.Outcome{Report: worker.Report{Stored: []worker.Stored{{Result: 99}}}})
		})
		if job := c.wait(0, c.submit(c.request()).ID); job.State != api.Failed || !strings.Contains(job.Error.Message, "panicked") {
			t.Fatalf("the job is %s: %v", job.State, job.Error)
		}
		c.intercept.Store(nil)
		c.verify(0, c.wait(0, c.submit(c.request()).ID))
	})
}

// A driver's record is a run behind if the outcome of saving a plan was unknown, or
// if its appointment was sent again after its node restarted.
func TestADriverTakesUpAPlanThatItDidNotKnowWasSaved(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		ctx, s, request := t.Context(), c.nodes[0], c.request()
		request.DMs = []float64{1}
		next, err := s.draft(ctx, alice, request, toExplain)
		c.must(err)
		joining, saved := make(chan struct{}), make(chan struct{})
		arrive := sync.OnceFunc(func() { close(joining) })
		c.on(worker.JoinPath, func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			arrive()
			<-saved
			next.ServeHTTP(w, r)
		})
		request.Method = method.Subbands
		job := c.submit(request)
		<-joining
		r, err := s.active(ctx, job.ID)
		c.must(err)
		r.Run++
		problem, err := worker.Attach(ctx, s.Store, r.args(), r.Inputs)
		c.must(err)
		r.setPlan(next.Plan, problem, nil)
		c.must(s.save(ctx, r))
		close(saved)

		job = c.wait(0, job.ID)
		c.verify(0, job)
		if job.Method != method.Transpose || job.TasksDone != next.Tasks {
			t.Errorf("%d tasks of %s were done, where the plan had %d of %s", job.TasksDone, job.Method, next.Tasks, next.Method)
		}
	})
}

// Its client would otherwise hear that the job is running for as long as the node is cut off.
func TestADriverWithoutTheCatalogStopsAnsweringForItsJob(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, smallMemory)
		job, release := c.holdLastStage()
		c.members.Stop(job.Driver)
		release()
		c.awaitAndVerify((job.Driver+1)%4, job)
		ctx, cancel := context.WithTimeout(t.Context(), 3*fenceEvery)
		defer cancel()
		last := job
		for err := error(nil); err == nil && !last.State.Ended(); {
			if last, err = c.nodes[job.Driver].Wait(ctx, job.ID, 100*time.Millisecond); last.State == api.Running && ctx.Err() != nil {
				t.Fatal("the old driver still says that the job is running")
			}
		}
	})
}

// Its tiles would otherwise keep other jobs from the memory until the workers' sweep.
func TestWorkersAreToldOfACancelledJob(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		job, release := c.holdLastStage()
		defer release()
		told := make(chan int, len(c.nodes))
		c.on(worker.ForgetPath, func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			next.ServeHTTP(w, r)
			told <- node
		})
		_, err := c.nodes[0].Cancel(t.Context(), alice, job.ID)
		c.must(err)
		for range c.nodes {
			select {
			case <-told:
			case <-time.After(20 * time.Second):
				t.Fatal("a worker was not told")
			}
		}
	})
}
