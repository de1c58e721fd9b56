package node

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// Several processes can have one node's directory, as when a snapshot of its machine is
// started. The node is the one that its address reaches, and any other stops.
const (
	processPath = rpc.Prefix + "process"
	cloneCheck  = 2 * time.Second // between checks
)

var thisProcess = rand.Text()

func serveProcess(context.Context, struct{}) (string, error) { return thisProcess, nil }

// refuseClone fails if another process answers as this node. Silence proves nothing:
// behind address translation a node may be unable to reach its own address.
func (c Config) refuseClone(ctx context.Context, peers *rpc.Peers) error {
	ctx, cancel := context.WithTimeout(ctx, cloneCheck/2)
	defer cancel()
	var answering string
	if peers.Call(ctx, c.ID, processPath, struct{}{}, &answering) == nil && answering != thisProcess {
		return errs.Conflict.Errorf("node %d is already running at %s, so %s is a copy of its directory: use `chirpdb cluster add` for a new node, or `cluster replace` to move this one",
			c.ID, c.Self().Address, c.Dir)
	}
	return nil
}

// leaveIfClone ends a copy that started while the node itself was out of reach.
func (c Config) leaveIfClone(ctx context.Context, peers *rpc.Peers) error {
	for sleep.For(ctx, cloneCheck) {
		if err := c.refuseClone(ctx, peers); err != nil {
			return err
		}
	}
	return nil
}
