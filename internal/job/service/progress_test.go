package service

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/safety"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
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

// savedFiles returns the files that a job's holdings keep, with their copies where they are now.
func (c *testCluster) savedFiles(r *record) (all []replica.Piece) {
	ctx, s := c.t.Context(), c.nodes[r.Driver].Store
	owners, err := s.Owners(ctx, []uint64{replica.OwnerID(r.writer())}, true)
	c.must(err)
	groups, err := s.Groups(ctx)
	c.must(err)
	for _, held := range owners[0].Holdings {
		for file, err := range owners[0].Files(s.Opener(ctx, segment.Background, groups), held) {
			c.must(err)
			all = append(all, groups.Locate(file))
		}
	}
	if !slices.ContainsFunc(all, func(file replica.Piece) bool { return file.Copies[0].File == r.Checkpoint.Copies[0].File }) {
		c.t.Fatal("no holding keeps the checkpoint")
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
	_, err := c.nodes[node].Catalog.Commit(c.t.Context(), nil, safety.AskAudit(node)...)
	c.must(err)
}

func (c *testCluster) awaitSavedTwice(r *record) {
	c.await("every saved file has two copies", func() bool {
		found, err := c.nodes[r.Driver].Store.Files.Survey(c.t.Context(), c.savedFiles(r), replica.ByName, replica.EveryNode)
		return err == nil && !slices.ContainsFunc(found, func(copies []replica.Condition) bool { return !replica.AllSound(copies) })
	})
}

func TestSavedProgressIsMendedThoughNoNodesStateChanges(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, smallMemory)
		r, release, _ := c.holdLastSection(c.longRequest())
		defer release()
		for _, holder := range r.Checkpoint.Copies {
			c.loseSaved(r, holder.Node)
			for _, p := range c.savedFiles(r) { // as a read or the scrubber would find
				for _, lost := range p.Copies {
					_ = c.nodes[lost.Node].Store.Files.Local()[lost.Segment].Scrub(t.Context(), lost.File, p.Size)
				}
			}
			c.awaitSavedTwice(r)
		}
	})
}

func TestSavedProgressIsMendedThoughNothingReadsIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, smallMemory)
		r, release, _ := c.holdLastSection(c.longRequest())
		defer release()
		var paths []string
		for _, p := range c.savedFiles(r) {
			if lost := p.Copies[0]; lost.Node == r.Checkpoint.Copies[0].Node {
				paths = append(paths, c.pathOf(lost))
			}
		}
		for _, path := range paths {
			c.must(os.RemoveAll(path))
		}
		c.await("the files are back", func() bool { // a survey would itself find them missing
			return !slices.ContainsFunc(paths, func(path string) bool { _, err := os.Stat(path); return err != nil })
		})
	})
}

func TestSavedProgressOutlastsOneLossAfterAnother(t *testing.T) {
	for _, output := range []signal.Kind{signal.Voltage, signal.Filterbank} {
		t.Run(string(output), func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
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
		})
	}
}

func TestStatusCountsSavedProgress(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, smallMemory)
		r, release, _ := c.holdLastSection(c.longRequest())
		defer release()
		away := r.Checkpoint.Copies[0].Node
		c.kill(away) // it is not yet lost, so nothing is mended
		health, err := c.nodes[(away+1)%4].Store.Health(t.Context())
		if err != nil || !slices.Contains(health.Unfinished, "job "+r.ID) {
			t.Errorf("status has %+v: %v", health, err)
		}
	})
}

func TestACheckpointOnNodesThatAreLongDownIsNotTakenForLost(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, smallMemory)
		r, release, _ := c.holdLastSection(c.longRequest())
		defer release()
		for _, holder := range r.Checkpoint.Copies {
			c.kill(holder.Node)
		}
		s := c.nodes[slices.IndexFunc([]int{0, 1, 2}, func(node int) bool { return !replica.OnNode(r.Checkpoint.Copies, node) })]
		// This store counts a node as lost as soon as it is down.
		files := replica.New(replica.Config{Node: s.Peers.Self(), Catalog: s.Catalog, Members: s.Members, Peers: s.Peers, RepairAfter: time.Nanosecond})
		if err := version.New(version.Config{Catalog: s.Catalog, Files: files}).ReadSaved(t.Context(), *r.Checkpoint, 0, make([]byte, 1)); err == nil || errs.From(err).Kind != errs.Unavailable || !s.Store.ProgressOutOfReach(t.Context(), r.ID, r.writer()) {
			t.Errorf("got %v", err)
		}
	})
}
