package store

import (
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Three of the six files are gone, but the last piece has only one page, and so is known to be zeros beside the others' later pages.
func TestALostShortPieceHidesNoPagesBeyondItsEnd(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		src := newSource(1, signal.Int8, 1, 13*segment.PageSize)
		c := chained{cluster: newCluster(t, 8), first: src, whole: src}
		r := src.request("x", api.Distribution{})
		r.MostBatchSamples = 4 * segment.PageSize
		c.send(src, r)
		c.sealAndFree("x")
		pieces := c.pieces("x")
		members := pieces[0].Stripe.Members
		c.lose(members[pieces[0].Role], members[pieces[3].Role], members[4])
		c.acceptsLossOf(0, 12)
	})
}

func TestAMovedRecordingIsSalvagedAfterARestoreThoughEveryPieceIsDamaged(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, _, restore := withPagedCopies(t, 4)
		c.must(c.moving("x", api.Distribution{OnSegments: []int{2 * perNode}, Mirrors: api.Paired})(c.ctx))
		c.chores()
		for _, p := range c.pieces("x") {
			c.rotPages(p.Copies[0], 2)
			c.rotPages(p.Copies[1], 2)
		}
		restore()
		c.acceptsLossOf(2, 10)
	})
}

// The restored catalog does not list the note of the later batch.
func TestTheMarginsAreKnownBesideAnIngestThatARestoreLeftOpen(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src := newCluster(t, 3), newSource(1, signal.Int8, 1, 4*1024)
		src.gaps = []signal.Gap{{Streams: 1, From: 1030, To: 1040}}
		r := src.request("x", api.Distribution{})
		r.MostBatchSamples = 1024
		in := c.leaveOpen(src, r, 0)
		backup := c.backup()
		c.must(src.put(c.ctx, c.stores[0], in, 1))
		c.acceptLoss(backup)
		c.soon(c.adoptionIsOver)
		c.soon(func() error {
			health, err := c.stores[0].Health(c.ctx)
			return errors.Join(err, errIf(health.MarginsUnknown))
		})
	})
}
