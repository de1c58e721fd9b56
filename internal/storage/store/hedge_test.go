package store

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// hang holds up the syncs of a node's disks, until resume is called.
func (c *cluster) hang(node int) (resume func()) {
	hung, resume := context.WithCancel(c.ctx)
	for _, disk := range c.disks[node*perNode:][:perNode] {
		disk.Intercept(func(op string) error {
			if op == "sync" {
				<-hung.Done()
			}
			return nil
		})
	}
	return resume
}

// expectJust closes an ingest, and checks that it has two copies of its source and leaves no other file.
func (c *cluster) expectJust(in api.Ingest, src *source) {
	c.t.Helper()
	c.must(second(c.stores[0].CloseIngest(c.ctx, ann, api.CloseIngest{Ref: in.Ref, Samples: src.meta.Samples})))
	c.run().eventually(c.settled)
	c.must(c.reads(in.Name, src))
}

//proves:write-two-synced
func TestABatchGoesRoundASilentNodeOrAHungDiskAndStillHasTwoCopies(t *testing.T) {
	for name, fault := range map[string]func(*cluster) (end func()){
		"silent": func(c *cluster) func() { return c.nets[2].Deafen() },
		"hung":   func(c *cluster) func() { return c.hang(2) },
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c, src := newCluster(t, 4), newSource(1, signal.ComplexInt8, 2, 16<<16)
				c.ingest("earlier", small(2), api.Distribution{})
				in, err := c.stores[0].BeginIngest(c.ctx, ann, src.request("x", api.Distribution{}))
				c.must(err)
				end := fault(c)
				for i := range src.batches(in) {
					began := time.Now()
					if c.must(src.put(c.ctx, c.stores[0], in, i)); time.Since(began) > 500*time.Millisecond {
						t.Errorf("batch %d took %v", i, time.Since(began))
					}
				}
				held := c.onDisk()
				for _, p := range c.pieces("x") {
					if len(p.Copies) != replica.Copies || slices.ContainsFunc(p.Copies, func(file replica.Copy) bool { return file.Node == 2 || !held[file] }) {
						t.Fatalf("a batch was acknowledged with the copies %+v", p.Copies)
					}
				}
				if spent := c.nets[0].Hedges(); spent.Slow+spent.Silent == 0 {
					t.Error("nothing was hedged")
				}
				end()
				c.expectJust(in, src)
			})
		})
	}
}

func TestABatchThatTwoNodesTakeAtOnceIsStoredOnce(t *testing.T) {
	for _, loser := range []string{"is waited for", "is hung up on", "wakes after the close"} {
		t.Run(loser, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c, src := newCluster(t, 4), small(1)
				in, err := c.stores[0].BeginIngest(c.ctx, ann, src.request("x", api.Distribution{}))
				c.must(err)
				var hangUp func()
				first := c.pause(changing("table/"), func(ctx context.Context) error {
					ctx, hangUp = context.WithCancel(ctx)
					return src.put(ctx, c.stores[1], in, 0)
				})
				for i := range src.batches(in) {
					c.must(src.put(c.ctx, c.stores[2], in, i))
				}
				switch loser {
				case "is hung up on":
					hangUp()
					_ = first.finish() // nobody hears it
				case "wakes after the close":
					c.must(c.closing(in)(c.ctx))
					fallthrough
				default:
					c.must(first.finish())
				}
				c.expectJust(in, src)
			})
		})
	}
}

//proves:write-two-nodes
func TestAHedgeOnAnotherDiskOfTheSameNodeIsNoSecondCopy(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src := newCluster(t, 2), small(1)
		in, err := c.stores[0].BeginIngest(c.ctx, ann, src.request("x", api.Distribution{}))
		c.must(err)
		time.AfterFunc(time.Second, c.hang(0)) // by then both its disks have been given the batch
		time.AfterFunc(5*time.Second, c.hang(1))
		c.must(src.put(c.ctx, c.stores[0], in, 0))
		if copies := c.pieces("x")[0].Copies; copies[0].Node == copies[1].Node {
			t.Errorf("the batch was acknowledged with the copies %+v", copies)
		}
	})
}

func TestTheStartOfAnIngestGoesRoundASilentNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4)
		c.ingest("earlier", small(2), api.Distribution{})
		defer c.nets[2].Deafen()()
		for i := range 12 { // each one's note goes to two nodes, which are drawn
			began := time.Now()
			c.must(second(c.stores[0].BeginIngest(c.ctx, ann, small(1).request(fmt.Sprint("x", i), api.Distribution{}))))
			if took := time.Since(began); took > 500*time.Millisecond {
				t.Errorf("start %d took %v", i, took)
			}
		}
	})
}

func TestABatchThatIsPlacedByHandGoesRoundASilentNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src := newCluster(t, 4), small(1)
		c.ingest("earlier", small(2), api.Distribution{})
		in, err := c.stores[0].BeginIngest(c.ctx, ann, src.request("x", api.Distribution{OnSegments: []int{2 * perNode}}))
		c.must(err)
		defer c.nets[2].Deafen()()
		began := time.Now()
		c.must(src.put(c.ctx, c.stores[0], in, 0))
		var broken error
		if took := time.Since(began); took > time.Second {
			broken = fmt.Errorf("it took %v", took)
		}
		knownbug.Expect(t, "a batch that is placed by hand waits for a silent node", broken)
	})
}
