package host

import (
	"context"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// Such a relay has places of groups that the restore has undone, and no later change would put them right.
func TestNothingIsTakenFromARelayThatRanThroughARestore(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const own, restored = firstRelay + relays, 1000
		nodes := rpctest.New(t, own+1)
		nodes[own].Identity.SetOrigin(trust.Origin{Restored: restored})
		h := &Host{cfg: Config{Node: own, Identity: nodes[own].Identity}, peers: nodes[own].Peers}
		var rev int64
		nodes[relaysOf(own)[0]].Mux.Handle(relayPath, rpc.JSON(func(context.Context, changesAfter) (catalog.Changes, error) {
			return catalog.Changes{Rev: rev, Whole: true}, nil
		}))
		for _, rev = range []int64{restored - 1, restored + 1} {
			if _, err := h.relay()(t.Context(), "any/", 0); (err == nil) != (rev > restored) {
				t.Errorf("changes up to revision %d gave %v", rev, err)
			}
		}
	})
}
