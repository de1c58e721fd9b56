package store

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// newDiskCluster keeps its segments in real files under TMPDIR.
func newDiskCluster(b *testing.B, nodes int) *cluster {
	c, dir := newCluster(b, nodes), b.TempDir()
	c.leaf = 0
	c.open = func(id int) segment.Disk {
		path := fmt.Sprint(dir, "/", id)
		c.must(os.MkdirAll(path, 0o700))
		return segment.Dir(path)
	}
	for node := range nodes {
		c.boot(node)
	}
	return c
}

// stripes writes src in n strided pieces, as the last stage of a transform does.
func (c *cluster) stripes(job string, src *source, n, run int64) version.Result {
	c.commit(version.Register(job))
	r := version.Result{Name: "x", Caller: ann, Meta: src.meta, Pieces: make([]replica.Piece, n)}
	var group errgroup.Group
	group.SetLimit(32)
	for i := range n {
		group.Go(func() (err error) {
			box := signal.Box{Streams: 1, To: src.meta.Samples, Stride: n * run, Offset: i * run, Run: run}
			r.Pieces[i], err = c.stores[int(i)%len(c.stores)].Files.WritePiece(c.ctx, job, box, src.raw[:8*box.Len()], replica.Hints{})
			return err
		})
	}
	c.must(group.Wait())
	return r
}

func BenchmarkPublish1200Pieces(b *testing.B) {
	c, src := newDiskCluster(b, 8), newSource(1, signal.Complex64, 1, 1200)
	var took []time.Duration
	for i := range b.N {
		job := fmt.Sprint(i)
		r, start := c.stripes(job, src, 1200, 1), time.Now()
		c.must(second(c.publish(job, r)))
		took = append(took, time.Since(start))
	}
	slices.Sort(took)
	b.ReportMetric(float64(took[b.N/2]), "ns/op")
}

// BenchmarkReadRange reads 16 MiB ranges of a result of 256 MiB.
func BenchmarkReadRange(b *testing.B) {
	const samples, part = 1 << 25, 1 << 21
	c, src := newDiskCluster(b, 8), newSource(1, signal.Complex64, 1, samples)
	for _, layout := range []struct{ pieces, run int64 }{{32, samples / 32}, {64, 1024}, {1024, 256}} {
		job := fmt.Sprintf("%d pieces in runs of %d", layout.pieces, layout.run)
		c.must(second(c.publish(job, c.stripes(job, src, layout.pieces, layout.run))))
		snap, dst := c.peek("x"), make([]byte, 8*part)
		b.Run(job, func(b *testing.B) {
			b.SetBytes(8 * part)
			for i := int64(0); b.Loop(); i = (i + part) % samples {
				c.must(snap.Read(c.ctx, snap.Range(i, i+part), dst))
			}
		})
	}
}

// BenchmarkHearingOfAMove has a record for every pair of 300 segments.
func BenchmarkHearingOfAMove(b *testing.B) {
	const segments = 300
	c := newCluster(b, 2)
	for first := range segments {
		places := map[placement.Group]placement.Place{}
		for second := range segments {
			places[placement.Group{First: pairOf(first, second)}] = placement.Place{Homes: pairOf(0, 2), Former: new(pairOf(first, second))}
		}
		c.must(c.stores[0].SetPlaces(c.ctx, places))
	}
	c.must(second(c.stores[1].Groups(c.ctx)))
	for gen := uint32(1); b.Loop(); gen++ {
		b.StopTimer()
		c.must(c.stores[0].SetPlace(c.ctx, placement.Group{First: pairOf(int(gen%segments), 0), Gen: gen}, placement.Place{}))
		b.StartTimer()
		c.must(second(c.stores[1].Groups(c.ctx)))
	}
}
