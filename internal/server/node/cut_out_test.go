package node_test

import (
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

func TestACutOutHoldsItsPulseAndItsJobTellsNoOutsider(t *testing.T) {
	c, ctx := clustertest.Start(t, 3, 1), t.Context()
	annClient, eveClient := c.User("ann"), c.User("eve")
	random, samples := rand.New(rand.NewPCG(1, 2)), make([]complex64, 1<<20)
	for i := range samples {
		samples[i] = complex64(complex(random.NormFloat64(), random.NormFloat64()))
	}
	samples[600_000] = 40
	meta := client.Meta{Kind: client.Voltage, Coding: signal.Complex64, Samples: int64(len(samples)), NChan: 1, NPol: 1, FreqMHz: 600, BWMHz: 4, Rate: 4e6}
	must(annClient.Ingest(ctx, "spike", client.FromBytes(meta, signal.As[byte](samples)), client.IngestOptions{Access: client.Access{Project: api.OwnerOnly}}))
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
	samples = samples[:burst.Samples]
	must(0, annClient.Read(ctx, burst.Signal, burst.Range(0, burst.Samples), signal.As[byte](samples)))
	if burst.Dedispersed.ReferenceMHz != 700 || !slices.ContainsFunc(samples, func(z complex64) bool { return cmplx.Abs(complex128(z)) > 30 }) {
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
