package main

import (
	"testing"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/astro/plot"
)

func TestAPlotOfASearchOutlastsADrop(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	input := s.ingest("scan", 1, client.IngestOptions{})
	s.run(true, "dedisperse", input.Name, "--dm", "0.1,0.2,0.3", "--into", "trial", "--label", "search")
	var o plotOptions
	o.part.add(new(cobra.Command))
	title, refs, err := o.trials(t.Context(), s.admin, []string{"trial"})
	succeed(t, err)
	signals, release, err := o.holdAll(t.Context(), s.admin, refs)
	defer release()
	succeed(t, err)
	s.run(true, "drop", "--label", "search")
	_, err = plot.Search(t.Context(), title, signals)
	succeed(t, err)
}
