package host

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

// fitToServe reports whether other nodes' calls should wait for a node's member, as their leader or as the follower that takes them.
func fitToServe(node int, picture *health.Picture) bool {
	return picture.Node(node) == health.Sound && !slices.ContainsFunc(picture.Verdicts(node), func(v health.Verdict) bool { return v.Part == health.OfCatalog })
}

// heirs returns the seats to which a leader should hand over, or nil if it should stay.
//
// Invariant: leadership moves only from a node that is unfit to one that is fit. So it can't come back until the verdict is lifted, which is damped.
func heirs(leader int, seats []int, picture *health.Picture) []int {
	unfit := func(node int) bool { return !fitToServe(node, picture) }
	if !unfit(leader) || picture.Verdicts(leader) == nil { // one whose lease has merely run out is about to have another
		return nil
	}
	return slices.DeleteFunc(slices.Clone(seats), unfit)
}

// leadOnlyIfFit has this node's member hand over whenever it leads and there are heirs. Every read and commit waits for the leader.
func (h *Host) leadOnlyIfFit(ctx context.Context, view *member.View) {
	for sleep.For(ctx, h.catalog.Timeouts().Hedge) {
		if p, to := h.disks.process.Load(), heirs(h.cfg.Node, h.Roster().Nodes(), view.Health()); p != nil && len(to) > 0 {
			p.HandOver(to)
			// Raft takes no commit while it tries, for up to an election timeout.
			sleep.For(ctx, 4*h.catalog.Timeouts().Election)
		}
	}
}

// Lags returns what delays the members, as evidence of health.
func (h *Host) Lags() (s health.Lags) {
	if known := h.lags.Load(); known != nil {
		s = *known
	}
	return s
}

// compareLags keeps Lags up to date. It asks the other members only while this one might be found slow.
func (h *Host) compareLags(ctx context.Context) {
	for sleep.For(ctx, h.catalog.Timeouts().Election) {
		var s health.Lags
		if p := h.disks.process.Load(); p != nil && !p.State().Ended {
			s.Own = health.Lag(p.State().Lag)
		}
		if s.Own.Matters() {
			for _, lag := range h.node.OthersLags(ctx) {
				s.Peers = append(s.Peers, health.Lag(lag))
			}
		}
		h.lags.Store(&s)
	}
}
