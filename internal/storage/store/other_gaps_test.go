package store

import (
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

//proves:former-base-gaps
func TestMovingAVersionGivesNoOtherItsGaps(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, whole := newCluster(t, 3), newSource(1, signal.Int8, 1, 2*scanLength)
		first, added := whole.part(0, scanLength), whole.part(scanLength, 2*scanLength)
		c.ingest("x", first, api.Distribution{})
		c.must(c.dropping("x")(c.ctx))
		first.gaps = []signal.Gap{{Streams: 1, From: 10, To: 500}}
		whole.gaps = first.gaps
		c.ingest("x", first, api.Distribution{})
		c.send(added, added.appending())
		c.purge("x@2")
		c.chores()
		c.must(c.undropping("x@1", "")(c.ctx))
		c.must(second(c.stores[0].Redistribute(c.ctx, ann, api.RedistributeRequest{Signal: "x@1"})))
		c.must(errors.Join(errIf(!c.peek("x@3").HasGaps()), c.reads("x@3", whole)))
	})
}

func TestAcceptingALossKeepsAPiecesGapsAsFewAsTheyWere(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src := newCluster(t, 3), newSource(1, signal.Int8, 64, 2048)
		for i := range int64(20) {
			src.gaps = append(src.gaps, signal.Gap{Streams: 64, From: 20 * i, To: 20*i + 3})
		}
		c.ingest("x", src, api.Distribution{})
		for _, file := range c.pieces("x")[0].Copies {
			c.rot(file, 0)
		}
		c.must(second(c.stores[0].AcceptLoss(c.ctx, ann, "x")))
		if gaps := len(c.pieces("x@2")[0].Gaps); gaps != len(src.gaps)+1 {
			t.Errorf("the piece has %d gaps", gaps)
		}
	})
}

func TestASealedRecordingThatLosesItsManifestIsSealedAgainFromItsSpare(t *testing.T) {
	for _, how := range []string{"by the janitor", "by accept-loss"} {
		t.Run(how, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c := newCluster(t, 8)
				src := c.ingestSmall("x", 8, api.Distribution{})
				c.must(c.sealing("x", false)(c.ctx))
				top := c.record("x").Root.File.Copies[0].File
				for file := range c.onDisk() {
					if file.File == top {
						c.remove(file)
					}
				}
				for node := range c.stores { // which forget the page
					c.boot(node)
				}
				if how == "by accept-loss" {
					c.must(second(c.stores[0].AcceptLoss(c.ctx, ann, "x")))
				}
				c.commit(version.MarkDegraded(c.record("x").Ref()))
				c.run().soon(func() error { return errors.Join(c.reads("x", src), c.isSealed("x", narrow, true)) })
				c.must(errIf(c.record("x").Version != 1))
			})
		})
	}
}
