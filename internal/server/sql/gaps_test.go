package sql_test

import (
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// gaps follows two gaps in a constant signal through jobs and scans.
func (s site) gaps(t *testing.T) {
	meta := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 10_000, NChan: 2, NPol: 1, FreqMHz: 1400, BWMHz: 2, Rate: 1e6}
	_, err := s.admin.Ingest(t.Context(), "lossy", client.Source{Meta: meta, Read: func(dst []byte, from, to int64) (int64, []client.Gap, error) {
		for i := range dst {
			dst[i] = 2
		}
		return min(to, meta.Samples) - from, []client.Gap{{Streams: 2, From: 1000, To: 2500}, {Stream: 1, Streams: 1, From: 9000, To: 9100}}, nil
	}}, client.IngestOptions{})
	must(t, err)
	db := connect(t, s.admin)
	db.rows(`DEDISPERSE lossy WITH (dm = 0) INTO "lossy.v"`)
	db.rows(`DEDISPERSE "lossy.v" WITH (dm = 0, output = filterbank, average = 100) INTO "lossy.f"`)
	db.rows(`DEDISPERSE lossy WITH (dm = 0, output = profile, period = 0.004, bins = 4, subint = 0.004) INTO "lossy.p"`)

	for _, name := range []string{"lossy", "lossy.v", "lossy.f"} {
		db.expect("0 1000 1500] [1 1000 1500] [1 9000 100", "SELECT channel, round(time * 1e6), round(seconds * 1e6) FROM gaps($1)", name)
		db.expect("8 1] [<nil> 0] [8 0.5", "SELECT round(power), weight FROM power($1, 0.001) WHERE channel = 0 AND bin < 3", name)
		db.expect("8 0", "SELECT round(min(power)), round(max(stddev)) FROM stats($1)", name)
		db.expect("8 0 1", "SELECT round(avg(power)), min(weight), max(weight) FROM samples($1)", name)
	}
	db.expect("8500 8500] [8400 8400", "SELECT samples, weight FROM stats('lossy')")
	db.expect("0 <nil>", "SELECT samples, power FROM stats('lossy', 1000, 10) WHERE channel = 0")

	db.expect("8 1000] [<nil> 0] [8 500] [8 1000", "SELECT round(power), weight FROM samples('lossy.p', 0, 4) WHERE channel = 0")
	db.expect("8 1000] [8 900] [<nil> 0] [<nil> 0", "SELECT round(power), weight FROM samples('lossy.p', 8) WHERE channel = 1")
	db.expect("4000] [4000] [2000", "SELECT round(seconds * 1e6) FROM subints('lossy.p')")
	for _, rows := range []string{"samples('lossy.p')", "power('lossy.p', 0.001)", "gaps('lossy.p')", "subints('lossy.p')"} {
		db.expect("0", "SELECT count(*) FROM "+rows+" WHERE abs(recording_time - time) > 1e-9")
	}
	db.expect("0", "SELECT count(*) FROM samples('lossy.p', (SELECT max(sample) FROM samples('lossy.p') WHERE weight < 0), 4)")
	db.expect("12", "SELECT count(DISTINCT utc) FROM samples('lossy.p')")
	db.expect("0.01", "SELECT seconds FROM signals WHERE name = 'lossy.p'")

	// A zapped time takes the samples that it shares with a swept gap.
	db.rows(`DEDISPERSE lossy WITH (dm = 1, edges = pad) INTO "lossy.swept"`)
	db.rows(`DEDISPERSE "lossy.swept" WITH (dm = 1, zap_time = '0.002:0.003') INTO "lossy.zapped"`)
	db.expect("1000 1000 true] [2000 1000 false", "SELECT sample, samples, swept FROM gaps('lossy.zapped') WHERE channel = 0")
	db.expect("4100", "SELECT sum(samples)::int8 FROM gaps('lossy.zapped')")
	info, err := s.admin.Info(t.Context(), "lossy.zapped")
	must(t, err)
	listed, err := s.admin.Gaps(t.Context(), info.Signal, info.Range(0, info.Samples))
	must(t, err)
	if info.GapSamples != 4100 || len(listed) != 3 || !slices.Equal(listed, info.Gaps) {
		t.Errorf("Gaps lists %v, and Info has %d samples in %v", listed, info.GapSamples, info.Gaps)
	}
}
