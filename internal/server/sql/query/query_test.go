package query

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

var (
	postgres = flag.String("postgres", os.Getenv("CHIRPDB_POSTGRES"), "the URL of a PostgreSQL in UTC and the C.UTF-8 locale, with which to compare random queries")
	record   = flag.Bool("record", false, "record that PostgreSQL's answers in testdata")
)

func compile(text string, tables ...*Table) (*Query, error) {
	statements, err := pg.Split(text)
	if err != nil {
		return nil, err
	}
	return Compile(context.Background(), statements[0], nil, Schema{Tables: tables, Now: time.Now})
}

func freely(int64) error { return nil }

// ours returns a query's columns and rows, or its SQLSTATE, on one line.
func ours(ctx context.Context, text string) string {
	q, err := compile(text)
	if err != nil {
		return "error " + string(pg.ErrorOf(err).Code)
	}
	var rows [][][]byte
	for row, err := range q.Run(ctx, nil, nil, freely) {
		if err != nil {
			return "error " + string(pg.ErrorOf(err).Code)
		}
		texts := make([][]byte, len(row))
		for i, value := range row {
			if value != nil {
				texts[i] = []byte(q.Columns[i].Type.Format(value))
			}
		}
		rows = append(rows, texts)
	}
	return line(q.Columns, rows)
}

func line(columns []pg.Column, rows [][][]byte) string {
	var b strings.Builder
	for _, c := range columns {
		fmt.Fprintf(&b, "%s:%s ", c.Name, c.Type.Short())
	}
	for _, row := range rows {
		b.WriteString("|")
		for _, text := range row {
			if text == nil {
				b.WriteString(" NULL")
			} else {
				fmt.Fprintf(&b, " %q", text)
			}
		}
	}
	return strings.TrimSpace(b.String())
}

// theirs returns the function that asks a real PostgreSQL what ours would.
func theirs(t *testing.T) func(text string) string {
	conn, err := pgconn.Connect(t.Context(), *postgres)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return func(text string) string {
		reader := conn.ExecParams(t.Context(), text, nil, nil, nil, nil)
		var columns []pg.Column
		for _, field := range reader.FieldDescriptions() {
			columns = append(columns, pg.Column{Name: field.Name, Type: pg.Type(field.DataTypeOID)})
		}
		result := reader.Read()
		if e, ok := errors.AsType[*pgconn.PgError](result.Err); ok {
			return "error " + e.Code
		} else if result.Err != nil {
			t.Fatal(result.Err)
		}
		return line(columns, result.Rows)
	}
}

// In the file, each query is followed by PostgreSQL's answer to it, indented.
func TestAnswersAreThoseOfPostgreSQL(t *testing.T) {
	const path = "testdata/answers.txt"
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if *record {
		ask, recorded := theirs(t), []byte{}
		for query := range strings.Lines(string(text)) {
			if query[0] != '\t' {
				recorded = fmt.Appendf(recorded, "%s\t%s\n", query, ask(query))
			}
		}
		if text = recorded; os.WriteFile(path, text, 0o644) != nil {
			t.Fatal("cannot record the answers")
		}
	}
	for pair := range slices.Chunk(slices.Collect(strings.Lines(string(text))), 2) {
		if got, want := ours(t.Context(), pair[0]), strings.TrimSpace(pair[1]); got != want {
			t.Errorf("%s got %s\nwant %s", pair[0], got, want)
		}
	}
}

func TestWhatWouldDifferOrCostTooMuchIsRefused(t *testing.T) {
	for query, want := range map[string]pg.Code{
		"select 1 having true":                   pg.Unsupported,
		"select 1" + strings.Repeat("+1.0", 450): pg.TooComplex,
		strings.Repeat("select x"+strings.Repeat("+1", 10)+" x from (", 90) + "select x from generate_series(1, 2) x" + strings.Repeat(") a", 90): pg.TooComplex,

		`select 'a' collate "en_US"`:                            pg.Unsupported,
		"select * from pg_catalog.pg_roles":                     pg.NoTable,
		"select 0.1::real":                                      pg.Unsupported,
		"select 'NaN'::numeric":                                 pg.BadText,
		"select interval '1 month'":                             pg.BadDatetime,
		`select 'a b' ~ '\bb'`:                                  pg.Unsupported,
		"select substring('a12' from '2')":                      pg.Unsupported,
		"select '1d 2h'::interval day":                          pg.Unsupported,
		"select 1 intersect all select 1":                       pg.Unsupported,
		"select lag(1, -1) over ()":                             pg.Unsupported,
		"select repeat('a', 2000000000)":                        pg.LimitExceeded,
		"select 'aa' ~ 'a{02}'":                                 pg.Unsupported,
		"select 'aa' ~ 'a{1,02}'":                               pg.Unsupported,
		"(select 1 limit 2) order by 1":                         pg.Unsupported,
		"((select 1 limit 2)) offset 1":                         pg.Unsupported,
		"select exists(select 1 where false order by count(*))": pg.Unsupported,
		"with recursive r(x) as (values (1), (1) union all select distinct x + 1 from r where x < 3) table r": pg.Unsupported,
		"select 1e999 * 1e999":                 pg.OutOfRange,
		"select " + strings.Repeat("(", 1e5):   pg.TooComplex,
		"select 1" + strings.Repeat("+1", 1e5): pg.TooComplex,
		"select " + strings.Repeat("greatest(1, 2, ", 40) + "3" + strings.Repeat(")", 40):  pg.TooComplex,
		"select (select sum(a) from generate_series(1, 2) b) from generate_series(1, 2) a": pg.Unsupported,
		"select 1 from (values (1)) a, (values (1)) b right join (values (1)) c on false":  pg.Unsupported,
		"select repeat('a', 500000) || n from generate_series(1, 2000) n order by 1":       pg.OutOfMemory,
	} {
		if got := ours(t.Context(), query); got != "error "+string(want) {
			t.Errorf("%.80s: got %.80s, want error %s", query, got, want)
		}
	}
}

func TestWhatTheEngineWouldLoseIsKept(t *testing.T) {
	const each = " on n = typname where o > 0) x from generate_series(1, 3) o"
	for query, want := range map[string]string{
		"select (select count(n) from (values ('text'), ('bool')) v(n) right join pg_type" + each: `x:int8 | "2"| "2"| "2"`,
		"select (select min(n) from (values ('text'), ('none')) v(n) full join pg_type" + each:    `x:text | "none"| "none"| "none"`,
		"select count(*) x from (values (0)" + strings.Repeat(", (1)", 20_000) + ") v":            `x:int8 | "20001"`,
		"select pg_typeof(count(*)) x from generate_series(1, 3)":                                 `x:text | "bigint"`,
		"select pg_typeof(count(*)) x where false":                                                `x:text | "bigint"`,
	} {
		if got := ours(t.Context(), query); got != want {
			t.Errorf("%.120s: got %s, want %s", query, got, want)
		}
	}
}

func TestAnEndlessQueryStopsWithItsContextInRealTime(t *testing.T) {
	ctx, cancel := context.WithTimeoutCause(t.Context(), 20*time.Millisecond, pg.Cancelled.Errorf("time is up"))
	defer cancel()
	if got := ours(ctx, "with recursive r as (select 1 union all select 1 from r) select count(*) from r"); got != "error 57014" {
		t.Error(got)
	}
}

func TestParametersGetTheTypesOfTheirPlaces(t *testing.T) {
	q, err := compile("select $2 + 1.5, $5 from generate_series(1, 2) n where $1 like 'a' and n = $3 limit $4")
	if want := []pg.Type{pg.Text, pg.Numeric, pg.Int4, pg.Int8, pg.Text}; err != nil || !slices.Equal(q.Params, want) {
		t.Fatalf("got %v, %v; want %v", q, err, want)
	}
}

func TestTablesAreAskedOnlyForWhatIsNeeded(t *testing.T) {
	columns := []pg.Column{{Name: "name", Type: pg.Text}, {Name: "version", Type: pg.Int8}}
	view := &Table{Name: "v", Columns: columns, Keys: []string{"name", "version"}}
	function := &Table{Name: "f", Columns: columns, Args: columns, Required: 1}
	for query, want := range map[string]string{
		"select * from v":                                                                     "v[<nil> <nil>];",
		"select * from v where version = 2":                                                   "v[<nil> <nil>];",
		"select * from v where name = 'a' and version = 2":                                    "v[a 2];",
		"select * from v where name in ('a', 'b')":                                            "v[a <nil>];v[b <nil>];",
		"select * from v where name = 'a' or name = 'b'":                                      "v[a <nil>];v[b <nil>];",
		"select * from v where name like 'B19_7%'":                                            "v[<nil> <nil>]B19;",
		"select * from (select * from v) s where 'a' = name":                                  "v[a <nil>];",
		"select * from v join (values ('b')) w(name) using (name)":                            "v[b <nil>];",
		"select * from f(version => 3, name => 'a')":                                          "f[a 3];",
		"select * from generate_series(1, 9), f('a') order by 1":                              "f[a <nil>];",
		"select (select count(*) from f('a') where version = n) from generate_series(1, 9) n": "f[a <nil>];",
	} {
		q, err := compile(query, view, function)
		if err != nil {
			t.Fatal(query, err)
		}
		asked := ""
		for _, err := range q.Run(t.Context(), nil, func(r Request) Rows {
			asked += fmt.Sprint(r.Table.Name, r.Args, r.Prefix, ";")
			return func(yield func([]any, error) bool) { yield([]any{"a", int64(2)}, nil) }
		}, freely) {
			if err != nil {
				t.Fatal(query, err)
			}
		}
		if asked != want {
			t.Errorf("%s asked for %s, want %s", query, asked, want)
		}
	}
}

func TestRowsFoundByDifferentKeysStayDifferent(t *testing.T) {
	view := &Table{Name: "v", Columns: []pg.Column{{Name: "name", Type: pg.Text}, {Name: "n", Type: pg.Int8}}, Keys: []string{"name"}}
	source := func(r Request) Rows {
		return func(yield func([]any, error) bool) {
			for i, name := range []string{"a", "b", "c"} {
				if (r.Args[0] == nil || r.Args[0] == name) && !yield([]any{name, int64(i)}, nil) {
					return
				}
			}
		}
	}
	for query, want := range map[string]string{
		"select name from v where name = 'a' and n = 0 or name = 'b' and n = 1":     "ab",
		"select v.name from (values ('b')) w(name) right join v on v.name = w.name": "abc",
	} {
		q, err := compile(query+" order by 1", view)
		if err != nil {
			t.Fatal(err)
		}
		got := ""
		for row, err := range q.Run(t.Context(), nil, source, freely) {
			if err != nil {
				t.Fatal(err)
			}
			got += row[0].(string)
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", query, got, want)
		}
	}
}

func TestExpressionsWithEqualDecimalsAreTheSame(t *testing.T) {
	const from = " from generate_series(1, 3) n "
	for query, want := range map[string]string{
		"select floor(n * 0.5) x, count(*)" + from + "group by floor(n * 0.5) order by 1": `x:numeric count:int8 | "0" "1"| "1" "2"`,
		"select distinct floor(n * 0.5) x" + from + "order by floor(n * 0.5)":             `x:numeric | "0"| "1"`,
		"select 1.5 x, 1.50 y, '1.5' z":                                                   `x:numeric y:numeric z:text | "1.5" "1.50" "1.5"`,
	} {
		if got := ours(t.Context(), query); got != want {
			t.Errorf("%s\n got %s\nwant %s", query, got, want)
		}
	}
}
