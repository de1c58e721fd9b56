package table

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func TestASlowLastCopyIsAskedAgain(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 3), small(1)
	c.ingest("raw", src, api.Distribution{})
	p := c.peek("raw").Pieces[0]
	holder := p.Copies[0].Node
	var asked atomic.Int32
	c.nets[holder].Mux.HandleFunc(getPath, func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1) == 1 {
			<-c.ctx.Done()
			return
		}
		c.stores[holder].serveGet(w, r)
	})
	ctx, cancel := context.WithTimeout(c.ctx, hung/2)
	defer cancel()
	rows := make([]byte, p.Size)
	p.Copies = p.Copies[:1]
	c.must(c.stores[(holder+1)%3].fetchRows(ctx, segment.Interactive, p, p, rows))
	if p.sumOf(rows) != p.Sum {
		t.Error("the rows are wrong")
	}
}

func TestDropsTogetherAreAllOrNone(t *testing.T) {
	c, src := newCluster(t, 3), small(1)
	var doomed []Doomed
	for _, name := range []string{"a", "b", "c", "d"} {
		c.ingest(name, src, api.Distribution{})
		doomed = append(doomed, Doomed{Ref: signal.Ref{Name: name}})
	}
	s := c.stores[0]
	c.must(second(s.Purge(c.ctx, ann, "d", 0)))
	c.must(second(s.BeginIngest(c.ctx, bob, src.request("d", api.Distribution{}))))
	c.refused(errs.Denied, s.DropTogether(c.ctx, ann, doomed))
	for _, d := range doomed[:3] {
		c.must(c.reads(d.Name, src))
	}
	c.must(s.DropTogether(c.ctx, ann, doomed[:3]))
	marks, _, err := s.catalog.List(c.ctx, trashPrefix, catalog.ListOptions{})
	c.must(err)
	if len(marks) != 3 || marks[0].Rev != marks[1].Rev || marks[0].Rev != marks[2].Rev {
		t.Errorf("the drops were not one commit: %v", marks)
	}
}

func TestGapsThatEveryPieceRepeatsAreRefusedBeforeAnyIsWritten(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 4), newSource(1, signal.Int8, 8, 2*maxGaps)
	for at := int64(0); at < src.meta.Samples; at += 2 {
		src.gaps = append(src.gaps, signal.Gap{Streams: 8, From: at, To: at + 1})
	}
	in, err := c.stores[0].BeginIngest(c.ctx, ann, src.request("split", api.Distribution{Key: api.ByStream}))
	c.must(err)
	err = src.put(c.ctx, c.stores[0], in, 0)
	if c.refused(errs.Invalid, err); !strings.Contains(err.Error(), "redistribute") || len(c.onDisk()) > 0 {
		t.Errorf("%v, with %d files written", err, len(c.onDisk()))
	}
	c.ingest("whole", src, api.Distribution{})
	c.must(second(c.stores[0].Redistribute(c.ctx, ann, api.RedistributeRequest{Signal: "whole", Distribution: api.Distribution{Key: api.ByStream}})))
	c.must(c.reads("whole", src))
}
