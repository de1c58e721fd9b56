package member

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// recalledPrefix and a node's number hold the restore after which the node was drained because another remembered its removal.
const recalledPrefix = "recalled/"

// Amend brings the registry in a backup up to date from node self's settings, which may
// be older or newer than it. What can only be newer is taken: nodes added or replaced since,
// and the address of self. A node that only the settings have as removed is drained, since an earlier restore may have put it back in use.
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
		for _, id := range removedSince(nodes, settings) {
			drainIfSpare(nodes, id)
		}
		if nodes[self].State == Removed {
			yield(catalog.Entry{}, errs.Invalid.Errorf("node %d had been removed when the backup was taken: restore on another node", self))
			return
		}
		nodes[self].Addrs = settings[self].Addrs
		for _, n := range nodes {
			n.MaintainedUntil, n.MaintainedBoot = time.Time{}, "" // it may have been ended since, and would hold up repairs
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

// sameNode reports whether two records with one number are of one node. A restored catalog gives the number again if no
// one has told it of the first, but never the segments.
func sameNode(a, b Node) bool {
	return slices.ContainsFunc(a.Segments, func(id int) bool { return slices.Contains(b.Segments, id) })
}

// merge returns the nodes with those that known has added or replaced since.
func merge(nodes, known []Node) []Node {
	nodes = slices.Clone(nodes)
	for _, n := range known {
		if n.ID == len(nodes) {
			nodes = append(nodes, n)
		} else if sameNode(n, at(nodes, n.ID)) && n.Generation > nodes[n.ID].Generation {
			nodes[n.ID].Generation, nodes[n.ID].Addrs = n.Generation, n.Addrs
		}
	}
	return nodes
}

// removedSince returns those of some merged nodes that only known has as removed.
func removedSince(nodes, known []Node) (ids []int) {
	for _, n := range known {
		if now := at(nodes, n.ID); n.State == Removed && now.State != Removed && sameNode(n, now) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// Recall amends a catalog that has been restored with the nodes that one more node knows of. The
// node that restored it may have had an empty disk, and a version could lie wholly on nodes that it never knew.
//
// A node that is remembered as removed may have taken rows since the restore. So it is only drained, and only once.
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
		merged := merge(nodes, known)
		for _, id := range removedSince(merged, known) {
			recalled, err := c.Get(ctx, recalledPrefix+strconv.Itoa(id))
			if err != nil {
				return err
			}
			if !bytes.Equal(recalled.Value, restored.Value) {
				ops = append(ops, catalog.Put(recalled.Key, restored.Value))
				drainIfSpare(merged, id)
			}
		}
		for id, n := range merged {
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

func drainIfSpare(nodes []Node, id int) {
	if activeBesides(nodes, id) >= api.MinNodes {
		nodes[id].State = Draining
	}
}

func activeBesides(nodes []Node, id int) (count int) {
	for _, n := range nodes {
		if n.ID != id && n.State == Active && n.stores() {
			count++
		}
	}
	return count
}
