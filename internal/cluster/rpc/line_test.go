package rpc

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// plainLine returns a line without TLS, and a server for it.
func plainLine(t *testing.T, handle http.HandlerFunc) (*line, *httptest.Server) {
	server := httptest.NewUnstartedServer(handle)
	server.Config.Protocols = multiplexed()
	server.Start()
	t.Cleanup(server.Close)
	l := newLine(new(net.Dialer).DialContext)
	t.Cleanup(l.hangUp)
	return l, server
}

func post(ctx context.Context, l *line, server *httptest.Server) error {
	to := &peer{from: &Peers{id: new(trust.Identity), addr: func(int) string { return server.Listener.Addr().String() }}}
	response, err := to.send(ctx, l, "", http.MethodPost, "/", joined([]byte{0}))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// A caller gave up during the dial, and then the peer restarted.
func TestAConnectionThatBrokeBeforeItsFirstCallIsReplaced(t *testing.T) {
	l, server := plainLine(t, func(http.ResponseWriter, *http.Request) {})
	d := l.connection(server.Listener.Addr().String())
	if <-d.ready; d.err != nil {
		t.Fatal(d.err)
	}
	for d.conn.Err() == nil {
		server.CloseClientConnections()
		time.Sleep(time.Millisecond)
	}
	if err := post(t.Context(), l, server); err != nil {
		t.Error(err)
	}
}

func TestALongCallOutlastsItsOwnNodesHangUps(t *testing.T) {
	arrived, release, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	l, server := plainLine(t, func(_ http.ResponseWriter, r *http.Request) {
		arrived <- struct{}{}
		select {
		case <-release:
		case <-r.Context().Done():
		}
	})
	go func() { ended <- post(t.Context(), l, server) }()
	<-arrived
	for i := range 3 {
		l.hangUp()
		select {
		case <-arrived:
		case err := <-ended:
			t.Fatalf("hang-up %d ended the call: %v", i+1, err)
		}
	}
	close(release)
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

func TestACallSentTwiceIsInHandUntilBothHaveEnded(t *testing.T) {
	calls := newInHand()
	first, second := calls.track("a"), calls.track("a")
	for _, step := range []struct {
		end  func()
		want string
	}{{first, "[]\n"}, {second, "[\"a\"]\n"}} {
		step.end()
		disowned := httptest.NewRecorder()
		calls.serveAstray(disowned, httptest.NewRequest(http.MethodGet, astrayPath+"?id=a", nil))
		if got := disowned.Body.String(); got != step.want {
			t.Errorf("disowned %q, want %q", got, step.want)
		}
	}
}
