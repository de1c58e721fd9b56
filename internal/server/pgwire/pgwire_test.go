package pgwire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql"
)

const endless = `SELECT count(*) FROM generate_series(1, 9223372036854775807)`

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ports are two nodes' SQL ports, with one user and no storage behind them.
type ports struct {
	servers [2]*Server
	addrs   [2]string
	member  catalog.Member
	catalog *catalog.Catalog
	// setAside is the memory that both have taken from jobs.
	setAside atomic.Int64
	stop     context.CancelFunc
}

func start(t testing.TB) *ports {
	password, err := scram.SHA256.NewClient("ann", "secret", "")
	must(t, err)
	keys, err := password.GetStoredCredentialsWithError(scram.KeyFactors{Salt: "salt", Iters: 4096})
	must(t, err)
	ann := api.Account{
		User: api.User{Caller: api.Caller{Name: "ann"}}, Serial: "1",
		Verifier: api.Verifier{Salt: []byte("salt"), Iterations: 4096, StoredKey: keys.StoredKey, ServerKey: keys.ServerKey},
	}
	ctx, stop := context.WithCancel(t.Context())
	p := &ports{member: catalogtest.Start(t), stop: stop}
	p.catalog = catalogtest.Client(t, 0, p.member)
	var serving sync.WaitGroup
	for i, link := range rpctest.New(t, len(p.servers)) {
		users, err := user.New(ctx, p.catalog, ann)
		must(t, err)
		l, err := Listen("127.0.0.1:0")
		must(t, err)
		live := func(node int) bool { return node < len(p.servers) }
		s := New(Config{Identity: link.Identity, Users: users, Service: sql.New(sql.Config{Now: time.Now, SetAside: func(bytes int64) { p.setAside.Add(bytes) }}), Peers: link.Peers, Live: live, Gate: context.Cause})
		s.Routes(link.Mux)
		p.servers[i], p.addrs[i] = s, l.Addr().String()
		serving.Go(func() { s.Serve(ctx, l) })
	}
	t.Cleanup(serving.Wait)
	return p
}

func (p *ports) connect(t testing.TB, options string) *pgconn.PgConn {
	c, err := pgconn.Connect(t.Context(), "postgresql://ann:secret@"+p.addrs[0]+"/chirpdb?sslmode=require&channel_binding=require&"+options)
	must(t, err)
	t.Cleanup(func() { _ = c.Conn().Close() })
	return c
}

// secure returns a connection that has started TLS, and no more.
func (p *ports) secure(t testing.TB, node int) net.Conn {
	socket, err := net.Dial("tcp", p.addrs[node])
	must(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	send(t, pgproto3.NewFrontend(socket, socket), &pgproto3.SSLRequest{})
	_, err = socket.Read(make([]byte, 1))
	must(t, err)
	return tls.Client(socket, p.servers[node].Identity.Client("127.0.0.1"))
}

// await returns once so many sessions are busy on node 0, of so many.
func (p *ports) await(t *testing.T, statements, sessions int) {
	t.Helper()
	s := p.servers[0]
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(time.Millisecond) {
		s.mu.Lock()
		running, open := 0, len(s.sessions)
		for _, c := range s.sessions {
			if c.work.Load() != nil {
				running++
			}
		}
		s.mu.Unlock()
		if running == statements && open == sessions {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%d statements run in %d sessions", running, open)
		}
	}
}

func send(t testing.TB, front *pgproto3.Frontend, messages ...pgproto3.FrontendMessage) {
	for _, m := range messages {
		front.Send(m)
	}
	must(t, front.Flush())
}

// answer returns the last value or SQLSTATE before the server is ready again.
func answer(t *testing.T, front *pgproto3.Frontend, messages ...pgproto3.FrontendMessage) (last string) {
	send(t, front, messages...)
	for {
		message, err := front.Receive()
		must(t, err)
		switch m := message.(type) {
		case *pgproto3.DataRow:
			last = string(m.Values[0])
		case *pgproto3.ErrorResponse:
			last = m.Code
		case *pgproto3.ReadyForQuery:
			return last
		}
	}
}

func expect(t *testing.T, c *pgconn.PgConn, want, query string) {
	t.Helper()
	if got := answer(t, c.Frontend(), &pgproto3.Query{String: query}); got != want {
		t.Errorf("%s: got %q, want %q", query, got, want)
	}
}

func TestSessions(t *testing.T) {
	p := start(t)
	for name, run := range map[string]func(*testing.T){
		"reset": p.reset, "goodbye": p.goodbye, "cancel": p.cancel, "results": p.results, "binding": p.binding, "pipeline": p.pipeline,
	} {
		t.Run(name, run)
		p.await(t, 0, 0)
	}
}

func (p *ports) reset(t *testing.T) {
	c := p.connect(t, "application_name=pool&statement_timeout=7min")
	for _, reset := range []string{
		"RESET ALL", "DISCARD ALL", "RESET statement_timeout; RESET application_name", "SET statement_timeout TO DEFAULT; SET application_name = DEFAULT",
		"SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL", // asyncpg's
	} {
		expect(t, c, "", "SET statement_timeout = 0; SET application_name = other;"+reset)
		expect(t, c, "7min", "SHOW statement_timeout")
		expect(t, c, "pool", "SHOW application_name")
	}
	expect(t, p.connect(t, "statement_timeout=200"), "57014", "DISCARD ALL;"+endless)
}

func (p *ports) goodbye(t *testing.T) {
	c := p.connect(t, "")
	send(t, c.Frontend(), &pgproto3.Query{String: endless})
	p.await(t, 1, 1)
	for range 1000 {
		send(t, c.Frontend(), &pgproto3.Sync{})
	}
	must(t, c.Close(t.Context()))
	p.await(t, 0, 0)
}

// More than the server reads ahead loses nothing.
func (p *ports) pipeline(t *testing.T) {
	c, long := p.connect(t, ""), strings.Repeat(" ", maxMessage/2)
	for i := range 8 {
		send(t, c.Frontend(), &pgproto3.Query{String: fmt.Sprint("SELECT ", long, i)})
	}
	for i := range 8 {
		if got := answer(t, c.Frontend()); got != fmt.Sprint(i) {
			t.Errorf("answer %d is %q", i, got)
		}
	}
}

func (p *ports) cancel(t *testing.T) {
	c := p.connect(t, "")
	for node := range p.addrs {
		request := func(session uint32, key []byte) {
			socket := p.secure(t, node)
			send(t, pgproto3.NewFrontend(socket, socket), &pgproto3.CancelRequest{ProcessID: session, SecretKey: key})
			_, _ = io.Copy(io.Discard, socket) // the server hangs up once it has acted
		}
		send(t, c.Frontend(), &pgproto3.Query{String: endless})
		p.await(t, 1, 1)
		request(c.PID(), []byte{^c.SecretKey()[0], 0, 0, 0})
		request(c.PID()+9*sessionNumbers, c.SecretKey())
		p.await(t, 1, 1)
		request(c.PID(), c.SecretKey())
		if got := answer(t, c.Frontend()); got != "57014" {
			t.Errorf("a cancel at node %d gave %q", node, got)
		}
	}
}

func (p *ports) results(t *testing.T) {
	c := p.connect(t, "statement_timeout=20s")
	for range 2 { // each round gives back all that it took
		expect(t, c, "", "BEGIN")
		for i, want := range strings.Fields("1 1 1 1 1 1 1 1 54000") {
			name := fmt.Sprint("p", i)
			got := answer(t, c.Frontend(), &pgproto3.Parse{Query: "SELECT * FROM generate_series(1, 9)"},
				&pgproto3.Bind{DestinationPortal: name}, &pgproto3.Execute{Portal: name, MaxRows: 1}, &pgproto3.Sync{})
			if got != want {
				t.Errorf("result %d gave %q", i, got)
			}
		}
		expect(t, c, "", "ROLLBACK")
	}
	expect(t, c, "", "BEGIN")
	answer(t, c.Frontend(), &pgproto3.Parse{Query: "SELECT 1"}, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{})
	expect(t, c, "", "CLOSE ALL")
	if got := answer(t, c.Frontend(), &pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{}); got != "34000" {
		t.Errorf("a closed portal gave %q", got)
	}
}

// firstStep returns the salt that a node gives for a name, or its SQLSTATE.
func (p *ports) firstStep(t *testing.T, node int, name, mechanism, header string) string {
	socket := p.secure(t, node)
	front := pgproto3.NewFrontend(socket, socket)
	send(t, front, &pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": name}},
		&pgproto3.SASLInitialResponse{AuthMechanism: mechanism, Data: []byte(header + ",,n=,r=nonce")})
	for {
		message, err := front.Receive()
		must(t, err)
		switch m := message.(type) {
		case *pgproto3.AuthenticationSASLContinue:
			return strings.Split(string(m.Data), ",")[1]
		case *pgproto3.ErrorResponse:
			return m.Code
		}
	}
}

func (p *ports) binding(t *testing.T) {
	const binds, salt = "p=tls-server-end-point", "s=c2FsdA=="
	for asked, want := range map[[2]string]string{
		{bound, binds}: salt, {unbound, "n"}: salt, {bound, "n"}: "08P01", {unbound, binds}: "08P01", {unbound, "y"}: "08P01", {"PLAIN", "n"}: "08P01",
	} {
		if got := p.firstStep(t, 0, "ann", asked[0], asked[1]); got != want {
			t.Errorf("%q gave %s", asked, got)
		}
	}
	if a, b := p.firstStep(t, 0, "nobody", unbound, "n"), p.firstStep(t, 1, "nobody", unbound, "n"); a != b || !strings.HasPrefix(a, "s=") {
		t.Errorf("a user who does not exist has %s on one node, and %s on another", a, b)
	}
	_, err := pgconn.Connect(t.Context(), "postgresql://nobody:secret@"+p.addrs[0]+"/chirpdb?sslmode=require")
	if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Code != "28P01" {
		t.Errorf("a user who does not exist got %v", err)
	}
}

func TestReadingAheadIsBounded(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	near, far := net.Pipe()
	gone := make(chan struct{})
	readAhead(ctx, far, func() { close(gone) }, func() {})
	must(t, near.SetDeadline(time.Now().Add(200*time.Millisecond)))
	if n, err := near.Write(make([]byte, 4*maxMessage)); err == nil || n > 2*maxMessage {
		t.Errorf("%d bytes were taken", n)
	}
	cancel()
	must(t, near.Close())
	<-gone
}
