package pgwire

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// A connection that has not been accepted is reset after quietSeconds, and then one second for each of the probes.
// That is the 5 s that a connection string allows each node.
const quietSeconds, probes = 3, 2

// Listen opens a SQL port on which the kernel turns clients away while the process is paused. Otherwise it would take their
// connections and say nothing, and asyncpg, which has no time limit for one node, would never try the next.
//
// Connections inherit the port's keep-alive probes, and a filter that hides the replies to them. So they seem dead to the
// kernel, which resets them, unless Accept takes the filter off in time. A client's first message stands in for the last
// step of TCP's handshake, which the filter hides too.
func Listen(addr string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) {
			if err := resetUnaccepted(int(fd)); err != nil {
				slog.Warn("SQL clients will wait for this node while it is paused", "error", err)
			}
		})
	}}
	config.SetMultipathTCP(false) // which takes no filter
	l, err := config.Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	return listener{l.(*net.TCPListener)}, nil
}

func resetUnaccepted(fd int) error {
	const flagsOffset, onlyACK = 13, 0x10 // in TCP's header
	dropBareACKs := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: onlyACK, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},          // bytes of the packet to keep
		{Code: unix.BPF_RET | unix.BPF_K, K: ^uint32(0)}, // all
	}
	return errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, quietSeconds),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 1),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPCNT, probes),
		unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(dropBareACKs)), Filter: &dropBareACKs[0]}),
	)
}

type listener struct{ *net.TCPListener }

// Accept returns an ordinary connection: AcceptTCP gives it the usual probes.
func (l listener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	socket, _ := conn.SyscallConn() // it is open, so these fail only if it has no filter
	_ = socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	return conn, nil
}
