package store

import (
	"context"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// closingAsOfNow returns a close of x that discards, from a client that has just read the revision.
func (c *cluster) closingAsOfNow() func(context.Context) error {
	now, err := c.stores[0].ReadingNow(c.ctx)
	c.must(err)
	return func(ctx context.Context) error {
		r := api.CloseIngest{Ref: signal.Ref{Name: "x"}, Prefix: true, Discard: true}
		return second(c.stores[1].CloseIngest(catalog.AsOf(ctx, catalog.ReadsAt(now)), ann, r))
	}
}

//proves:close-not-resumed
func TestALateCloseSparesAnIngestThatIsResumedJustBeforeItsCommit(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src := newCluster(t, 3), small(1)
		in, err := c.stores[0].BeginIngest(c.ctx, ann, src.request("x", api.Distribution{}))
		c.must(err)
		c.must(src.put(c.ctx, c.stores[0], in, 0))
		closing := c.pause(changing(version.RecordPrefix), c.closingAsOfNow())
		c.must(second(c.stores[0].BeginIngest(c.ctx, ann, src.request("x", api.Distribution{}))))
		c.refused(errs.Conflict, closing.finish())
		c.ingest("x", src, api.Distribution{})
		c.must(c.reads("x", src))
	})
}

func TestALateCloseSparesAnIngestWhoseNewBatchesHaveBeenFolded(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src := newCluster(t, 3), small(1)
		in, err := c.stores[0].BeginIngest(c.ctx, ann, src.request("x", api.Distribution{}))
		c.must(err)
		c.must(src.put(c.ctx, c.stores[0], in, 0))
		late := c.closingAsOfNow()
		c.must(src.put(c.ctx, c.stores[0], in, 1))
		if v, err := c.stores[0].Load(c.ctx, in.Ref); err != nil || len(v.Tail) > 0 {
			t.Fatalf("the batches have not been folded: %v", err)
		}
		c.refused(errs.Conflict, late(c.ctx))
		c.must(c.closingAsOfNow()(c.ctx))
	})
}
