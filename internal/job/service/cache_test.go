package service

import (
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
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
