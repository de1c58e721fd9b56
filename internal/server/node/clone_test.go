package node

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
)

// So it is if that witness can't join the catalog, or is in the same snapshot.
func TestACopyStopsThoughItsFirstWitnessNeverSeesTheNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		nodes := rpctest.New(t, 12)
		nodes[1].Mux.Handle(witnessPath, rpc.JSON(func(context.Context, int) (string, error) { return thisProcess, nil }))
		for _, n := range nodes[2:] {
			n.Mux.Handle(witnessPath, rpc.JSON(func(context.Context, int) (string, error) { return "another", nil }))
		}
		c := Config{NodeDir: &config.NodeDir{Nodes: make([]config.Node, len(nodes))}, Listen: ":7400"}
		ctx, cancel := context.WithTimeout(t.Context(), 9*time.Minute)
		defer cancel()
		if err := c.leaveIfClone(ctx, nodes[0].Peers, []int{1}); !errors.Is(err, errs.Conflict) {
			t.Errorf("the copy ended with %v", err)
		}
	})
}
