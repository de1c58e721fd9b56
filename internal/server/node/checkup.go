package node

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/checkup"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// openCheckup adds the routes by which nodes watch each other's health, and returns the function that does this node's part.
func (s *services) openCheckup() func(context.Context) error {
	peers, files := rpc.NewPeers(s.ID, s.Identity, s.members.Addr), s.store.Files
	s.host.Advise(peers)
	disks := map[int]checkup.Disk{}
	for id, segment := range files.Local() {
		disks[id] = segment
	}
	c := checkup.New(checkup.Config{
		Members: s.members, Peers: peers, Timeouts: s.host.Catalog().Timeouts, Now: s.clock.Now,
		Load: s.monitor.Effort, Lags: s.host.Lags, Disks: disks, DiskOf: files.DiskOf,
	})
	c.Routes(s.routes)
	return func(ctx context.Context) error {
		defer peers.Close()
		return c.Run(ctx)
	}
}
