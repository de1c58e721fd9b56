package config

import (
	"reflect"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// Adopt takes the catalog's word on who the nodes are, since this directory may be an old copy, and
// reports whether that changed anything. A restored catalog may itself be old, so what can only
// be newer is kept: further nodes and replacements. A removal is not, since a restore can put a node back in use.
func (c *Cluster) Adopt(catalog []api.Node) (changed bool) {
	before := slices.Clone(c.Nodes)
	for id, theirs := range catalog {
		if id == len(c.Nodes) {
			c.Nodes = append(c.Nodes, Node{ID: id})
		}
		n := &c.Nodes[id]
		n.Removed, n.GivenUp = theirs.State == "removed", false
		if theirs.Generation >= n.Generation {
			n.Address, n.Segments, n.Generation = Address(theirs.Address), theirs.Segments, theirs.Generation
		}
	}
	return !reflect.DeepEqual(before, c.Nodes)
}
