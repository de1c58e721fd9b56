package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

var shortScan = signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 1 << 13, NChan: 1, NPol: 1, FreqMHz: 400, BWMHz: 1, Rate: 1e6}

func (s site) observations(t *testing.T) {
	db, m := connect(t, s.admin), shortScan
	must(t, m.Start.UnmarshalText([]byte("2016-12-31T23:59:60.996Z")))
	m.Header = map[string]string{"RA": "19:39:38.56", "DEC": "+21:34:59.1", "OBSERVER": "Ann", "PID": "P456"}
	ingest(t, s.admin, "obs", m, nil)
	db.expect("obs 294.91 21.58 true", `SELECT name, round(ra_deg::numeric, 2)::text, round(dec_deg::numeric, 2)::text, recording FROM signals WHERE observer = 'Ann'`)
	db.expect("obs", `SELECT name FROM headers WHERE key = 'PID' AND value = 'P456'`)
	db.expect("4", `SELECT count(*) FROM signals JOIN headers USING (name) WHERE name = 'obs'`)
	db.expect("obs 0.5", `SELECT name, round(separation_deg::numeric, 1)::text FROM near('19:39:38.56,+22:04:59', 1)`)
	db.expect("", `SELECT name FROM near('19:39:38.56,+22:04:59')`)

	// A moment keeps its times through two jobs that each trim, and when what they read has gone.
	db.rows(`DEDISPERSE obs WITH (dm = 3) INTO obs1`)
	db.rows(`DEDISPERSE obs1 WITH (dm = 0, from = 0.001) INTO obs2`)
	db.rows(`DROP SIGNAL obs1`)
	for _, name := range []string{"obs", "obs2"} {
		for _, scan := range []string{"samples($1)", "power($1, 1e-6)"} {
			db.expect(fmt.Sprint("2017-01-01 00:00:00.001+00 ", name == "obs"),
				`SELECT utc::text, sample = 5000 FROM `+scan+` WHERE abs(recording_time - 0.005) < 1e-9`, name)
		}
	}
	db.expect("true", `SELECT peak_utc = utc AND peak_recording_time = recording_time FROM stats('obs2') JOIN samples('obs2') ON sample = peak_sample`)
}

func (s site) night(t *testing.T) {
	db := connect(t, s.admin)
	for i := range 3 {
		ingest(t, s.admin, fmt.Sprint("scan", i), shortScan, nil)
	}
	const scans, night = `FROM signals WHERE name LIKE 'scan_'`, `FROM jobs WHERE label = 'night'`
	db.rows(`DEDISPERSE (SELECT name, version, right(name, 1)::int + 1 AS dm `+scans+` AND nchan = $1) WITH (dm = 9, label = $2, detach) INTO '{}.c'`, 1, "night")
	contains(t, fmt.Sprint(db.rows(`WAIT FOR JOB (SELECT job `+night+`)`)), "done scan0.c 1", "done scan2.c 1")
	db.expect("1 2 3 voltage", `SELECT string_agg(dms, ' '), min(output) FROM (SELECT * `+night+` ORDER BY input) j`)
	contains(t, fmt.Sprint(db.rows(`CANCEL JOB (SELECT job `+night+`)`)), "done")
	db.expect("22004", `DROP SIGNAL (SELECT name, NULL::int AS version `+scans+`)`)
	db.expect("22023", `DEDISPERSE (SELECT name, 5::float8 AS rm `+scans+`) WITH (dm = 1) INTO '{}.rm'`) // they have one polarisation
	db.rows(`DROP SIGNAL (SELECT name, version FROM versions WHERE label = 'night' AND maker = current_user AND owner = current_user)`)
	db.expect("3", `SELECT count(*) FROM signals WHERE name LIKE 'scan%'`)

	// A query that wants only names and versions is answered without the records.
	db.rows(`FFT (VALUES ('scan0'), ('scan1'), ('scan2')) INTO '{}.f'`)
	db.rows(`FFT scan0 INTO "scan0.f"`)
	db.rows(`DROP SIGNAL (VALUES ('scan0.f@2'), ('scan1.f'))`)
	db.expect(strings.Trim(fmt.Sprint(db.rows(`SELECT name, version FROM signals WHERE bytes >= 0`)), "[]"), `SELECT name, version FROM signals`)

	db.expect("", `FFT (SELECT name FROM signals WHERE false)`)
	db.expect("42601", `FFT (SELECT name, owner `+scans+`)`)
	db.expect("42601", `DROP SIGNAL (SELECT name, owner `+scans+`)`)
	_, err := db.try(`FFT (VALUES ('nothing'), ('scan0')) WITH (label = 'mixed')`)
	contains(t, fmt.Sprint(err), "1 of 2 jobs did not succeed", "nothing")
	db.expect("done", `SELECT state FROM jobs WHERE label = 'mixed'`)
	db.expect("true", `SELECT bool_and(free_bytes > 0 AND cpu_share > 0 AND tasks >= 0) FROM nodes`)
}
