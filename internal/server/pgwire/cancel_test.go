package pgwire

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// cutOff leaves the nodes without an answer from the catalog, and returns once they no longer trust what they last heard.
func (p *ports) cutOff(t *testing.T) (mend func()) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = silent.Close() })
	must(t, p.catalog.SetMembers([]catalog.Member{{Addr: silent.Addr().String()}}))
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if _, err := p.servers[0].Users.Check(t.Context(), "ann", "1"); err != nil {
			return func() { must(t, p.catalog.SetMembers([]catalog.Member{p.member})) }
		}
	}
	t.Fatal("the catalog still answers")
	return nil
}

func TestAStatementThatWaitsForTheCatalogCanBeStopped(t *testing.T) {
	t.Parallel()
	p := start(t)
	cancelled, limited := p.connect(t, ""), p.connect(t, "statement_timeout=100")
	mend := p.cutOff(t)
	expect(t, limited, "57014", "SELECT 1")
	send(t, cancelled.Frontend(), &pgproto3.Query{String: "SELECT 1"})
	p.await(t, 1, 2)
	socket := p.secure(t, 0)
	send(t, pgproto3.NewFrontend(socket, socket), &pgproto3.CancelRequest{ProcessID: cancelled.PID(), SecretKey: cancelled.SecretKey()})
	_, _ = io.Copy(io.Discard, socket) // the server hangs up once it has acted
	mend()
	if got := answer(t, cancelled.Frontend()); got != "57014" {
		t.Errorf("a statement that was cancelled while it waited gave %q", got)
	}
}

func TestANodeWithoutTheCatalogTurnsClientsAwayBeforeTLS(t *testing.T) {
	t.Parallel()
	p := start(t)
	p.cutOff(t)
	socket, err := net.Dial("tcp", p.addrs[0])
	must(t, err)
	defer socket.Close()
	front := pgproto3.NewFrontend(socket, socket)
	send(t, front, &pgproto3.SSLRequest{})
	reply, err := front.Receive()
	if e, ok := reply.(*pgproto3.ErrorResponse); !ok || e.Code != "58000" {
		t.Errorf("got %v, %v", reply, err)
	}
}

func TestACancelRequestStopsAllThatWasSentTogether(t *testing.T) {
	t.Parallel()
	p := start(t)
	c := p.connect(t, "")
	cancel := func() { p.servers[0].cancelHere(cancellation{c.PID(), c.SecretKey()}) }
	// SHOW never looks at its context, and the server can't finish these before their answers are read.
	long := strings.Repeat("x", 200_000)
	expect(t, c, "", "SET application_name = '"+long+"'")
	shows := strings.Repeat("SHOW application_name;", 900)
	send(t, c.Frontend(), &pgproto3.Query{String: shows + "SET application_name = late"})
	p.await(t, 1, 1)
	cancel()
	if got := answer(t, c.Frontend()); got != "57014" {
		t.Errorf("the statements ended with %.40q", got)
	}
	cancel() // of nothing
	if got := answer(t, c.Frontend(), &pgproto3.Query{String: "SHOW application_name"}); got != long {
		t.Errorf("the next statement gave %.40q", got)
	}
}
