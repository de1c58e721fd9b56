package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

func TestANewClientSendsNothingToANodeThatIsDown(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 4, 1)
	cluster.Kill(3)
	for via := range 3 {
		for c, up := cluster.Client(via), true; up; time.Sleep(10 * time.Millisecond) {
			nodes, err := c.Nodes(t.Context())
			expect(t, err, nil)
			up = nodes[3].Up
		}
	}
	var dials atomic.Int64
	c, err := client.OpenOver(func(ctx context.Context, address string) (net.Conn, error) {
		if address != string(cluster.Nodes[3].Address) {
			return rpc.DialTCP(ctx, address)
		}
		dials.Add(1)
		<-ctx.Done()
		return nil, ctx.Err()
	}, cluster.Dir)
	expect(t, err, nil)
	defer c.Close()
	c.SetHome(3)
	n := newNoise(severalBatches, 1)
	s := n.ingest(t, c, "scan")
	n.matches(t, c, s, s.Range(0, s.Samples))
	if c.Suspects(3) || dials.Load() == 0 {
		t.Errorf("after %d dials, has it waited out the node's silence? %t", dials.Load(), c.Suspects(3))
	}
}
