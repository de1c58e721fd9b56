package table

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

// crash is what a power cut of the whole cluster would leave at one moment.
type crash struct {
	step    string
	disks   []*segmenttest.Disk
	catalog []catalog.Entry
	acked   []string
}

// restore puts the cluster in the state that a crash left.
func (c *cluster) restore(cr crash) {
	c.setCatalog(cr.catalog)
	c.disks = cr.disks
	for node := range c.stores {
		c.boot(node)
	}
}

func (c *cluster) setCatalog(entries []catalog.Entry, ops ...catalog.Op) {
	c.commit(catalog.DeletePrefix("table/"))
	for _, e := range entries {
		ops = append(ops, catalog.Put(e.Key, e.Value))
	}
	c.commit(ops...)
}

func (c *cluster) backup() []catalog.Entry {
	entries, _, err := c.members.Catalogs[0].List(c.ctx, "table/", catalog.ListOptions{})
	if err != nil {
		c.t.Error(err)
	}
	return entries
}

// TestPowerCutAtEveryStep cuts the power, with unsynced writes dropped, before
// every change to any disk and after every acknowledgement of an ingest, a
// commit, a move and the collection that follows.
func TestPowerCutAtEveryStep(t *testing.T) {
	t.Parallel()
	c, src, out := newCluster(t, 3), newSource(1, signal.Int8, 1, 1<<18+99), tiny(2)
	var mu sync.Mutex
	var crashes []crash
	var acked []string
	cut := func(step string, ack bool) {
		mu.Lock()
		defer mu.Unlock()
		if ack {
			acked = append(acked, step)
		}
		cr := crash{step: step, catalog: c.backup(), acked: slices.Clone(acked)}
		for _, disk := range c.disks {
			cr.disks = append(cr.disks, disk.Crashed())
		}
		crashes = append(crashes, cr)
	}
	for id, disk := range c.disks {
		disk.Intercept(func(op string) error {
			if op != "open" && op != "read" && op != "stat" {
				cut(fmt.Sprintf("%s on segment %d", op, id), false)
			}
			return nil
		})
	}
	request := src.request("raw", api.Distribution{OnSegments: []int{0}})
	in, err := c.stores[0].BeginIngest(c.ctx, ann, request)
	c.must(err)
	for i := range src.batches(in) {
		c.must(src.put(c.ctx, c.stores[i], in, i))
		cut(fmt.Sprint("batch ", i), true)
	}
	whole := c.send(src, request)
	cut("close", true)
	c.commit(Register("job"))
	c.must(second(c.publish("job", c.result("job", "a", out, 1), c.result("job", "b", out, 2))))
	cut("publish", true)
	c.must(second(c.stores[1].Redistribute(c.ctx, ann, api.RedistributeRequest{Signal: "raw", Distribution: api.Distribution{OnSegments: []int{3}}})))
	cut("move", true)
	c.chores()
	cut("collect", true)

	t.Logf("%d crash points", len(crashes))
	for i, cr := range crashes {
		c.restore(cr)
		c.commit(catalog.DeletePrefix(livePrefix)) // as the writers' ends would
		c.chores()
		failures := []error{c.settled()}
		for index := range src.batches(in) {
			if slices.Contains(cr.acked, fmt.Sprint("batch ", index)) && c.peek("raw").Samples <= index*in.BatchSamples {
				failures = append(failures, fmt.Errorf("batch %d was acknowledged, and is lost", index))
			}
		}
		if slices.Contains(cr.acked, "close") && c.peek("raw").Open {
			failures = append(failures, errors.New("the closed ingest is open again"))
		}
		if a, b := c.reads("a", out), c.reads("b", out); slices.Contains(cr.acked, "publish") || !errors.Is(a, errs.NotFound) || !errors.Is(b, errs.NotFound) {
			failures = append(failures, a, b)
		}
		if resumed := c.send(src, request); resumed.Checksum != whole.Checksum || resumed.Rows != whole.Rows {
			failures = append(failures, fmt.Errorf("the resumed ingest is %+v", resumed))
		}
		if err := errors.Join(append(failures, c.reads("raw", src))...); err != nil {
			t.Fatalf("after crash %d, at %s: %v", i, cr.step, err)
		}
	}
}

func TestRestoredCatalogIsReconciledBeforeAnyFileGoes(t *testing.T) {
	t.Parallel()
	c, old, open, result := newCluster(t, 3), small(1), small(2), tiny(3)
	c.ingest("moved", old, api.Distribution{OnSegments: []int{0}})
	in, err := c.stores[0].BeginIngest(c.ctx, ann, open.request("closed", api.Distribution{}))
	c.must(errors.Join(err, open.put(c.ctx, c.stores[0], in, 0)))
	backup := c.backup()

	c.must(second(c.stores[0].Redistribute(c.ctx, ann, api.RedistributeRequest{Signal: "moved"})))
	c.ingest("closed", open, api.Distribution{})
	for _, job := range []string{"one", "two"} {
		c.commit(Register(job))
		c.must(second(c.publish(job, c.result(job, "new", result, 1, 2))))
	}
	c.chores()
	before := len(c.onDisk())

	c.setCatalog(backup, catalog.Put(catalog.RestoredKey, nil))
	for node := range c.stores {
		c.boot(node)
	}
	if c.chores(); len(c.onDisk()) != before {
		t.Fatalf("%d of %d files are left before reconciliation", len(c.onDisk()), before)
	}
	// Either would become new@1, in place of the one that is yet to be found.
	c.refused(errs.Unavailable, second(c.stores[0].BeginIngest(c.ctx, ann, old.request("new", api.Distribution{}))))
	c.commit(Register("three"))
	c.refused(errs.Unavailable, second(c.publish("three", c.result("three", "new", tiny(4), 0))))
	c.commit(Release("three"))
	c.run().eventually(func() error {
		if health, err := c.stores[0].Health(c.ctx); err != nil || health.Reconciling {
			return fmt.Errorf("%+v, %w", health, err)
		}
		return c.settled()
	})
	c.must(errors.Join(c.reads("moved", old), c.reads("closed", open), c.reads("new@1", result), c.reads("new", result)))
	if closed, latest := c.peek("closed"), c.peek("new"); closed.Open || latest.Version != 2 {
		t.Errorf("recovered %+v and %+v", closed.Signal, latest.Signal)
	}
}

func TestALostNodeCanBeRemovedAfterARestore(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 4), small(1)
	c.ingest("raw", src, api.Distribution{})
	c.commit(catalog.Put(catalog.RestoredKey, nil))
	c.stop(3)
	c.must(c.members.Views[0].Drain(c.ctx, 3))
	c.run(0, 1, 2).eventually(func() error {
		if drained, err := c.stores[0].Drained(c.ctx, 3); err != nil || !drained {
			return errors.Join(errors.New("node 3 is not drained"), err)
		}
		return nil
	})
	c.must(c.reads("raw", src))
}

func TestARestoreBringsBackNoVersionDroppedBeforeTheBackup(t *testing.T) {
	t.Parallel()
	c, kept, dropped, later := newCluster(t, 3), tiny(1), tiny(2), tiny(3)
	publish := func(job, name string, src *source) {
		c.commit(Register(job))
		c.must(second(c.publish(job, c.result(job, name, src, 0))))
	}
	publish("one", "x", kept)
	publish("two", "x", dropped)
	publish("three", "y", dropped)
	c.must(errors.Join(second(c.stores[0].Drop(c.ctx, ann, "x@2", 0)), second(c.stores[0].Drop(c.ctx, ann, "y", 0))))
	c.must(c.stores[0].tidy(c.ctx)) // the records go, and the files are yet to
	backup := c.backup()
	publish("four", "y", later)
	publish("five", "y", later)

	c.setCatalog(backup, catalog.Put(catalog.RestoredKey, nil))
	for node := range c.stores {
		c.boot(node)
	}
	// The first try does all but end the restore, as its entry is stale.
	c.refused(errs.Conflict, c.stores[0].reconcile(c.ctx, catalog.Entry{Key: catalog.RestoredKey}))
	c.must((&auditor{Store: c.stores[1]}).step(c.ctx))
	c.refused(errs.NotFound, c.reads("x@2", dropped))
	c.refused(errs.NotFound, c.reads("y@1", dropped))
	c.must(errors.Join(c.reads("x", kept), c.reads("y@2", later), c.reads("y@3", later)))
	c.chores()
	c.must(c.settled())
}

func TestARestoreTakesTheLastOfAResultsTriesAtOneNumber(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.commit(Register("job"))
	tries := 0
	c.must(second(c.stores[0].Publish(c.ctx, "job", []Result{c.result("job", "x", tiny(1), 0)}, nil, func([]int64) []catalog.Op {
		if tries++; tries < 12 {
			c.commit(catalog.PutJSON(headPrefix+"x", head{}))
		}
		return nil
	})))
	committed := c.peek("x").Created

	c.recoverFrom(nil, 1)
	if recovered := c.peek("x").Created; !recovered.Equal(committed) {
		t.Errorf("the version of %v came back as that of %v", committed, recovered)
	}
}
