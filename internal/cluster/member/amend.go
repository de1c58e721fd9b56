package member

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// Amend brings the registry in a backup up to date from node self's settings, which may
// be older or newer than it. What can only be newer is taken: nodes added, replaced or removed since,
// and the address of self.
func Amend(backup iter.Seq2[catalog.Entry, error], settings []Node, self int) iter.Seq2[catalog.Entry, error] {
	return func(yield func(catalog.Entry, error) bool) {
		var nodes []Node
		for e, err := range backup {
			if err == nil && strings.HasPrefix(e.Key, nodePrefix) {
				nodes = append(nodes, Node{})
				if err = json.Unmarshal(e.Value, &nodes[len(nodes)-1]); err == nil {
					continue
				}
			}
			if !yield(e, err) || err != nil {
				return
			}
		}
		nodes = merge(nodes, settings)
		if nodes[self].State == Removed {
			yield(catalog.Entry{}, errs.Invalid.Errorf("node %d had been removed when the backup was taken: restore on another node", self))
			return
		}
		nodes[self].Addrs = settings[self].Addrs
		for _, n := range nodes {
			value, err := json.Marshal(n)
			if !yield(catalog.Entry{Key: nodeKey(n.ID), Value: value}, err) {
				return
			}
		}
	}
}

// NodeIn returns the node whose record an entry is, if it is one.
func NodeIn(e catalog.Entry) (n Node, ok bool) {
	ok = strings.HasPrefix(e.Key, nodePrefix) && json.Unmarshal(e.Value, &n) == nil
	return n, ok
}

// merge returns the nodes with whatever in known can only be newer.
func merge(nodes, known []Node) []Node {
	nodes = slices.Clone(nodes)
	for _, n := range known {
		if n.ID == len(nodes) {
			nodes = append(nodes, n)
		} else if n.State == Removed {
			nodes[n.ID].State = Removed
		}
		if n.Generation > nodes[n.ID].Generation {
			nodes[n.ID].Generation, nodes[n.ID].Addrs = n.Generation, n.Addrs
		}
	}
	return nodes
}

// Recall amends a catalog that has just been restored with the nodes that one more node knows of. The
// node that restored it may have had an empty disk, and a version could lie wholly on nodes that it never knew.
func Recall(ctx context.Context, c *catalog.Catalog, known []Node) error {
	for {
		restored, err := c.Get(ctx, catalog.RestoredKey)
		if err != nil || restored.Rev == 0 {
			return err
		}
		nodes, rev, err := readNodes(ctx, c)
		if err != nil {
			return err
		}
		var ops []catalog.Op
		for id, n := range merge(nodes, known) {
			if id >= len(nodes) || n.State != nodes[id].State || n.Generation != nodes[id].Generation {
				ops = append(ops, catalog.PutJSON(nodeKey(id), n))
			}
		}
		if len(ops) == 0 {
			return nil
		}
		if _, err = c.Commit(ctx, []catalog.Cond{restored.Same(), catalog.Unchanged(nodePrefix, rev)}, ops...); !errors.Is(err, errs.Conflict) {
			return err
		}
	}
}
