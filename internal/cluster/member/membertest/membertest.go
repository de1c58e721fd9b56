// Package membertest gives tests a catalog and the views of several in-process nodes.
package membertest

import (
	"context"
	"fmt"
	"testing"

	"google.golang.org/grpc"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// Cluster holds each node's own client and view. Its calls return once every running node's view agrees.
type Cluster struct {
	Catalogs []*catalog.Catalog
	Views    []*member.View

	t      testing.TB
	server catalog.Member
	stops  []func() // nil for a stopped node
}

// New registers and starts some nodes, with made-up addresses. The options are for the catalog's server.
func New(t testing.TB, nodes, segmentsPerNode int, options ...grpc.ServerOption) *Cluster {
	t.Helper()
	c := &Cluster{
		Catalogs: make([]*catalog.Catalog, nodes), Views: make([]*member.View, nodes),
		t: t, server: catalogtest.StartPatient(t, options...), stops: make([]func(), nodes),
	}
	addrs := make([]member.Addrs, nodes)
	for id := range addrs {
		addrs[id].Addr = fmt.Sprintf("node%d.invalid:1", id)
	}
	if err := member.Seed(t.Context(), catalogtest.Client(t, 0, c.server), member.Layout(addrs, segmentsPerNode)); err != nil {
		t.Fatal(err)
	}
	for id := range nodes {
		c.Start(id)
	}
	return c
}

// Start starts a stopped node, or the one just added, with a new client and a new view.
func (c *Cluster) Start(id int) {
	c.t.Helper()
	if id == len(c.Views) {
		c.Catalogs, c.Views, c.stops = append(c.Catalogs, nil), append(c.Views, nil), append(c.stops, nil)
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	client := catalogtest.Client(c.t, id, c.server)
	c.stops[id] = func() {
		cancel()
		client.Close()
	}
	view, err := member.Join(ctx, client, id, trust.Forever) // which no replacement supersedes
	if err != nil {
		c.t.Fatal(err)
	}
	c.Catalogs[id], c.Views[id] = client, view
	c.settle(id, view.Boot(id))
}

// NewClient returns a client of the catalog that works whichever nodes are stopped.
func (c *Cluster) NewClient() *catalog.Catalog { return catalogtest.Client(c.t, 0, c.server) }

// Stop ends a node's session, so that it is down and its pins and claims are gone.
func (c *Cluster) Stop(id int) {
	c.stops[id]()
	c.stops[id] = nil
	c.settle(id, "")
}

func (c *Cluster) settle(id int, boot string) {
	for other, view := range c.Views {
		if c.stops[other] == nil {
			continue
		}
		for changed := view.Changed(); view.Boot(id) != boot; changed = view.Changed() {
			<-changed
		}
	}
}
