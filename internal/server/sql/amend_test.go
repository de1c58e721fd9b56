package sql_test

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

func TestAmendReadsItsOptionsAsTheCommandDoes(t *testing.T) {
	admin := clustertest.Start(t, 3, 1).Client(0)
	ingest(t, admin, "raw", recording, nil)
	db := connect(t, admin)
	const value = "SELECT value FROM headers WHERE name = 'raw' AND key = $1"

	db.rows("ALTER SIGNAL raw AMEND (header = $1)", []string{`NOTE=beams {3}, "5"`, `ORIGIN=D:\scans`})
	db.expect(`beams {3}, "5"`, value, "NOTE")
	db.expect(`D:\scans`, value, "ORIGIN")
	db.rows("ALTER SIGNAL raw AMEND (header = $1)", `{"NOTE=beam {4}","ORIGIN=E:\\scans"}`)
	db.expect("beam {4}", value, "NOTE")
	db.expect(`E:\scans`, value, "ORIGIN")
	db.rows("ALTER SIGNAL raw AMEND (header = 'observer=Smith, J.')")
	db.expect("Smith, J.", value, "OBSERVER")
	db.expect("22023", "ALTER SIGNAL raw AMEND (header = ('SOURCE=a', 'source=b'))")
	db.expect("22023", "ALTER SIGNAL raw AMEND (freq = 0, header = 'SOURCE=a')")

	for start, want := range map[string]string{"07:00:00+00": "07:00:00+00", "07:00:00.5+10": "21:00:00.5+00", "07:00:00-0530": "12:30:00+00", "08:00:00 UTC": "08:00:00+00"} {
		db.rows("ALTER SIGNAL raw AMEND (start = '2024-06-01 " + start + "')")
		db.expect("true", "SELECT start::text LIKE $1 FROM signals WHERE name = 'raw'", "% "+want)
	}
	db.expect("22023", "ALTER SIGNAL raw AMEND (start = '0000-06-01 00:00:00')")
}
