package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

func TestALabelsExportLeavesOutOnlyWhatWasReplacedAsStale(t *testing.T) {
	const par = "PSRJ J0900-4500\nRAJ 09:00:30\nDECJ -45:00:30\nF0 640.1\nPEPOCH 59000\nDM 1.25\n"
	edited, newDM := strings.Replace(par, "640.1", "640.2", 1), strings.Replace(par, "1.25", "1.5", 1)
	for name, c := range map[string]struct {
		change   func(*api.Provenance)
		replaces bool
	}{
		"an edited ephemeris": {func(p *api.Provenance) { p.Request.Par = edited }, true},
		"an amended input":    {func(p *api.Provenance) { p.Input.Version++ }, true},
		"more of an ingest":   {func(p *api.Provenance) { p.InputChecksum = "other" }, true},
		"newer taps":          {func(p *api.Provenance) { p.Response.Version++ }, true},
		"the ephemeris's DM":  {func(p *api.Provenance) { p.Request.Par, p.Request.DMs = newDM, []float64{1.5} }, true},
		"a repeat":            {func(p *api.Provenance) { p.Request.IfStale = false }, true},
		"without --if-stale":  {func(p *api.Provenance) { p.Request.Par, p.Request.IfStale = edited, false }, false},
		"another stretch":     {func(p *api.Provenance) { p.Request.Par, p.Request.From = edited, "1" }, false},
		"another input":       {func(p *api.Provenance) { p.Input.Name = "other" }, false},
		"other taps":          {func(p *api.Provenance) { p.Response.Name = "other" }, false},
		"another pulsar":      {func(p *api.Provenance) { p.Request.Par = strings.Replace(edited, "J0900", "J0901", 1) }, false},
		"other options":       {func(p *api.Provenance) { p.Request.Bins = 64 }, false},
		"another DM, later":   {func(p *api.Provenance) { p.Input.Version, p.Request.DMs = 3, []float64{7} }, false},
		"an earlier input":    {func(p *api.Provenance) { p.Input.Version-- }, false},
		"an earlier job":      {func(p *api.Provenance) { p.Request.Par, p.Job = edited, "0" }, false},
	} {
		first := api.Provenance{Job: "1", Input: client.Ref{Name: "scan", Version: 2}, Response: client.Ref{Name: "taps", Version: 1}}
		first.Request.Op, first.Request.Par, first.Request.DMs = client.Filter, par, []float64{1.25}
		second := first
		second.Job, second.Request.IfStale = "2", true
		c.change(&second)
		results := []client.Signal{{Name: "a", Version: 1, Made: &first}, {Name: "b", Version: 1, Made: &first}, {Name: "b", Version: 2, Made: &second}}
		kept, replaced := withoutReplaced(results, func(client.Ref) string { return "scan@1:1" })
		if len(replaced) == 1 != c.replaces || len(kept)+len(replaced) != 3 || kept[0].Name != "a" || kept[len(kept)-1].Version != 2 {
			t.Errorf("%s: %d of 3 results are kept, and %v are replaced", name, len(kept), replaced)
		}
		for doubt, sourcesOf := range map[string]func(client.Ref) string{"namesakes": client.Ref.String, "unknown": func(client.Ref) string { return "" }} {
			if kept, _ := withoutReplaced(results, sourcesOf); len(kept) != 3 {
				t.Errorf("%s: %d of 3 results are kept, though their inputs are %s", name, len(kept), doubt)
			}
		}
	}
}

// The job may be under way or have ended, and the export fails in either case.
func TestAnExportFailsForAResultThatItDidNotList(t *testing.T) {
	c, ctx := clustertest.Start(t, 3, 1).Client(), t.Context()
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(bench.Observation{Name: "scan", Samples: 1 << 17, DM: 0.01}.Ingest(ctx, c, nil))
	request := client.JobRequest{Input: "scan", Label: "hourly"}
	request.Op = client.FFT
	job, err := c.Submit(ctx, request)
	must(job, err)
	for range 2 {
		if err := checkNoneCame(ctx, c, "hourly", nil); !errors.Is(err, client.ErrConflict) {
			t.Errorf("an export that listed nothing gives %v", err)
		}
		must(c.Wait(ctx, job.ID, nil))
	}
	listed, err := listAll(ctx, c, labelled("hourly"))
	must(listed, err)
	must(nil, checkNoneCame(ctx, c, "hourly", listed))
}
