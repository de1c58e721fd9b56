package pgwire

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

func TestWhatSessionsKeepIsBoundedAndGivenBack(t *testing.T) {
	p := start(t)
	doubling := "true" // each BETWEEN doubles the compiled text
	for range 15 {
		doubling = "(" + doubling + " BETWEEN false AND true)"
	}
	long := []byte(strings.Repeat("x", maxMessage-100))
	for what, keep := range map[string]func(c *pgconn.PgConn, name string) string{
		"prepared statements": func(c *pgconn.PgConn, name string) string {
			return answer(t, c.Frontend(), &pgproto3.Parse{Name: name, Query: "SELECT " + doubling}, &pgproto3.Sync{})
		},
		"parameters": func(c *pgconn.PgConn, name string) string {
			return answer(t, c.Frontend(), &pgproto3.Parse{Query: "SELECT $1"}, &pgproto3.Bind{DestinationPortal: name, Parameters: [][]byte{long}}, &pgproto3.Sync{})
		},
	} {
		var open []*pgconn.PgConn
		got := ""
		for i := 0; got == "" && i < 100; i++ {
			if i%10 == 0 {
				open = append(open, p.connect(t, ""))
				expect(t, open[i/10], "", "BEGIN")
			}
			got = keep(open[i/10], fmt.Sprint("s", i))
		}
		if got != "54000" || p.setAside.Load() < 32<<20 {
			t.Errorf("%s in %d sessions gave %q, with %d MiB taken from jobs", what, len(open), got, p.setAside.Load()>>20)
		}
		open = append(open, p.connect(t, ""))
		expect(t, open[len(open)-1], "1", "SELECT 1")
		for _, c := range open {
			must(t, c.Close(t.Context()))
		}
		p.await(t, 0, 0)
	}
	c := p.connect(t, "")
	expect(t, c, "54000", strings.Repeat("SELECT "+doubling+";", 100))
	expect(t, c, "54000", "WAIT FOR JOB (SELECT repeat('x', 1000000) FROM generate_series(1, 200))")
	for deadline := time.Now().Add(20 * time.Second); p.setAside.Load() != 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes are still taken from jobs", p.setAside.Load())
		}
	}
}

// libpq reports an error only once the server is ready again, or has hung up.
func TestAStatementOverTheLimitEndsItsConnectionPromptly(t *testing.T) {
	c := start(t).connect(t, "")
	must(t, c.Conn().SetDeadline(time.Now().Add(loginLimit/2)))
	send(t, c.Frontend(), &pgproto3.Query{String: strings.Repeat(" ", maxMessage+1)})
	if rest, err := io.ReadAll(c.Conn()); err != nil || !strings.Contains(string(rest), "54000") {
		t.Errorf("got %q, and then %v", rest, err)
	}
}
