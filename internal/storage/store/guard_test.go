package store

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// looked returns the context of a request whose client has just listed the signals.
func (c *cluster) looked() context.Context {
	c.t.Helper()
	page, err := c.stores[0].List(c.ctx, api.ListRequest{Limit: 1})
	c.must(err)
	return catalog.AsOf(c.ctx, page.Revision)
}

func TestALateRequestTakesNothingThatHasChanged(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 3).withProjects(), tiny(1)
	s := c.stores[0]
	c.ingest("x", src, api.Distribution{})
	c.must(second(s.Drop(c.ctx, ann, "x", 0)))

	late := c.looked()
	c.must(second(s.Undrop(c.ctx, ann, "x", "copy")))
	c.must(second(s.Purge(c.ctx, ann, "copy", 0)))
	c.refused(errs.Conflict, second(s.Undrop(late, ann, "x", "copy")))

	c.must(second(s.Undrop(c.ctx, ann, "x", "")))
	c.refused(errs.Conflict, second(s.Purge(late, ann, "x", 1)))

	late = c.looked()
	c.must(c.set(ann, api.SetRequest{Signal: "x", Owner: "bob"}))
	c.refused(errs.Conflict, second(s.Purge(late, root, "x", 1)))
	c.must(c.reads("x", src))

	late = c.looked()
	onto := func(segment int) api.RedistributeRequest {
		return api.RedistributeRequest{Signal: "x", Distribution: api.Distribution{OnSegments: []int{segment}}}
	}
	c.must(second(s.Redistribute(c.ctx, bob, onto(4))))
	c.refused(errs.Unavailable, second(s.Redistribute(late, bob, onto(1))))
	c.must(second(s.Redistribute(c.ctx, bob, onto(2))))
	c.must(second(s.Purge(late, bob, "x", 1))) // moves alone are no reason to keep it
}

// appendWordy gives a name so many versions, whose records are large.
func (c *cluster) appendWordy(name string, versions int) {
	for i := range versions {
		r := tiny(uint64(i)).request(name, api.Distribution{})
		r.Append, r.Meta.Header = i > 0, map[string]string{"NOTE": strings.Repeat("x", 60_000)}
		c.send(tiny(uint64(i)), r)
	}
}

func (c *cluster) liveRecords() (live int) {
	for r, err := range c.stores[0].Records(c.ctx, "") {
		if c.must(err); !r.Dropped {
			live++
		}
	}
	return live
}

func TestDropsTooLargeForOneTransactionAreAllOrNone(t *testing.T) {
	t.Parallel()
	const versions = 45
	c := newCluster(t, 3)
	s := c.stores[0]
	c.appendWordy("feed", versions)

	var each []version.Doomed
	for v := range int64(versions) {
		each = append(each, version.Doomed{Ref: signal.Ref{Name: "feed", Version: v + 1}})
	}
	c.must(s.DropTogether(c.ctx, ann, each))
	if back, err := s.Undrop(c.ctx, ann, "feed", ""); err != nil || len(back.Versions) != versions {
		t.Fatalf("%v came back: %v", back.Versions, err)
	}

	// After any commit of a purge, its node may fail. The janitor then finishes it.
	before, err := s.ReadingNow(c.ctx)
	c.must(err)
	c.must(second(s.Purge(c.ctx, ann, "feed", 0)))
	after, err := s.ReadingNow(c.ctx)
	c.must(err)
	halfMade := 0
	for rev := catalog.ReadsAt(before) + 1; rev <= catalog.ReadsAt(after); rev++ {
		state, _, err := s.Catalog.List(c.ctx, "table/", catalog.ListOptions{Rev: rev})
		c.must(err)
		if c.setCatalog(state); c.liveRecords()%versions != 0 {
			halfMade++
		}
		listed := make(chan int)
		go func() {
			page, _ := s.List(c.ctx, api.ListRequest{Versions: true})
			listed <- len(page.Signals)
		}()
		c.must(c.stores[1].Tidy(c.ctx))
		if listed, left := <-listed, c.liveRecords(); listed != 0 || left != 0 {
			t.Errorf("after revision %d, %d versions were listed and %d are left", rev, listed, left)
		}
	}
	if halfMade == 0 {
		t.Error("the drop fitted in one transaction")
	}
}

func TestOldVersionsOfAGrowingRecordingCanBeDropped(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.appendWordy("feed", 2)
	// An append ends whenever the drop notes the time for its event, which is during its planning.
	appends := uint64(2)
	growing := event.By(c.ctx, event.Actor{Now: func() time.Time {
		appends++
		r := tiny(appends).request("feed", api.Distribution{})
		r.Append = true
		c.send(tiny(appends), r)
		return time.Now()
	}})
	c.must(second(c.stores[1].Drop(growing, ann, "feed@1", 0)))
	if latest := c.peek("feed").Version; latest != 3 || c.liveRecords() != 2 {
		t.Errorf("the latest version is %d, and %d are live", latest, c.liveRecords())
	}
}
