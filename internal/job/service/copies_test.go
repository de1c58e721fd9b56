package service

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/safety"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

type failingDisk struct {
	segment.Disk
	failed *atomic.Bool
}

func (d failingDisk) Space() (free, total int64, err error) {
	if d.failed.Load() {
		return 0, 0, syscall.EIO
	}
	return d.Disk.Space()
}

// nearlyDone is a job of which one task is held back, until release is called. All the others have finished.
type nearlyDone struct {
	api.Job
	driver  *driver
	release func()
	// recopies has the orders to copy its rows.
	recopies sync.Map
}

func (c *testCluster) nearlyDone() *nearlyDone {
	request, submitted, released := c.request(), make(chan struct{}), make(chan struct{})
	request.SecondCopy = plan.Sent
	j := &nearlyDone{release: func() { close(released) }}
	c.on("", func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
		switch r.URL.Path {
		case worker.RunPath:
			if <-submitted; orderIn(r).Task == (flow.Task{Stage: len(j.Stages) - 1}) {
				select {
				case <-released:
				case <-r.Context().Done():
					return
				}
			}
		case "/node/replica/recopy":
			body, _ := io.ReadAll(r.Body)
			var order replica.Recopy
			if r.Body = io.NopCloser(bytes.NewReader(body)); json.Unmarshal(body, &order) == nil {
				j.recopies.Store(&order, nil)
			}
		}
		next.ServeHTTP(w, r)
	})
	j.Job = c.submit(request)
	close(submitted)
	j.driver = c.driving(j.ID)
	c.await("one task is left", func() bool { return j.driver.tracker.status().TasksDone == j.Tasks-1 })
	return j
}

// pieces returns those that the driver knows of.
func (j *nearlyDone) pieces() []replica.Piece {
	found := make(chan []replica.Piece)
	j.driver.calls <- func(r *run) {
		var all []replica.Piece
		stages := r.work.Program.Stages()
		for i := range stages[len(stages)-1].Tasks {
			report := r.core.Reports().Of(flow.Task{Stage: len(stages) - 1, Index: i})
			for k := 0; report != nil && k < len(report.Stored); k++ {
				all = append(all, report.Stored[k].Piece)
			}
		}
		found <- all
	}
	return <-found
}

// awayFromDriver returns the copies of a piece: one that was sent to a node other than the driver's, and its maker's own.
func (j *nearlyDone) awayFromDriver() (sent, own replica.Copy) {
	pieces := j.pieces()
	for _, p := range pieces {
		if p.Copies[1].Node != j.driver.Peers.Self() {
			return p.Copies[1], p.Copies[0]
		}
	}
	return pieces[0].Copies[0], pieces[0].Copies[1] // any other will do, if all were sent there
}

func (c *testCluster) awaitCopiesOff(j *nearlyDone, node int) {
	c.await("every piece has two copies on other nodes", func() bool {
		return !slices.ContainsFunc(j.pieces(), func(p replica.Piece) bool { return len(p.Copies) < 2 || replica.OnNode(p.Copies, node) })
	})
}

func TestUncommittedRowsOnAFailedDiskAreCopiedAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, smallMemory)
		j := c.nearlyDone()
		sick, _ := j.awayFromDriver()
		c.disksFailed[sick.Node].Store(true)
		c.awaitCopiesOff(j, sick.Node)
		j.release()
		c.verify(0, c.wait(0, j.ID))
	})
}

func TestRowsThatLoseBothCopiesCostOnlyTheirTask(t *testing.T) {
	for name, killed := range map[string]bool{"found by the commit": false, "found by a copy": true} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c := newCluster(t, 4, smallMemory)
				j := c.nearlyDone()
				first, second := j.awayFromDriver()
				if c.must(os.Remove(c.pathOf(second))); killed {
					c.kill(first.Node)
				} else {
					c.must(os.Remove(c.pathOf(first)))
					_, err := j.driver.Catalog.Commit(t.Context(), nil, safety.AskAudit(first.Node)...)
					c.must(err)
				}
				j.release()
				via := j.driver.Peers.Self()
				c.verify(via, c.wait(via, j.ID))
				if <-j.driver.done; j.driver.record.Run != 1 {
					t.Error("the job started afresh")
				}
			})
		})
	}
}

// The holder chooses the site, and would choose that node if it reached it and it were alone in its rack.
func TestRowsAreNotCopiedToANodeThatTheDriverCannotReach(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, smallMemory)
		j := c.nearlyDone()
		lone, files := j.pieces()[0], j.driver.Store.Files
		holder := lone.Copies[slices.IndexFunc(lone.Copies, func(held replica.Copy) bool { return held.Node != j.driver.Peers.Self() })]
		away := slices.IndexFunc(c.nodes, func(s *Service) bool { return s != j.driver.Service && s != c.nodes[holder.Node] })
		c.kill(away)
		lone.Copies = []replica.Copy{holder}
		_, _, err := files.AddSecondCopies(t.Context(), "another", []replica.Piece{lone})
		c.must(err)
		barred := false
		for key := range j.recopies.Range {
			order := key.(*replica.Recopy)
			barred = barred || slices.Contains(order.To.Not, replica.Site{Segment: away, Node: away})
		}
		if j.release(); !barred {
			t.Error("the holder was free to choose that node")
		}
	})
}

// It still takes orders, but the rows that it keeps don't count.
func TestAJobGoesOnWithoutAWorkerThatHasLostOnlyTheCatalog(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, smallMemory)
		request, stopped, victims := c.request(), make(chan struct{}), make(chan int, 1)
		request.Method, request.SecondCopy, request.DMs = method.Subbands, plan.Computed, []float64{1}
		var job api.Job
		var victim int
		var ordered sync.Map // the victim's tasks that store rows
		var repeats atomic.Int32
		c.on(worker.RunPath, func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			order := orderIn(r)
			if c.nodes[node].driverOf(order.Run.Job) == nil {
				select {
				case victims <- node:
				default:
				}
			}
			if <-stopped; node == victim && order.Task.Stage == len(job.Stages)-1 && !order.Spare {
				if _, before := ordered.LoadOrStore(order.Task, nil); before {
					repeats.Add(1)
				}
			}
			next.ServeHTTP(w, r)
		})
		job = c.submit(request)
		victim = <-victims
		c.members.Stop(victim)
		close(stopped)
		if c.awaitAndVerify((victim+1)%4, job); repeats.Load() > 0 {
			t.Errorf("it was given %d of its tasks again", repeats.Load())
		}
	})
}
