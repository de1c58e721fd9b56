package node

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// mostGreeted is the largest cluster in which every node stays connected to every
// other. In a larger one a short job uses few of those connections.
const mostGreeted = 16

// keepConnected connects to each node that is up, so that a first job waits for no handshake.
func (s *services) keepConnected(ctx context.Context) error {
	var greetings sync.WaitGroup
	defer greetings.Wait()
	renew := time.NewTicker(rpc.IdleTimeout / 2)
	defer renew.Stop()
	for greeted := map[int]bool{}; ctx.Err() == nil; {
		changed := s.members.Changed()
		if nodes := s.members.Nodes(); len(nodes) <= mostGreeted {
			for _, n := range nodes {
				live := s.members.Live(n.ID)
				if live && !greeted[n.ID] {
					greetings.Go(func() { _ = s.peers.Greet(ctx, n.ID) }) // or the first call connects
				}
				greeted[n.ID] = live
			}
		}
		select {
		case <-changed:
		case <-renew.C:
			clear(greeted)
		case <-ctx.Done():
		}
	}
	return nil
}
