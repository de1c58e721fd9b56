package rpc

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// crypto/tls makes a system call for each 16 KiB record, which costs more than
// the encryption. The two types here batch records on both sides. A buffer is
// held only while it has bytes in it, so idle connections cost nothing.
const (
	batchSize = 256 << 10
	batchRoom = batchSize + 4<<10 // with the records' headers and tags
)

var batches = sync.Pool{New: func() any { return new([batchRoom]byte) }}

// connectTimeout bounds the making of a connection.
const connectTimeout = 20 * time.Second

// keepAlive finds connections whose other end has restarted or gone. Nothing else ends a reply that
// a quick reboot cut short, or a request whose sender lost power. It slows with the tick, since on a large cluster hundreds are idle.
func keepAlive(tick time.Duration) net.KeepAliveConfig {
	return net.KeepAliveConfig{Enable: true, Idle: 20 * tick, Interval: 2 * time.Second, Count: 10}
}

// keptAlive is a TCP connection, real or simulated.
type keptAlive interface {
	SetKeepAliveConfig(config net.KeepAliveConfig) error
}

// socket is the layer under TLS.
type socket struct {
	net.Conn
	raw   syscall.RawConn // nil if the connection is not the kernel's
	heard *atomic.Bool    // set whenever bytes arrive

	in     *[batchRoom]byte // TLS reads one at a time
	unread []byte

	mu struct {
		sync.Mutex
		out    *[batchRoom]byte // nil unless corked
		filled int
	}
}

func newSocket(c net.Conn, tick time.Duration, heard *atomic.Bool) (*socket, error) {
	if c, ok := c.(keptAlive); ok {
		_ = c.SetKeepAliveConfig(keepAlive(tick)) // fails only if already closed, which the first read reports
	}
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return &socket{Conn: c, heard: heard}, nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		c.Close()
		return nil, err
	}
	return &socket{Conn: c, raw: raw, heard: heard}, nil
}

func (s *socket) Read(p []byte) (int, error) {
	if s.raw == nil {
		n, err := s.Conn.Read(p)
		s.heard.CompareAndSwap(false, n > 0)
		return n, err
	}
	if len(s.unread) == 0 {
		if err := s.fill(); err != nil {
			return 0, err
		}
	}
	n := copy(p, s.unread)
	if s.unread = s.unread[n:]; len(s.unread) == 0 {
		batches.Put(s.in)
		s.in, s.unread = nil, nil
	}
	return n, nil
}

func (s *socket) fill() error {
	var n int
	var readErr error
	err := s.raw.Read(func(fd uintptr) bool {
		in := batches.Get().(*[batchRoom]byte)
		for n, readErr = syscall.Read(int(fd), in[:]); readErr == syscall.EINTR; { //nolint:errorlint // a bare errno
			n, readErr = syscall.Read(int(fd), in[:])
		}
		if n > 0 {
			s.in, s.unread = in, in[:n]
			return true
		}
		batches.Put(in)
		return readErr != syscall.EAGAIN //nolint:errorlint // a bare errno
	})
	switch {
	case err != nil:
		return err
	case readErr != nil:
		return &net.OpError{Op: "read", Net: "tcp", Addr: s.RemoteAddr(), Err: os.NewSyscallError("read", readErr)}
	case n == 0:
		return io.EOF
	}
	s.heard.Store(true)
	return nil
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mu.out == nil {
		return s.Conn.Write(p)
	}
	if s.mu.filled+len(p) > batchRoom {
		if err := s.flush(); err != nil {
			return 0, err
		}
	}
	s.mu.filled += copy(s.mu.out[s.mu.filled:], p) // one record, so it fits
	return len(p), nil
}

func (s *socket) flush() error {
	_, err := s.Conn.Write(s.mu.out[:s.mu.filled])
	s.mu.filled = 0
	return err
}

// corked runs write with the socket's writes held back into batches.
func (s *socket) corked(write func() error) error {
	s.mu.Lock()
	s.mu.out = batches.Get().(*[batchRoom]byte)
	s.mu.Unlock()
	err := write()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		err = s.flush()
	}
	batches.Put(s.mu.out)
	s.mu.out, s.mu.filled = nil, 0
	return err
}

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
	admit func() error
}

func newConn(t *tls.Conn, s *socket) *conn { return &conn{Conn: t, tls: t, socket: s} }

// Read bounds a server's wait for a stranger's handshake. TLS repeats its error.
func (c *conn) Read(p []byte) (int, error) {
	c.shaken.Do(func() {
		ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
		defer cancel()
		_ = c.tls.HandshakeContext(ctx)
	})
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
	if c.admit != nil {
		if err := c.admit(); err != nil {
			return 0, err
		}
	}
	if len(p) <= 16<<10 {
		return c.Conn.Write(p)
	}
	err = c.socket.corked(func() error {
		n, err = c.Conn.Write(p)
		return err
	})
	return n, err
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

func (p *Peers) connect(ctx context.Context, addr string, node int, heard *atomic.Bool) (net.Conn, error) {
	// net/http lets a dial outlive the call that started it.
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	tcp, err := p.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	s, err := newSocket(tcp, p.timeouts().Tick, heard)
	if err != nil {
		return nil, err
	}
	c := newConn(tls.Client(s, p.id.Client(trust.NodeName(node))), s)
	c.dialled = true
	if err := c.tls.HandshakeContext(ctx); err != nil {
		tcp.Close()
		return nil, err
	}
	peer := trust.PeerOf(new(c.tls.ConnectionState()))
	c.admit = func() error { return p.id.Admit(peer) }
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
	s, err := newSocket(tcp, timeouts.LongestTick, new(atomic.Bool))
	if err != nil {
		return nil, err
	}
	return newConn(tls.Server(s, l.config), s), nil
}
