package store

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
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

func TestALargeDropMindsOnlyGiftsOfItsOwnSignals(t *testing.T) {
	t.Parallel()
	const versions = 25
	c := newCluster(t, 2).withProjects()
	c.appendWordy("feed", versions)
	c.ingest("other", tiny(1), api.Distribution{})
	// The drop notes the time for each event as it plans. Each of the first few times, some signals change hands.
	planned := 0
	giving := func(names ...string) context.Context {
		planned = 0
		return event.By(c.ctx, event.Actor{Now: func() time.Time {
			if planned++; planned <= 3 {
				for _, name := range names {
					c.must(c.set(root, api.SetRequest{Signal: name, Owner: []string{"ann", "bob"}[planned%2]}))
				}
			}
			return time.Now()
		}})
	}
	c.refused(errs.Denied, second(c.stores[1].Purge(giving("feed", "other"), ann, "feed", 0)))
	if left := c.liveRecords(); left != versions+1 {
		t.Fatalf("a refused drop left %d records", left)
	}
	c.must(second(c.stores[1].Purge(giving("other"), bob, "feed", 0)))
	if left := c.liveRecords(); left != 1 || planned > versions {
		t.Errorf("%d records are left, and %d drops were planned for %d versions", left, planned, versions)
	}
}

func TestManyNamesAreDroppedTogether(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	var all []version.Doomed
	var want []signal.Ref
	// The names have one version or two, and lose all, the first, or the second. They are more than are read at once.
	for i := range 72 {
		name, versions, doomed := fmt.Sprintf("n%02d", i), int64(1+i%2), int64(i%3)
		c.appendWordy(name, int(versions))
		all = append(all, version.Doomed{Ref: signal.Ref{Name: name, Version: doomed}})
		for v := int64(1); v <= versions && doomed != 0; v++ {
			if v != doomed {
				want = append(want, signal.Ref{Name: name, Version: v})
			}
		}
	}
	c.must(c.stores[0].DropTogether(c.ctx, ann, all))
	for _, ref := range want {
		if got := c.peek(ref.Name).Ref(); got != ref {
			t.Errorf("%s is left, not %s", got, ref)
		}
	}
	if left := c.liveRecords(); left != len(want) {
		t.Errorf("%d records are left, not %d", left, len(want))
	}
}

// dropMany drops all 25 versions of a long name, and more that have gone, as one request whose reply lists them all.
func (c *cluster) dropMany(gone []int64) error {
	name := strings.Repeat("n", 190)
	c.appendWordy(name, 25)
	var all []version.Doomed
	var reply api.DroppedResults
	for _, v := range append(gone, 0) {
		ref := signal.Ref{Name: name, Version: v}
		all, reply.Dropped = append(all, version.Doomed{Ref: ref}), append(reply.Dropped, ref)
	}
	ctx := catalog.ForRequest(c.ctx, "many", time.Now)
	if err := c.stores[0].DropTogether(ctx, ann, all, catalog.Outcome(ctx, reply)...); err != nil {
		return err
	}
	kept, err := c.stores[1].Catalog.KeptOutcome(ctx)
	c.must(err)
	var again api.DroppedResults
	if c.must(json.Unmarshal(kept, &again)); !slices.Equal(again.Dropped, reply.Dropped) || c.liveRecords() != 0 {
		c.t.Errorf("the kept reply lists %d of %d, and %d records are left", len(again.Dropped), len(all), c.liveRecords())
	}
	return nil
}

func TestADropMayListMoreThanACommitHolds(t *testing.T) {
	t.Parallel()
	gone := make([]int64, 30_000)
	for i := range gone {
		gone[i] = int64(100 + i)
	}
	c := newCluster(t, 2)
	c.must(c.dropMany(gone))
}

func TestADropMayListWhatDoesNotCompress(t *testing.T) {
	t.Parallel()
	gone, random := make([]int64, 220_000), rand.New(rand.NewPCG(1, 2))
	for i := range gone {
		gone[i] = random.Int64()
	}
	c := newCluster(t, 2)
	err := c.dropMany(gone)
	if err != nil {
		c.refused(errs.Invalid, err)
	}
	knownbug.Expect(t, "One drop's list of names must compress to 4 MiB", err)
}

func TestALargeDropHoldsUpNoListingOfOtherSignals(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	s := c.stores[0]
	c.appendWordy("feed", 25)
	c.ingest("other", tiny(1), api.Distribution{})
	c.must(second(s.Purge(c.ctx, ann, "feed", 0)))
	// The catalog goes back to before the drop's last part, as if its node had failed then.
	for rev := catalog.Seen(c.looked()); c.liveRecords() == 1; rev-- {
		state, _, err := s.Catalog.List(c.ctx, "table/", catalog.ListOptions{Rev: rev})
		c.must(err)
		c.setCatalog(state)
	}
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	time.AfterFunc(2*time.Second, cancel)
	_, err := s.List(ctx, api.ListRequest{Prefix: "other"})
	if ctx.Err() == nil {
		c.must(err)
	}
	knownbug.Expect(t, "A large drop holds up everyone's listings", err)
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
