package node

import (
	"context"
	"math/rand/v2"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// Several processes can have one node's directory, as when a snapshot of its machine is
// started. The node is the one that its address reaches, and any other stops.
const (
	processPath = rpc.Prefix + "process"
	witnessPath = rpc.Prefix + "process-of"
	cloneCheck  = 2 * time.Second // between checks
	// firstWitnesses is how many other nodes are asked at the start. Later checks ask one.
	firstWitnesses = 3
)

var thisProcess = strconv.FormatUint(rand.Uint64(), 16)

func serveProcess(context.Context, struct{}) (string, error) { return thisProcess, nil }

// witness returns the process that this node reaches at another's address.
func (s *services) witness(ctx context.Context, node int) (process string, _ error) {
	peers := rpc.NewPeers(s.ID, s.Identity, s.members.Addr).Over(s.Env.Dial) // a node that has yet to listen must not become a suspect
	defer peers.Close()
	err := peers.Call(ctx, node, processPath, struct{}{}, &process)
	return process, err
}

// refuseClone fails if another process answers as this node. Silence proves nothing:
// behind address translation a node may be unable to reach its own address.
//
// A node that does not listen at that address also asks some others to call it. On its own machine the name may mean only that machine.
func (c Config) refuseClone(ctx context.Context, peers *rpc.Peers, witnesses int) error {
	ctx, cancel := context.WithTimeout(ctx, cloneCheck/2)
	defer cancel()
	var calls errgroup.Group
	ask := func(node int, path string, request any) {
		calls.Go(func() error {
			var answering string
			if peers.Call(ctx, node, path, request, &answering) != nil || answering == thisProcess {
				return nil
			}
			return errs.Conflict.Errorf("node %d is already running at %s, so %s is a copy of its directory: use `chirpdb cluster add` for a new node, or `cluster replace` to move this one",
				c.ID, c.Self().Address, c.Dir)
		})
	}
	ask(c.ID, processPath, struct{}{})
	if c.Listen != c.Self().Address {
		for _, node := range rand.Perm(len(c.Nodes)) {
			if witnesses > 0 && node != c.ID && !c.Nodes[node].Removed {
				ask(node, witnessPath, c.ID)
				witnesses--
			}
		}
	}
	return calls.Wait()
}

// leaveIfClone ends a copy that started while the node itself was out of reach.
func (c Config) leaveIfClone(ctx context.Context, peers *rpc.Peers) error {
	for sleep.For(ctx, cloneCheck) {
		if err := c.refuseClone(ctx, peers, 1); err != nil {
			return err
		}
	}
	return nil
}
