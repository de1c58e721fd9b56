package host

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// Were every node told of every join by the catalog, a start would cost its leader the square of the
// cluster's size. So only the first nodes follow the shared prefixes there, and they pass them on to the rest.
const (
	relayPath = rpc.Prefix + "catalog/changes"
	turnPath  = rpc.Prefix + "catalog/turn"
	dragPath  = rpc.Prefix + "catalog/drag"
	// turnPatience is how many times longer a node waits for a relay that answers, but has yet to join, than for one that is silent.
	turnPatience = 20
	// The relays come after the nodes that are likely to have seats. At 1,000 nodes each serves 30.
	firstRelay = recovery.MaxSeats
	relays     = 32
)

// changesAfter is what a relay is asked for.
type changesAfter struct {
	Prefix string `json:"prefix"`
	Rev    int64  `json:"rev"`
}

// relaysOf returns a node's relay and its stand-in, or nil if it has none.
func relaysOf(node int) []int {
	if node < firstRelay+relays {
		return nil
	}
	return []int{firstRelay + node%relays, firstRelay + (node+relays/2)%relays}
}

// Relay returns this node's relay, or else its stand-in, if it has one that is sound. Call it only after Join.
func (h *Host) Relay() (node int, ok bool) {
	for _, node := range relaysOf(h.cfg.Node) {
		if h.view.Load().Health().Node(node) == health.Sound {
			return node, true
		}
	}
	return 0, false
}

// relay returns where this node gets the shared prefixes from, or nil if that is the catalog.
func (h *Host) relay() catalog.Relay {
	if relaysOf(h.cfg.Node) == nil {
		return nil
	}
	return func(ctx context.Context, prefix string, after int64) (changes catalog.Changes, err error) {
		err = h.askRelay(ctx, relayPath, changesAfter{prefix, after}, &changes)
		// Every revision since a restore with loss is above its incarnation.
		if origin, _ := h.cfg.Identity.Origin(); err == nil && changes.Rev < int64(origin.Restored) {
			err = errs.Unavailable.Errorf("this node's relay has run through a restore of the catalog")
		}
		return changes, err
	}
}

// askRelay calls this node's relay, or else its stand-in. The error wraps rpc.ErrUnreachable only if neither answers.
func (h *Host) askRelay(ctx context.Context, path string, in, out any) error {
	failure := errs.Unavailable.Errorf("this node's relay %w", rpc.ErrUnreachable)
	for _, node := range relaysOf(h.cfg.Node) {
		if h.peers.Suspect(node) {
			continue
		}
		if err := h.peers.Call(ctx, node, path, in, out); err == nil {
			return nil
		} else if !errors.Is(err, rpc.ErrUnreachable) {
			failure = err
		}
	}
	return failure
}

// greetRelay reports whether this node's relay, or else its stand-in, has answered a greeting.
func (h *Host) greetRelay(ctx context.Context) bool {
	return slices.ContainsFunc(relaysOf(h.cfg.Node), func(node int) bool {
		_, err := h.node.Call(ctx, node)
		return err == nil
	})
}

func (h *Host) serveRelay(ctx context.Context, after changesAfter) (catalog.Changes, error) {
	return h.catalog.Since(ctx, after.Prefix, after.Rev)
}

// awaitTurn keeps a node from the catalog until its relay gives it a turn. When a whole cluster starts, the members
// thus elect a leader in peace, and then take in nodes as fast as they can, and no faster.
//
// A relay that has yet to join is waiting for the catalog, which more callers would not help. So the node goes
// without a turn only if its relays are silent, or after so long that they may be what is wrong.
func (h *Host) awaitTurn(ctx context.Context) {
	if h.relay() == nil {
		return
	}
	t, began := h.catalog.Timeouts(), monotonic.Now()
	for answered := began; time.Since(answered) <= t.Call && time.Since(began) <= turnPatience*t.Call; {
		err := h.askRelay(ctx, turnPath, h.cfg.Node, nil)
		if err == nil || !sleep.For(ctx, t.Hedge) {
			return
		}
		if errors.Is(err, errs.Unavailable) && !errors.Is(err, rpc.ErrUnreachable) {
			answered = monotonic.Now()
		}
	}
	sleep.For(ctx, time.Duration(h.cfg.Node-firstRelay-relays)*t.Join)
}

// serveTurn answers one node at a time. The next waits until that one has joined, or seems to have failed.
func (h *Host) serveTurn(ctx context.Context, node int) (none struct{}, err error) {
	select {
	case <-h.hasView:
	case <-time.After(h.catalog.Timeouts().Check): // its stand-in may do better
		return none, errs.Unavailable.Errorf("node %d has not joined", h.cfg.Node)
	case <-ctx.Done():
		return none, ctx.Err()
	}
	view := h.view.Load()
	select {
	case h.turn <- none:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	former := view.Boot(node)
	go func() {
		defer func() { <-h.turn }()
		limit := time.After(h.catalog.Timeouts().Check)
		for changed := view.Changed(); !view.Live(node) || view.Boot(node) == former; changed = view.Changed() {
			select {
			case <-changed:
			case <-limit:
				return
			}
		}
	}()
	return none, nil
}
