package host

import (
	"context"
	"log/slog"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// restartWhenDue has this node's member rejoin, to change what Raft can't while it runs. The members take turns.
func (h *Host) restartWhenDue(ctx context.Context, view *member.View) {
	for sleep.For(ctx, reconcileTick) {
		if h.whyRestart() == "" {
			continue
		}
		turn, done := context.WithCancel(ctx)
		view.Hold(turn, "retime", func(ctx context.Context, _ catalog.Cond) {
			defer done()
			old, why := h.disks.process.Load(), h.whyRestart()
			if why == "" || !h.othersSuffice(ctx, view) {
				return
			}
			slog.Info("restarting the catalog member, since " + why)
			if h.node.Restart(ctx) != nil {
				return
			}
			for (h.disks.process.Load() == old || !h.node.Settled()) && h.Home() != "" && ctx.Err() == nil {
				sleep.For(ctx, retryAfter)
			}
		})
		done()
	}
}

// whyRestart returns "" if no restart is due.
func (h *Host) whyRestart() string {
	if h.disks.misplaced() {
		return "it belongs on another disk"
	}
	if m := h.disks.member(); m != nil && m.election != h.catalog.Timeouts().Election {
		return "the cluster's size calls for other timeouts"
	}
	return ""
}

// othersSuffice reports whether the catalog has a majority without this node, and without those that have been called safe to stop.
func (h *Host) othersSuffice(ctx context.Context, view *member.View) bool {
	c, err := h.Raft().Cluster(ctx)
	r, voters := h.Roster(), h.Voters(ctx, c)
	others := slices.DeleteFunc(slices.Clone(voters), func(node int) bool {
		return node == h.cfg.Node || !view.Live(node) || view.Node(node).Maintained(*h.now.Load())
	})
	return err == nil && r.Next == nil && slices.Contains(voters, h.cfg.Node) && len(others) >= recovery.Majority(len(r.Seats))
}

// Voters lists the nodes whose last rejoin is complete, but for those that say that their member takes no part.
func (h *Host) Voters(ctx context.Context, c recovery.Cluster) []int {
	view := h.view.Load()
	voters := slices.DeleteFunc(h.Roster().Nodes(), func(node int) bool { return !c.Votes(node) })
	idle := h.node.Idle(ctx, slices.DeleteFunc(slices.Clone(voters), func(node int) bool { return !view.Live(node) }))
	return slices.DeleteFunc(voters, func(node int) bool { return slices.Contains(idle, node) })
}
