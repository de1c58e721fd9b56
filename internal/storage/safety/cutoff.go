package safety

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
)

// A node that can call out but not be called keeps its lease, and yet no copy on it can be read.
// The janitor finds such nodes, and has the others count them as down.

const (
	reachPath = "/node/maintain/reach"
	// witnesses is how many other nodes must fail to reach a node too, if there are so many. One broken link is not the node's fault.
	witnesses = 3
	// reachTimeout is longer than a call takes to find a node unreachable.
	reachTimeout = 15 * time.Second
)

// reach reports whether a call gets through to a node. One that is only slow counts as reached.
func (chk *Checker) reach(ctx context.Context, node int) (bool, error) {
	call, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	return !errors.Is(chk.peers.Call(call, node, rollCallPath, struct{}{}, nil), rpc.ErrUnreachable), ctx.Err()
}

// cutOffFrom reports whether calls between this node and another fail, in either direction.
func (chk *Checker) cutOffFrom(node int) bool {
	return chk.peers.Suspect(node) || chk.files.Roster().CutOff(chk.versions.Node)
}

// findCutOff marks the nodes with a lease that can't be reached, and unmarks those that can again.
func (chk *Checker) findCutOff(ctx context.Context, tick int) error {
	s, roster := chk.versions, chk.files.Roster()
	var calls errgroup.Group
	calls.SetLimit(32)
	for node := range roster.Nodes {
		marked, boot := roster.CutOff(node), s.Members.Boot(node)
		if boot == "" || roster.Is(node, member.Removed) || !marked && tick%upkeep.CheckPaces != 0 {
			continue
		}
		calls.Go(func() error {
			switch reached, known := chk.anyReaches(ctx, roster, node); {
			case reached && marked:
				return s.Commit(ctx, nil, catalog.Delete(replica.CutOffKey(node)))
			case !reached && known && !marked:
				slog.Warn("a node keeps its place in the catalog, but no other can call it, so it counts as down", "unreachable", node)
				return s.Commit(ctx, nil, catalog.Put(replica.CutOffKey(node), []byte(boot)))
			}
			return nil
		})
	}
	return calls.Wait()
}

// anyReaches reports whether this node or a witness can call another. known is false if no witness answered, as the fault may then be here.
func (chk *Checker) anyReaches(ctx context.Context, roster *replica.Roster, node int) (reached, known bool) {
	if node != chk.versions.Node {
		if reached, err := chk.reach(ctx, node); reached || err != nil {
			return reached, err == nil
		}
	}
	var others []int
	for other := range roster.Nodes {
		if other != node && other != chk.versions.Node && chk.files.Reachable(roster, other) {
			others = append(others, other)
		}
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	var yes, answered atomic.Bool
	var asking errgroup.Group
	for _, witness := range others[:min(len(others), witnesses)] {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, 2*reachTimeout)
			defer cancel()
			var reached bool
			if chk.peers.Call(ctx, witness, reachPath, node, &reached) == nil {
				answered.Store(true)
				yes.CompareAndSwap(false, reached)
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return yes.Load(), answered.Load()
}
