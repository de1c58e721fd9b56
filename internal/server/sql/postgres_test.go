package sql_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
)

var postgres = flag.String("postgres", os.Getenv("CHIRPDB_POSTGRES"), "the URL of a PostgreSQL in UTC and the C.UTF-8 locale, with which to compare joins and scans")

// comparison asks ChirpDB, and a PostgreSQL that has copies of its rows.
type comparison struct {
	ours, theirs *session
	random       *rand.Rand
}

func (s site) postgres(t *testing.T) {
	if *postgres == "" {
		t.Skip("needs -postgres or $CHIRPDB_POSTGRES")
	}
	conn, err := pgx.Connect(t.Context(), *postgres)
	must(t, err)
	defer conn.Close(t.Context())
	c := comparison{connect(t, s.admin), &session{Conn: conn, t: t}, rand.New(rand.NewPCG(1, 2))}
	c.outerJoins()
	for _, name := range []string{"scanned.a", "scanned.b"} {
		ingest(t, s.admin, name, shortScan, nil)
	}
	c.scans()
	c.ours.rows("DROP SIGNAL (SELECT name FROM signals WHERE name LIKE 'scanned.%') PURGE")
}

// copy makes a table in PostgreSQL of the answer to one of our queries.
func (c comparison) copy(table, query string) {
	t := c.ours.t
	described, err := c.ours.Prepare(t.Context(), "", query)
	must(t, err)
	var names, columns []string
	for _, field := range described.Fields {
		typ, _ := c.ours.TypeMap().TypeForOID(field.DataTypeOID)
		names, columns = append(names, field.Name), append(columns, fmt.Sprintf("%q %s", field.Name, typ.Name))
	}
	c.theirs.rows(fmt.Sprintf("CREATE TEMPORARY TABLE %s (%s)", table, strings.Join(columns, ", ")))
	_, err = c.theirs.CopyFrom(t.Context(), pgx.Identifier{table}, names, pgx.CopyFromRows(c.ours.rows(query)))
	must(t, err)
}

func (c comparison) expectSame(ours, theirs string) {
	c.ours.expect(strings.Trim(fmt.Sprint(c.theirs.rows(theirs)), "[]"), ours)
}

func (c comparison) oneOf(choices ...string) string { return choices[c.random.IntN(len(choices))] }

// outerJoins joins every view to every other, in each way, by columns that rows can be looked up by, or that repeat.
func (c comparison) outerJoins() {
	keys := map[string][]string{}
	var views []string
	for _, row := range c.ours.rows(`SELECT table_name, column_name FROM columns WHERE table_name NOT LIKE '%(%'
		AND column_name IN ('name', 'user_name', 'job', 'key', 'version', 'owner', 'node_id', 'running', 'table_name')`) {
		view := row[0].(string)
		views, keys[view] = append(views, view), append(keys[view], row[1].(string))
	}
	views = slices.Compact(views)
	for _, view := range views {
		c.copy(view, fmt.Sprintf("SELECT %s FROM %s", strings.Join(keys[view], ", "), view))
	}
	column := func(alias, view string) string { // a cast of text to text leaves a key as it is
		return alias + "." + c.oneOf(keys[view]...) + "::text"
	}
	for _, left := range views {
		for _, right := range views {
			for _, kind := range []string{"LEFT", "RIGHT", "FULL"} {
				a, b := column("a", left), column("b", right)
				query := fmt.Sprintf("SELECT count(*), count(%s), count(%s), count(DISTINCT %[2]s) FROM %s a %s JOIN %s b ON %[1]s = %[2]s", a, b, left, kind, right) +
					c.oneOf("", " AND length("+a+") % 2 = 0", " AND "+b+" <> 'admin'") +
					c.oneOf("", " WHERE "+b+" IS NULL", " WHERE "+a+" = 'admin' OR "+b+" = 'x'", " WHERE "+b+" LIKE 'B%' OR "+a+" IS NULL")
				c.expectSame(query, query)
			}
		}
	}
}

// scans puts up to 40 conditions on each function, called for each of some signals.
func (c comparison) scans() {
	const signals = "(SELECT name FROM signals WHERE name LIKE 'scanned.%') s"
	for i, scan := range []struct{ call, column string }{
		{"stats(s.name)", "peak_sample"}, {"stats(s.name, 0, NULL)", "peak_sample"}, {"samples(s.name, count => 50)", "sample"},
		{"power(s.name, 0.0001)", "bin"}, {"signal_rows(s.name)", "segment_id"},
	} {
		table := fmt.Sprint("scan", i)
		c.copy(table, fmt.Sprintf("SELECT t.%s FROM %s, %s t", scan.column, signals, scan.call))
		for n := 1; n <= 40; n++ {
			conditions := make([]string, n)
			for j := range conditions {
				conditions[j] = fmt.Sprintf(c.oneOf("t.%s > %d - 19", "t.%s >= -%d", "t.%s <> %d", "t.%s < 100000 + %d", "t.%s BETWEEN -%d AND 100000"), scan.column, c.random.IntN(20))
			}
			form := fmt.Sprintf("SELECT count(*), max(t.%s) FROM %%s t WHERE %s", scan.column, strings.Join(conditions, " AND "))
			c.expectSame(fmt.Sprintf(form, signals+", "+scan.call), fmt.Sprintf(form, table))
		}
	}
}
