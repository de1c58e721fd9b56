package node_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// A node answers its users before every other node has heard that it is back.
func TestMaintenanceWaitsForWordOfANodeThatIsBack(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, 4, 1), t.Context()
	asked, returning := c.Client(0), c.Client(1)
	c.Signal(1, syscall.SIGSTOP)
	defer c.Signal(1, syscall.SIGCONT)
	for must(asked.Status(ctx)).Nodes[1].Up {
		time.Sleep(50 * time.Millisecond)
	}
	if _, err := asked.MaintainNode(ctx, 2, time.Minute); err == nil {
		t.Fatal("two of four members may be away")
	}
	c.Signal(1, syscall.SIGCONT)
	must(returning.Nodes(ctx))
	if _, err := asked.MaintainNode(ctx, 2, time.Minute); err != nil {
		t.Error(err)
	}
}
