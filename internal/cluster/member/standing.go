package member

import "github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"

// Standing returns the nodes' records, for a commit that must not race with any change to them. With same and touch,
// it fails if one has changed since, and makes any change that is being decided meanwhile start again.
func (v *View) Standing() (nodes []Node, same catalog.Cond, touch catalog.Op) {
	s := v.state.Load()
	return s.nodes, catalog.Unchanged(nodePrefix, s.rev), catalog.PutJSON(nodeKey(v.self), s.nodes[v.self])
}
