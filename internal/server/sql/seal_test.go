package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

func TestSeal(t *testing.T) {
	cluster := clustertest.Start(t, 8, 1)
	admin := cluster.Client(0)
	ingest(t, admin, "raw", recording, nil)
	db := connect(t, admin)
	const state, stats = "SELECT sealed, spare_until IS NOT NULL FROM versions WHERE name = $1", "SELECT * FROM stats('raw')"
	before := strings.Trim(fmt.Sprint(db.rows(stats)), "[]")
	db.rows("FFT raw INTO spectrum")
	db.expect("false false", state, "spectrum")
	db.rows("ALTER SIGNAL raw SEAL")
	db.expect("true true", state, "raw")
	db.rows("ALTER SIGNAL raw SEAL WITH (free_spare)")
	db.expect("true false", state, "raw")
	contains(t, strings.Join(db.notices, "\n"), "raw@1: wrote 0 B; sealed 4+2, proven, with no spare")
	db.expect("0", "SELECT count(mirror_node_id) FROM signal_rows('raw')")

	cluster.Kill(int(db.rows("SELECT max(node_id) FROM signal_rows('raw')")[0][0].(int64)))
	db.expect(before, stats)
}
