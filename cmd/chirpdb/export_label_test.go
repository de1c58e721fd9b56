package main

import (
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
)

func TestALabelsExportLeavesOutOnlyWhatWasReplacedAsStale(t *testing.T) {
	const par = "PSRJ J0900-4500\nRAJ 09:00:30\nDECJ -45:00:30\nF0 640.1\nPEPOCH 59000\nDM 1.25\n"
	edited := strings.Replace(par, "640.1", "640.2", 1)
	for name, c := range map[string]struct {
		change   func(*api.Provenance)
		replaces bool
	}{
		"an edited ephemeris": {func(p *api.Provenance) { p.Request.Par = edited }, true},
		"an amended input":    {func(p *api.Provenance) { p.Input.Version++ }, true},
		"more of an ingest":   {func(p *api.Provenance) { p.InputChecksum = "other" }, true},
		"newer taps":          {func(p *api.Provenance) { p.Response.Version++ }, true},
		"without --if-stale":  {func(p *api.Provenance) { p.Request.Par, p.Request.IfStale = edited, false }, false},
		"another stretch":     {func(p *api.Provenance) { p.Request.Par, p.Request.From = edited, "1" }, false},
		"another input":       {func(p *api.Provenance) { p.Input.Name = "other" }, false},
		"other taps":          {func(p *api.Provenance) { p.Response.Name = "other" }, false},
		"another pulsar":      {func(p *api.Provenance) { p.Request.Par = strings.Replace(edited, "J0900", "J0901", 1) }, false},
		"other options":       {func(p *api.Provenance) { p.Request.Bins = 64 }, false},
	} {
		first := api.Provenance{Input: client.Ref{Name: "scan", Version: 1}, Response: client.Ref{Name: "taps", Version: 1}}
		first.Request.Par = par
		second := first
		second.Request.IfStale = true
		c.change(&second)
		kept := withoutReplaced([]client.Signal{{Name: "a", Version: 1, Made: &first}, {Name: "b", Version: 1, Made: &first}, {Name: "b", Version: 2, Made: &second}})
		if replaced := len(kept) == 2; replaced != c.replaces || kept[0].Name != "a" || kept[len(kept)-1].Version != 2 {
			t.Errorf("%s: %d of 3 results are kept", name, len(kept))
		}
	}
}
