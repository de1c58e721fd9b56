//go:build linux

package rig

import (
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// outsider stands for a client, which reaches every node whatever is cut.
const outsider = -1

// Flow is one direction of one connection between two nodes.
type Flow struct {
	From, To int
	// Request says that From is the node that dialled.
	Request bool
}

// Network is a proxy in front of each port. A cut holds bytes back without
// closing anything, as lost packets do, and they arrive late when it heals.
type Network struct {
	nodeOf    func(socket uint32) int
	listeners []net.Listener

	mu      sync.Mutex
	cut     func(Flow) bool // nil if nothing is
	rate    float64         // what the cut lets through on each connection, in bytes a second
	changed chan struct{}
}

func newNetwork(nodeOf func(socket uint32) int) *Network {
	return &Network{nodeOf: nodeOf, changed: make(chan struct{})}
}

// Cut holds back the flows that cut picks, in place of any earlier cut. Nil heals.
func (n *Network) Cut(cut func(Flow) bool) { n.Throttle(cut, 0) }

// Throttle is a Cut that lets some bytes a second through on each connection.
func (n *Network) Throttle(cut func(Flow) bool, rate float64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	close(n.changed)
	n.cut, n.rate, n.changed = cut, rate, make(chan struct{})
}

// Between picks all flows between two sets of nodes.
func Between(a, b []int) func(Flow) bool {
	return func(f Flow) bool {
		return slices.Contains(a, f.From) && slices.Contains(b, f.To) || slices.Contains(b, f.From) && slices.Contains(a, f.To)
	}
}

// pass waits until some bytes of a flow may go on. The flow is worked out only if something is cut.
func (n *Network) pass(flow func() Flow, bytes int) {
	for {
		n.mu.Lock()
		cut, rate, changed := n.cut, n.rate, n.changed
		n.mu.Unlock()
		if cut == nil {
			return
		}
		if f := flow(); f.From == f.To || f.From == outsider || f.To == outsider || !cut(f) {
			return
		}
		if rate > 0 {
			time.Sleep(time.Duration(float64(bytes) / rate * float64(time.Second)))
			return
		}
		<-changed
	}
}

func (n *Network) close() {
	n.Cut(nil)
	for _, l := range n.listeners {
		l.Close()
	}
}

func (n *Network) forward(node int, front, back string) error {
	l, err := net.Listen("tcp4", front)
	if err != nil {
		return err
	}
	n.listeners = append(n.listeners, l)
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go n.relay(conn, node, back)
		}
	}()
	return nil
}

func (n *Network) relay(in net.Conn, node int, back string) {
	defer in.Close()
	caller := sync.OnceValue(func() int { return n.nodeOf(farSocket(in)) })
	request, reply := func() Flow { return Flow{caller(), node, true} }, func() Flow { return Flow{node, caller(), false} }
	n.pass(request, 0)
	out, err := net.Dial("tcp4", back)
	if err != nil {
		return
	}
	defer out.Close()
	var replies sync.WaitGroup
	replies.Go(func() { n.copy(in, out, reply) })
	n.copy(out, in, request)
	replies.Wait()
}

func (n *Network) copy(dst, src net.Conn, flow func() Flow) {
	defer dst.(*net.TCPConn).CloseWrite() //nolint:errcheck // the other end may have gone
	buffer := make([]byte, 32<<10)
	for {
		size, readErr := src.Read(buffer)
		n.pass(flow, size)
		if _, err := dst.Write(buffer[:size]); err != nil || readErr != nil {
			return
		}
	}
}

// farSocket returns the inode of the other end of a loopback connection, or 0 if
// that has been closed. It asks by sock_diag(7): /proc/net/tcp takes far longer.
func farSocket(conn net.Conn) uint32 {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		panic(err) // a run that cuts nothing would prove nothing
	}
	defer unix.Close(fd)
	var ask struct { // nlmsghdr, then inet_diag_req_v2
		unix.NlMsghdr
		Family, Protocol, _, _ uint8
		States                 uint32
		Ports                  [2][2]byte
		Addresses              [2][16]byte
		Interface              uint32
		Cookie                 uint64
	}
	ask.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(ask)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	ask.Family, ask.Protocol, ask.States, ask.Cookie = unix.AF_INET, unix.IPPROTO_TCP, ^uint32(0), ^uint64(0)
	for i, addr := range []*net.TCPAddr{conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)} {
		binary.BigEndian.PutUint16(ask.Ports[i][:], uint16(addr.Port))
		copy(ask.Addresses[i][:], addr.IP.To4())
	}
	message, _ := binary.Append(nil, binary.NativeEndian, ask) // its size is fixed
	if _, err := unix.Write(fd, message); err != nil {
		panic(err)
	}
	const inodeAt = unix.SizeofNlMsghdr + 68 // in inet_diag_msg
	reply := make([]byte, 512)
	if _, err := unix.Read(fd, reply); err != nil || binary.NativeEndian.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return binary.NativeEndian.Uint32(reply[inodeAt:])
}
