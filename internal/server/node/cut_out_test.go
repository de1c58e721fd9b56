package node_test

import (
	"fmt"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// ingestSpike stores private noise, with a spike 0.15 s after its start.
func ingestSpike(t *testing.T, owner *client.Client, name string, seed uint64, start string) {
	random, samples := rand.New(rand.NewPCG(seed, 2)), make([]complex64, 1<<20)
	for i := range samples {
		samples[i] = complex64(complex(random.NormFloat64(), random.NormFloat64()))
	}
	samples[600_000] = 40
	meta := client.Meta{Kind: client.Voltage, Coding: signal.Complex64, Samples: int64(len(samples)), NChan: 1, NPol: 1, FreqMHz: 600, BWMHz: 4, Rate: 4e6}
	must(0, meta.Start.UnmarshalText([]byte(start)))
	must(owner.Ingest(t.Context(), name, client.FromBytes(meta, signal.As[byte](samples)), client.IngestOptions{Access: client.Access{Project: api.OwnerOnly}}))
}

func holdsSpike(t *testing.T, owner *client.Client, name string) bool {
	cut := must(owner.Info(t.Context(), name))
	samples := make([]complex64, cut.Samples)
	must(0, owner.Read(t.Context(), cut.Signal, cut.Range(0, cut.Samples), signal.As[byte](samples)))
	return slices.ContainsFunc(samples, func(z complex64) bool { return cmplx.Abs(complex128(z)) > 30 })
}

func TestACutOutHoldsItsPulse(t *testing.T) {
	c, ctx := clustertest.Start(t, 3, 1), t.Context()
	annClient := c.User("ann")
	ingestSpike(t, annClient, "spike", 1, "2020-01-01T00:00:00Z")
	ann := newPerson(t, c, "ann", owners, 0)

	// What is searched starts later than its recording, and the search's reference is not its centre.
	for _, statement := range []string{
		`DEDISPERSE spike WITH (dm = 0, from = 0.05) INTO part`,
		`SEARCH part WITH (dm = '0:2:1', reference = 700, keep_interference) INTO found`,
		`DEDISPERSE (SELECT input, dm, reference, utc - interval '1 ms' AS "from", 'burst' AS "into" FROM pulses('found')) WITH (duration = 0.002, edges = pad)`,
		`SEARCH part WITH (dm = '0:2:1', from = 0.07, keep_interference) INTO late`,
		`DEDISPERSE (SELECT input, dm, reference, input_time - 0.001 AS "from", 'again' AS "into" FROM pulses('late')) WITH (duration = 0.002, edges = pad)`,
	} {
		must(ann.sql.Exec(ctx, statement))
	}
	const each = `EXTRACT (SELECT 'spike', dm, reference, recording_time - 0.001 AS "from", 'raw' || pulse AS "into" FROM pulses('late')) WITH (duration = 0.002)`
	for _, statement := range []string{each, each, `EXTRACT raw0 INTO shorter WITH (from = 0.0005, duration = 0.001)`} {
		must(ann.sql.Exec(ctx, statement))
	}
	if !holdsSpike(t, annClient, "raw0@1") || !holdsSpike(t, annClient, "shorter") {
		t.Error("an extract misses its pulse")
	}
	_, _, err := ann.query(t, `EXTRACT (SELECT name, name || '.x' AS "into" FROM signals WHERE name IN ('found', 'shorter'))`)
	if err == nil || !strings.Contains(err.Error(), "1 of 2") || !holdsSpike(t, annClient, "shorter.x") {
		t.Errorf("a query of which one row is refused gives %v", err)
	}
	burst := must(annClient.Info(ctx, "burst"))
	if burst.Dedispersed.ReferenceMHz != 700 || !holdsSpike(t, annClient, "burst") || !holdsSpike(t, annClient, "again") {
		t.Errorf("the cut-out, referred to %g MHz, should hold the pulse at 700", burst.Dedispersed.ReferenceMHz)
	}
}

func TestOnlyReadersSeeWhatWasFoundInAPrivateRecording(t *testing.T) {
	c, ctx := clustertest.Start(t, 3, 1), t.Context()
	annClient, _, _ := c.User("ann"), c.User("bob"), c.User("eve")
	must(c.Client().AddProject(ctx, "p1", "bob"))
	ingestSpike(t, annClient, "spike", 1, "2020-01-01T00:00:00Z")
	ann, bob, eve := newPerson(t, c, "ann", owners, 0), newPerson(t, c, "bob", readers, 1), newPerson(t, c, "eve", users, 2)
	for _, statement := range []string{
		`ALTER SIGNAL spike SET (project = p1)`,
		`SEARCH spike WITH (dm = '0:2:1') INTO found`,
		`DEDISPERSE spike WITH (dm = 1.23456789, from = 0.14925, duration = 0.002, edges = pad) INTO burst`,
		`DEDISPERSE burst WITH (dm = 1.23456789, edges = pad) INTO finer`, // which selects no time, and has the cut-out's
		`EXTRACT spike WITH (from = 0.14925, duration = 0.002) INTO bits`,
		`FFT bits INTO spectrum`,
	} {
		must(ann.sql.Exec(ctx, statement))
	}
	const start, from, dm, rejected = "00:00:00.14925", `"from"`, "1.23456789", `"rejected"`
	jobOf := func(name string) string { return "/v1/jobs/" + must(annClient.Info(ctx, name)).Made.Job }
	secrets := map[string][]string{
		"/v1/signal?name=burst": {start, dm}, "/v1/signal?name=finer&survives=true": {start, dm}, "/v1/signal?name=found": {rejected},
		"/v1/signal/request?name=burst": {dm}, "/v1/signals": {start, dm, rejected}, "/v1/signals?versions=true": {start, dm, rejected},
		"/v1/signal?name=bits": {start}, "/v1/signal?name=spectrum": {start},
		"/v1/jobs": {from, dm}, jobOf("burst"): {from, dm}, jobOf("finer"): {dm}, jobOf("found"): {rejected},
		"SELECT * FROM signals": {start, dm}, "SELECT * FROM signals WHERE name = 'finer'": {start, dm},
		"SELECT * FROM versions": {start, dm}, "SELECT * FROM jobs": {from, dm},
		"SELECT name FROM signals WHERE start > '2020-01-01 00:00:00.1Z'": {"burst"},
	}
	check := func(p person, reads func(question string) bool) {
		for question, hidden := range secrets {
			var reply string
			if question[0] == '/' {
				_, reply, _ = p.request(t, "GET", question, "")
			} else {
				_, reply, _ = p.query(t, question)
			}
			for _, secret := range hidden {
				if seen := strings.Contains(reply, secret); seen != reads(question) {
					t.Errorf("%s sees %s in %s: %t", p.name, secret, question, seen)
				}
			}
		}
	}
	for _, p := range []person{ann, bob, eve} {
		check(p, func(string) bool { return p.rank >= readers })
	}
	must(ann.sql.Exec(ctx, `ALTER SIGNAL spike SET (project = none)`))
	check(eve, func(question string) bool { return !strings.Contains(question, "jobs") })
}

func TestACutOutHoldsAPulseInALeapSecond(t *testing.T) {
	c := clustertest.Start(t, 3, 1)
	annClient := c.User("ann")
	ingestSpike(t, annClient, "spike", 1, "2016-12-31T23:59:59.95Z")
	ann := newPerson(t, c, "ann", owners, 0)
	must(ann.sql.Exec(t.Context(), `SEARCH spike WITH (dm = '0:2:1', keep_interference) INTO found`))
	holds := func(from string) bool {
		must(ann.sql.Exec(t.Context(), `DEDISPERSE (SELECT input, dm, reference, `+from+` AS "from", 'burst' AS "into" FROM pulses('found')) WITH (duration = 0.002, edges = pad)`))
		return holdsSpike(t, annClient, "burst")
	}
	if !holds("recording_time - 0.001") || !holds("input_time - 0.001") {
		t.Error("a cut-out by seconds misses the pulse")
	}
	_, _, err := ann.query(t, `DEDISPERSE (SELECT input, dm, utc - interval '1 ms' AS "from" FROM pulses('found')) WITH (duration = 0.002)`)
	if err == nil || !strings.Contains(err.Error(), "input_time") {
		t.Errorf("a cut-out by utc, which would miss the pulse, gives %v", err)
	}
}

func TestAnOutsiderCannotTellThatATableIsEmpty(t *testing.T) {
	c, ctx := clustertest.Start(t, 3, 1), t.Context()
	annClient, eveClient := c.User("ann"), c.User("eve")
	ann := newPerson(t, c, "ann", owners, 0)
	checksums, sizes := map[string]bool{}, map[int64]bool{}
	ingestSpike(t, annClient, "one", 1, "2020-01-01T00:00:00Z")
	ingestSpike(t, annClient, "two", 2, "2020-01-01T00:00:00Z")
	for _, search := range []struct {
		input         string
		sigma, pulses int
	}{{"one", 100, 0}, {"two", 100, 0}, {"one", 99, 0}, {"one", 7, 1}} {
		must(ann.sql.Exec(ctx, fmt.Sprintf(`SEARCH %s WITH (dm = '0:2:1', keep_interference, sigma = %d) INTO found`, search.input, search.sigma)))
		seen := must(eveClient.Info(ctx, "found"))
		if rows := must(annClient.Pulses(ctx, seen.Signal)); len(rows) != search.pulses {
			t.Fatalf("the search %+v found %+v", search, rows)
		}
		checksums[seen.Checksum], sizes[seen.Bytes] = true, true
	}
	if len(checksums) != 4 || len(sizes) != 1 {
		t.Errorf("an outsider sees the checksums %v and the sizes %v, want four and one", checksums, sizes)
	}
}
