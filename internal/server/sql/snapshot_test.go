package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
)

// across runs a query of one text column after a part that has read the view signals, and calls meanwhile between the two.
func (s *session) across(query string, meanwhile func()) string {
	s.t.Helper()
	rows, err := s.Query(s.t.Context(), `
		SELECT '', repeat('x', 1000) FROM generate_series(1, 32000) WHERE EXISTS (SELECT 1 FROM signals)
		UNION ALL SELECT *, '' FROM (`+query+`) q`)
	must(s.t, err)
	var texts []string
	for first := true; rows.Next(); first = false {
		if first { // the statement waits for its 32 MB to be read
			meanwhile()
		}
		var text string
		if must(s.t, rows.Scan(&text, nil)); text != "" {
			texts = append(texts, text)
		}
	}
	if rows.Err() != nil {
		return codeOf(rows.Err())
	}
	return strings.Join(texts, "; ")
}

// Whatever is committed during a statement, all its views show one moment.
func (s site) oneRevision(t *testing.T) {
	db, other := connect(t, s.admin), connect(t, s.admin)
	for _, name := range []string{"still.a", "still.b", "still.c"} {
		db.rows(`FFT x INTO $1`, name)
	}
	ingest(t, s.admin, "still.raw", recording, nil)
	db.rows(`CREATE PROJECT still`)
	const state = `
		SELECT concat(name, '@', version, project) FROM signals WHERE name LIKE 'still.%'
		UNION ALL SELECT concat(name, '@', version, project) FROM signals WHERE name IN ('still.a', 'still.b', 'still.d', 'still.raw')
		UNION ALL SELECT concat(name, '@', version) FROM versions WHERE name LIKE 'still.%'
		UNION ALL SELECT name FROM trash
		UNION ALL SELECT count(*)::text FROM jobs
		UNION ALL SELECT count(*)::text FROM events
		UNION ALL SELECT name FROM projects
		UNION ALL SELECT sum(result_bytes)::text FROM usage
		UNION ALL SELECT sum(used_bytes)::text FROM quotas
		UNION ALL SELECT max(version)::text FROM signal_rows('still.a')`
	want := db.across(state, func() {})
	got := db.across(state, func() {
		for _, change := range []string{
			`FFT x INTO "still.a"`, `DROP SIGNAL "still.b"`, `FFT x INTO "still.d"`, `ALTER SIGNAL "still.c" SET (project = still)`,
			`DROP SIGNAL "still.raw"`, `DROP PROJECT still`, `SELECT * FROM signals`,
		} {
			other.rows(change)
		}
	})
	if got != want || !strings.Contains(want, "still.b@1") {
		t.Errorf("beside changes the statement saw\n%s\nand before them\n%s", got, want)
	}
	if got := db.across(`SELECT count(*)::text FROM stats('still.d')`, func() { other.rows(`DROP SIGNAL "still.d"`) }); got != "55000" {
		t.Errorf("the samples of a signal that was dropped meanwhile gave %s", got)
	}
	_, err := s.admin.Purge(t.Context(), "still.raw")
	must(t, err)
	_, err = s.admin.Set(t.Context(), client.SetRequest{Signal: "still.c", Project: new("none")})
	must(t, err)
}

// A view gives the same in any join, and under any OR, as a copy of its rows does.
func (s site) outerJoins(t *testing.T) {
	db := connect(t, s.admin)
	for _, row := range db.rows(`SELECT table_name, column_name FROM columns WHERE table_name NOT LIKE '%(%'
		AND column_name IN ('name', 'user_name', 'job', 'key', 'version', 'owner', 'node_id', 'running', 'table_name')`) {
		view, column := row[0], row[1]
		some := fmt.Sprintf("(SELECT DISTINCT %s AS k FROM %s ORDER BY 1 LIMIT 2) few", column, view)
		for _, form := range []string{
			"SELECT count(*), count(k) FROM " + some + " LEFT JOIN %s v ON k = v.%s",
			"SELECT count(*), count(k) FROM " + some + " RIGHT JOIN %s v ON k = v.%s",
			"SELECT count(*), count(k) FROM " + some + " FULL JOIN %s v ON k = v.%s AND k::text <> 'admin'",
			"SELECT count(*), count(k) FROM " + some + " RIGHT JOIN %s v ON k::text = v.%s::text AND length(k::text) %% 2 = 0",
			"SELECT count(*) FROM " + some + " JOIN %s v ON v.%s = k AND k IS NOT NULL OR v.%[2]s = k AND k::text > ''",
		} {
			copied := db.rows(fmt.Sprintf(form, fmt.Sprintf("(SELECT * FROM %s ORDER BY 1 LIMIT 1000000)", view), column))
			db.expect(strings.Trim(fmt.Sprint(copied), "[]"), fmt.Sprintf(form, view, column))
		}
	}
	mirrored := db.rows(`SELECT count(*) FROM events LEFT JOIN signals USING (name)`)
	db.expect(fmt.Sprint(mirrored[0][0]), `SELECT count(*) FROM signals RIGHT JOIN events USING (name)`)
}

// Conditions that every row meets change nothing, however many they are.
func (s site) manyConditions(t *testing.T) {
	db := connect(t, s.admin)
	for call, column := range map[string]string{
		"stats(name)": "samples", "stats(name, 0, NULL)": "samples", "samples(name)": "sample", "power(name, 1)": "bin", "signal_rows(name)": "samples",
	} {
		query := "SELECT count(*) FROM signals s, " + call + " t WHERE s.name = 'x'"
		want := fmt.Sprint(db.rows(query)[0][0])
		for i := 1; i <= 40; i++ {
			query += fmt.Sprintf(" AND t.%s > -%d", column, i)
			db.expect(want, query)
		}
	}
}

// A drop takes nothing that was made or brought back after its statement looked.
func (s site) dropsWhatItSaw(t *testing.T) {
	db, other := connect(t, s.admin), connect(t, s.admin)
	db.rows(`FFT x INTO "saw.a"`)
	db.rows(`FFT x INTO "saw.b"`)
	db.rows("BEGIN")
	db.onNotice = func() { // the query has ended, and saw.a has been noted
		db.onNotice = nil
		other.rows(`FFT x INTO "saw.b"`)
	}
	db.rows(`DROP SIGNAL (SELECT name FROM signals, generate_series(1, 500) WHERE name LIKE 'saw.%' ORDER BY 1)`)
	db.rows("COMMIT")
	db.expect("saw.b 2", `SELECT name, version FROM versions WHERE name LIKE 'saw.%'`)

	ingest(t, s.admin, "precious", shortScan, nil)
	db.rows(`DROP SIGNAL precious`)
	db.rows("BEGIN")
	db.rows(`DROP SIGNAL (SELECT name, version FROM trash WHERE name = 'precious') PURGE`)
	other.rows(`UNDROP SIGNAL precious`)
	db.expect("55000", "COMMIT")
	db.expect("1", `SELECT version FROM versions WHERE name = 'precious'`)

	db.rows(`DROP SIGNAL precious`)
	ingest(t, s.admin, "precious", shortScan, nil)
	db.expect("22023", `DROP SIGNAL (SELECT name FROM trash WHERE name = 'precious') PURGE`)
	db.expect("2", `SELECT version FROM versions WHERE name = 'precious'`)
	db.rows(`DROP SIGNAL precious PURGE`)

	// The trash lists a former owner's versions too.
	former, present := s.User("former"), s.User("present")
	ingest(t, former, "reused", shortScan, nil)
	connect(t, former).rows(`DROP SIGNAL reused`)
	ingest(t, present, "reused", shortScan, nil)
	own := connect(t, present)
	own.expect("22023", `DROP SIGNAL (SELECT name FROM trash WHERE name = 'reused') PURGE`)
	own.expect("22023", `DROP SIGNAL (SELECT name FROM trash WHERE name = 'reused')`)
	db.expect("22023", `DROP SIGNAL (SELECT name FROM trash WHERE name = 'reused')`)
	db.expect("2", `SELECT version FROM versions WHERE name = 'reused'`)
	db.rows(`DROP SIGNAL reused PURGE`)
}
