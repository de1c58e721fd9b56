package rpc

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// maxCalls bounds the calls that are open on one line. It is never reached.
const maxCalls = 1 << 16

// longCall is the longest request that is sent on a line. Those behind it wait, and until it has all come its peer does not have it in hand.
const longCall = 32 << 10

// multiplexed is HTTP/2 as net/http must see it: the TLS is inside conn.
func multiplexed() *http.Protocols {
	var p http.Protocols
	p.SetUnencryptedHTTP2(true)
	return &p
}

// line is the one connection on which all small calls to a peer travel.
//
// A driver has several calls open to every worker. With a connection for each,
// the handshakes took longer than a stage. Bytes in bulk have connections to
// themselves, so that a slow reader holds up nobody else.
type line struct {
	open    func(ctx context.Context, addr string) (shared, error)
	pinging atomic.Bool

	mu      sync.Mutex
	current *dialled
}

// dialled is a connection, or the wait for one.
type dialled struct {
	addr   string
	cancel context.CancelFunc // of the dial alone
	hungUp atomic.Bool        // by this node, which says nothing against the peer
	ready  chan struct{}      // guards the rest
	conn   shared
	err    error
	ended  time.Time
}

// shared is a connection that carries many calls at once: a trunk, or an http.ClientConn.
type shared interface {
	http.RoundTripper
	Err() error
	Available() int
	Close() error
}

// newLine returns a client's line, which speaks HTTP/2.
func newLine(dial func(ctx context.Context, network, addr string) (net.Conn, error)) *line {
	transport := &http.Transport{DialContext: dial, Protocols: multiplexed(), DisableCompression: true}
	return &line{open: func(ctx context.Context, addr string) (shared, error) {
		return transport.NewClientConn(ctx, "http", addr)
	}}
}

// newTrunkLine returns a node's line.
func newTrunkLine(open opener) *line {
	return &line{open: func(ctx context.Context, addr string) (shared, error) {
		c, err := open(ctx, addr, trunkPath)
		if err != nil {
			return nil, err
		}
		return newTrunk(c), nil
	}}
}

// RoundTrip sends a request. If its connection turns out to have broken, it is
// sent once more on another. It is sent again after every hang-up: a call may be
// open for as long as a job runs.
func (l *line) RoundTrip(r *http.Request) (response *http.Response, err error) {
	ctx := r.Context()
	for failures := 0; failures < 2; {
		d := l.connection(r.URL.Host)
		select {
		case <-d.ready:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if err = d.err; err == nil {
			if r = r.WithContext(ctx); r.GetBody != nil {
				r.Body, _ = r.GetBody() // bytes in memory
			}
			if response, err = d.conn.RoundTrip(r); err == nil || ctx.Err() != nil {
				return response, err
			}
		}
		if !d.hungUp.Load() {
			failures++
		}
		if d.broken() { // or only this call failed
			l.drop(d)
		}
	}
	return nil, err
}

func (l *line) connection(addr string) *dialled {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == nil || l.current.addr != addr {
		l.current.close()
		ctx, cancel := context.WithCancel(context.Background())
		d := &dialled{addr: addr, cancel: cancel, ready: make(chan struct{})}
		go func() {
			defer close(d.ready)
			d.conn, d.err = l.open(ctx, addr)
			d.ended = monotonic.Now()
		}()
		l.current = d
	}
	return l.current
}

// isOpen reports whether a call would probably need no handshake.
func (l *line) isOpen() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.current != nil && !l.current.dialling() && l.current.err == nil
}

// received returns a count that grows as bytes come on a node's line.
func (l *line) received() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if d := l.current; d != nil && !d.dialling() {
		if t, ok := d.conn.(*trunk); ok {
			return t.out.out.conn.socket.reads.Load()
		}
	}
	return 0
}

// drop closes a connection, unless it has been replaced.
func (l *line) drop(d *dialled) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == d {
		l.current = nil
		d.close()
	}
}

// hangUp closes the connection, which may be dead.
func (l *line) hangUp() { l.abandon(func(*dialled) bool { return true }) }

// redial gives up a dial that is under way. Begun in a cut, it may be backing off.
func (l *line) redial() { l.abandon((*dialled).dialling) }

// abandon closes the connection if it is of some kind. Its calls are sent again.
func (l *line) abandon(kind func(*dialled) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if d := l.current; d != nil && kind(d) {
		d.hungUp.Store(true)
		d.close()
		l.current = nil
	}
}

func (d *dialled) dialling() bool {
	select {
	case <-d.ready:
		return false
	default:
		return true
	}
}

// broken reports whether a dial that has ended can take no more calls. Both
// questions are needed: net/http counts a connection that closed before its first
// call as available, and one that the peer is winding down has no error yet.
func (d *dialled) broken() bool {
	return d.err != nil || d.conn.Err() != nil || d.conn.Available() == 0
}

func (d *dialled) close() {
	if d == nil {
		return
	}
	d.cancel()
	go func() { // the dial may not have ended yet
		if <-d.ready; d.err == nil {
			d.conn.Close()
		}
	}()
}
