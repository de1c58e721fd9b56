// Package member knows the cluster's nodes: which there are, which segments they
// host, which are alive, and which one leads each cluster-wide chore.
//
// A node is alive while it holds a claim in the catalog. That is the cluster's
// agreed view, and takes seconds to show a pause or a cut; whether one node can reach another
// right now is for the exchange to say.
package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

const (
	prefix     = "member/"
	nodePrefix = prefix + "node/"
	livePrefix = prefix + "live/"
	leadPrefix = prefix + "lead/"
)

func nodeKey(id int) string { return fmt.Sprintf("%s%06d", nodePrefix, id) }
func liveKey(id int) string { return fmt.Sprintf("%s%06d", livePrefix, id) }

// State is a node's standing, whether or not it is running.
type State string

// The states. Removed is final, and the numbers of a removed node are never used again.
const (
	Active   State = "active"
	Draining State = "draining" // serves what it has, and takes nothing new
	Removed  State = "removed"
)

// Addrs is where others reach a node, each as host:port.
type Addrs struct {
	Addr        string `json:"addr"`
	CatalogAddr string `json:"catalog_addr"` // in use while the node is a catalog member
	SQLAddr     string `json:"sql_addr"`
}

// Node is a node's record. Those from a View are shared: do not change them.
type Node struct {
	ID int `json:"node"`
	Addrs
	Segments []int `json:"segments"`
	State    State `json:"state"`
	// Generation is that of its oldest certificate that is still good.
	Generation int `json:"generation,omitempty"`
	// Rack names what it may fail together with. A piece's copies go to different racks.
	Rack string `json:"rack,omitempty"`
	// Failed is those of its segments whose disks cannot be used.
	Failed []int `json:"failed,omitempty"`
	// Draining is those that are being emptied on their own.
	Draining []int `json:"draining,omitempty"`
	// MaintainedUntil is when its maintenance ends, or ended.
	MaintainedUntil time.Time `json:"maintained_until,omitzero"`
	// MaintainedBoot is its process when it was last found safe to stop.
	MaintainedBoot string `json:"maintained_boot,omitempty"`
	// Relisted is set if it had been removed before a restore listed it again, and has not run since. It then has nothing that the catalog does not know of.
	Relisted bool `json:"relisted,omitempty"`
}

// Maintained reports whether the node is under maintenance.
func (n Node) Maintained(now func() time.Time) bool {
	return !n.MaintainedUntil.IsZero() && n.State != Removed && now().Before(n.MaintainedUntil)
}

// Size returns how many of the nodes have not been removed.
func Size(nodes []Node) (size int) {
	for _, n := range nodes {
		if n.State != Removed {
			size++
		}
	}
	return size
}

// Layout numbers the nodes and segments of a new cluster.
func Layout(addrs []Addrs, segmentsPerNode int) []Node {
	nodes := make([]Node, len(addrs))
	for id := range nodes {
		nodes[id] = newNode(id, addrs[id], id*segmentsPerNode, segmentsPerNode)
	}
	return nodes
}

func newNode(id int, addrs Addrs, firstSegment, segments int) Node {
	n := Node{ID: id, Addrs: addrs, State: Active}
	for i := range segments {
		n.Segments = append(n.Segments, firstSegment+i)
	}
	return n
}

// Seed registers a new cluster's nodes. It does nothing if any node is registered.
func Seed(ctx context.Context, c *catalog.Catalog, nodes []Node) error {
	if first, err := c.Get(ctx, nodeKey(0)); err != nil || first.Rev != 0 {
		return err
	}
	ops := catalog.BornMigrated()
	for _, n := range nodes {
		ops = append(ops, catalog.PutJSON(nodeKey(n.ID), n))
	}
	if _, err := c.Commit(ctx, []catalog.Cond{catalog.Empty(nodePrefix)}, ops...); !errors.Is(err, errs.Conflict) {
		return err
	}
	return nil
}

// Add registers a further node, with the next numbers.
func (v *View) Add(ctx context.Context, addrs Addrs, segments int) (Node, error) {
	id, err := v.Count(ctx)
	if err != nil {
		return Node{}, err
	}
	return v.AddAs(ctx, id, addrs, segments)
}

// AddAs is Add for a caller who has already given the node its number.
func (v *View) AddAs(ctx context.Context, id int, addrs Addrs, segments int) (Node, error) {
	if segments < 1 {
		return Node{}, errs.Invalid.Errorf("a node needs at least one segment")
	}
	least, err := v.leastSegment(ctx)
	if err != nil {
		return Node{}, err
	}
	return v.edit(ctx, func(nodes []Node) (Node, error) {
		if id != len(nodes) {
			return Node{}, errs.Conflict.Errorf("another node %d has been added meanwhile: run the command again", id)
		}
		return newNode(id, addrs, max(least, nextSegment(nodes)), segments), nil
	})
}

// leastSegment returns the lowest number for a new segment. After a restore with loss that is the seconds from 2026 to the
// restore, since a node that has yet to return may have been given any of the next few.
func (v *View) leastSegment(ctx context.Context) (int, error) {
	restored, err := v.catalog.Get(ctx, catalog.RestoredKey)
	since := time.UnixMicro(catalog.LastRestore(restored)).Sub(time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC))
	return max(0, int(since.Seconds())), err
}

func nextSegment(nodes []Node) (next int) {
	for _, n := range nodes {
		next = max(next, slices.Max(n.Segments)+1)
	}
	return next
}

// Grow sees to it that this node has the segments that are on its disks, which a restored
// catalog may not know, and spare more besides. It returns them all. It is safe to repeat.
func (v *View) Grow(ctx context.Context, held []int, spare int) ([]int, error) {
	if own := v.Node(v.self).Segments; spare == 0 && slices.Equal(own, held) {
		return own, nil
	}
	least, err := v.leastSegment(ctx)
	if err != nil {
		return nil, err
	}
	n, err := v.edit(ctx, func(nodes []Node) (Node, error) {
		for _, other := range nodes {
			if i := slices.IndexFunc(held, func(s int) bool { return slices.Contains(other.Segments, s) }); i >= 0 && other.ID != v.self {
				return Node{}, errs.Conflict.Errorf("node %d has a directory of segment %d, which belongs to node %d: move it off this node's disks, and out of disks.json", v.self, held[i], other.ID)
			}
		}
		n := &nodes[v.self]
		n.Segments = slices.Compact(slices.Sorted(slices.Values(slices.Concat(n.Segments, held))))
		for len(n.Segments) < len(held)+spare {
			n.Segments = append(n.Segments, max(least, nextSegment(nodes)))
		}
		return *n, nil
	})
	return n.Segments, err
}

// Drain asks that a node's rows and duties move to the others.
func (v *View) Drain(ctx context.Context, id int) error { return v.setState(ctx, id, Draining) }

// StillDraining returns an error if the catalog says that a node's drain has been called off.
func (v *View) StillDraining(ctx context.Context, id int) error {
	nodes, _, err := readNodes(ctx, v.catalog)
	if err == nil && at(nodes, id).State == Active {
		return errPutBack(id)
	}
	return err
}

func errPutBack(id int) error {
	return errs.Invalid.Errorf("node %d has been put back in use, and so was not removed", id)
}

// Activate calls off a drain.
func (v *View) Activate(ctx context.Context, id int) error { return v.setState(ctx, id, Active) }

// DrainSegment starts emptying one of a node's segments, or calls that off.
func (v *View) DrainSegment(ctx context.Context, id, segment int, drain bool) error {
	_, err := v.edit(ctx, func(nodes []Node) (Node, error) {
		n, err := present(nodes, id)
		if err != nil {
			return n, err
		}
		if !slices.Contains(n.Segments, segment) {
			return n, errs.NotFound.Errorf("node %d has no segment %d: its segments are %v", id, segment, n.Segments)
		}
		if n.Draining = slices.DeleteFunc(n.Draining, func(s int) bool { return s == segment }); !drain {
			return n, nil
		}
		if n.Draining = append(n.Draining, segment); !n.stores() && activeBesides(nodes, id) < api.MinNodes {
			return n, errs.Invalid.Errorf("without segment %d, fewer than %d nodes would store rows, so a lost one could not be rebuilt: add a node first", segment, api.MinNodes)
		}
		return n, nil
	})
	return err
}

func (n Node) stores() bool { return len(n.Draining) == 0 || len(n.Draining) < len(n.Segments) }

// Remove retires a draining node for good. The caller sees to it that no row is only there.
func (v *View) Remove(ctx context.Context, id int) error { return v.setState(ctx, id, Removed) }

func (v *View) setState(ctx context.Context, id int, state State) error {
	_, err := v.edit(ctx, func(nodes []Node) (Node, error) {
		if id >= 0 && id < len(nodes) && nodes[id].State == state {
			return nodes[id], nil
		}
		n, err := present(nodes, id)
		if err != nil {
			return n, err
		}
		if state != Active && activeBesides(nodes, id) < api.MinNodes {
			return n, errs.Invalid.Errorf("without node %d there would be fewer than %d nodes, which the catalog needs to outlive any one: add a node first", id, api.MinNodes)
		}
		if state == Removed && n.State == Active { // as when a new machine has taken its place since the caller looked
			return n, errPutBack(id)
		}
		n.State = state
		return n, nil
	})
	return err
}

// Maintain sets when a node's maintenance ends, to the time that check gives if it passes the registry. No record changes between
// the check and the commit, so of two who ask at once, one checks with the other's node marked.
func (v *View) Maintain(ctx context.Context, id int, check func([]Node) (until time.Time, _ error)) error {
	_, err := v.edit(ctx, func(nodes []Node) (Node, error) {
		n, err := present(nodes, id)
		if err != nil {
			return n, err
		}
		if n.MaintainedUntil, err = check(nodes); n.MaintainedUntil.IsZero() {
			n.MaintainedBoot = ""
		} else if v.Live(id) {
			n.MaintainedBoot = v.Boot(id)
		}
		return n, err
	})
	return err
}

// Replace hands the numbers of a node that is down to a new machine.
func (v *View) Replace(ctx context.Context, id int, addrs Addrs, generation int) (Node, error) {
	return v.edit(ctx, func(nodes []Node) (Node, error) {
		live, err := v.catalog.Get(ctx, liveKey(id)) // the view may not show a node that has just started
		if err != nil {
			return Node{}, err
		}
		n, err := present(nodes, id)
		if err == nil && live.Rev != 0 && !superseded(bootOf(live), n) {
			err = errs.Conflict.Errorf("node %d is running: stop it before replacing it, or drain it", id)
		}
		if err == nil && generation < n.Generation {
			err = errs.Conflict.Errorf("node %d has been replaced since this cluster directory was written: use the newest copy", id)
		}
		n.Addrs, n.State, n.Draining, n.Generation, n.MaintainedUntil = addrs, Active, nil, generation, time.Time{}
		return n, err
	})
}

func present(nodes []Node, id int) (Node, error) {
	if id < 0 || id >= len(nodes) {
		return Node{}, errs.NotFound.Errorf("there is no node %d: the nodes are numbered 0 to %d", id, len(nodes)-1)
	}
	if nodes[id].State == Removed {
		return Node{}, errs.Conflict.Errorf("node %d has been removed from the cluster: add it as a new node", id)
	}
	return nodes[id], nil
}

func readNodes(ctx context.Context, c *catalog.Catalog) ([]Node, int64, error) {
	entries, rev, err := c.List(ctx, nodePrefix, catalog.ListOptions{})
	nodes := make([]Node, len(entries))
	for i, e := range entries {
		err = errors.Join(err, e.Decode(&nodes[i]))
	}
	return nodes, rev, err
}

// Count asks the catalog how many nodes there have been, which the view may not yet show.
func (v *View) Count(ctx context.Context) (int, error) {
	nodes, _, err := readNodes(ctx, v.catalog)
	return len(nodes), err
}

// edit writes the record that change derives from the whole registry, and waits until the view shows it.
func (v *View) edit(ctx context.Context, change func([]Node) (Node, error)) (Node, error) {
	for {
		nodes, rev, err := readNodes(ctx, v.catalog)
		if err != nil {
			return Node{}, err
		}
		was := slices.Clone(nodes)
		n, err := change(nodes)
		if err != nil {
			return Node{}, err
		}
		// Two may share one already: a restore brings back a removed node, whose machine may have been added again.
		// One may then be replaced there if the other is down and on its way out.
		moved, replaced := n.Addr != at(was, n.ID).Addr, n.Generation != at(was, n.ID).Generation
		for _, other := range nodes {
			inUse := other.State == Active || v.Live(other.ID)
			if (moved || replaced && inUse) && other.ID != n.ID && other.State != Removed && other.Addr == n.Addr {
				var remedy string
				if !moved && !v.Live(other.ID) {
					remedy = fmt.Sprintf(": if it had been removed and a restore listed it again, first run `chirpdb cluster drain %d`", other.ID)
				}
				return Node{}, errs.Exists.Errorf("node %d already has the address %s%s", other.ID, n.Addr, remedy)
			}
		}
		ops := []catalog.Op{catalog.PutJSON(nodeKey(n.ID), n)}
		if action, detail := describeChange(was, n); action != "" {
			ops = append(ops, event.Of(ctx, action, event.Node, n.ID, detail))
		}
		rev, err = v.catalog.Commit(ctx, []catalog.Cond{catalog.Unchanged(nodePrefix, rev)}, ops...)
		if err == nil {
			return n, v.reach(ctx, rev)
		}
		if !errors.Is(err, errs.Conflict) {
			return Node{}, err
		}
	}
}

// describeChange words the event of a node's new record, or returns "" if nothing has changed.
func describeChange(before []Node, n Node) (action, detail string) {
	switch was := at(before, n.ID); {
	case n.ID >= len(before):
		return "add", n.Addr
	case n.Generation != was.Generation || n.Addrs != was.Addrs:
		return "replace", n.Addr
	case n.State != was.State:
		return map[State]string{Active: "cancel drain", Draining: "drain", Removed: "remove"}[n.State], ""
	case len(n.Segments) != len(was.Segments):
		return "add disk", fmt.Sprint("segments ", n.Segments)
	case n.MaintainedUntil.Equal(was.MaintainedUntil):
		return "", ""
	case n.MaintainedUntil.IsZero():
		return "cancel maintenance", ""
	}
	return "maintain", "until " + n.MaintainedUntil.UTC().Format(time.RFC3339)
}

// SetFailed records whether the disk of one of this node's segments is unusable.
func (v *View) SetFailed(ctx context.Context, segment int, failed bool) error {
	return v.updateSelf(ctx, func(n *Node) {
		n.Failed = slices.DeleteFunc(n.Failed, func(s int) bool { return s == segment })
		if failed {
			n.Failed = append(n.Failed, segment)
		}
	})
}

// SetRack records this node's rack.
func (v *View) SetRack(ctx context.Context, rack string) error {
	return v.updateSelf(ctx, func(n *Node) { n.Rack = rack })
}

// updateSelf changes this node's record, and returns once the view shows it.
func (v *View) updateSelf(ctx context.Context, change func(*Node)) error {
	err := catalog.Update(ctx, v.catalog, nodeKey(v.self), func(n *Node, _ bool) error {
		change(n)
		return nil
	})
	if err != nil {
		return err
	}
	written, err := v.catalog.Get(ctx, nodeKey(v.self))
	if err != nil {
		return err
	}
	return v.reach(ctx, written.Rev)
}
