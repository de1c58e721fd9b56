package rpc_test

import (
	"net/http/httptrace"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
)

func TestAGreetingConnectsAndAccusesNobody(t *testing.T) {
	nodes := rpctest.New(t, 3)
	nodes[2].Stop()
	if err := nodes[0].Greet(t.Context(), 2); err == nil || nodes[0].Suspect(2) {
		t.Errorf("greeting a stopped node gave %v, and it is suspected: %v", err, nodes[0].Suspect(2))
	}
	if err := nodes[0].Greet(t.Context(), 1); err != nil {
		t.Fatal(err)
	}
	reused := make(chan bool, 1)
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { reused <- c.Reused }})
	reply, err := nodes[0].Do(ctx, 1, "GET", rpc.WithdrawnPath)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Close()
	if !<-reused {
		t.Error("the first call made a connection of its own")
	}
}
