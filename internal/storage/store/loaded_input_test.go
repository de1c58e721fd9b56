package store

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestAnOldResultKnowsItsInputThroughALoad(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2).withProjects()
	c.ingestTo("ingested", "")
	c.derive("result", "ingested")
	load := func(name string, version int64, cluster string) {
		head, pieces := c.dumpHere("ingested")
		head.Cluster, head.Signal.Name, head.Signal.Version = cluster, name, version
		c.loadWith(ann, api.LoadOptions{}, head, pieces)
	}
	load("same", 1, "north")
	load("amended", 2, "north")
	load("namesake", 1, "south")
	check := func(input, band string) error {
		head, pieces := c.dumpHere("result")
		head.Cluster, head.Signal.Made = "north", &api.Provenance{Release: "0.3.0", Input: signal.Ref{Name: input, Version: 1}}
		head.Signal.Name, head.Signal.Made.Request.Band = "loaded", band
		c.loadWith(ann, api.LoadOptions{}, head, pieces)
		v, err := c.stores[0].Resolve(c.ctx, "loaded")
		c.must(err)
		c.must(second(c.stores[0].Purge(c.ctx, ann, "loaded", 0)))
		return c.stores[0].CheckInputsLoaded(c.ctx, &v.Record)
	}
	c.must(check("same", "1400:1404"))
	for _, input := range []string{"amended", "namesake", "ingested"} {
		c.refused(errs.Conflict, check(input, "1400:1404"))
		c.must(check(input, ""))
	}
}

func TestAnOldResultKnowsItsInputThroughAThirdCluster(t *testing.T) {
	t.Parallel()
	between, c := newCluster(t, 2).withProjects(), newCluster(t, 2).withProjects()
	between.ingestTo("samples", "")
	between.derive("made", "samples")
	for from, name := range map[string]string{"samples": "raw", "made": "result"} {
		head, pieces := between.dumpHere(from)
		if head.Cluster, head.Signal.Name, head.Signal.Version = "north", name, 2; name == "result" {
			head.Signal.Made = &api.Provenance{Release: "0.4.0.dev0", Input: signal.Ref{Name: "raw", Version: 1}}
			head.Signal.Made.Request.Band = "1400:1404"
		}
		between.loadWith(ann, api.LoadOptions{}, head, pieces)
		head, pieces = between.dumpHere(name)
		head.Cluster = "between"
		c.loadWith(ann, api.LoadOptions{}, head, pieces)
	}
	v, err := c.stores[0].Resolve(c.ctx, "result")
	c.must(err)
	knownbug.Expect(t, "An old result can still be remade from an older amendment of its input", errIf(c.stores[0].CheckInputsLoaded(c.ctx, &v.Record) == nil))
}
