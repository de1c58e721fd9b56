package sql_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
)

// requested returns the options with which a job was run, as JSON has them.
func (s *session) requested(job any) (options map[string]any) {
	s.t.Helper()
	must(s.t, json.Unmarshal([]byte(s.rows("SELECT request FROM jobs WHERE job = $1", job)[0][0].(string)), &options))
	return options
}

func (s site) options(t *testing.T) {
	timed := recording
	must(t, timed.Start.UnmarshalText([]byte("2024-05-01T12:00:00")))
	ingest(t, s.admin, "timed", timed, nil)
	db, at := connect(t, s.admin), time.Date(2024, 5, 1, 14, 0, 0, 10_000_000, time.FixedZone("", 2*3600))
	expect := func(option, want, statement string, args ...any) {
		t.Helper()
		rows, err := db.try(statement, args...)
		if err != nil {
			t.Errorf("%s with %v: %v", statement, args, err)
		} else if got, _ := json.Marshal(db.requested(rows[0][0])[option]); string(got) != want {
			t.Errorf("%s with %v ran with %s, want %s", statement, args, got, want)
		}
	}
	for _, c := range []struct {
		option string
		value  any
		want   string
	}{
		{"duration", 20 * time.Millisecond, "0.02"},
		{"duration", 0.02, "0.02"},
		{"duration", "20.0646 ms", "0.0200646"},
		{"from", at, `"2024-05-01T12:00:00.01Z"`},
		{"from", 0.25, `"0.25"`},
		{"reference", 1400, `"1400"`},
		{"zap_band", []string{"1399.1:1399.2", "1400.1:1400.2"}, `"1399.1:1399.2,1400.1:1400.2"`},
	} {
		for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec} {
			expect(c.option, c.want, "DEDISPERSE timed WITH (dm = 1, "+c.option+" = $1)", mode, c.value)
		}
	}
	expect("dm", "[1,2.5]", "DEDISPERSE timed WITH (dm = $1)", []float64{1, 2.5})
	expect("dm_range", `"1:2:1"`, "DEDISPERSE timed WITH (dm = $1)", "1:2:1")
	expect("keep_seconds", "43200", "FFT timed WITH (keep = $1)", 12*time.Hour)
	expect("from", `"0.010000"`, "FFT timed WITH (from = $1::interval)", pgtype.Interval{Microseconds: 10_000, Valid: true})
	const fromColumns = `FFT (SELECT name, start + interval '10 ms' AS "from", interval '20 ms' AS duration FROM signals WHERE name = 'timed')`
	expect("from", `"2024-05-01T12:00:00.01Z"`, fromColumns)
	expect("duration", "0.02", fromColumns)
	db.expect("22023", "FFT timed WITH (from = '00:00:00')") // a time of day is not an offset

	for _, statement := range []string{"FFT timed WITH (key = NULL)", "FFT timed INTO null", "DROP SIGNAL NULL"} {
		db.expect("22004", statement)
	}
	expect("label", `"null"`, "FFT timed WITH (label = 'null')")
	db.expect("42704", `DROP SIGNAL "null"`)

	const fold = "DEDISPERSE timed WITH (dm = 1, output = profile, bins = 4, "
	expect("subint", "0.0155780646", fold+"period = 0.01, subint = '15578.0646us')")
	expect("period", "0.0015578064688", fold+"period = $1)", 0.0015578064688)
	db.expect("22023", fold+"period = '1.5578064688 ms')")
	db.expect("22023", fold+"period = $1)", 1557806*time.Nanosecond)
	db.expect("22023", fold+"period = $1::interval)", "1.5578064688 ms")
	db.expect("22023", "DEDISPERSE (SELECT 'timed', interval '1.5578064688 ms' AS period) WITH (dm = 1, output = profile, bins = 4)")

	db.rows("CREATE PROJECT timers WITH (members = $1)", []string{"admin"})
	db.rows("ALTER SIGNAL timed SET (project = timers, public_from = $1)", at)
	db.expect("true", "SELECT public_from = $1 FROM signals WHERE name = 'timed'", at)
	db.rows("ALTER SIGNAL timed SET DISTRIBUTED BY (block) WITH (on_segments = $1)", []int{0, 2})
	db.rows("ALTER NODE $1 CANCEL MAINTENANCE", 1)
	db.rows("DROP SIGNAL (SELECT name FROM signals WHERE name LIKE 'timed%') PURGE")
	db.rows("DROP PROJECT timers")
}

// asyncpg can't send a parameter whose type it is not told.
func (s site) asyncpg(t *testing.T) {
	config := connect(t, s.admin).Config()
	config.RuntimeParams["client_encoding"] = "'utf-8'"
	db, err := pgx.ConnectConfig(t.Context(), config)
	must(t, err)
	defer db.Close(t.Context())
	described, err := db.Prepare(t.Context(), "", "DEDISPERSE $1 WITH (dm = $2, axis_dm = $3::text, duration = $4::interval, channels = $5)")
	must(t, err)
	if want := []uint32{pgtype.TextOID, pgtype.Float8OID, pgtype.TextOID, pgtype.IntervalOID, pgtype.Int8OID}; !slices.Equal(described.ParamOIDs, want) {
		t.Errorf("the parameters have types %v, want %v", described.ParamOIDs, want)
	}
}

func (s site) asyncpgRange(t *testing.T) {
	python := cmp.Or(os.Getenv("CHIRPDB_PYTHON"), "python3")
	need(t, python, "-c", "import asyncpg")
	var broken error
	switch got := output(t, "", python, "testdata/dm_range.py", url(t, s.admin), "B1937+21"); got {
	case "accepted\nrefused\n":
		broken = errors.New("without the cast, it would not send the range")
	case "accepted\naccepted\n":
	default:
		t.Fatal(got)
	}
	knownbug.Expect(t, "asyncpg needs a cast for a range of DMs", broken)
}
