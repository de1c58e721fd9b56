package etcd

import (
	"net"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"golang.org/x/sys/unix"
)

// giveUpOnLoss has the kernel end a connection whose packets go unanswered. Otherwise
// it would try ever more seldom, and stay silent after a cut for as long again as the cut lasted.
func giveUpOnLoss(conn net.Conn) {
	if raw, err := conn.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // these fail only if it has been closed
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(rafthttp.DefaultConnWriteTimeout.Milliseconds()))
		})
	}
}
