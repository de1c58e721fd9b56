package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/safety"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// hourBytes is an hour of 400 MHz in two polarisations, at 8 bits.
const hourBytes = 5.76e12

// storeHour commits a recording whose pages are real and whose pieces are only listed. If open, its last 500 batches are in the catalog.
func (c *cluster) storeHour(name string, bytes, batchBytes int64, open bool) {
	s, samples := c.stores[0], batchBytes/4
	c.must(s.AsMover(c.ctx, version.ToWrite(placement.Code{}), func(w *version.Mover) error {
		v := version.Record{Format: version.Format, Holding: version.HoldingID{Owner: w.Owner}, Ingest: &version.Ingest{BatchSamples: samples, Writer: w.Owner}}
		v.Signal = api.Signal{Name: name, Version: 1, Owner: ann.Name, Open: open, Meta: signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, NChan: 1, NPol: 2, Rate: 4e8}}
		ops, n := []catalog.Op{catalog.PutJSON("table/name/"+name, version.Head{Owner: ann.Name, Latest: 1, Last: 1, Open: open})}, bytes/batchBytes
		for i := range n {
			p, file := replica.Piece{Box: v.Range(i*samples, (i+1)*samples), Size: batchBytes, Sum: rand.Uint64()}, replica.NewName(w.Owner)
			for role := range replica.Copies {
				node := (int(i) + role) % len(c.stores)
				p.Copies = append(p.Copies, replica.Copy{Site: replica.Site{Segment: node * perNode, Node: node}, File: file})
			}
			if open && i >= n-500 {
				ops = append(ops, catalog.PutJSON(version.BatchKey(w.Owner, i), []replica.Piece{p}))
			} else {
				c.must(w.Add(p))
			}
		}
		if !open {
			v.Samples = n * samples
			return w.Publish(c.ctx, &v, nil, ops...)
		}
		held := v.NewHolding()
		tree, err := w.Flush()
		held.Tree, held.Folded = tree, max(0, n-500)
		c.must(err)
		created, err := holding.Create(held)
		c.commit(append(append(ops, created...), v.Put())...)
		return err
	}))
}

// timed runs a query as a benchmark of its own.
func (c *cluster) timed(b *testing.B, name string, query func() error) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			c.must(query())
		}
	})
}

// BenchmarkHour times queries on a hundredth, a tenth and the whole of an hour, in batches as from a file and from a pipe.
func BenchmarkHour(b *testing.B) {
	for _, size := range []struct{ part, batchMiB int64 }{{100, 64}, {10, 64}, {1, 64}, {1, 8}} {
		b.Run(fmt.Sprintf("%d pieces", hourBytes/size.part/(size.batchMiB<<20)), func(b *testing.B) {
			c := newCluster(b, 4)
			c.useLeaf(0)
			c.storeHour("open", hourBytes/size.part, size.batchMiB<<20, true)
			for i := range 6 {
				c.storeHour(fmt.Sprint("hour", i), hourBytes/size.part, size.batchMiB<<20, false)
			}
			burst := func(name string) error {
				c.boot(0) // so that no page is cached
				snap := c.peek(name)
				for _, err := range snap.Pieces(c.ctx, snap.Samples/2, snap.Samples/2+2e7) {
					c.must(err)
				}
				return nil
			}
			c.timed(b, "find 50 ms", func() error { return burst("hour0") })
			c.timed(b, "find 50 ms while open", func() error { return burst("open") })
			s := c.stores[0]
			c.timed(b, "info", func() error { return second(s.Info(c.ctx, "hour0")) })
			c.timed(b, "list", func() error { return second(s.List(c.ctx, api.ListRequest{})) })
			start := time.Now()
			c.must(second(s.CloseIngest(c.ctx, ann, api.CloseIngest{Ref: signal.Ref{Name: "open"}, Prefix: true})))
			fmt.Printf("closing took %v\n", time.Since(start).Round(time.Millisecond))
			c.chores()
			c.stop(3)
			c.timed(b, "health with a node down", func() error { return second(s.Health(c.ctx)) })
		})
	}
}

// BenchmarkMillionVersions times users' queries, the janitor's round and a restart, as the catalog grows. The versions share one's files.
func BenchmarkMillionVersions(b *testing.B) {
	const perCommit = 2000
	c := newCluster(b, 4)
	c.ingest("m", small(1), api.Distribution{})
	v, err := c.stores[0].Resolve(c.ctx, "m")
	c.must(err)
	c.run().eventually(c.healthy)
	c.commit(catalog.DeletePrefix("table/empty/")) // a new cluster's disks are, and would start a census
	n := 0
	for _, versions := range []int{10_000, 100_000, 1_000_000} {
		for n < versions {
			var ops []catalog.Op
			for ; len(ops) < 2*perCommit; n++ {
				v.Name = fmt.Sprintf("s%07d", n)
				ops = append(ops, v.Put(), catalog.PutJSON("table/name/"+v.Name, version.Head{Latest: 1, Last: 1}))
			}
			c.commit(ops...)
		}
		s, name := c.stores[0], func() string { return fmt.Sprintf("s%07d", rand.IntN(versions)) }
		b.Run(strconv.Itoa(versions), func(b *testing.B) {
			c.timed(b, "info", func() error { return second(s.Info(c.ctx, name())) })
			c.timed(b, "list by name", func() error { return second(s.List(c.ctx, api.ListRequest{Name: name()})) })
			c.timed(b, "first page", func() error { return second(s.List(c.ctx, api.ListRequest{})) })
			c.timed(b, "idle janitor", func() error { return s.Tidy(c.ctx) })
			c.timed(b, "audit", func() error {
				c.commit(safety.AskAudit(1)...)
				c.eventually(c.healthy)
				return nil
			})
		})
	}
}

// BenchmarkRebuild drains one of eight nodes that share 2 GiB of real files, and gives the rate of its copies.
func BenchmarkRebuild(b *testing.B) {
	for range b.N {
		b.StopTimer()
		c, src := newDiskCluster(b, 8), newSource(1, signal.Int8, 1, 1<<29)
		c.ingest("a", src, api.Distribution{})
		c.ingest("b", src, api.Distribution{})
		c.run().eventually(c.healthy)
		held := c.stores[1].Files.Segments()
		b.SetBytes(held[0].Bytes + held[1].Bytes)
		b.StartTimer()
		c.drain(1)
		c.eventually(func() error {
			if held := c.stores[1].Files.Segments(); held[0].Files+held[1].Files > 0 {
				return errors.New("node 1 still has files")
			}
			return nil
		})
	}
}
