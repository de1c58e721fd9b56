package service

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// longRequest is a job that is cut into sections.
func (c *testCluster) longRequest() api.JobRequest {
	request := c.request()
	request.Method, request.Checkpoint, request.DMs = method.Subbands, 0.004, []float64{1}
	return request
}

// holdLastSection submits a job, and returns its record when its last section has begun.
// That goes no further until release is called, after which repeated says whether a task of an earlier one was run.
func (c *testCluster) holdLastSection(request api.JobRequest) (_ *record, release func(), repeated func() bool) {
	c.t.Helper()
	reached, released, again := make(chan struct{}), make(chan struct{}), make(chan struct{})
	arrive, repeat := sync.OnceFunc(func() { close(reached) }), sync.OnceFunc(func() { close(again) })
	closed := func(c chan struct{}) bool {
		select {
		case <-c:
			return true
		default:
			return false
		}
	}
	c.on(worker.RunPath, func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
		order, late := orderIn(r), closed(released)
		if job, err := c.nodes[node].active(r.Context(), order.Run.Job); err == nil && order.Run.Section >= flow.Sections(job.Plan.Shape.Passes)-1 {
			arrive()
			select {
			case <-released:
			case <-r.Context().Done():
			}
		} else if err == nil && late {
			repeat()
		}
		next.ServeHTTP(w, r)
	})
	job := c.submit(request)
	<-reached
	r, err := c.nodes[0].active(c.t.Context(), job.ID)
	c.must(err)
	if r.Checkpoint == nil || r.TasksSaved == 0 {
		c.t.Fatalf("the job has saved nothing in its passes %v", r.Plan.Shape.Passes)
	}
	return r, func() { close(released) }, func() bool { return closed(again) }
}

// filesOf counts a job's files, once every node has collected what it can.
func (c *testCluster) filesOf(job string) int {
	c.must(version.UntilSettled(c.t.Context(), func() error { return c.nodes[0].Store.Tidy(c.t.Context()) })) // the janitor tidies too
	for _, node := range c.nodes {
		c.must(node.Store.Collect(c.t.Context()))
	}
	return c.countFiles(job)
}

// countFiles leaves out third copies, which pages have and a write makes if it stalls.
func (c *testCluster) countFiles(job string) (n int) {
	copies := map[segment.Name]int{}
	for _, node := range c.nodes {
		for _, seg := range node.Store.Files.Local() {
			for _, e := range seg.Entries(replica.OwnerID(job)) {
				if copies[e.Name]++; copies[e.Name] <= replica.Copies {
					n++
				}
			}
		}
	}
	return n
}

// filesLeftBy waits until the nodes, with no help, have left a job that has ended no more files than expected.
// The count must then stay the same for several of their collectors' rounds, so that a late copy is not missed.
func (c *testCluster) filesLeftBy(job string, expected int) (n int) {
	c.t.Helper()
	c.await("the job's files were collected", func() bool { n = c.countFiles(job); return n <= expected })
	const rounds = 3
	time.Sleep(rounds * c.nodes[0].Store.Pace * time.Duration(c.members.Catalogs[0].Timeouts().Slack))
	if later := c.countFiles(job); later != n {
		c.t.Errorf("the job had %d files left, and %d after %d more rounds of collection", n, later, rounds)
	}
	return n
}

func TestANewDriverGoesOnFromTheLastCheckpoint(t *testing.T) {
	for name, change := range map[string]func(*api.JobRequest){
		"voltages":      func(r *api.JobRequest) { r.SecondCopy = plan.Sent },
		"twins":         func(r *api.JobRequest) { r.SecondCopy = plan.Computed },
		"filterbank":    func(r *api.JobRequest) { r.Output, r.Channels = signal.Filterbank, 16 },
		"profile":       func(r *api.JobRequest) { r.Output, r.Period, r.Bins = signal.Profile, 0.003, 32 },
		"fine channels": func(r *api.JobRequest) { r.Output, r.Period, r.Bins, r.Channels = signal.Profile, 0.003, 32, 16 },
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c := newCluster(t, 4, smallMemory)
				request := c.longRequest()
				change(&request)
				r, release, repeated := c.holdLastSection(request)
				c.kill(r.Driver)
				release()
				survivor := (r.Driver + 1) % 4
				job := c.wait(survivor, r.ID)
				c.verify(survivor, job)
				if repeated() || job.TasksDone != job.Tasks {
					t.Errorf("%d of %d tasks were done; an earlier section was repeated: %v", job.TasksDone, job.Tasks, repeated())
				}
			})
		})
	}
}

func TestAJobThatEndsLeavesNoCheckpoints(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		r, release, _ := c.holdLastSection(c.longRequest())
		if c.filesOf(r.ID) == 0 {
			t.Error("a running job's files were collected")
		}
		first := c.nodes[r.Driver].driverOf(r.ID)
		_, err := c.nodes[0].Cancel(t.Context(), alice, r.ID)
		c.must(err)
		<-first.done
		release()
		if n := c.filesLeftBy(r.ID, 0); n > 0 {
			t.Errorf("a cancelled job left %d files", n)
		}

		c.intercept.Store(nil)
		job := c.wait(0, c.submit(c.longRequest()).ID)
		c.verify(0, job)
		out, err := c.nodes[0].Store.Peek(t.Context(), "out")
		c.must(err)
		want := replica.Copies * int(out.Count+1) // one page lists them
		if n := c.filesLeftBy(job.ID, want); n != want {
			t.Errorf("a finished job left %d files, and its result has %d", n, want)
		}
	})
}

func TestAJobWhoseCheckpointIsLostStartsAfresh(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		r, release, repeated := c.holdLastSection(c.longRequest())
		for _, lost := range r.Checkpoint.Copies {
			c.must(c.nodes[lost.Node].Store.Files.Local()[lost.Segment].Discard(t.Context(), lost.File, 0))
		}
		release()
		job := c.wait(0, r.ID)
		if c.verify(0, job); !repeated() || job.TasksDone != job.Tasks || job.TasksRedone < r.TasksSaved {
			t.Errorf("%d of %d tasks were done, and %d again", job.TasksDone, job.Tasks, job.TasksRedone)
		}
	})
}

func TestAFailedSelfCheckCostsALongJobOnlyItsSection(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		var failed sync.Map // by section
		var again atomic.Bool
		c.on(worker.RunPath, func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			order := orderIn(r)
			if order.Run.Section == 0 {
				again.Store(order.Run.Number > 1)
			} else if _, before := failed.LoadOrStore(order.Run.Section, true); !before {
				_ = json.NewEncoder(w).Encode(worker.Outcome{Error: errs.From(errs.Corrupt.Errorf("a flipped bit"))})
				return
			}
			next.ServeHTTP(w, r)
		})
		job := c.wait(0, c.submit(c.longRequest()).ID)
		c.verify(0, job)
		if _, many := failed.Load(maxRuns); !many || again.Load() || job.TasksDone != job.Tasks {
			t.Errorf("%d of %d tasks were done; enough sections failed: %v; the first was repeated: %v", job.TasksDone, job.Tasks, many, again.Load())
		}
	})
}

func TestALongJobThatKeepsFailingItsSelfCheckEnds(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		c.on(worker.RunPath, func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			if orderIn(r).Run.Section == 0 {
				next.ServeHTTP(w, r)
			} else {
				_ = json.NewEncoder(w).Encode(worker.Outcome{Error: errs.From(errs.Corrupt.Errorf("a flipped bit"))})
			}
		})
		job := c.wait(0, c.submit(c.longRequest()).ID)
		if job.State != api.Failed || job.Error.Kind != errs.Corrupt || c.filesLeftBy(job.ID, 0) > 0 {
			t.Errorf("the job is %s, and left %d files: %v", job.State, c.filesOf(job.ID), job.Error)
		}
	})
}

// orderIn returns the order that a request carries, and leaves it there.
func orderIn(r *http.Request) (order worker.Order) {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	_ = json.Unmarshal(body, &order)
	return order
}

// stagesOnly is a program whose tasks need nothing, and can't be run.
type stagesOnly struct {
	flow.Program
	stages []flow.Stage
}

func (p stagesOnly) Stages() []flow.Stage      { return p.stages }
func (stagesOnly) Needs(flow.Task) []flow.Need { return nil }

func TestTheAdmitterHearsOfLaterSections(t *testing.T) {
	stages := make([]plan.Stage, 3) // the first is a pass by itself, and the last has twins
	for i := range stages {
		stages[i].Tasks, stages[i].Advice.Work = 100, time.Second
	}
	stages[2].Twins = true
	program := stagesOnly{stages: []flow.Stage{{Tasks: 100}, {Tasks: 100}, {Tasks: 50}}}
	shape := flow.Shape{Passes: []flow.Pass{{Stage: 0, Sections: 4}, {Stage: 2, Sections: 2}}}
	for section, want := range map[int]float64{0: 275, 4: 100, 5: 0} {
		w := work{plan: plan.Choice{Nodes: []int{3, 4}}, later: workAfter(stages, flow.NewSection(program, shape, section).Left())}
		if left := w.withLater(admit.Progress{Nodes: w.plan.Nodes, Work: map[int]float64{3: 1}}).Work; left[3] != 1+want/2 || left[4] != want/2 {
			t.Errorf("after section %d, %v s are left of %v", section, left, want)
		}
	}
}

func TestACheckpointIsNeverIgnored(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, smallMemory)
		forced, spectrum, free := c.request(), c.request(), c.request()
		spectrum.Method, spectrum.Args, free.Method = "", recipe.Args{Op: recipe.FFT}, ""
		for _, request := range []api.JobRequest{forced, spectrum} {
			request.Checkpoint = 10
			if _, err := c.nodes[0].Submit(t.Context(), alice, request); !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), "--checkpoint") {
				t.Errorf("%s by transposes, with checkpoints: %v", request.Op, err)
			}
		}
		free.Checkpoint = 10
		d, err := c.nodes[0].draft(t.Context(), alice, free, toExplain)
		c.must(err)
		if slices.ContainsFunc(d.Alternatives.Plans, func(b plan.Alternative) bool { return b.AllToAll }) {
			t.Error("a job that asks for checkpoints may be given a transpose")
		}
	})
}

func TestATransposeOfTooManyTilesIsRefused(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 128<<20)
		c.repeatRaw("long", 1<<15)
		request := c.request()
		request.Input = "long"
		if _, err := c.nodes[0].Explain(t.Context(), alice, request); !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), "list of its tiles") {
			t.Errorf("got %v", err)
		}
	})
}
