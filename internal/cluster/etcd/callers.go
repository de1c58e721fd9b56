package etcd

import (
	"crypto/tls"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// callers notices a leader that can call out but cannot be called. Raft is content
// with the connections that it dialled itself, so it would go on leading while no
// node could renew a lease, and all would count as down.
type callers struct {
	self  string
	heard atomic.Bool
}

// watchCallers has the member hand over whenever it leads and no other node reaches it
// for half the lifetime of a claim. In that time every node sends it three renewals, itself or through a follower.
// Nodes that have yet to join call more seldom, by the drag.
func watchCallers(s *etcdserver.EtcdServer, self trust.Peer, claim time.Duration, drag *atomic.Int64) *callers {
	lonelyTicks := int64(claim / 2 / tick)
	c := &callers{self: self.Name}
	go func() {
		var silent int64
		for range time.Tick(tick) { // ticks, not a clock, so that a pause of its own doesn't count
			if silent++; c.heard.Swap(false) || !leads(s) || len(s.Cluster().Members()) == 1 {
				silent = 0
			} else if silent >= lonelyTicks*max(1, drag.Load()) {
				slog.Warn("the catalog's leader hands over, because no other node reaches it", "error", s.TryTransferLeadershipOnShutdown())
				silent = 0
			}
		}
	}()
	return c
}

// on returns a listener whose connections from other nodes are noticed.
func (c *callers) on(l net.Listener) net.Listener { return noticing{l, c} }

type noticing struct {
	net.Listener
	*callers
}

func (l noticing) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if client, ok := conn.(*tls.Conn); ok { // Raft's connections are never a node's own
		if state := client.ConnectionState(); trust.PeerOf(&state).Name == l.self {
			return conn, nil
		}
	}
	return noticed{conn, &l.heard}, nil
}

type noticed struct {
	net.Conn
	heard *atomic.Bool
}

func (c noticed) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.heard.Store(true)
	}
	return n, err
}
