package service

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/maintain"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// await returns once something is so.
func (c *testCluster) await(what string, so func() bool) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	for !so() {
		if !sleep.For(ctx, 10*time.Millisecond) {
			c.t.Fatalf("it never came to be that %s", what)
		}
	}
}

func (c *testCluster) savedFiles(r *record) (all []replica.Piece) {
	for pieces, err := range c.nodes[r.Driver].savedFiles(c.t.Context(), r) {
		c.must(err)
		all = append(all, pieces...)
	}
	return all
}

// loseSaved takes a job's saved files from a node, and tells nobody.
func (c *testCluster) loseSaved(r *record, node int) {
	ctx := c.t.Context()
	for _, p := range c.savedFiles(r) {
		for _, lost := range p.Copies {
			if lost.Node == node {
				c.must(c.nodes[node].Store.Files.Local()[lost.Segment].Discard(ctx, lost.File, 0))
			}
		}
	}
}

// wipeSaved takes them as an empty disk would.
func (c *testCluster) wipeSaved(r *record, node int) {
	c.loseSaved(r, node)
	_, err := c.nodes[node].Catalog.Commit(c.t.Context(), nil, maintain.AskAudit(node)...)
	c.must(err)
}

func (c *testCluster) awaitSavedTwice(r *record) {
	c.await("every saved file has two copies", func() bool {
		found, err := c.nodes[r.Driver].Store.Files.Survey(c.t.Context(), c.savedFiles(r), replica.ByName, replica.EveryNode)
		return err == nil && !slices.ContainsFunc(found, func(copies []replica.Condition) bool { return !replica.AllSound(copies) })
	})
}

func TestSavedProgressIsMendedThoughNoNodesStateChanges(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, smallMemory)
	r, release, _ := c.holdLastSection(c.longRequest())
	defer release()
	for _, holder := range r.Checkpoint.Copies { // the first may be found by the driver's first look
		c.loseSaved(r, holder.Node)
		c.awaitSavedTwice(r)
	}
}

func TestASlowMendDoesNotPutOffTheNextLookAtSavedProgress(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, smallMemory)
	r, release, _ := c.holdLastSection(c.longRequest())
	defer release()
	stall := sync.OnceFunc(func() { sleep.For(t.Context(), 2*time.Second) })
	c.on("/replica/recopy", func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
		stall()
		next.ServeHTTP(w, r)
	})
	for _, holder := range r.Checkpoint.Copies {
		c.loseSaved(r, holder.Node)
		c.awaitSavedTwice(r)
	}
}

func TestSavedProgressOutlastsOneLossAfterAnother(t *testing.T) {
	for _, output := range []signal.Kind{signal.Voltage, signal.Filterbank} {
		t.Run(string(output), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4, smallMemory)
			request := c.longRequest()
			request.Output, request.SecondCopy = output, plan.Sent
			r, release, repeated := c.holdLastSection(request)
			for _, holder := range r.Checkpoint.Copies {
				c.wipeSaved(r, holder.Node)
				c.awaitSavedTwice(r)
			}
			c.kill(r.Driver)
			release()
			survivor := (r.Driver + 1) % 4
			if c.verify(survivor, c.wait(survivor, r.ID)); repeated() {
				t.Error("an earlier section was repeated")
			}
		})
	}
}

func TestStatusCountsSavedProgress(t *testing.T) {
	c := newCluster(t, 4, smallMemory)
	r, release, _ := c.holdLastSection(c.longRequest())
	defer release()
	away := r.Checkpoint.Copies[0].Node
	c.kill(away) // it is not yet lost, so nothing is mended
	health, err := c.nodes[(away+1)%4].Store.Health(t.Context())
	if err != nil || !slices.Contains(health.Unfinished, "job "+r.ID) {
		t.Errorf("status has %+v: %v", health, err)
	}
}

func TestACheckpointOnNodesThatAreLongDownIsNotTakenForLost(t *testing.T) {
	c := newCluster(t, 4, smallMemory)
	r, release, _ := c.holdLastSection(c.longRequest())
	defer release()
	for _, holder := range r.Checkpoint.Copies {
		c.kill(holder.Node)
	}
	s := c.nodes[slices.IndexFunc([]int{0, 1, 2}, func(node int) bool { return !replica.OnNode(r.Checkpoint.Copies, node) })]
	// This store counts a node as lost as soon as it is down.
	files := replica.New(replica.Config{Node: s.Peers.Self(), Catalog: s.Catalog, Members: s.Members, Peers: s.Peers, RepairAfter: time.Nanosecond})
	if err := worker.ReadSaved(t.Context(), files, *r.Checkpoint, 0, make([]byte, 1)); err == nil || errs.From(err).Kind != errs.Unavailable || !s.progressOutOfReach(t.Context(), r) {
		t.Errorf("got %v", err)
	}
}

// The record that a driver mends by may be some seconds old, and so from before a fresh start and its first checkpoint.
func TestMendingTheFilesOfAnEarlierRunCostsThePresentOneNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, smallMemory)
	r, release, repeated := c.holdLastSection(c.longRequest())
	s, earlier := c.nodes[r.Driver], *r
	earlier.Writer = r.ID + "/released"
	m, err := s.mendsOf(t.Context(), &earlier)
	c.must(err)
	c.must(s.saveMends(t.Context(), &earlier, m))
	for _, node := range c.nodes {
		c.must(node.Store.Collect(t.Context()))
	}
	release()
	if c.verify(r.Driver, c.wait(r.Driver, r.ID)); repeated() {
		t.Error("an earlier section was repeated")
	}
}
