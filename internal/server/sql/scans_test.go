package sql_test

import (
	"fmt"
	"math"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// agree checks that two queries give the same numbers, to rounding.
func (s *session) agree(a, b string, args ...any) {
	s.t.Helper()
	x, y := s.rows(a, args...), s.rows(b, args...)
	if len(x) != len(y) || len(x) == 0 {
		s.t.Fatalf("%s %v: %d rows against %d", a, args, len(x), len(y))
	}
	for i := range x {
		for j := range x[i] {
			if u, isFloat := x[i][j].(float64); x[i][j] != y[i][j] && !(isFloat && math.Abs(u-y[i][j].(float64)) <= 1e-9*(1+math.Abs(u))) {
				s.t.Fatalf("%s %v: row %d is %v against %v", a, args, i, x[i], y[i])
			}
		}
	}
}

// The reductions are compared with the same sums over single samples.
func (s site) scans(t *testing.T) {
	db := connect(t, s.admin)
	packed := recording
	packed.Coding = signal.Coding{Bits: 2, Levels: []float32{-3.3, -1, 1, 3.3}}
	ingest(t, s.admin, "following", packed, nil)
	// Levels that follow the power are the same wherever a scan begins.
	edge := db.rows(`SELECT greatest(700, max(first_sample) - 1001) FROM signal_rows('following')`)[0][0]
	db.agree(`SELECT sample, channel, power FROM signals, power(name, 1 / sample_rate_hz, $1, 2003) WHERE name = 'following'`,
		`SELECT sample, channel, power FROM signals, power(name, 1 / sample_rate_hz, $1::int8 - 700, 4000) WHERE name = 'following' AND sample BETWEEN $1 AND $1 + 2002`, edge)
	packed.Coding.Levels = []float32{-3.3, -1, 1, 3} // uneven ones stay fixed, as they do in samples()
	ingest(t, s.admin, "packed", packed, nil)
	db.rows(`DEDISPERSE "B1937+21" WITH (dm = 9, method = transpose) INTO woven`)
	for _, name := range []string{"B1937+21", "packed", "woven", "B1937+21.dm2.filterbank.admin", "folded"} {
		// The range straddles two rows, if there are two.
		start := db.rows(`SELECT greatest(0, max(first_sample) - 1001) FROM signal_rows($1)`, name)[0][0]
		if name != "folded" { // without gaps, the weighted means below must be plain ones
			db.expect("1 1", `SELECT min(weight), max(weight) FROM samples($1, $2, 2003)`, name, start)
		}
		for _, width := range []int{1, 37} {
			db.agree(
				fmt.Sprintf(`SELECT sample, channel, p.samples, power FROM signals, power(name, %d / sample_rate_hz, $2, 2003) p WHERE name = $1`, width),
				fmt.Sprintf(`SELECT min(sample), channel, count(DISTINCT sample), sum(power * weight) FILTER (WHERE pol < 2) / sum(weight) FILTER (WHERE pol = 0)
					FROM samples($1, $2, 2003) GROUP BY (sample - $2) / %d, channel ORDER BY 1, 2`, width), name, start)
		}
		db.agree(`SELECT channel, pol, samples, mean_re, mean_im, stddev, min, max, power, peak_power, peak_sample FROM stats($1, $2, 2003)`,
			`SELECT channel, pol, count(*), sum(weight * re) / sum(weight), sum(weight * im) / sum(weight),
				sqrt(sum(weight * (re * re + im * im)) / sum(weight) - (sum(weight * re) ^ 2 + sum(weight * im) ^ 2) / sum(weight) ^ 2),
				min(least(re, CASE WHEN complex THEN im END)), max(greatest(re, CASE WHEN complex THEN im END)), sum(weight * power) / sum(weight), max(power), min(first)
			FROM (SELECT *, first_value(sample) OVER (PARTITION BY channel, pol ORDER BY power DESC, sample) AS first FROM samples($1, $2, 2003)) s, signals
			WHERE name = $1 GROUP BY 1, 2 ORDER BY 1, 2`, name, start)
		db.agree(`SELECT channel, sum(power) FROM stats($1) WHERE pol < 2 GROUP BY 1 ORDER BY 1`,
			`SELECT channel, sum(power * samples * weight) / sum(samples * weight) FROM power($1, 0.01) GROUP BY 1 ORDER BY 1`, name)
	}
	db.expect("10", `SELECT count(*) FROM (SELECT * FROM power('clean', 0.001) ORDER BY power DESC LIMIT 10) top`)
	db.agree(`SELECT sample, channel, power FROM power('woven', 1e-6) OFFSET 524280 LIMIT 20`, // across two windows
		`SELECT sample, channel, sum(power) FROM samples('woven', 262140, 10) GROUP BY 1, 2 ORDER BY 1, 2`)

	ingest(t, s.admin, "odd", signal.Meta{Kind: signal.Voltage, Coding: signal.Float32, Samples: 4, NChan: 1, NPol: 1, Rate: 1},
		signal.As[byte]([]float32{1, -2, float32(math.NaN()), 4}))
	db.expect("NaN -2 NaN 2", `SELECT mean_re, min, max, peak_sample FROM stats('odd')`)
	db.expect("NaN] [2.5", `SELECT power FROM power('odd', 2) ORDER BY power DESC`)
}

// A version that is made, or dropped, in mid-statement changes nothing.
func (s site) oneVersion(t *testing.T) {
	db, other := connect(t, s.admin), connect(t, s.admin)
	db.rows(`FFT "B1937+21" INTO moving`)
	rows, err := db.Query(t.Context(), `
		SELECT 1::int8, repeat('x', 1000) FROM samples('moving', 0, 8000)
		UNION ALL SELECT version, '' FROM signals WHERE name = 'moving'
		UNION ALL SELECT max(version), '' FROM versions WHERE name = 'moving'
		UNION ALL SELECT max(version), '' FROM signal_rows('moving')
		UNION ALL SELECT count(*) / 4, '' FROM stats('moving')`)
	must(t, err)
	n := 0
	for ; rows.Next(); n++ {
		if n == 0 { // the statement now waits for its 32 MB to be read
			other.rows(`FFT x INTO moving`)
		}
		var version int
		if must(t, rows.Scan(&version, nil)); version != 1 {
			t.Fatalf("row %d is of version %d", n, version)
		}
	}
	if must(t, rows.Err()); n != 32004 {
		t.Errorf("got %d rows", n)
	}
}

func (s site) mirrors(t *testing.T) {
	db := connect(t, s.Client(0))
	const scan = `SELECT power FROM power('clean', 0.01) UNION ALL SELECT stddev FROM stats('clean')`
	want := fmt.Sprint(db.rows(scan))
	same := func(when string) {
		if got := fmt.Sprint(db.rows(scan)); got != want {
			t.Errorf("with a node %s the bits differ", when)
		}
	}
	db.rows(`ALTER SIGNAL clean SET DISTRIBUTED BY (block) WITH (on_segments = (6, 7))`)
	same("holding it all")
	s.Signal(3, syscall.SIGSTOP)
	same("paused")
	s.Kill(3)
	same("down")
	db.expect("3", `SELECT node_id FROM nodes WHERE NOT up`)
}
