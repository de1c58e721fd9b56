package sql_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// site is a real cluster with a recording in it.
type site struct {
	*clustertest.Cluster
	admin *client.Client
}

var recording = signal.Meta{
	Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 1 << 19, NChan: 2, NPol: 2, FreqMHz: 1400, BWMHz: 2, Rate: 1e6,
}

// The parts share one cluster, and the last of them damages it.
func TestSQL(t *testing.T) {
	s := site{Cluster: clustertest.Start(t, 4, 2)}
	s.admin = s.Client()
	ingest(t, s.admin, "B1937+21", recording, nil)
	for _, part := range []struct {
		name string
		run  func(*testing.T)
	}{
		{"jobs", s.jobs}, {"views", s.views}, {"errors", s.errors}, {"names", s.names}, {"transactions", s.transactions},
		{"values", s.values}, {"options", s.options}, {"asyncpg", s.asyncpg}, {"range by asyncpg", s.asyncpgRange}, {"column order", s.columnOrder},
		{"portals", s.portals}, {"cancel", s.cancel}, {"startup", s.startup}, {"logins", s.logins}, {"owners", s.owners},
		{"scans", s.scans}, {"gaps", s.gaps}, {"one version", s.oneVersion}, {"psql", s.psql}, {"psycopg", s.psycopg}, {"JDBC", s.jdbc}, {"command", s.command},
		{"observations", s.observations}, {"night", s.night}, {"one revision", s.oneRevision}, {"outer joins", s.outerJoins},
		{"many conditions", s.manyConditions}, {"postgres", s.postgres},
		{"drops what it saw", s.dropsWhatItSaw}, {"cancelled script", s.cancelledScript},
		{"limits", s.limits}, {"mirrors", s.mirrors},
	} {
		t.Run(part.name, part.run)
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ingest stores the rows of a signal, or random bytes for nil.
func ingest(t testing.TB, c *client.Client, name string, meta signal.Meta, rows []byte) {
	t.Helper()
	_, err := c.Ingest(t.Context(), name, client.Source{Meta: meta, Read: func(dst []byte, from, to int64) (int64, []client.Gap, error) {
		if to = min(to, meta.Samples); rows == nil {
			_, _ = rand.NewChaCha8([32]byte{byte(from >> 16), byte(from >> 24)}).Read(dst)
		} else {
			signal.Copy(dst, meta.Range(from, to), rows, meta.Range(0, meta.Samples), meta.Coding.Bytes(1))
		}
		return to - from, nil, nil
	}}, client.IngestOptions{})
	must(t, err)
}

// session is a connection by pgx, with the notices that it has had.
type session struct {
	*pgx.Conn
	t       testing.TB
	notices []string
	// onNotice, if set, runs during the statement that sends the notice.
	onNotice func()
}

func url(t testing.TB, c *client.Client) string {
	url, err := c.SQLURL(t.Context())
	must(t, err)
	return url
}

func connect(t testing.TB, c *client.Client) *session {
	config, err := pgx.ParseConfig(url(t, c))
	must(t, err)
	s := &session{t: t}
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) {
		if s.notices = append(s.notices, n.Severity+": "+n.Message); s.onNotice != nil {
			s.onNotice()
		}
	}
	s.Conn, err = pgx.ConnectConfig(t.Context(), config)
	must(t, err)
	t.Cleanup(func() { _ = s.Close(context.Background()) })
	return s
}

func codeOf(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return fmt.Sprint(err)
}

func (s *session) try(query string, args ...any) ([][]any, error) {
	rows, _ := s.Query(s.t.Context(), query, args...) // the rows carry the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) ([]any, error) { return row.Values() })
}

func (s *session) rows(query string, args ...any) [][]any {
	s.t.Helper()
	rows, err := s.try(query, args...)
	if err != nil {
		s.t.Fatalf("%s: %v", query, err)
	}
	return rows
}

// expect compares a statement's printed rows, or its SQLSTATE.
func (s *session) expect(want, query string, args ...any) {
	s.t.Helper()
	rows, err := s.try(query, args...)
	got := strings.Trim(fmt.Sprint(rows), "[]")
	if err != nil {
		got = codeOf(err)
	}
	if got != want {
		s.t.Errorf("%s\n got %s (%v)\nwant %s", query, got, err, want)
	}
}

func contains(t testing.TB, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("no %q in\n%s", part, text)
		}
	}
}
