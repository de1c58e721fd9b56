package table

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func TestGivingUpOnASilentNodeDoesNotLengthenPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSpeeds(0)
		s.begin(Site{Segment: 1, Node: 1}, 1<<20)(true)
		before := s.patience(1<<20, leastReadPatience)
		for range 50 {
			end := s.begin(Site{Segment: 2, Node: 2}, 1<<20)
			time.Sleep(s.patience(1<<20, leastReadPatience))
			end(false)
		}
		if after := s.patience(1<<20, leastReadPatience); after != before {
			t.Errorf("patience went from %v to %v", before, after)
		}
	})
}

func TestASlowCopyIsNotLeftForOneThatIsOutOfReach(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 3), small(1)
	c.ingest("raw", src, api.Distribution{})
	p := c.peek("raw").Pieces[0]
	slow, gone := p.Copies[0].Node, p.Copies[1].Node
	reader := c.stores[3-slow-gone]
	c.stop(gone)
	var turnedAway atomic.Bool
	c.nets[gone].Mux.HandleFunc(getPath, func(http.ResponseWriter, *http.Request) { turnedAway.Store(true) })
	patience := reader.reads.patience(p.Size, leastReadPatience)
	c.nets[slow].Mux.HandleFunc(getPath, func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(patience + leastReadPatience)
		c.stores[slow].serveGet(w, r)
	})
	for changed := reader.members.Changed(); reader.members.Live(gone); changed = reader.members.Changed() {
		<-changed
	}
	c.must(reader.fetchRows(c.ctx, segment.Interactive, p, p, make([]byte, p.Size)))
	if turnedAway.Load() {
		t.Error("the read turned to a node that is down")
	}
}
