package sql_test

import (
	"fmt"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func (s site) jobs(t *testing.T) {
	db := connect(t, s.admin)
	made := db.rows(`DEDISPERSE "B1937+21" WITH (dm = 71.02, method = blocks) INTO clean`)
	contains(t, fmt.Sprint(made, db.notices), "done clean 1", "NOTICE: job")
	_, err := s.admin.Run(t.Context(), client.JobRequest{
		Args: recipe.Args{Op: recipe.Dedisperse, DMs: []float64{71.02}}, Input: "B1937+21", Into: "twin", Method: "blocks",
	}, nil)
	must(t, err)
	db.expect("true", `SELECT max(abs(a.re - b.re)) < 1e-3 FROM samples('clean', 5, 500) a JOIN samples('twin', 5, 500) b USING (sample, channel, pol)`)

	contains(t, fmt.Sprint(db.rows(`EXPLAIN DEDISPERSE "B1937+21" WITH (dm = 5)`)), "Motion", "Signal Scan")
	db.expect("2", `SELECT count(*) FROM jobs`)
	contains(t, fmt.Sprint(db.rows(`EXPLAIN ANALYZE DEDISPERSE "B1937+21" WITH (dm = 71.02)`)), "Motion", "(actual tasks=", "Execution Time")

	contains(t, fmt.Sprint(db.rows(`DEDISPERSE $1@1 WITH (dm = ($2, 2), output = 'filterbank', channels = $3, average = 16, products = 4, keep = '1h30m')`,
		"B1937+21", 1.5, 8)), "dm1.5.filterbank.admin 1", "dm2.filterbank.admin 1")
	db.expect("8 4 true", `SELECT nchan, npol, expires - created BETWEEN '89 min' AND '91 min' FROM signals WHERE name LIKE 'B1937+21.dm2.%'`)
	contains(t, fmt.Sprint(db.rows(`DEDISPERSE "B1937+21" INTO part WITH (dm = '0.1:0.3:0.1', from = 0.01, duration = 0.02, band = '1400.1:1400.3')`)), "part.dm0.3 1")
	db.rows(`DEDISPERSE "B1937+21" INTO folded WITH (dm = 1, output = profile, period = 0.01, bins = 16, subint = 0.25, channels = 2, edges = pad, reference = 1400)`)

	id := db.rows(`FFT "B1937+21" WITH (detach, key = 'k', placement = spread, width = 3) INTO spectrum`)[0][0]
	contains(t, fmt.Sprint(db.rows(`WAIT FOR JOB $1`, id)), "done spectrum 1")
	contains(t, fmt.Sprint(db.rows(`FFT "B1937+21" WITH (key = 'k', placement = spread, width = 3) INTO spectrum`)), "done spectrum 1")
	db.expect(fmt.Sprint(id, " done"), `CANCEL JOB $1`, id)
	db.rows(`IFFT spectrum WITH (bits = 8) INTO narrow`)
	db.expect("true", `SELECT max(abs(a.im - b.im)) BETWEEN 1e-2 AND 1 FROM samples('narrow', 9, 99) a JOIN samples('B1937+21', 9, 99) b USING (sample, channel, pol)`)
	db.rows(`IFFT spectrum INTO back`)
	db.expect("true", `SELECT max(abs(a.im - b.im)) < 1e-3 FROM samples('back', 9, 99) a JOIN samples('B1937+21', 9, 99) b USING (sample, channel, pol)`)

	short := signal.Meta{Kind: signal.Voltage, Coding: signal.Float32, Samples: 4, NChan: 1, NPol: 1, Rate: 1}
	ingest(t, s.admin, "x", short, signal.As[byte]([]float32{1, 2, 3, 4}))
	ingest(t, s.admin, "h", short, signal.As[byte]([]float32{2, 2, 2, 2}))
	db.rows(`FILTER x WITH (response = h) INTO y`)
	db.expect("2 4 6 8", `SELECT string_agg(round(re)::text, ' ') FROM samples('y')`)
	db.expect("filter x 1 h@1", `SELECT op, input, input_version, response FROM versions WHERE name = 'y'`)
	db.rows(`FILTER x WITH (taps = h, edges = pad) INTO summed`)
	db.expect("2 6 12 20", `SELECT string_agg(round(re)::text, ' ') FROM samples('summed')`)
}

func (s site) views(t *testing.T) {
	db := connect(t, s.admin)
	db.expect("B1937+21 524288", `SELECT name, samples FROM signals WHERE freq_mhz > 1000 ORDER BY 1 LIMIT 1`)
	db.rows(`ALTER SIGNAL "B1937+21" SET DISTRIBUTED BY (block) WITH (on_segments = (3))`)
	db.expect("3 true", `SELECT segment_id, sum(samples) = 4 * 524288 FROM signal_rows('B1937+21') GROUP BY 1`)
	db.expect("1 8", `SELECT segments, skew FROM skew WHERE name = 'B1937+21'`)
	db.rows(`ALTER SIGNAL "B1937+21" SET DISTRIBUTED BY (block)`)
	db.expect("true", `SELECT count(DISTINCT segment_id) > 1 AND bool_and(node_id <> mirror_node_id) FROM signal_rows('B1937+21')`)
	db.expect("4 8 true", `SELECT count(DISTINCT node_id), count(*), bool_and(s.up AND n.up) FROM segments s JOIN nodes n USING (node_id)`)
	db.expect("0", `SELECT count(*) FROM queue`)
	db.expect("h] [x", `SELECT name FROM signals WHERE name = ANY($1) AND version <> ALL($2) ORDER BY 1`, []string{"x", "h", "x", "?"}, []int{2})
	db.expect("<nil> false <nil>", `SELECT 1 = ANY($1), 1 = ANY($2), 1 = ANY($3)`, nil, []int{}, []*int{nil})
	db.expect("admin done", `SELECT j.owner, j.state FROM versions v JOIN jobs j USING (job) WHERE name = 'clean' AND v.version = 1`)
	db.expect("", `SELECT name FROM versions WHERE name IN ('clean', 'no such', '') AND version IN (0, 7)`)
	for _, table := range db.rows(`SELECT DISTINCT table_name FROM columns WHERE table_name NOT LIKE '%(%'`) {
		db.rows(fmt.Sprint("SELECT * FROM ", table[0]))
	}
}

func (s site) errors(t *testing.T) {
	db := connect(t, s.admin)
	for query, code := range map[string]string{
		`DEDISPERSE nothing WITH (dm = 1)`:            "42704",
		`DEDISPERSE B1937+21 WITH (dm = 1)`:           "42601",
		`DEDISPERSE "B1937+21" WITH (dn = 1)`:         "42601",
		`DEDISPERSE "B1937+21" WITH (dm = 1, dm = 2)`: "42601",
		`DEDISPERSE "B1937+21" WITH (dm = 'NaN')`:     "22P02",
		`DEDISPERSE "B1937+21"`:                       "22023",
		`FFT "B1937+21" WITH (keep = 5)`:              "22007",
		`FFT "B1937+21" WITH (duration = 0)`:          "22023",
		`CANCEL JOB 'nothing'`:                        "42704",
		`DROP SIGNAL nothing`:                         "42704",
		`DROP SIGNAL IF EXISTS nothing`:               "",
		`SELECT * FROM power('clean')`:                "42883",
		`SELECT * FROM power('clean', 0)`:             "22023",
		`SELECT * FROM power('clean', 'NaN')`:         "22023",
		`SELECT * FROM power('spectrum', 1)`:          "22023",
		`SELECT * FROM samples('clean', -1)`:          "22023",
		`SELECT * FROM stats('nothing')`:              "42704",
		`SELECT * FROM stats('clean', 1e18::int8)`:    "",
		`ATTACH 'file' AS other`:                      "42601",
		`CREATE TABLE t (n int)`:                      "0A000",
		`SET timezone = 'Europe/Paris'`:               "0A000",
		`BEGIN ISOLATION LEVEL SERIALIZABLE`:          "0A000",
	} {
		db.expect(code, query)
	}
}

func (s site) names(t *testing.T) {
	db := connect(t, s.admin)
	db.rows(`FFT x INTO $1`, "Pulsär+ü.1")
	db.expect("Pulsär+ü.1", `SELECT name FROM signals WHERE name = $1`, "Pulsär+ü.1")
	db.expect("", `DROP SIGNAL "Pulsär+ü.1"`)
	for _, name := range []string{`x"; DROP SIGNAL h; --`, "x'", "../x", "x y"} {
		db.expect("22023", `FFT x INTO $1`, name)
		db.expect("22023", `DROP SIGNAL $1`, name)
		db.expect("", `SELECT name FROM signals WHERE name = $1`, name)
	}
	db.expect("h", `SELECT name FROM signals WHERE name IN ('h', 'Pulsär+ü.1')`)
}

func (s site) transactions(t *testing.T) {
	db := connect(t, s.admin)
	const exists = `SELECT count(*) FROM signals WHERE name = 'doomed'`
	for _, step := range [][2]string{
		{"BEGIN READ ONLY", ""}, {"FFT x INTO doomed", "25006"}, {exists, "25P02"}, {"COMMIT", ""}, {exists, "0"},
		{"BEGIN", ""}, {"BEGIN READ ONLY", ""}, {"BEGIN", ""}, {"FFT x INTO doomed", "25006"}, {"ROLLBACK", ""},
		{"BEGIN", ""}, {"EXPLAIN ANALYZE FFT nothing", "42704"}, {"ROLLBACK", ""},
	} {
		db.expect(step[1], step[0])
	}
	_, err := db.Exec(t.Context(), "BEGIN; FFT x INTO doomed; ROLLBACK")
	must(t, err)
	contains(t, fmt.Sprint(db.notices), "WARNING: jobs")
	for _, step := range [][2]string{
		{"BEGIN", ""}, {"DROP SIGNAL doomed", ""}, {"ROLLBACK", ""}, {exists, "1"},
		{"BEGIN", ""}, {"DROP SIGNAL doomed", ""}, {exists, "25001"}, {"COMMIT", ""}, {exists, "1"},
	} {
		db.expect(step[1], step[0])
	}
	for rest, code := range map[string]string{"DROP SIGNAL typo": "42704", "ROLLBACK": "<nil>", "BEGIN; ROLLBACK": "<nil>", "SELECT 1": "25001"} {
		if _, err := db.Exec(t.Context(), "DROP SIGNAL doomed; "+rest); codeOf(err) != code {
			t.Errorf("%s: got %v, want %s", rest, err, code)
		}
		db.expect("1", exists)
	}

	// A version that is made before the COMMIT is not the one that was meant.
	db.rows("BEGIN")
	db.rows("DROP SIGNAL doomed")
	connect(t, s.admin).rows("FFT x INTO doomed")
	db.rows("COMMIT")
	db.expect("2", `SELECT version FROM versions WHERE name = 'doomed'`)

	// Of several drops of one name, the latest falls back to the newest that is spared.
	for range 3 {
		db.rows("FFT x INTO doomed")
	}
	_, err = db.Exec(t.Context(), "DROP SIGNAL 'doomed@5'; DROP SIGNAL 'doomed@4'; DROP SIGNAL 'doomed@2'; DROP SIGNAL 'doomed@5'")
	must(t, err)
	db.expect("3", `SELECT version FROM signals WHERE name = 'doomed'`)
}

func (s site) owners(t *testing.T) {
	db := connect(t, s.User("ada"))
	db.expect("ada", "SELECT current_user")
	id := connect(t, s.admin).rows("FFT x WITH (detach = true)")[0][0]
	db.expect("42501", "CANCEL JOB $1", id)
	for _, statement := range []string{"DROP SIGNAL x", "FFT x INTO clean", "ALTER SIGNAL x SET DISTRIBUTED BY (scan)"} {
		db.expect("42501", statement)
	}
	admin := connect(t, s.admin)
	db.expect("42501", "ALTER USER ada SET QUOTA NONE")
	admin.rows("ALTER USER ada SET QUOTA '10B'")
	db.expect("10", "SELECT quota_bytes FROM quotas WHERE name = 'ada'")
	db.expect("42501", "FFT x INTO mine")
	admin.rows("ALTER USER ada SET QUOTA $1", "NONE")
	db.rows("FFT x INTO mine")
	db.rows("DROP SIGNAL mine")

	// Both an idle session and a busy one end with their user.
	idle, busy := connect(t, s.User("bob")), connect(t, s.User("cy"))
	ended := make(chan error)
	go func() { _, err := busy.try(endless); ended <- err }()
	must(t, s.admin.RemoveUser(t.Context(), "bob"))
	must(t, s.admin.RemoveUser(t.Context(), "cy"))
	if _, err := idle.WaitForNotification(t.Context()); codeOf(err) != "28000" {
		t.Errorf("the idle session ended with %v", err)
	}
	if code := codeOf(<-ended); code != "28000" && code != "42501" {
		t.Errorf("the busy session ended with %v", code)
	}
}
