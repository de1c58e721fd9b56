package query

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// There is a table of each kind that a schema can have: with unique keys, with keys that repeat, with none, and a function.
var (
	pairColumns = []pg.Column{{Name: "name", Type: pg.Text}, {Name: "n", Type: pg.Int8}}
	kindTables  = []*Table{
		{Name: "uniq", Columns: pairColumns, Keys: []string{"name", "n"}},
		{Name: "repeating", Columns: pairColumns, Keys: []string{"name"}, KeysRepeat: true},
		{Name: "plain", Columns: pairColumns},
		{Name: "scan", Columns: pairColumns, Args: []pg.Column{{Name: "of", Type: pg.Text}, {Name: "least", Type: pg.Int8}}, Required: 1},
	}
	pairRows = [][]any{{"a", int64(1)}, {"b", int64(1)}, {"a", int64(2)}, {nil, int64(3)}, {"c", int64(4)}, {"a", int64(5)}}
)

// kindsInPostgreSQL makes the same tables there.
var kindsInPostgreSQL = []string{
	"create temp view plain(name, n) as values ('a', 1::int8), ('b', 1), ('a', 2), (null, 3), ('c', 4), ('a', 5)",
	"create temp view uniq as table plain",
	"create temp view repeating as table plain",
	"create function pg_temp.scan(text, int8 default null) returns setof plain language sql as 'select * from plain where name = $1 and n >= coalesce($2, 0)'",
}

func pairs(r Request) Rows {
	return func(yield func([]any, error) bool) {
		for _, row := range pairRows {
			if (len(r.Args) == 0 || r.Args[0] == nil || r.Args[0] == row[0]) && !yield(row, nil) {
				return
			}
		}
	}
}

// joinsAndScans returns every outer join of two kinds of table, and scans with ever more conditions.
func joinsAndScans() (queries []string) {
	kinds := []string{"uniq", "repeating", "plain"}
	for _, left := range append(kinds, "scan('a')") {
		for _, right := range kinds {
			for _, join := range []string{"left", "right", "full"} {
				queries = append(queries, fmt.Sprintf("select l.n, r.n from %s l %s join %s r on l.name = r.name and l.n > r.n order by 1, 2", left, join, right))
			}
		}
	}
	for _, kind := range kinds {
		queries = append(queries, fmt.Sprintf("select n from %s where name = 'a' and n > 1 or name = 'b' and n > 0 or name = 'a' and n < 3 order by 1", kind))
	}
	for _, call := range []string{"scan(p.name)", "scan(p.name, null)", "scan(p.name, 0)"} {
		for _, conditions := range []int{1, 14, 15, 16, 17, 40} {
			query := "select count(*) from plain p, " + call + " s where true"
			for i := range conditions {
				query += fmt.Sprintf(" and s.n > -%d", i)
			}
			queries = append(queries, query)
		}
	}
	return queries
}

// The file has PostgreSQL's answer to each of those queries in turn.
func TestJoinsAndScansOfTablesAreThoseOfPostgreSQL(t *testing.T) {
	const path = "testdata/table-answers.txt"
	queries := joinsAndScans()
	if *record {
		ask, recorded := theirs(t), ""
		for _, statement := range kindsInPostgreSQL {
			if failure := ask(statement); failure != "" {
				t.Fatal(statement, failure)
			}
		}
		for _, query := range queries {
			recorded += ask(strings.ReplaceAll(query, "scan(", "pg_temp.scan(")) + "\n"
		}
		if err := os.WriteFile(path, []byte(recorded), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	text, err := os.ReadFile(path)
	answers := slices.Collect(strings.Lines(string(text)))
	if err != nil || len(answers) != len(queries) {
		t.Fatalf("there are %d answers to %d queries: %v", len(answers), len(queries), err)
	}
	for i, query := range queries {
		if got, want := answerFromTables(t, query), strings.TrimSpace(answers[i]); got != want {
			t.Errorf("%.150s\n got %s\nwant %s", query, got, want)
		}
	}
}

func answerFromTables(t *testing.T, query string) string {
	q, err := compile(query, kindTables...)
	if err != nil {
		t.Fatal(query, err)
	}
	var rows [][][]byte
	for row, err := range q.Run(t.Context(), nil, pairs, freely) {
		if err != nil {
			t.Fatal(query, err)
		}
		texts := make([][]byte, len(row))
		for i, value := range row {
			if value != nil {
				texts[i] = fmt.Append(nil, value)
			}
		}
		rows = append(rows, texts)
	}
	return line(q.Columns, rows)
}
