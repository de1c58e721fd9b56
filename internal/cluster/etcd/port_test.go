package etcd

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// Raft takes another member's messages from the body of one reply, which has no end.
func TestAMemberHangsUpOnAPeerThatItDialledOnceThatIsWithdrawn(t *testing.T) {
	authority := must(trust.NewAuthority("nodes"))
	identity := func(node int) *trust.Identity {
		return must(trust.NewIdentity(must(authority.IssueNode(node, 0)), authority.Cert, nil))
	}
	peer := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.(http.Flusher).Flush()
		select {
		case <-r.Context().Done():
		case <-time.After(time.Minute):
		}
	}))
	peer.TLS = identity(1).Server()
	peer.StartTLS()
	defer peer.Close()
	conns, calls := newConnTable(identity(0), time.Minute), &http.Transport{DialContext: new(net.Dialer).DialContext}
	conns.secure(calls)
	request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, peer.URL, nil))

	stream := must(calls.RoundTrip(request)) //nolint:bodyclose // it is closed next
	defer stream.Body.Close()
	conns.withdraw(trust.Withdrawn{1: 1})
	if _, err := io.ReadAll(stream.Body); err == nil {
		t.Error("it kept listening to the withdrawn peer")
	}
	if _, err := calls.RoundTrip(request); !errors.Is(err, errs.Denied) { //nolint:bodyclose // there is none
		t.Errorf("a new call ended with %v", err)
	}
}
