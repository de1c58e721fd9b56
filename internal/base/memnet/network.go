package memnet

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// Network connects those who dial an address with whoever listens there.
type Network struct {
	mu      sync.Mutex
	ports   map[string]*listener
	last    int
	random  *rand.Rand
	drawing sync.Mutex
}

// delay is how long a write takes to arrive. Now and then it is long enough for a whole exchange to overtake.
func (n *Network) delay() time.Duration {
	n.drawing.Lock()
	defer n.drawing.Unlock()
	longest := 300 * time.Microsecond
	if n.random.IntN(40) == 0 {
		longest *= 30
	}
	return time.Duration(1 + n.random.Int64N(int64(longest)))
}

// Listen opens a port. For "127.0.0.1:0" it chooses one.
func (n *Network) Listen(addr string) (net.Listener, error) {
	if n == nil {
		return net.Listen("tcp", addr)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if addr == "127.0.0.1:0" {
		n.last++
		addr = fmt.Sprint("127.0.0.1:", n.last)
	}
	l := &listener{network: n, addr: address(addr), wake: sync.NewCond(&n.mu)}
	n.ports[addr] = l
	return l, nil
}

// Dialer returns the function that makes connections, or nil for TCP.
func (n *Network) Dialer() func(context.Context, string) (net.Conn, error) {
	if n == nil {
		return nil
	}
	return n.dial
}

func (n *Network) dial(_ context.Context, addr string) (net.Conn, error) {
	time.Sleep(n.delay())
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.ports[addr]
	if l == nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	mu := new(sync.Mutex)
	near, far := &conn{network: n, addr: l.addr, wake: sync.NewCond(mu)}, &conn{network: n, addr: l.addr, wake: sync.NewCond(mu)}
	near.peer, far.peer = far, near
	l.waiting = append(l.waiting, far)
	l.wake.Broadcast()
	return near, nil
}

type address string

func (address) Network() string  { return "tcp" }
func (a address) String() string { return string(a) }

type listener struct {
	network *Network
	addr    address
	wake    *sync.Cond
	waiting []*conn
	closed  bool
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Accept() (net.Conn, error) {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	for len(l.waiting) == 0 && !l.closed {
		l.wake.Wait()
	}
	if l.closed {
		return nil, net.ErrClosed
	}
	c := l.waiting[0]
	l.waiting = l.waiting[1:]
	return c, nil
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if !l.closed {
		l.closed = true
		delete(l.network.ports, string(l.addr))
		for _, c := range l.waiting {
			c.Close()
		}
		l.wake.Broadcast()
	}
	return nil
}

// conn is one end of a stream. A write never waits. Both ends share the lock of wake.
type conn struct {
	network  *Network
	addr     address
	peer     *conn
	wake     *sync.Cond
	inbound  []packet
	deadline time.Time
	timer    *time.Timer
	closed   bool
}

// A packet with no data ends the stream.
type packet struct {
	arrives time.Time
	data    []byte
}

func (c *conn) Read(p []byte) (int, error) {
	c.wake.L.Lock()
	defer c.wake.L.Unlock()
	for ; ; c.wake.Wait() {
		switch now := time.Now(); {
		case c.closed:
			return 0, net.ErrClosed
		case !c.deadline.IsZero() && !now.Before(c.deadline):
			return 0, os.ErrDeadlineExceeded
		case len(c.inbound) == 0 || now.Before(c.inbound[0].arrives):
		case len(c.inbound[0].data) == 0:
			return 0, io.EOF
		default:
			first := &c.inbound[0]
			n := copy(p, first.data)
			if first.data = first.data[n:]; len(first.data) == 0 {
				c.inbound = c.inbound[1:]
			}
			return n, nil
		}
	}
}

func (c *conn) Write(p []byte) (int, error) {
	c.wake.L.Lock()
	defer c.wake.L.Unlock()
	if c.closed {
		return 0, net.ErrClosed
	}
	if len(p) > 0 {
		c.send(bytes.Clone(p))
	}
	return len(p), nil
}

func (c *conn) send(data []byte) {
	latency := c.network.delay()
	to, arrives := c.peer, time.Now().Add(latency)
	if to.closed {
		return
	}
	if n := len(to.inbound); n == 0 || !to.inbound[n-1].arrives.Equal(arrives) {
		time.AfterFunc(latency, to.rouse)
	}
	to.inbound = append(to.inbound, packet{arrives, data})
}

func (c *conn) rouse() {
	c.wake.L.Lock()
	defer c.wake.L.Unlock()
	c.wake.Broadcast()
}

func (c *conn) Close() error {
	c.wake.L.Lock()
	defer c.wake.L.Unlock()
	if !c.closed {
		c.closed, c.inbound = true, nil
		c.send(nil)
		c.wake.Broadcast()
	}
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.wake.L.Lock()
	defer c.wake.L.Unlock()
	if c.timer != nil {
		c.timer.Stop()
	}
	if c.deadline = t; !t.IsZero() {
		c.timer = time.AfterFunc(time.Until(t), c.rouse)
	}
	return nil
}

func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) LocalAddr() net.Addr              { return c.addr }
func (c *conn) RemoteAddr() net.Addr             { return c.addr }
