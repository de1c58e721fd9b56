package bench

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// The layouts of a signal. All but Even have their first copies on a few nodes.
const (
	Even      = "even"
	Paired    = api.Paired    // one segment of each node, with one mirror
	Scattered = api.Scattered // the same, with mirrors all over the cluster
	// Hashed is Scattered in unequal shares, as when few keys are hashed: three nodes give three segments, two and one.
	Hashed = "hashed"
)

// Layouts lists them.
var Layouts = []string{Even, Hashed, Paired, Scattered}

// Distribution returns a layout on n of a cluster's nodes. Those are evenly spaced, so that paired mirrors fall on n others.
func Distribution(layout string, nodes []client.Node, n int) (d client.Distribution, err error) {
	if layout == Even {
		return d, nil
	}
	if n > len(nodes) {
		return d, errs.Invalid.Errorf("a signal cannot be packed on %d of %d nodes", n, len(nodes))
	}
	if layout == Paired {
		d.Mirrors = api.Paired
	}
	for i := range n {
		segments, count := nodes[i*len(nodes)/n].Segments, 1
		if layout == Hashed {
			count = min(n-i, len(segments))
		}
		d.OnSegments = append(d.OnSegments, segments[:count]...)
	}
	return d, nil
}

// distribution returns where a recording goes among a cluster's nodes.
func (r *Recording) distribution(nodes []client.Node) (client.Distribution, error) {
	if r.Holders == nil {
		return Distribution(r.Layout, nodes, packedOn)
	}
	var holders []client.Node
	for _, node := range r.Holders {
		holders = append(holders, nodes[node])
	}
	return Distribution(r.Layout, holders, len(holders))
}

// LayOut is Distribution on a running cluster.
func LayOut(ctx context.Context, c *client.Client, layout string, n int) (client.Distribution, error) {
	nodes, err := c.Nodes(ctx)
	if err != nil {
		return client.Distribution{}, err
	}
	return Distribution(layout, nodes, n)
}
