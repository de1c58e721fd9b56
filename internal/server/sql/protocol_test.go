package sql_test

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
)

const endless = `SELECT count(*) FROM generate_series(1, 9223372036854775807)`

func (s site) values(t *testing.T) {
	db := connect(t, s.admin)
	at := time.Date(2013, 7, 2, 1, 39, 20, 250_000_000, time.UTC)
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
		var (
			n        int64
			nan, sum float64
			text     string
			none     *string
			truth    bool
			later    time.Time
			span     time.Duration
		)
		must(t, db.QueryRow(t.Context(),
			`SELECT $1::int8 + 1, $2::float8, $3 + 0.25, $4::text, NULL, NOT $5, $6::timestamptz + $7::interval, $7::interval * 2`,
			mode, 41, math.NaN(), -1.5, "", false, at, 25*time.Hour).Scan(&n, &nan, &sum, &text, &none, &truth, &later, &span))
		got := fmt.Sprintln(n, nan, sum, text == "", none, truth, later.Sub(at), span)
		if want := "42 NaN -1.25 true <nil> true 25h0m0s 50h0m0s\n"; got != want {
			t.Errorf("%v: got %s", mode, got)
		}
		db.expect("true false true true true", `SELECT 2 = ANY($1), 'a' = ANY($2), 'it''s, "b"' = ANY($2), 1.5 <> ALL($3), $4::timestamptz = ANY($5)`,
			mode, []int32{1, 2}, []string{"a ", `it's, "b"`}, []float64{2.5}, at, []time.Time{at})
		db.expect("<nil> false true <nil>", `SELECT 1 = ANY($1), 1 = ANY($2), 1 <> ALL($2), 1 = ANY($3)`, mode, []int32(nil), []int32{}, []*int32{nil})
	}
	db.expect("true true true true 0.00", `SELECT 1.5 = ANY($1), '' = ANY($2), now() <> ALL($3), true = ANY($4), $5::numeric::text`,
		[]float64{1.5}, []*string{nil, new("")}, []time.Time{at}, []bool{true}, pgtype.Numeric{Int: new(big.Int), Exp: -2, Valid: true})
	db.expect("22P02", "SELECT 1 = ANY('{a}')")
	for _, list := range []string{``, ` `, `{a,,b}`, `{a, }`, `{,a}`, `{,}`, `{"a" "b"}`, `{"a"b}`, `{a"b"}`, `{a"}`, `{a{b}`, `{a,{b}}`, `{{a},b}`, `{{a}{b}}`} {
		db.expect("22P02", "SELECT 'a' = ANY('"+list+"')")
	}
	for _, list := range []string{` { b c , "a" } `, `{"",a}`, `{NULL,a}`, `{",,","{e}","\"",a}`, `{{b},{a}}`, `{ {b, c}, {d, a} }`, `[0:1]={b,a}`} {
		db.expect("true", "SELECT 'a' = ANY('"+list+"')")
	}
	db.expect("false", "SELECT count(*) = ANY('{}') FROM generate_series(1, 3)")
	db.expect("true", "SELECT 1.50 = ANY('{2, 1.5}')")
	db.expect("22021", "SELECT $1::text", "\xff")
	db.expect("22021", "SELECT 'a' = ANY($1)", []string{"\xff"})
	db.expect("54000", "SELECT $1::text", strings.Repeat("a", 1<<20))
}

// exchange sends messages and a Sync, and names the replies.
func exchange(t *testing.T, front *pgproto3.Frontend, messages ...pgproto3.FrontendMessage) (got string) {
	for _, m := range append(messages, &pgproto3.Sync{}) {
		front.Send(m)
	}
	must(t, front.Flush())
	for !strings.Contains(got, "Ready") {
		m, err := front.Receive()
		must(t, err)
		got += strings.TrimPrefix(fmt.Sprintf("%T ", m), "*pgproto3.")
	}
	return got
}

func (s site) portals(t *testing.T) {
	db := connect(t, s.admin)
	front, three := db.PgConn().Frontend(), &pgproto3.Parse{Query: "SELECT * FROM generate_series(1, 3)"}
	contains(t, exchange(t, front, three, &pgproto3.Bind{},
		&pgproto3.Execute{MaxRows: 2}, &pgproto3.Execute{MaxRows: 2}, &pgproto3.Execute{},
		&pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 1}, &pgproto3.Bind{PreparedStatement: "none"}, &pgproto3.Execute{}),
		"ParseComplete BindComplete DataRow DataRow PortalSuspended DataRow CommandComplete CommandComplete "+
			"BindComplete DataRow PortalSuspended ErrorResponse ReadyForQuery")

	// In a block a portal outlives Sync, but not an error.
	db.rows("BEGIN")
	next := &pgproto3.Execute{Portal: "p", MaxRows: 1}
	exchange(t, front, three, &pgproto3.Bind{DestinationPortal: "p"}, next)
	contains(t, exchange(t, front, next, &pgproto3.Bind{PreparedStatement: "none"}), "DataRow PortalSuspended ErrorResponse")
	contains(t, exchange(t, front, next), "ErrorResponse")
}

// startup asks as libpq 18 can. pgx itself would take an answer that libpq refuses.
func (s site) startup(t *testing.T) {
	config, err := pgx.ParseConfig(url(t, s.admin) + "&max_protocol_version=3.2")
	must(t, err)
	config.RuntimeParams = map[string]string{"options": `-c application_name=a\ b --statement-timeout=1min`, "TimeZone": "Europe/Berlin"}
	var heard bytes.Buffer
	config.BuildFrontend = func(r io.Reader, w io.Writer) *pgproto3.Frontend {
		return pgproto3.NewFrontend(io.TeeReader(r, &heard), w)
	}
	conn, err := pgx.ConnectConfig(t.Context(), config)
	must(t, err)
	defer conn.Close(t.Context())
	contains(t, heard.String(), "v\x00\x00\x00\x0c\x00\x03\x00\x00", "TimeZone\x00UTC", "in_hot_standby\x00off")
	db := session{Conn: conn, t: t}
	db.expect("a b", "SHOW application_name")
	db.expect("1min", "SHOW statement_timeout")
}

func (s site) cancel(t *testing.T) {
	db := connect(t, s.admin)
	ended := make(chan struct{})
	go func() { defer close(ended); db.expect("57014", endless) }()
	for running := true; running; { // a request that comes before the statement does nothing
		must(t, db.PgConn().CancelRequest(t.Context()))
		select {
		case <-ended:
			running = false
		case <-time.After(10 * time.Millisecond):
		}
	}
	db.expect("1", "SELECT 1")

	// The job is either cancelled and leaves nothing, or was too quick and is done.
	db.onNotice = func() { must(t, db.PgConn().CancelRequest(t.Context())) }
	_, err := db.try(`FFT "B1937+21" INTO interrupted`)
	db.onNotice = nil
	want := map[string]string{"57014": "cancelled 0", "<nil>": "done 1"}[codeOf(err)]
	db.expect(want, `SELECT state, (SELECT count(*) FROM signals WHERE name = signal) FROM jobs WHERE signal = 'interrupted'`)

	db.rows("SET statement_timeout = 20")
	db.expect("57014", endless)
}

func (s site) logins(t *testing.T) {
	for code, changes := range map[string][]func(*pgx.ConnConfig){
		"28P01": {func(c *pgx.ConnConfig) { c.Password = "wrong" }, func(c *pgx.ConnConfig) { c.Password = "" }, func(c *pgx.ConnConfig) { c.User = "nobody" }},
		"28000": {func(c *pgx.ConnConfig) { c.TLSConfig, c.Fallbacks = nil, nil }},
		"42704": {func(c *pgx.ConnConfig) { c.RuntimeParams["work_mem"] = "1GB" }},
		"0A000": {
			func(c *pgx.ConnConfig) { c.RuntimeParams["default_transaction_read_only"] = "on" },
			func(c *pgx.ConnConfig) { c.RuntimeParams["options"] = "-c timezone=Europe/Berlin" },
		},
		"22007": {func(c *pgx.ConnConfig) { c.RuntimeParams["options"] = "-c statement_timeout=soon" }},
		"3D000": {func(c *pgx.ConnConfig) { c.Database = "other" }},
	} {
		for _, change := range changes {
			config, err := pgx.ParseConfig(url(t, s.admin))
			must(t, err)
			change(config)
			if _, err := pgx.ConnectConfig(t.Context(), config); codeOf(err) != code {
				t.Errorf("got %v, want %s", err, code)
			}
		}
	}
}
