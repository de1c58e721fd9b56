package pgwire

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sys/unix"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql"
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
		delivers(open, socket, stoppingLimit)
		_ = socket.Close()
	})()
	_ = socket.SetReadDeadline(monotonic.Now().Add(lingerLimit)) // fails only on a closed connection
	_, _ = io.Copy(io.Discard, struct{ io.Reader }{socket})
}

// Confirm implements sql.Client. The protocol has no ping, so it repeats a setting, and waits until the client's machine has
// acknowledged that. A machine resets the connection instead, if its program has closed it.
func (c *conn) Confirm(ctx context.Context) error {
	const setting = "server_encoding"
	for range 2 { // the acknowledgement of a lone packet is put off for 40 ms or more
		c.backend.Send(&pgproto3.ParameterStatus{Name: setting, Value: sql.Settings[setting]})
		c.flush()
	}
	socket, overTCP := c.socket.(*tls.Conn).NetConn().(*net.TCPConn)
	if overTCP && !delivers(ctx, socket, stallLimit) && ctx.Err() == nil {
		c.end(errGone)
	}
	return ctx.Err() // a socket is closed only once its session has ended
}

// delivers waits until the other machine has acknowledged all that was sent, and reports whether that was in time.
func delivers(ctx context.Context, socket *net.TCPConn, limit time.Duration) bool {
	for began := monotonic.Now(); undelivered(socket) > 0; {
		waited := time.Since(began)
		if waited > limit || !sleep.For(ctx, min(50*time.Microsecond+waited/4, 50*time.Millisecond)) {
			return false
		}
	}
	return true
}

// undelivered returns the bytes that the other machine has not acknowledged, or 0 if the socket is closed.
func undelivered(socket *net.TCPConn) (bytes int) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	}
	return bytes
}
