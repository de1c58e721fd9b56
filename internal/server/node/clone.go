package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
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
	// witnessChecks is how many checks a witness is kept for.
	witnessChecks = 30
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
// It returns those witnesses that answered in time.
func (c Config) refuseClone(ctx context.Context, peers *rpc.Peers, witnesses []int) (answered []int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, cloneCheck/2)
	defer cancel()
	var calls errgroup.Group
	var mu sync.Mutex
	ask := func(node int, path string, request any) {
		calls.Go(func() error {
			var answering string
			err := peers.Call(ctx, node, path, request, &answering)
			if node != c.ID && ctx.Err() == nil && !errors.Is(err, rpc.ErrUnreachable) {
				mu.Lock()
				defer mu.Unlock()
				answered = append(answered, node)
			}
			if err != nil || answering == thisProcess {
				return nil
			}
			return errs.Conflict.Errorf("node %d is already running at %s, so %s is a copy of its directory: use `chirpdb cluster add` for a new node, or `cluster replace` to move this one",
				c.ID, c.Self().Address, c.Dir)
		})
	}
	ask(c.ID, processPath, struct{}{})
	for _, node := range witnesses {
		ask(node, witnessPath, c.ID)
	}
	err := calls.Wait()
	return answered, err
}

// drawWitnesses returns at most so many other nodes, or none if this one listens at its own address.
func (c Config) drawWitnesses(most int) (witnesses []int) {
	if c.Listen == c.Self().Address {
		return nil
	}
	for _, node := range rand.Perm(len(c.Nodes)) {
		if len(witnesses) < most && node != c.ID && !c.Nodes[node].Removed {
			witnesses = append(witnesses, node)
		}
	}
	return witnesses
}

// leaveIfClone ends a copy that started while the node itself was out of reach.
// It keeps a witness that answers for a while, or each node would come to have a connection to every other.
// It keeps none for ever, since one may be unable to see the node, or be in the same snapshot.
func (c Config) leaveIfClone(ctx context.Context, peers *rpc.Peers, witnesses []int) (err error) {
	for check := 1; err == nil && sleep.For(ctx, cloneCheck); check++ {
		if len(witnesses) == 0 || check%witnessChecks == 0 {
			witnesses = c.drawWitnesses(1)
		}
		witnesses, err = c.refuseClone(ctx, peers, witnesses[:min(1, len(witnesses))])
	}
	return err
}
