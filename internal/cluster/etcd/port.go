package etcd

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// A door knows who is on each connection, since those of gRPC and Raft last for ever.
type door struct {
	id        *trust.Identity
	handshake time.Duration

	mu     sync.Mutex
	inside map[net.Conn]trust.Peer
}

// newDoor returns a door that waits for a handshake well after a caller who dials for some time would have given up.
func newDoor(id *trust.Identity, dial time.Duration) *door {
	return &door{id: id, handshake: 3 * dial, inside: map[net.Conn]trust.Peer{}}
}

func (d *door) admit(conn *tls.Conn) error {
	ctx, cancel := context.WithTimeout(context.Background(), d.handshake)
	defer cancel()
	if err := conn.HandshakeContext(ctx); err != nil {
		return err
	}
	state := conn.ConnectionState()
	peer := trust.PeerOf(&state)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.inside[conn.NetConn()] = peer
	return d.id.Admit(peer)
}

func (d *door) withdraw(w trust.Withdrawn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.id.Withdraw(w)
	for conn, peer := range d.inside {
		if d.id.Admit(peer) != nil {
			_ = conn.(guest).Conn.Close() // its server then closes the rest
		}
	}
}

// guest is a socket that the door forgets when it is closed.
type guest struct {
	net.Conn
	door *door
}

func (g guest) Close() error {
	g.door.mu.Lock()
	defer g.door.mu.Unlock()
	delete(g.door.inside, g)
	return g.Conn.Close()
}

// split shares one TLS port between gRPC, which asks for HTTP/2, and Raft, which does not.
// Both last as long as the process.
func (d *door) split(port net.Listener) (clients, peers net.Listener) {
	config := d.id.Server()
	config.NextProtos = []string{"h2", "http/1.1"}
	h2, h1 := branch{port, make(chan net.Conn)}, branch{port, make(chan net.Conn)}
	route := func(conn *tls.Conn) {
		switch err := d.admit(conn); {
		case err != nil:
			_ = conn.Close() // the caller has been sent an alert
		case conn.ConnectionState().NegotiatedProtocol == "h2":
			h2.conns <- conn
		default:
			h1.conns <- impatient{conn}
		}
	}
	go func() {
		for {
			if conn, err := port.Accept(); err == nil {
				giveUpOnLoss(conn)
				go route(tls.Server(guest{conn, d}, config))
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

// impatient fails a write to a peer that has gone silent, so that Raft takes up its next connection.
type impatient struct{ net.Conn }

func (c impatient) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(rafthttp.DefaultConnWriteTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}
