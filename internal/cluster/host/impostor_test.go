package host_test

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

func TestRaftSendsNothingToAWithdrawnCertificate(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 4), t.Context()
	c.kill(1)
	c.await("the node to be replaced", func() bool {
		_, err := c.view.Replace(ctx, 1, c.nodes[1].Addrs, 1)
		return err == nil
	})
	check(c.AwaitWithdrawals(ctx))
	c.nodes[1].Generation = 1
	c.start(1)
	c.awaitWhole()

	// The new machine stops, and the old one takes its address.
	c.kill(1)
	var port net.Listener
	c.await("the address to be free", func() bool {
		var err error
		port, err = net.Listen("tcp", c.nodes[1].CatalogAddr)
		return err == nil
	})
	var refusals, calls atomic.Int64
	old := &http.Server{
		ReadHeaderTimeout: time.Minute,
		ErrorLog:          slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
		Handler:           http.HandlerFunc(func(http.ResponseWriter, *http.Request) { calls.Add(1) }),
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state != http.StateClosed {
				return
			}
			// Nodes dial it too, and ask for HTTP/2.
			if handshake := conn.(*tls.Conn).ConnectionState(); !handshake.HandshakeComplete && handshake.NegotiatedProtocol == "" {
				refusals.Add(1)
			}
		},
	}
	defer old.Close()
	config := c.identity(1, 0).Server()
	config.NextProtos = []string{"h2"}
	go func() { _ = old.Serve(tls.NewListener(port, config)) }()
	// Each of the three members tries about twenty times a second.
	c.await("the members to dial", func() bool { return refusals.Load() >= 200 || calls.Load() > 0 })
	if calls.Load() > 0 {
		t.Error("a member sent it a request")
	}
}
