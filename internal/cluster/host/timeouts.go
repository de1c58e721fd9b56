package host

import (
	"context"
	"log/slog"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// Advise has peers use the node's network, follow the cluster's size, and report the nodes that refuse connections.
func (h *Host) Advise(peers *rpc.Peers) {
	peers.Over(h.cfg.Dial).Among(h.catalog.Timeouts)
	peers.OnRefusal(func(node int) {
		if view := h.view.Load(); view != nil {
			view.Evict(h.life, node, peers.Dial)
		}
	})
}

// retime restarts this node's member when the cluster has outgrown its election timeout, or shrunk
// below it. Raft cannot change that while it runs. The members take turns.
func (h *Host) retime(ctx context.Context, view *member.View) {
	for sleep.For(ctx, reconcileTick) {
		if !h.mistimed() {
			continue
		}
		turn, done := context.WithCancel(ctx)
		view.Hold(turn, "retime", func(ctx context.Context, _ catalog.Cond) {
			defer done()
			if !h.mistimed() || !h.allVote(ctx, view) {
				return
			}
			slog.Info("restarting the catalog member, since the cluster's size calls for other timeouts")
			old := h.disks.process.Load()
			old.Process.Stop()
			for (h.disks.process.Load() == old || !h.node.Settled()) && h.Home() != "" && ctx.Err() == nil {
				sleep.For(ctx, retryAfter)
			}
		})
		done()
	}
}

func (h *Host) mistimed() bool {
	p := h.disks.process.Load()
	return p != nil && !p.State().Ended && p.election != h.catalog.Timeouts().Election
}

// allVote reports whether every seat's node is up and has a vote, so that one can be spared.
func (h *Host) allVote(ctx context.Context, view *member.View) bool {
	c, err := h.Raft().Cluster(ctx)
	r := h.Roster()
	return err == nil && r.Next == nil && !slices.ContainsFunc(r.Nodes(), func(node int) bool { return !view.Live(node) || !c.Votes(node) })
}
