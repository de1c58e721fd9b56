package etcd

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// A connTable knows who is on each connection, whichever end made it, since those of gRPC and Raft last for ever.
type connTable struct {
	id        *trust.Identity
	handshake time.Duration

	mu    sync.Mutex
	peers map[net.Conn]trust.Peer
}

// newConnTable returns a connTable that waits for a handshake well after a caller who dials for some time would have given up.
func newConnTable(id *trust.Identity, dial time.Duration) *connTable {
	return &connTable{id: id, handshake: 3 * dial, peers: map[net.Conn]trust.Peer{}}
}

func (t *connTable) admit(conn *tls.Conn) error {
	ctx, cancel := context.WithTimeout(context.Background(), t.handshake)
	defer cancel()
	if err := conn.HandshakeContext(ctx); err != nil {
		return err
	}
	state := conn.ConnectionState()
	peer := trust.PeerOf(&state)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.peers[conn.NetConn()] = peer
	return t.id.Admit(peer)
}

// secure has a client refuse withdrawn certificates, and hang up on one when it is withdrawn.
func (t *connTable) secure(client *http.Transport) {
	config := t.id.Client(trust.AnyNode)
	client.DialTLSContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		socket, err := client.DialContext(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		conn := tls.Client(trackedConn{socket, t}, config)
		if err := t.admit(conn); err != nil {
			_ = conn.Close() // the handshake's error says more
			return nil, err
		}
		return conn, nil
	}
}

func (t *connTable) withdraw(w trust.Withdrawn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.id.Withdraw(w)
	for conn, peer := range t.peers {
		if t.id.Admit(peer) != nil {
			_ = conn.(trackedConn).Conn.Close() // its server or client then closes the rest
		}
	}
}

// trackedConn is a socket that the connTable forgets when it is closed.
type trackedConn struct {
	net.Conn
	conns *connTable
}

func (g trackedConn) Close() error {
	g.conns.mu.Lock()
	defer g.conns.mu.Unlock()
	delete(g.conns.peers, g)
	return g.Conn.Close()
}

// split shares one TLS port between gRPC, which asks for HTTP/2, and Raft, which does not.
// Both last as long as the process.
func (t *connTable) split(port net.Listener) (clients, peers net.Listener) {
	config := t.id.Server()
	config.NextProtos = []string{"h2", "http/1.1"}
	h2, h1 := branch{port, make(chan net.Conn)}, branch{port, make(chan net.Conn)}
	route := func(conn *tls.Conn) {
		switch err := t.admit(conn); {
		case err != nil:
			_ = conn.Close() // the caller has been sent an alert
		case conn.ConnectionState().NegotiatedProtocol == "h2":
			h2.conns <- conn
		default:
			h1.conns <- deadlineConn{conn}
		}
	}
	go func() {
		for {
			if conn, err := port.Accept(); err == nil {
				giveUpOnLoss(conn)
				go route(tls.Server(trackedConn{conn, t}, config))
			} else {
				time.Sleep(tick) // out of file descriptors for now, or the process is ending
			}
		}
	}()
	return h2, h1
}

type branch struct {
	net.Listener
	conns chan net.Conn
}

func (b branch) Accept() (net.Conn, error) { return <-b.conns, nil }

// deadlineConn fails a write to a peer that has gone silent, so that Raft takes up its next connection.
type deadlineConn struct{ net.Conn }

func (c deadlineConn) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(monotonic.Now().Add(rafthttp.DefaultConnWriteTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}
