package replica

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

const handshakeTimeout = 10 * time.Second

// split shares one TLS port between gRPC, which asks for HTTP/2, and Raft, which does not.
// Both last as long as the process.
func split(port net.Listener, config *tls.Config) (clients, peers net.Listener) {
	config.NextProtos = []string{"h2", "http/1.1"}
	h2, h1 := branch{port, make(chan net.Conn)}, branch{port, make(chan net.Conn)}
	route := func(conn *tls.Conn) {
		ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
		defer cancel()
		switch err := conn.HandshakeContext(ctx); {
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
				go route(tls.Server(conn, config))
			} else {
				time.Sleep(tick) // out of file descriptors, for now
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
