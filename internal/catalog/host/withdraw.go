package host

import (
	"context"
	"maps"

	"github.com/kestrel-ridge/chirpdb/internal/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/member"
	"github.com/kestrel-ridge/chirpdb/internal/trust"
)

// withdrawn lists the certificates that these records have put an end to.
func withdrawn(nodes []member.Node) trust.Withdrawn {
	w := trust.Withdrawn{}
	for _, n := range nodes {
		if n.State == member.Removed {
			w[n.ID] = trust.Forever
		} else if n.Generation > 0 {
			w[n.ID] = n.Generation
		}
	}
	return w
}

// lacks reports whether the roster has yet to withdraw a certificate of these nodes.
func (r Roster) lacks(nodes []member.Node) bool {
	return !maps.Equal(r.Withdrawn, r.Withdrawn.With(withdrawn(nodes)))
}

// AwaitWithdrawals returns once the roster withdraws the certificates of every node that
// this one knows to be removed or replaced. The other nodes have it within milliseconds.
func (h *Host) AwaitWithdrawals(ctx context.Context) error {
	for nodes := h.view.Load().Nodes(); h.Roster().lacks(nodes); {
		if !catalog.Pause(ctx, retryAfter) {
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
