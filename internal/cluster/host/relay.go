package host

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// Were every node told of every join by the catalog, a start would cost its leader the square of the
// cluster's size. So only the first nodes follow the shared prefixes there, and they pass them on to the rest.
const (
	relayPath = rpc.Prefix + "catalog/changes"
	// The relays come after the nodes that are likely to have seats. At 1,000 nodes each serves 30.
	firstRelay = recovery.MaxSeats
	relays     = 32
	// joinEvery spaces the joins of nodes that start together, each of which costs the leader a handshake.
	joinEvery = 10 * time.Millisecond
)

// changesAfter is what a relay is asked for.
type changesAfter struct {
	Prefix string `json:"prefix"`
	Rev    int64  `json:"rev"`
}

// relay returns where this node gets the shared prefixes from, or nil if that is the catalog.
func (h *Host) relay() catalog.Relay {
	if h.cfg.Node < firstRelay+relays {
		return nil
	}
	return func(ctx context.Context, prefix string, after int64) (changes catalog.Changes, err error) {
		for _, node := range h.ownRelays() {
			if h.peers.Suspect(node) {
				err = errors.Join(err, errs.Unavailable.Errorf("node %d %w", node, rpc.ErrUnreachable))
			} else if err = h.peers.Call(ctx, node, relayPath, changesAfter{prefix, after}, &changes); err == nil {
				break
			}
		}
		return changes, err
	}
}

// ownRelays returns a relay and its stand-in.
func (h *Host) ownRelays() [2]int {
	return [2]int{firstRelay + h.cfg.Node%relays, firstRelay + (h.cfg.Node+relays/2)%relays}
}

func (h *Host) serveRelay(ctx context.Context, after changesAfter) (catalog.Changes, error) {
	if h.view.Load() == nil {
		return catalog.Changes{}, errs.Unavailable.Errorf("node %d has not joined", h.cfg.Node)
	}
	if after.Prefix == "" { // the caller only asks whether this node has joined
		return catalog.Changes{}, nil
	}
	return h.catalog.Since(ctx, after.Prefix, after.Rev)
}

// awaitTurn keeps a node from the catalog until a relay has joined, and then until its turn. When
// a whole cluster starts, the members thus elect a leader in peace. Relays that are gone are not waited for long.
func (h *Host) awaitTurn(ctx context.Context) {
	relay, t := h.relay(), h.catalog.Timeouts()
	if relay == nil {
		return
	}
	waiting, cancel := context.WithTimeout(ctx, t.Call)
	defer cancel()
	for first := true; ; first = false {
		if _, err := relay(waiting, "", 0); err == nil && first {
			return // the cluster was running already
		} else if err == nil || !sleep.For(waiting, t.Hedge) {
			break
		}
	}
	sleep.For(ctx, time.Duration(h.cfg.Node-firstRelay-relays)*joinEvery)
}
