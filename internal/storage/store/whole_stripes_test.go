package store

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

//proves:seal-redeals-whole
func TestAStripeThatIsDealtAgainKeepsNoneOfItsPieces(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 8).sealsUnasked(false)
	src := c.ingestSmall("x", 64, api.Distribution{})
	// The first try fails in one stripe. The second finds a node away, and fails in half of those that it deals again. The third finds it back.
	var tries, orders atomic.Int64
	restarting := c.pieces("x")[0].Copies[0].Node
	c.refuse(restarting, "/node/replica/inspect", func() bool { return tries.Add(1) == 2 })
	for node := range c.stores {
		c.refuse(node, "/node/replica/seal", func() bool {
			order := orders.Add(1)
			return order == 1 || tries.Load() == 2 && order%2 == 0
		})
	}
	c.must(c.sealing("x", true)(c.ctx))
	c.expectConsistent()
	c.must(errors.Join(c.survives("x", 2), c.reads("x", src)))
}

//proves:stripe-whole
//proves:stripe-nodes
func TestAMoverListsOnlyWholeStripesOnDistinctNodes(t *testing.T) {
	c, _ := withSealed(t, 8, 4)
	add := func(pieces []replica.Piece) error {
		return c.stores[0].AsMover(c.ctx, func(w *version.Mover) error { return w.AddStripes(pieces) })
	}
	pieces := c.pieces("x")
	c.must(add(pieces))
	for i := range pieces {
		c.refused(errs.Corrupt, add(slices.Delete(slices.Clone(pieces), i, i+1)))
	}
	sites := pieces[0].Stripe.Sites()
	sites[5].Node = sites[4].Node
	pieces[0].Stripe = pieces[0].Stripe.At(sites)
	c.refused(errs.Corrupt, add(pieces))
}
