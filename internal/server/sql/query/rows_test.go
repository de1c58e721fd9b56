package query

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// BenchmarkRow times the passage of one row of a table through the engine.
func BenchmarkRow(b *testing.B) {
	table := &Table{Name: "t", Columns: []pg.Column{{Name: "i", Type: pg.Int8}, {Name: "x", Type: pg.Float8}, {Name: "y", Type: pg.Float8}}}
	for _, text := range []string{"SELECT count(*) FROM t", "SELECT max(x) FROM t", "SELECT avg(x) FROM t", "SELECT * FROM t ORDER BY x LIMIT 3"} {
		b.Run(text, func(b *testing.B) {
			tokens, _ := pg.Split(text)
			q, err := Compile(b.Context(), tokens[0], nil, Schema{Tables: []*Table{table}})
			if err != nil {
				b.Fatal(err)
			}
			for _, err := range q.Run(b.Context(), nil, func(Request) Rows {
				return func(yield func([]any, error) bool) {
					for i, row := 0, []any{int64(1), 2.0, 3.0}; i < b.N && yield(row, nil); i++ {
						row[1] = float64(i)
					}
				}
			}, freely) {
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
