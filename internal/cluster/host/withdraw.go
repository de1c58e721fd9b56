package host

import (
	"context"
	"maps"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// withdrawn lists the certificates that these records have put an end to.
func withdrawn(nodes []member.Node) trust.Withdrawn {
	w := trust.Withdrawn{}
	for _, n := range nodes {
		w.Note(n.ID, n.Generation, n.State == member.Removed)
	}
	return w
}

// lacks reports whether the roster has yet to withdraw a certificate of these nodes.
func lacks(r recovery.Roster, nodes []member.Node) bool {
	return !maps.Equal(r.Withdrawn, r.Withdrawn.With(withdrawn(nodes)))
}

// ousted returns a replica of a node that has been replaced since the roster was written. Members
// hear of a withdrawal one by one, and until then the old machine could answer as that replica if it has an address.
func ousted(r recovery.Roster, view *member.View, c recovery.Cluster) (recovery.Replica, bool) {
	for _, replica := range c.Replicas {
		if node := replica.Node(); replica.Addr != "" && view.Node(node).Generation > r.Withdrawn[node] && !view.Live(node) {
			return replica, true
		}
	}
	return recovery.Replica{}, false
}

// AwaitWithdrawals returns once the roster withdraws the certificates of every node that
// this one knows to be removed or replaced. The other nodes have it within milliseconds.
func (h *Host) AwaitWithdrawals(ctx context.Context) error {
	for nodes := h.view.Load().Nodes(); lacks(h.Roster(), nodes); {
		if !sleep.For(ctx, retryAfter) {
			return ctx.Err()
		}
	}
	return nil
}

func (h *Host) refuse(why error) {
	select {
	case h.refused <- why:
	default: // one is enough
	}
}

// AwaitRefusal returns the reason if the others turn this node away or it finds another catalog's disk, or nil when ctx ends.
func (h *Host) AwaitRefusal(ctx context.Context) error {
	select {
	case err := <-h.refused:
		return err
	case <-ctx.Done():
		return nil
	}
}
