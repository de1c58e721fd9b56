package member

import (
	"encoding/json"
	"iter"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/errs"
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
		for _, n := range settings {
			if n.ID == len(nodes) {
				nodes = append(nodes, n)
			} else if n.State == Removed {
				nodes[n.ID].State = Removed
			}
			nodes[n.ID].Generation = max(nodes[n.ID].Generation, n.Generation)
		}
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
