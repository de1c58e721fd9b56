package node_test

import (
	"errors"
	"fmt"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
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

func TestACutOutHoldsItsPulseAndItsJobTellsNoOutsider(t *testing.T) {
	c, ctx := clustertest.Start(t, 3, 1), t.Context()
	annClient, eveClient := c.User("ann"), c.User("eve")
	ingestSpike(t, annClient, "spike", 1, "2020-01-01T00:00:00Z")
	ann, eve := newPerson(t, c, "ann", owners, 0), newPerson(t, c, "eve", users, 1)

	// What is searched starts later than its recording, and the search's reference is not its centre.
	for _, statement := range []string{
		`DEDISPERSE spike WITH (dm = 0, from = 0.05) INTO part`,
		`SEARCH part WITH (dm = '0:2:1', reference = 700, keep_interference) INTO found`,
		`DEDISPERSE (SELECT input, dm, reference, utc - interval '1 ms' AS "from", 'burst' AS "into" FROM pulses('found')) WITH (duration = 0.002, edges = pad)`,
	} {
		must(ann.sql.Exec(ctx, statement))
	}
	burst := must(annClient.Info(ctx, "burst"))
	if burst.Dedispersed.ReferenceMHz != 700 || !holdsSpike(t, annClient, "burst") {
		t.Errorf("the cut-out, referred to %g MHz, should hold the pulse at 700", burst.Dedispersed.ReferenceMHz)
	}

	for _, viewer := range []struct {
		person
		api   *client.Client
		timed int
	}{{ann, annClient, 2}, {eve, eveClient, 0}} {
		var inSQL int
		must(0, viewer.sql.QueryRow(ctx, `SELECT count(*) FROM jobs WHERE request LIKE '%"from"%'`).Scan(&inSQL))
		listed := slices.DeleteFunc(must(viewer.api.Jobs(ctx, api.JobFilter{})), func(j client.Job) bool { return !j.Request.Timed() })
		job := must(viewer.api.Job(ctx, burst.Made.Job))
		if inSQL != viewer.timed || len(listed) != viewer.timed || job.Request.Timed() != (viewer.timed > 0) || len(job.Request.DMs) != viewer.timed/2 {
			t.Errorf("a user who should see %d jobs' times sees %d in SQL, %d in a list, and %+v", viewer.timed, inSQL, len(listed), job.Request)
		}
	}
	var leak error
	if seen, err := eveClient.Info(ctx, "burst"); err == nil && seen.Start == burst.Start {
		leak = fmt.Errorf("an outsider sees that it starts at %s", seen.Start)
	}
	t.Run("header", func(t *testing.T) { knownbug.Expect(t, "a private cut-out's header gives its time and DM", leak) })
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
	if !holds("recording_time - 0.001") {
		t.Error("the cut-out by recording_time misses the pulse")
	}
	var missed error
	if !holds("utc - interval '1 ms'") {
		missed = errors.New("the cut-out by utc misses the pulse")
	}
	t.Run("utc", func(t *testing.T) { knownbug.Expect(t, "SQL's utc stands still in a leap second", missed) })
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
