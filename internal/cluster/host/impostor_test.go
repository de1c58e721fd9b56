package host_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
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
	called := make(chan error, 1)
	old := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/raft") {
			select {
			case called <- fmt.Errorf("a member sent it %s %s", r.Method, r.URL.Path):
			default:
			}
		}
	})}
	defer old.Close()
	go func() { _ = old.Serve(tls.NewListener(port, c.identity(1, 0).Server())) }()
	var broken error
	select {
	case broken = <-called:
	case <-time.After(30 * time.Second):
	}
	knownbug.Expect(t, "the catalog's members call a withdrawn node", broken)
}
