package sql_test

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5"
)

func (s site) limits(t *testing.T) {
	db := connect(t, s.admin)
	db.expect("54000", `WITH RECURSIVE r(s) AS (SELECT 'x'::text UNION ALL SELECT s || s FROM r) SELECT count(*) FROM r`)
	db.expect("53200", `WITH RECURSIVE r(s) AS (SELECT 'x'::text UNION ALL SELECT s || s FROM r WHERE length(s) < 200000)
		SELECT count(DISTINCT s || g::text) FROM r, generate_series(1, 2000) g WHERE length(s) > 200000`)

	// This connection names its node, so that all the sessions are on one.
	config := db.Config()
	config.Fallbacks = nil
	for open := 1; ; open++ {
		other, err := pgx.ConnectConfig(t.Context(), config)
		if err != nil {
			if codeOf(err) != "53300" || open < 90 { // those of earlier tests may still be closing
				t.Fatalf("after %d sessions: %v", open, err)
			}
			break
		}
		t.Cleanup(func() { _ = other.Close(context.Background()) })
		if open > 100 {
			t.Fatal("there is no limit on sessions")
		}
	}
	db.expect("1", "SELECT 1")
}
