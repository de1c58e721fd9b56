package member

import (
	"context"
	"errors"
	"log/slog"
	"syscall"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// Evict has a node counted as down at once if its process has gone, and so frees whatever it led.
// Call it when a connection to the node has been refused.
//
// A process keeps its port for as long as it has claims, so a refusal shows that whoever held them before
// it is dead. But a firewall may refuse too. The node then claims again, and is not evicted by this one twice.
func (v *View) Evict(ctx context.Context, id int, dial rpc.Dial) {
	boot := v.Boot(id)
	if boot == "" || id == v.self {
		return
	}
	if last, _ := v.evicted.Swap(id, boot); last == boot {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, v.catalog.Timeouts().Claim) // by then the claim runs out anyway
	defer cancel()
	entries, err := v.catalog.GetMany(ctx, liveKey(id), nodeKey(id))
	var n Node
	if err != nil || entries[0].Rev == 0 || entries[1].Decode(&n) != nil {
		return
	}
	conn, err := dial(ctx, n.Addr)
	if err == nil {
		conn.Close() // it has started again
	} else if errors.Is(err, syscall.ECONNREFUSED) && v.catalog.Revoke(ctx, entries[0]) == nil {
		slog.Info("a node's process has gone", "gone", id)
	}
}
