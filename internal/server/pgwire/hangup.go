package pgwire

import (
	"context"
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

const (
	// lingerLimit is how long a client has to close a connection whose session has ended.
	lingerLimit = 30 * time.Second
	// stoppingLimit is how long a node that stops waits for a client's machine to take what it was sent.
	stoppingLimit = 5 * time.Second
)

// linger ends the sending on a connection, and discards what comes until it is safe to close. If bytes come
// to a closed socket, the kernel resets the connection, and drops the replies that it has not yet delivered.
func linger(node context.Context, socket *net.TCPConn) {
	if socket.CloseWrite() != nil {
		return
	}
	open, closed := context.WithCancel(context.WithoutCancel(node))
	defer closed()
	// An idle client may never close, so a node that stops waits only for delivery.
	defer context.AfterFunc(node, func() {
		waiting, cancel := context.WithTimeout(open, stoppingLimit)
		defer cancel()
		for undelivered(socket) > 0 && waiting.Err() == nil {
			sleep.For(waiting, 10*time.Millisecond)
		}
		_ = socket.Close()
	})()
	_ = socket.SetReadDeadline(monotonic.Now().Add(lingerLimit)) // fails only on a closed connection
	_, _ = io.Copy(io.Discard, struct{ io.Reader }{socket})
}

// undelivered returns the bytes that the other machine has not acknowledged, or 0 if the socket is closed.
func undelivered(socket *net.TCPConn) (bytes int) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	}
	return bytes
}
