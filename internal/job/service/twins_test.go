package service

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

func TestTwinsCommitOnTwoNodes(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const mostPage = 16 << 10 // bytes: the result's page is smaller, and each of its pieces larger
		// One node may rightly relieve the other, if that is slow for a while, or take the rows of a write that stalls. But not in every job.
		for jobs, stolen, diverted := 0, int64(1), int64(0); stolen+diverted > 0; jobs++ {
			if jobs == 16 {
				t.Fatal("in every job, some twins shared a node, or sent their rows away")
			}
			// Each job has its own cluster, where it must make the only version.
			began := time.Now()
			c := newCluster(t, 2, smallMemory)
			request := c.request()
			request.Method, request.SecondCopy, request.DMs = method.Subbands, plan.Computed, []float64{1}
			var put atomic.Int64
			c.on("", func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
				switch r.URL.Path {
				case "/node/replica/get": // a node whose own disk was slow for a moment would read the input from the other
					httperr.Write(w, errs.NotFound.Errorf("read your own copy"))
					return
				case "/node/replica/put":
					if r.ContentLength > mostPage && time.Since(began) >= 500*time.Millisecond { // no write has stalled sooner
						put.Add(r.ContentLength)
					}
				}
				next.ServeHTTP(w, r)
			})
			job := c.wait(0, c.submit(request).ID)
			c.intercept.Store(nil)
			c.verify(0, job)
			// Both nodes have all the input, so the stage has only the edge series to move, and those of any task
			// that was stolen. With its overlaps, a task takes about 32 bytes of series for each of its samples.
			// The limit suits the fixture's four cores. With one, the cut has an edge series eight times as long.
			stolen, diverted = c.stolenSamples(job), put.Load()
			if last := job.Stages[len(job.Stages)-1]; job.SecondCopy != plan.Computed || last.WireBytes > job.Samples/16+48*stolen+diverted {
				t.Errorf("the second copy was %s, in a stage of %+v, after the theft of %d samples, and %d bytes put on the other node", job.SecondCopy, last, stolen, diverted)
			}
		}
	})
}

// stolenSamples returns the samples of the tasks that one node ran, or tried to, as well as their twins.
// It checks that some twins of each stage were on two nodes.
func (c *testCluster) stolenSamples(job api.Job) (samples int64) {
	var spans []api.Span
	for began := time.Now(); len(spans) == 0 && time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
		spans, _ = c.nodes[0].Timeline(c.t.Context(), job.ID) // which is kept after the commit
	}
	type attempt struct{ stage, task, node int }
	ran := map[attempt]bool{}
	for _, s := range spans {
		ran[attempt{s.Stage, s.Task, s.Node}] = true
	}
	for i, stage := range job.Stages {
		if stage.Name != "split" && stage.Name != "join" {
			continue
		}
		each, stolen := stage.Tasks/2, 0
		for a := range ran {
			if a.stage == i && a.task < each && ran[attempt{i, a.task + each, a.node}] {
				stolen++
			}
		}
		if samples += job.Samples * int64(stolen) / int64(each); stolen >= each {
			c.t.Errorf("every task of stage %s shared a node with its twin", stage.Name)
		}
	}
	return samples
}

func TestTwinsOnOneNodeAreCopied(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		request := c.request()
		request.SecondCopy, request.Width = plan.Computed, 1
		c.verify(0, c.wait(0, c.submit(request).ID))
	})
}

func TestTwinsSurviveTheLossOfANode(t *testing.T) {
	for _, method := range []string{method.Subbands, method.Transpose} {
		t.Run(method, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) { loseATwin(t, method) })
		})
	}
}

func loseATwin(t *testing.T, method string) {
	c := newCluster(t, 4, smallMemory)
	request := c.request()
	request.Method, request.SecondCopy, request.DMs = method, plan.Computed, []float64{1}
	// The node that is given the last task but one dies, with the twins it has done.
	victim := make(chan int, 1)
	var orders, fatal atomic.Int64
	submitted := make(chan struct{})
	c.on("/run", func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
		if <-submitted; orders.Add(1) == fatal.Load() {
			victim <- node
			panic(http.ErrAbortHandler)
		}
		next.ServeHTTP(w, r)
	})
	job := c.submit(request)
	fatal.Store(int64(job.Tasks - 1))
	close(submitted)
	lost := <-victim
	c.kill(lost)
	survivor := (lost + 1) % 4
	c.verify(survivor, c.wait(survivor, job.ID))
}
