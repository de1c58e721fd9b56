package rpc_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
)

func TestAGreetingConnectsAndAccusesNobody(t *testing.T) {
	nodes := rpctest.New(t, 3)
	var dials atomic.Int32
	nodes[0].Over(func(ctx context.Context, addr string) (net.Conn, error) {
		dials.Add(1)
		return rpc.DialTCP(ctx, addr)
	})
	nodes[2].Stop()
	if err := nodes[0].Greet(t.Context(), 2); err == nil || nodes[0].Suspect(2) {
		t.Errorf("greeting a stopped node gave %v, and it is suspected: %v", err, nodes[0].Suspect(2))
	}
	if err := nodes[0].Greet(t.Context(), 1); err != nil {
		t.Fatal(err)
	}
	greeted := dials.Load()
	reply, err := nodes[0].Do(t.Context(), 1, "GET", rpc.WithdrawnPath)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Close()
	if dials.Load() != greeted {
		t.Error("the first call made a connection of its own")
	}
}
