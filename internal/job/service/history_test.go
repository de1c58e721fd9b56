package service

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
)

// delaying returns a way to a member that calls wait before it passes on a request with some text.
func delaying(t *testing.T, to catalog.Member, text string, wait func()) catalog.Member {
	listener, err := memnet.Of(t).Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	carry := func(near net.Conn) {
		defer near.Close()
		far, err := memnet.Of(t).Dial(t.Context(), to.Addr)
		if err != nil {
			return
		}
		defer far.Close()
		go func() { _, _ = io.Copy(near, far) }() // either end may go
		buf := make([]byte, 1<<16)
		for n, err := near.Read(buf); err == nil; n, err = near.Read(buf) {
			if bytes.Contains(buf[:n], []byte(text)) {
				wait()
			}
			_, _ = far.Write(buf[:n]) // the caller notices a failure
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go carry(near)
		}
	}()
	return catalog.Member{Addr: listener.Addr().String()}
}

// An admitter can pause between reading the history and pruning it, while its successor does both.
func TestALatePruningKeepsAKeyThatIsInUseAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		ctx, member, now := t.Context(), catalogtest.Start(t), time.Now()
		must := (&testCluster{t: t}).must
		paused, resumed := make(chan struct{}), make(chan struct{})
		pause := memnet.OnceFunc(func() {
			close(paused)
			<-resumed
		})
		late := &Service{Config: Config{Catalog: catalogtest.Client(t, 0, delaying(t, member, keyPrefix, pause))}}
		s := &Service{Config: Config{Catalog: catalogtest.Client(t, 1, member)}}
		old := api.Job{ID: newID(now.AddDate(0, 0, -historyDays-1)), User: alice.Name, Request: api.JobRequest{Key: "monthly"}}
		key := submitKey(old.User, old.Request.Key)
		_, err := s.Catalog.Commit(ctx, nil, catalog.PutJSON(endedPrefix+old.ID, old), catalog.Put(key, []byte(old.ID)))
		must(err)

		pruned := make(chan error)
		go func() { pruned <- late.prune(ctx, now) }()
		<-paused
		must(s.prune(ctx, now))
		id := newID(now)
		_, err = s.Catalog.Commit(ctx, []catalog.Cond{{Key: key}}, catalog.Put(key, []byte(id)))
		must(err)
		close(resumed)
		if err := <-pruned; !errors.Is(err, errs.Conflict) {
			t.Errorf("the late pruning ended with %v", err)
		}
		if entry, err := s.Catalog.Get(ctx, key); err != nil || string(entry.Value) != id {
			t.Errorf("the key of job %s now belongs to %q: %v", id, entry.Value, err)
		}
	})
}

func TestOneWrongClockForgetsNoKeyAndMovesNoTime(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const fortyDays = 40 * 24 * time.Hour
		for _, skew := range []time.Duration{fortyDays, -fortyDays} {
			c, ctx := newCluster(t, 3, 1<<30, skew), t.Context()
			c.must(c.nodes[0].pruneNow(ctx)) // which compares clocks, as a node does before it serves
			for via, node := range c.nodes[:2] {
				request := c.request()
				request.Key = fmt.Sprint("through ", via)
				first, err := node.Submit(ctx, alice, request)
				c.must(err)
				if job := c.wait(0, first.ID); time.Since(job.Submitted).Abs() > time.Hour || max(math.Abs(job.Seconds), job.QueuedSeconds) > 3600 {
					t.Errorf("with a clock %v out: %+v", skew, job)
				}
				for _, pruner := range c.nodes {
					c.must(pruner.pruneNow(ctx))
				}
				if again, err := node.Submit(ctx, alice, request); err != nil || again.ID != first.ID {
					t.Errorf("with a clock %v out, one key made %s and %s: %v", skew, first.ID, again.ID, err)
				}
			}
		}
	})
}

func TestAnArchivedJobIsListedAndKeepsItsKey(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, ctx := newCluster(t, 3, 1<<30), t.Context()
		s, request := c.nodes[0], c.request()
		request.Key = "nightly"
		first, err := s.Submit(ctx, alice, request)
		c.must(err)
		first = c.wait(0, first.ID)
		var later []catalog.Op
		for range keptLoose + 300 {
			job := api.Job{ID: newID(time.Now().Add(time.Second)), User: "another", State: api.Done}
			later = append(later, catalog.PutJSON(endedPrefix+job.ID, job))
		}
		_, err = s.Catalog.Commit(ctx, nil, later...)
		c.must(err)
		listed := func(filter api.JobFilter, want int) {
			t.Helper()
			if jobs, err := s.List(ctx, filter); err != nil || len(jobs) != want || jobs[want-1].ID != first.ID {
				t.Errorf("%+v gave %d jobs, want %d: %v", filter, len(jobs), want, err)
			}
		}
		c.must(s.archive().Add(ctx, []api.Job{first})) // as by a pruner that then died
		listed(api.JobFilter{Limit: api.MaxTogether}, len(later)+1)

		for loose := []catalog.Entry(nil); len(loose) != keptLoose; { // the driver may still be writing the first job's record
			if err := s.pruneNow(ctx); !errors.Is(err, errs.Conflict) {
				c.must(err)
			}
			loose, _, err = s.Catalog.List(ctx, endedPrefix, catalog.ListOptions{KeysOnly: true})
			c.must(err)
		}
		listed(api.JobFilter{Limit: api.MaxTogether}, len(later)+1)
		listed(api.JobFilter{User: alice.Name}, 1)
		if again, err := c.nodes[1].Submit(ctx, alice, request); err != nil || again.ID != first.ID || again.Version != first.Version {
			t.Errorf("the key of %s gave %+v, %v", first.ID, again, err)
		}
		c.must(s.archive().Trim(ctx, "", 0))
		if again, err := s.Submit(ctx, alice, request); !errors.Is(err, errs.Exists) {
			t.Errorf("once its record had gone, the key gave %+v, %v", again, err)
		}
		for turn := range 256 {
			c.must(s.prune(ctx, time.Now().AddDate(0, 0, historyDays+1).Truncate(pruneEvery).Add(time.Duration(turn)*pruneEvery)))
		}
		if again, err := s.Submit(ctx, alice, request); err != nil || again.ID == first.ID {
			t.Errorf("after %d days the key gave %+v, %v", historyDays, again, err)
		}
	})
}

func TestNotesArePrunedHoweverManyThereAre(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		ctx, now, must := t.Context(), time.Now(), (&testCluster{t: t}).must
		s := &Service{Config: Config{Catalog: catalogtest.Client(t, 0, catalogtest.Start(t))}}
		const inUse = 4500
		ops := []catalog.Op{catalog.PutJSON(usesPrefix+"z@1", uses{Count: 1, Last: now.Add(-2 * usesSpan)})}
		for i := range inUse {
			ops = append(ops, catalog.PutJSON(fmt.Sprint(usesPrefix, "a@", i), uses{Count: 1, Last: now}))
		}
		for i := range 3000 {
			ops = append(ops, catalog.Put(fmt.Sprint(timelinePrefix, i), nil))
		}
		_, err := s.Catalog.Commit(ctx, nil, ops...)
		must(err)
		for range 2 {
			must(s.prune(ctx, now))
		}
		for prefix, want := range map[string]int{usesPrefix: inUse, timelinePrefix: keptTimelines} {
			if left, _, err := s.Catalog.List(ctx, prefix, catalog.ListOptions{KeysOnly: true}); err != nil || len(left) != want {
				t.Errorf("%d keys are left under %s, not %d: %v", len(left), prefix, want, err)
			}
		}
	})
}
