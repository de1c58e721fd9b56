package memnet

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// Network carries streams of bytes between numbered machines. Each write
// arrives after a delay of its own, so most things happen at different instants, in an order that the seed chooses.
type Network struct {
	mu        sync.Mutex
	random    *rand.Rand
	listeners map[string]*listener
	lastPort  int // that Listen chose
	conns     map[*conn]bool
	cuts      map[Cut]int // how many reasons there are for each
	healed    chan struct{}
	rates     map[int]float64 // of each connection of a machine with a slow link, in bytes a second
}

// New returns a network with no ports open.
func New(seed uint64) *Network {
	return &Network{
		random: rand.New(rand.NewPCG(seed, 1)), listeners: map[string]*listener{}, conns: map[*conn]bool{},
		cuts: map[Cut]int{}, rates: map[int]float64{}, healed: make(chan struct{}),
	}
}

// delay needs the lock. Now and then it is long enough for a whole exchange to overtake.
func (n *Network) delay() time.Duration {
	longest := 300 * time.Microsecond
	if n.random.IntN(40) == 0 {
		longest *= 30
	}
	return time.Duration(1 + n.random.Int64N(int64(longest)))
}

// Throttle slows each connection between a machine and another. A rate of 0 ends that.
func (n *Network) Throttle(machine int, bytesPerSecond float64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.rates[machine] = bytesPerSecond
}

// A Cut holds back all that a machine sends to others or is sent. With a Port, it holds back only the machine's calls to that port, on any host.
type Cut struct {
	Machine int
	Port    string
}

// route is who has dialled whom.
type route struct {
	from, to int
	port     string
}

// Cut lasts until heal is called.
func (n *Network) Cut(what Cut) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts[what]++
	n.noteCuts()
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.cuts[what]--
		close(n.healed)
		n.healed = make(chan struct{})
		n.noteCuts()
	}
}

// noteCuts needs the lock. It starts the keepalive's count on each connection that has just been cut, and stops it on those that are healed.
func (n *Network) noteCuts() {
	for c := range n.conns {
		switch blocked := n.blocks(c.route); {
		case blocked && c.giveUp == nil && c.keepAlive > 0:
			c.giveUp = time.AfterFunc(c.keepAlive, func() { c.Close() })
		case !blocked && c.giveUp != nil:
			c.giveUp.Stop()
			c.giveUp = nil
		}
		c.wake.Broadcast()
	}
}

// IsCut reports whether a machine is cut off from all others.
func (n *Network) IsCut(machine int) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.cuts[Cut{Machine: machine}] > 0
}

func (n *Network) blocks(r route) bool {
	return r.from != r.to && n.cuts[Cut{Machine: r.from}]+n.cuts[Cut{Machine: r.to}] > 0 || n.cuts[Cut{r.from, r.port}] > 0
}

// Sockets is the connections and ports of one process. To Dial and Listen, nil stands for TCP.
type Sockets struct {
	*Network
	machine int
	ended   bool
}

// Process returns the sockets of a new process on a machine.
func (n *Network) Process(machine int) *Sockets { return &Sockets{Network: n, machine: machine} }

// End closes them all, and refuses the process any more.
func (s *Sockets) End() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ended = true
	for c := range s.conns {
		if c.owner == s {
			c.close()
		}
	}
	for _, l := range s.listeners {
		if l.owner == s {
			l.close()
		}
	}
}

// Dialer returns Dial, or nil for TCP.
func (s *Sockets) Dialer() func(context.Context, string) (net.Conn, error) {
	if s == nil {
		return nil
	}
	return s.Dial
}

// Dial connects with whoever listens at a host:port. It waits for a cut to heal.
func (s *Sockets) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if s == nil {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	_, port, _ := strings.Cut(addr, ":")
	r := route{s.machine, MachineAt(addr), port}
	for !s.ended && s.blocks(r) {
		healed := s.healed
		s.mu.Unlock()
		select {
		case <-healed:
		case <-ctx.Done():
		}
		if s.mu.Lock(); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	l := s.listeners[addr]
	if s.ended || l == nil {
		wait := s.delay()
		s.mu.Unlock()
		time.Sleep(wait) // or a caller that tries again at once would stop the clock
		s.mu.Lock()
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	near, far := &conn{owner: s, route: r, wake: sync.NewCond(&s.mu)}, &conn{owner: l.owner, route: r, wake: sync.NewCond(&s.mu)}
	near.peer, far.peer, s.conns[near], s.conns[far] = far, near, true, true
	l.waiting = append(l.waiting, far)
	l.wake.Broadcast()
	return near, nil
}

// Listen opens a host:port. For port 0 it chooses one.
func (s *Sockets) Listen(addr string) (net.Listener, error) {
	if s == nil {
		return net.Listen("tcp", addr)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if host, anyPort := strings.CutSuffix(addr, ":0"); anyPort {
		s.lastPort++
		addr = fmt.Sprint(host, ":", s.lastPort)
	}
	if s.ended || s.listeners[addr] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: syscall.EADDRINUSE}
	}
	s.listeners[addr] = &listener{owner: s, addr: addr, wake: sync.NewCond(&s.mu)}
	return s.listeners[addr], nil
}

type listener struct {
	owner   *Sockets
	addr    string
	wake    *sync.Cond
	waiting []*conn
	closed  bool
}

func (l *listener) Accept() (net.Conn, error) {
	l.owner.mu.Lock()
	defer l.owner.mu.Unlock()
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
	l.owner.mu.Lock()
	defer l.owner.mu.Unlock()
	l.close()
	return nil
}

func (l *listener) close() {
	if !l.closed {
		l.closed = true
		delete(l.owner.listeners, l.addr)
		for _, c := range l.waiting {
			c.close()
		}
		l.wake.Broadcast()
	}
}

func (l *listener) Addr() net.Addr { return address(l.addr) }

// address is a host:port, as a net.Addr.
type address string

func (address) Network() string  { return "tcp" }
func (a address) String() string { return string(a) }

// conn is one end of a stream. A write never waits.
type conn struct {
	owner    *Sockets
	peer     *conn
	route    route
	wake     *sync.Cond
	inbound  []packet
	drained  time.Time // when a slow link will have carried all that was written
	deadline time.Time
	timer    *time.Timer
	closed   bool
	// keepAlive is how long a cut may last before giveUp closes this end, or 0 for ever.
	keepAlive time.Duration
	giveUp    *time.Timer
}

// A packet with no data ends the stream.
type packet struct {
	arrives time.Time
	data    []byte
}

func (c *conn) Read(p []byte) (int, error) {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	for ; ; c.wake.Wait() {
		switch now := monotonic.Now(); {
		case c.closed:
			return 0, net.ErrClosed
		case !c.deadline.IsZero() && !now.Before(c.deadline):
			return 0, os.ErrDeadlineExceeded
		case len(c.inbound) == 0 || now.Before(c.inbound[0].arrives) || c.owner.blocks(c.route):
		case len(c.inbound[0].data) == 0:
			return 0, io.EOF
		default:
			first := &c.inbound[0]
			n := copy(p, first.data)
			if first.data = first.data[n:]; len(first.data) == 0 {
				c.inbound = slices.Delete(c.inbound, 0, 1)
			}
			return n, nil
		}
	}
}

func (c *conn) Write(p []byte) (int, error) {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	if c.closed {
		return 0, net.ErrClosed
	}
	if len(p) > 0 {
		c.send(bytes.Clone(p))
		if c.giveUp != nil {
			c.giveUp.Stop() // TCP sends no keepalives while data is unacknowledged
		}
	}
	return len(p), nil
}

func (c *conn) send(data []byte) {
	if to, delay := c.peer, c.owner.delay(); !to.closed {
		if rate := max(c.owner.rates[c.route.from], c.owner.rates[c.route.to]); rate > 0 && c.route.from != c.route.to {
			delay += max(0, time.Until(c.drained)) + time.Duration(float64(len(data))/rate*float64(time.Second))
			c.drained = monotonic.Now().Add(delay)
		}
		to.inbound = append(to.inbound, packet{monotonic.Now().Add(delay), data})
		time.AfterFunc(delay, to.rouse)
	}
}

func (c *conn) rouse() {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	c.wake.Broadcast()
}

func (c *conn) Close() error {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	c.close()
	return nil
}

func (c *conn) close() {
	if !c.closed {
		c.closed, c.inbound = true, nil
		delete(c.owner.conns, c)
		c.send(nil)
		c.wake.Broadcast()
	}
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	if c.timer != nil {
		c.timer.Stop()
	}
	if c.deadline = t; !t.IsZero() {
		c.timer = time.AfterFunc(time.Until(t), c.rouse)
	}
	return nil
}

// SetKeepAliveConfig has the connection outlast a cut for the longest that a kernel would let it.
func (c *conn) SetKeepAliveConfig(config net.KeepAliveConfig) error {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	if config.Enable {
		c.keepAlive = config.Idle + time.Duration(config.Count)*config.Interval
	}
	return nil
}

func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) LocalAddr() net.Addr              { return address(HostOf(c.owner.machine) + ":0") }
func (c *conn) RemoteAddr() net.Addr             { return c.peer.LocalAddr() }

// HostOf returns a machine's name, which no real one has.
func HostOf(machine int) string { return fmt.Sprintf("m%d.invalid", machine) }

// MachineAt is the inverse of HostOf, given a host:port. Any other host is machine 0.
func MachineAt(addr string) (machine int) {
	_, _ = fmt.Sscanf(addr, "m%d.invalid", &machine)
	return machine
}
