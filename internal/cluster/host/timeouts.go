package host

import "github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"

// Advise has peers use the node's network, follow the cluster's size, and report the nodes that refuse connections.
func (h *Host) Advise(peers *rpc.Peers) {
	peers.Over(h.cfg.Dial).Among(h.catalog.Timeouts)
	peers.OnRefusal(func(node int) {
		if view := h.view.Load(); view != nil {
			view.Evict(h.life, node, peers.Dial)
		}
	})
}
