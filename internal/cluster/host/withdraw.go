package host

import (
	"context"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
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
func (r Roster) lacks(nodes []member.Node) bool {
	return !maps.Equal(r.Withdrawn, r.Withdrawn.With(withdrawn(nodes)))
}

// ousted returns the replica of a node that has been replaced since the roster was written. Raft's own
// calls check no withdrawal, so the old machine could answer as that replica for as long as there is one.
func (r Roster) ousted(view *member.View, replicas []catalog.Replica) (id uint64, ok bool) {
	for _, s := range r.Seats {
		if view.Node(s.Node).Generation <= r.Withdrawn[s.Node] || view.Live(s.Node) {
			continue
		}
		if i := slices.IndexFunc(replicas, func(p catalog.Replica) bool { return p.Addr == s.CatalogAddr }); i >= 0 {
			return replicas[i].ID, true
		}
	}
	return 0, false
}

// AwaitWithdrawals returns once the roster withdraws the certificates of every node that
// this one knows to be removed or replaced. The other nodes have it within milliseconds.
func (h *Host) AwaitWithdrawals(ctx context.Context) error {
	for nodes := h.view.Load().Nodes(); h.Roster().lacks(nodes); {
		if !sleep.For(ctx, retryAfter) {
			return ctx.Err()
		}
	}
	return nil
}

// AwaitRefusal returns the reason if the others turn this node away, or nil when ctx ends.
func (h *Host) AwaitRefusal(ctx context.Context) error {
	select {
	case err := <-h.refused:
		return err
	case <-ctx.Done():
		return nil
	}
}
