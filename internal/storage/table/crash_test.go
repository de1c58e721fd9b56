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

func (c *cluster) setCatalog(entries []catalog.Entry) {
	c.commit(catalog.DeletePrefix("table/"))
	var ops []catalog.Op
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
