package replica

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

func TestGivingUpOnASilentNodeDoesNotLengthenTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSpeeds(0)
		s.begin(Site{Segment: 1, Node: 1}, 1<<20)(true, 0)
		before := s.timeout(1<<20, leastReadTimeout)
		for range 50 {
			end := s.begin(Site{Segment: 2, Node: 2}, 1<<20)
			time.Sleep(s.timeout(1<<20, leastReadTimeout))
			end(false, 0)
		}
		if after := s.timeout(1<<20, leastReadTimeout); after != before {
			t.Errorf("timeout went from %v to %v", before, after)
		}
	})
}

// written returns a piece with copies on nodes 0 and 1.
func (c *cluster) written(data []byte) Piece {
	p, err := c.stores[0].Write(c.ctx, segment.Interactive, NewName(1), Blob(int64(len(data))), data, Target{Want: [Copies]*Site{{0, 0}, {perNode, 1}}})
	c.must(err)
	return p
}

// onGet has a node run before at each read that it serves. Its pattern is more specific than the store's own.
func (c *cluster) onGet(node int, before func(*http.Request)) {
	c.nets[node].Mux.HandleFunc("POST 127.0.0.1"+getPath, func(w http.ResponseWriter, r *http.Request) {
		before(r)
		c.stores[node].serveGet(w, r)
	})
}

func TestASlowCopyIsNotLeftForOneThatIsOutOfReach(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		p, reader := c.written(noise(1<<17)), c.stores[2]
		c.members.Stop(1)
		var asked [2]atomic.Bool
		timeout := reader.reads.timeout(p.Size, leastReadTimeout)
		c.onGet(0, func(*http.Request) { asked[0].Store(true); time.Sleep(timeout + leastReadTimeout) })
		c.onGet(1, func(*http.Request) { asked[1].Store(true) })
		for changed := reader.members.Changed(); reader.members.Live(1); changed = reader.members.Changed() {
			<-changed
		}
		c.must(reader.FetchRows(c.ctx, segment.Interactive, p, p, make([]byte, p.Size)))
		if !asked[0].Load() || asked[1].Load() {
			t.Error("the read turned to a node that is down")
		}
	})
}

func TestASlowLastCopyIsAskedAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, data := newCluster(t, 2), noise(1<<17)
		p, got := c.written(data), make([]byte, len(data))
		p.Copies = p.Copies[:1]
		var asked atomic.Int32
		c.onGet(0, func(r *http.Request) {
			if asked.Add(1) == 1 {
				_, _ = io.Copy(io.Discard, r.Body)
				<-r.Context().Done()
			}
		})
		ctx, cancel := context.WithTimeout(c.ctx, hung/2)
		defer cancel()
		if err := c.stores[1].FetchRows(ctx, segment.Interactive, p, p, got); err != nil || asked.Load() != 2 || !bytes.Equal(got, data) {
			t.Errorf("after %d requests: %v", asked.Load(), err)
		}
	})
}

func TestTwoRuinedCopiesRestoreEachOtherAndCanBeLinked(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, data := newCluster(t, 2), noise(3<<20)
		p := c.written(data)
		for i, held := range p.Copies {
			c.disks[held.Segment].Edit(held.File.String(), func(f []byte) { segmenttest.RuinParity(f); f[i<<21] ^= 1 })
		}
		c.must(c.stores[0].Restore(c.ctx, segment.Background, p, p.Copies[0]))
		c.must(c.stores[0].Overwrite(c.ctx, p.Copies[1], data))
		failures := c.stores[0].Link(c.ctx, append(p.Copies, Copy{Site: Site{0, 0}, File: NewName(1)}), 2)
		if c.must(errors.Join(failures[:2]...)); !errors.Is(failures[2], errs.NotFound) {
			t.Errorf("a missing file gave %v", failures[2])
		}
		for i := range p.Copies {
			p.Copies[i].File = p.Copies[i].File.As(2)
		}
		c.holds(p, Copies, data)
	})
}
