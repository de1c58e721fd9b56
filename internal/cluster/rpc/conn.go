package rpc

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// connectTimeout bounds the making of a connection.
const connectTimeout = 20 * time.Second

// conn is the layer over TLS, which it hides: net/http would take it for a
// promise of HTTP/1.1. That package writes to it from one goroutine at a time.
type conn struct {
	net.Conn
	tls    *tls.Conn
	socket *socket
	shaken sync.Once
	// dialled says that the other end is a node's server.
	dialled bool
	// admit, if set, fails once the other end's certificate has been withdrawn.
	admit   func() error
	looked  sync.Once
	process int       // see housemate
	broken  bool      // a Write has failed
	named   sync.Once // see caller
	state   tls.ConnectionState
	peer    trust.Peer
}

func newConn(t *tls.Conn, s *socket) *conn { return &conn{Conn: t, tls: t, socket: s} }

// Read bounds a server's wait for a stranger's handshake. TLS repeats its error.
func (c *conn) Read(p []byte) (int, error) {
	c.shaken.Do(func() {
		ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
		defer cancel()
		_ = c.tls.HandshakeContext(ctx)
	})
	c.socket.awaited.Store(int64(len(p)))
	return c.Conn.Read(p)
}

// Close hangs up on a node without the goodbye of TLS, which waits 5 s if the node
// has stopped reading. Every request has a length, so none can be cut short unseen.
func (c *conn) Close() error {
	if c.dialled {
		return c.socket.Close()
	}
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver an early reply to a caller who is still sending.
func (c *conn) CloseWrite() error { return c.tls.CloseWrite() }

// Write must not be the first use of a connection: a corked handshake would
// wait for ever. Dial shakes hands itself, and a server reads first.
func (c *conn) Write(p []byte) (n int, err error) {
	defer func() { c.broken = c.broken || err != nil }()
	if err := c.admitted(); err != nil {
		return 0, err
	}
	if len(p) <= recordSize {
		return c.Conn.Write(p)
	}
	c.socket.cork()
	n, err = c.Conn.Write(p)
	return n, c.socket.uncork(err)
}

func (c *conn) admitted() error {
	if c.admit == nil {
		return nil
	}
	return c.admit()
}

// caller returns the state of a server's connection, and who is at its other end.
func (c *conn) caller() (*tls.ConnectionState, trust.Peer) {
	c.named.Do(func() {
		c.state = c.tls.ConnectionState()
		c.peer = trust.PeerOf(&c.state)
	})
	return &c.state, c.peer
}

// ReadFrom lets net/http send a request's body in batches, not 32 KiB steps.
func (c *conn) ReadFrom(r io.Reader) (int64, error) {
	if body, ok := r.(*io.LimitedReader); ok {
		if lender, ok := body.R.(memory.Lender); ok {
			return c.writeLent(lender, body.N)
		}
	}
	buffer := batches.Get().(*[batchRoom]byte)
	defer batches.Put(buffer)
	return io.CopyBuffer(struct{ io.Writer }{c}, struct{ io.Reader }{r}, buffer[:batchSize])
}

func (c *conn) writeLent(lender memory.Lender, size int64) (sent int64, err error) {
	for sent < size && err == nil {
		var data []byte
		if data, err = lender.Lend(int(min(batchSize, size-sent))); err == nil {
			var n int
			n, err = c.Write(data)
			sent += int64(n)
		}
	}
	return sent, err
}

// Dial connects to a host:port.
type Dial = func(ctx context.Context, addr string) (net.Conn, error)

// DialTCP is the Dial of a real network.
func DialTCP(ctx context.Context, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

func (p *Peers) connect(ctx context.Context, addr string, to *peer) (*conn, error) {
	// A dial may outlive the call that started it.
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	tcp, err := p.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	s, err := newSocket(tcp, p.timeouts().Tick, &to.heard)
	if err != nil {
		return nil, err
	}
	to.shaking.Store(s)
	defer to.shaking.CompareAndSwap(s, nil)
	config := p.id.Client(trust.NodeName(to.node))
	config.ClientSessionCache = to.session
	c := newConn(tls.Client(s, config), s)
	c.dialled = true
	if err := c.tls.HandshakeContext(ctx); err != nil {
		tcp.Close()
		return nil, err
	}
	peer := trust.PeerOf(new(c.tls.ConnectionState()))
	c.admit = func() error { return p.id.Admit(peer) }
	if p.plate != nil {
		to.process.Store(int64(c.housemate(portOf(addr))))
	}
	return c, nil
}

type listener struct {
	net.Listener
	config *tls.Config
}

func (l listener) Accept() (net.Conn, error) {
	tcp, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	s, err := newSocket(tcp, timeouts.LongestTick, new(hearing))
	if err != nil {
		return nil, err
	}
	return newConn(tls.Server(s, l.config), s), nil
}
