package table

import (
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// newDiskCluster keeps its segments in real files under TMPDIR.
func newDiskCluster(b *testing.B, nodes int) *cluster {
	c, dir := newCluster(b, nodes), b.TempDir()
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
func (c *cluster) stripes(job string, src *source, n, run int64) Result {
	c.commit(Register(job))
	r := Result{Name: "x", Caller: ann, Meta: src.meta, Pieces: make([]Piece, n)}
	var group errgroup.Group
	group.SetLimit(32)
	for i := range n {
		group.Go(func() (err error) {
			box := signal.Box{Streams: 1, To: src.meta.Samples, Stride: n * run, Offset: i * run, Run: run}
			r.Pieces[i], err = c.stores[int(i)%len(c.stores)].WritePiece(c.ctx, job, box, src.raw[:8*box.Len()], Hints{})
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

// BenchmarkMillionVersions times users' queries and the janitor's rounds.
func BenchmarkMillionVersions(b *testing.B) {
	const versions, perCommit = 1_000_000, 2000
	c := newCluster(b, 4)
	s := c.stores[0]
	c.ingest("m", small(1), api.Distribution{OnSegments: []int{0}, Mirrors: api.Paired})
	l, err := s.record(c.ctx, signal.Ref{Name: "m", Version: 1})
	c.must(err)
	l.Nodes = []byte{0b101}
	for n := 0; n < versions; {
		var ops []catalog.Op
		for ; len(ops) < 2*perCommit; n++ {
			l.Name = fmt.Sprintf("s%07d", n)
			ops = append(ops, catalog.PutJSON(refKey(versionPrefix, l.Ref()), l.version), catalog.PutJSON(headPrefix+l.Name, head{Latest: 1, Last: 1}))
		}
		c.commit(ops...)
	}
	var n atomic.Int64
	name := func() string { return fmt.Sprintf("s%07d", n.Add(7919)%versions) }
	for _, query := range []struct {
		name string
		run  func() error
	}{
		{"info", func() error { return second(s.Info(c.ctx, name())) }},
		{"list by name", func() error { return second(s.List(c.ctx, api.ListRequest{Name: name()})) }},
		{"first page", func() error { return second(s.List(c.ctx, api.ListRequest{})) }},
		{"health", func() error { return second(s.Health(c.ctx)) }},
		{"idle janitor", func() error { return s.tidy(c.ctx) }},
		{"walk of all", func() error { return second(s.vacant(c.ctx, 99)) }},
	} {
		b.Run(query.name, func(b *testing.B) {
			for b.Loop() {
				c.must(query.run())
			}
		})
	}
}
