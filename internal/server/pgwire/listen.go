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

// Listen opens a SQL port that turns clients away while the process is paused. Otherwise the kernel would take their
// connections and say nothing, and asyncpg, which has no time limit for one node, would never try the next.
//
// A socket filter does that even for a container that is frozen whole. But recent kernels
// allow one only with CAP_NET_ADMIN, so an unprivileged node runs a watchdog instead.
func Listen(addr string) (net.Listener, error) { return listen(addr, resetUnaccepted) }

func listen(addr string, filter func(fd int) error) (net.Listener, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false) // which takes no filter
	port, err := config.Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	l := &listener{TCPListener: port.(*net.TCPListener)}
	if control(l, filter) != nil {
		if l.watchdog, err = startWatchdog(l.TCPListener); err != nil {
			slog.Warn("SQL clients will wait for this node while it is paused", "error", err)
		}
	}
	return l, nil
}

// control calls f with a socket's or a file's descriptor.
func control(c syscall.Conn, f func(fd int) error) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = f(int(fd)) })
	return errors.Join(closed, err)
}

// resetUnaccepted gives a port's connections keep-alive probes, and a filter that hides the replies to them. So they seem
// dead to the kernel, which resets them, unless Accept takes the filter off in time. A client's first message stands in
// for the last step of TCP's handshake, which the filter hides too.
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

type listener struct {
	*net.TCPListener
	watchdog *watchdog // nil if the port has the filter
}

// Accept returns an ordinary connection: AcceptTCP gives it the usual probes.
func (l *listener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	if l.watchdog != nil {
		l.watchdog.accepted()
	} else {
		_ = control(conn, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) }) // it may have none
	}
	return conn, nil
}

// Close returns once the port is free.
func (l *listener) Close() error {
	if l.watchdog != nil {
		l.watchdog.stop()
	}
	return l.TCPListener.Close()
}
