package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// A band is missing from the join, and one of its members amends a version in the trash.
func TestAJoinReadsAlikeOnceSealed(t *testing.T) {
	cluster := clustertest.Start(t, 8, 1)
	admin := cluster.Client(0)
	ingest(t, admin, "low", recording, nil)
	ingest(t, admin, "high", recording, nil)
	db := connect(t, admin)
	db.rows("ALTER SIGNAL high AMEND (freq = 1404)")
	db.rows("JOIN low, high INTO scan")
	db.rows("DROP SIGNAL high@1")
	ingest(t, admin, "placed", recording, nil)
	db.rows("ALTER SIGNAL placed SET DISTRIBUTED BY (scan)") // so it is never sealed
	db.rows("ALTER SIGNAL placed AMEND (freq = 1404)")
	db.rows("JOIN low, placed INTO partly")
	const state, stats = "SELECT op, sealed FROM versions WHERE name = $1 ORDER BY version DESC LIMIT 1", "SELECT sum(power), sum(mean_re) FROM stats('scan')"
	before := strings.Trim(fmt.Sprint(db.rows(stats)), "[]")
	db.rows("ALTER SIGNAL low SEAL")
	db.expect("join false", state, "partly")
	db.rows("ALTER SIGNAL scan SEAL WITH (free_spare)")
	db.expect("join true", state, "scan")
	db.expect("amend true", state, "high")
	db.expect("0", "SELECT count(mirror_node_id) FROM signal_rows('scan')")

	// The missing band is worked on beside the row before it.
	beside := int(db.rows("SELECT node_id FROM signal_rows('low') ORDER BY first_sample, channel DESC, pol DESC LIMIT 1")[0][0].(int64))
	cluster.Kill(beside)
	db = connect(t, cluster.Client((beside+1)%8))
	db.expect(before, stats)
	db.rows("FFT scan INTO spectrum")
}
