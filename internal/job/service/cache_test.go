package service

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func TestAnotherUsersJobCachesAPlacedSignalAndLeavesItThere(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, smallMemory)
		ctx, s, bob := t.Context(), c.nodes[0], api.Caller{Name: "bob"}
		packed := api.Distribution{OnSegments: []int{1}, Mirrors: api.Paired}
		_, err := s.Store.Redistribute(ctx, alice, api.RedistributeRequest{Signal: "raw", Distribution: packed})
		c.must(err)
		request := c.request()
		request.Method, request.Placement, request.DMs = "subbands", plan.Cache, []float64{1}
		before, err := s.Explain(ctx, bob, request)
		c.must(err)
		narrow := request
		narrow.Into, narrow.Width = "narrow", 1
		for _, request := range []api.JobRequest{request, narrow} {
			job, err := s.Submit(ctx, bob, request)
			c.must(err)
			c.verify(0, c.wait(0, job.ID))
		}
		if raw, err := s.Store.Peek(ctx, "raw"); err != nil || len(raw.OnSegments) != 1 {
			t.Errorf("the signal is on segments %v: %v", raw.OnSegments, err)
		}
		after, err := s.Explain(ctx, bob, request)
		c.must(err)
		if before.Plans[0].MoveSeconds == 0 || after.Plans[0].MoveSeconds != 0 {
			t.Errorf("filling the caches was priced at %v s, and then at %v s", before.Plans[0].MoveSeconds, after.Plans[0].MoveSeconds)
		}
		if !s.Store.Files.EmptyCaches(ctx) {
			t.Error("the jobs have left nothing in any cache")
		}
	})
}

// countedReply adds up the bytes of a reply.
type countedReply struct {
	http.ResponseWriter
	bytes *atomic.Int64
}

func (r countedReply) Write(p []byte) (int, error) {
	r.bytes.Add(int64(len(p)))
	return r.ResponseWriter.Write(p)
}

// packedCluster returns seven nodes with an input of so many samples packed on two, and a count of the bytes of rows that those have sent.
func packedCluster(t *testing.T, samples int64) (c *testCluster, raw api.Signal, sent *atomic.Int64) {
	c, sent = newCluster(t, 7, 64<<20), new(atomic.Int64)
	c.input.Meta.Samples, c.input.Data = samples, bytes.Repeat(c.input.Data, 8)[:2*samples]
	c.record("packed")
	packed := api.Distribution{OnSegments: []int{1}, Mirrors: api.Paired}
	_, err := c.nodes[0].Store.Redistribute(t.Context(), alice, api.RedistributeRequest{Signal: "packed", Distribution: packed})
	c.must(err)
	time.Sleep(4 * c.nodes[0].Store.Pace) // the upkeep that follows a move may read all the rows
	input, err := c.nodes[0].Store.Peek(t.Context(), "packed")
	c.must(err)
	problem, err := worker.ListAll(t.Context(), input)
	c.must(err)
	c.on("/replica/get", func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
		if replica.OnNode(problem.Listed[0].Pieces[0].Copies, node) {
			w = countedReply{w, sent}
		}
		next.ServeHTTP(w, r)
	})
	return c, input.Signal, sent
}

// burst has each node take a narrow job at the same moment, and waits for them all.
func (c *testCluster) burst(name, placement string, nodes ...int) {
	var jobs sync.WaitGroup
	for _, node := range nodes {
		jobs.Go(func() {
			request := c.request()
			request.Into, request.Method, request.DMs = name+strconv.Itoa(node), "subbands", []float64{1}
			request.Input, request.Placement, request.Width = "packed", placement, 1+node%2
			job, err := c.nodes[node].Submit(c.t.Context(), api.Caller{Name: request.Into}, request)
			if err == nil {
				job, err = c.nodes[node].Wait(c.t.Context(), job.ID, time.Minute)
			}
			if err != nil || job.State != api.Done || job.Placement != plan.Cache {
				c.t.Errorf("a job placed by %s is %s: %v", job.Placement, job.State, err)
			}
		})
	}
	jobs.Wait()
}

func TestEachPieceLeavesItsHoldersOnceForABurstAndTheCacheOutlastsTheAdmitter(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, _, sent := packedCluster(t, 1<<20)
		size := int64(len(c.input.Data))
		if c.burst("cold", plan.Cache, 0, 2, 3, 4, 5, 6); sent.Load() > size+size/8 {
			t.Errorf("the holders sent %d bytes of a recording of %d", sent.Load(), size)
		}
		admitter, _ := c.nodes[0].Members.Leader(admission)
		other := (admitter + 1) % len(c.nodes)
		c.kill(admitter)
		c.await("another node admits", func() bool {
			node, ok := c.nodes[other].Members.Leader(admission)
			return ok && node != admitter
		})
		sent.Store(0)
		if c.burst("warm", plan.Auto, other); sent.Load() > size/8 {
			t.Errorf("under the next admitter, the holders sent %d bytes", sent.Load())
		}
	})
}

func TestAPackedRecordingIsCachedBeforeItsFirstJob(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, packed, sent := packedCluster(t, 1<<23)
		priority.WithDue(t.Context(), time.Now()) // as a job's task does
		c.nodes[0].CacheAhead(packed)
		if time.Sleep(c.nodes[0].Store.Pace / 2); sent.Load() > 1<<16 { // a page of the manifest is far less, and a piece far more
			t.Errorf("%d bytes were cached beside a job", sent.Load())
		}
		c.await("the cache is recorded", func() bool {
			u, err := c.nodes[0].usesOf(t.Context(), packed.Ref())
			return err == nil && u.Ring != nil
		})
		if size := int64(len(c.input.Data)); sent.Load() < size/2 || sent.Load() > size {
			t.Errorf("the holders sent %d bytes of %d", sent.Load(), size)
		}
		request := c.request()
		request.Input, request.Method, request.Width = "packed", "subbands", 0
		e, err := c.nodes[3].Explain(t.Context(), alice, request)
		if c.must(err); e.CachedOn != len(c.nodes) || e.WillCacheOn != 0 {
			t.Errorf("its first job is planned so:\n%s", e.Text())
		}
	})
}

func TestNoJobCountsOnACacheThatHasLapsed(t *testing.T) {
	began := time.Now()
	for idle, want := range map[time.Duration]bool{replica.CacheLasts - time.Second: true, replica.CacheLasts: false} {
		u, now := uses{Count: 5, Last: began, Ring: []int{1, 2}}, began.Add(idle)
		var first, next plan.Request
		u.tell(&first, now)
		u.count(new(plan.Planner), false, now)
		if u.tell(&next, now); first.Caching.Ring != nil != want || next.Caching.Ring != nil != want {
			t.Errorf("after %v, one job is told of the ring %v, and the next of %v", idle, first.Caching.Ring, next.Caching.Ring)
		}
	}
}

type fillingDisk struct {
	segment.Disk
	full *atomic.Bool
}

func (d fillingDisk) Create(name string, size int64) (segment.File, error) {
	if d.full.Load() {
		return nil, syscall.ENOSPC
	}
	return d.Disk.Create(name, size)
}

// fillCaches packs the input on one segment, and runs a job that caches it on the other nodes.
func (c *testCluster) fillCaches() {
	packed := api.Distribution{OnSegments: []int{1}, Mirrors: api.Paired}
	_, err := c.nodes[0].Store.Redistribute(c.t.Context(), alice, api.RedistributeRequest{Signal: "raw", Distribution: packed})
	c.must(err)
	request := c.request()
	request.Into, request.Method, request.Placement, request.DMs = "first", "subbands", plan.Cache, []float64{1}
	job, err := c.nodes[0].Submit(c.t.Context(), alice, request)
	c.must(err)
	c.wait(0, job.ID)
}

func TestAJobThatMeetsFullDisksGetsTheRoomOfTheCaches(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, smallMemory)
		c.fillCaches()
		c.disksFull.Store(true)
		var emptied, retried atomic.Pointer[time.Time]
		joined := make([]atomic.Bool, len(c.nodes)) // each try of a job has its nodes join it
		c.on("", func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			switch {
			case strings.HasSuffix(r.URL.Path, "/replica/empty-cache"):
				emptied.CompareAndSwap(nil, new(monotonic.Now()))
				c.disksFull.Store(false)
			case r.URL.Path == worker.JoinPath && joined[node].Swap(true) && emptied.Load() != nil:
				retried.CompareAndSwap(nil, new(monotonic.Now()))
			}
			next.ServeHTTP(w, r)
		})
		job, err := c.nodes[0].Submit(t.Context(), alice, c.request())
		c.must(err)
		c.verify(0, c.wait(0, job.ID))
		if paused := retried.Load().Sub(*emptied.Load()); paused < 2*c.nodes[0].Store.Pace {
			t.Errorf("it tried again after %v, before every disk could be seen to have room", paused)
		}
	})
}

func TestAJobIsRefusedForRoomOnlyOnceTheCachesAreEmpty(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cramped := load.Config{Machine: load.Idle{Cores: 1, Free: 1 << 10}}
		c := newClusterOn(t, []load.Config{cramped, cramped, cramped}, 64<<20)
		var cached atomic.Bool
		c.on("/replica/empty-cache", func(_ int, w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			_, _ = io.WriteString(w, strconv.FormatBool(cached.Load()))
		})
		for _, want := range []errs.Kind{errs.Unavailable, errs.Overloaded} {
			cached.Store(want == errs.Unavailable)
			if _, err := c.nodes[0].Submit(t.Context(), alice, c.request()); !errors.Is(err, want) {
				t.Errorf("got %v, want %s", err, want)
			}
		}
	})
}

// A join lists its members' pieces in other places than their files' checksums know, and lists its holes too.
func TestAJoinsCacheIsFilledWithItsMembersOwnPieces(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, _, sent := packedCluster(t, 1<<20)
		ctx, s, size := t.Context(), c.nodes[0], 2*int64(len(c.input.Data))
		c.input.Meta.FreqMHz -= 2 * c.input.Meta.BWMHz
		c.record("lower")
		_, err := s.Store.Redistribute(ctx, alice, api.RedistributeRequest{Signal: "lower", Distribution: api.Distribution{OnSegments: []int{1}, Mirrors: api.Paired}})
		c.must(err)
		_, err = s.Store.Join(ctx, alice, api.JoinRequest{Name: "both", Members: []string{"lower", "packed"}})
		c.must(err)
		time.Sleep(4 * s.Store.Pace) // as in packedCluster
		both, err := s.Store.Peek(ctx, "both")
		c.must(err)
		problem, err := worker.ListAll(ctx, both)
		c.must(err)
		ring := []int{0, 1, 2, 3, 4, 5, 6}
		sent.Store(0)
		s.fillCache(problem, ring, false)
		if u, err := s.usesOf(ctx, both.Ref()); err != nil || u.Ring == nil || sent.Load() < size/2 {
			t.Errorf("the holders sent %d bytes of %d, and the ring is %v: %v", sent.Load(), size, u.Ring, err)
		}
		sent.Store(0)
		all := both.Range(0, both.Samples)
		rows := make([]byte, both.BoxBytes(all))
		c.must(both.Read(replica.Through(ctx, problem.HomesOn(ring)), all, rows))
		if !bytes.Equal(rows, slices.Concat(c.input.Data, make([]byte, size/2), c.input.Data)) || sent.Load() > size/2 {
			t.Errorf("the join is misread, or its holders sent %d more bytes", sent.Load())
		}
	})
}
