package recovery

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// A member sends nothing while it syncs, so Raft keeps no leader unless its election timeout outlasts several syncs of a majority's disks.
// A seat that finds those too slow asks, in its greetings, for a drag: a factor on that timeout, and on every wait for the catalog.
//
// Safety rests on no timeout, so the nodes need not agree on it.

// keptWrites is how many timed writes in a row must be slow, so that a burst of work does not count.
const keptWrites = 2

// drags has what each node last asked for, this one included.
type drags struct {
	mu    sync.Mutex
	asked map[int]askedDrag
}

type askedDrag struct {
	factor int
	until  time.Time
}

func (d *drags) note(node, factor int, lasts time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if delete(d.asked, node); factor > 1 {
		d.asked[node] = askedDrag{factor, monotonic.Now().Add(lasts)}
	}
}

// standing returns what a node still asks for, or 0, and the most that any does, or 1.
func (d *drags) standing(node int) (own, most int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.asked, func(_ int, a askedDrag) bool { return monotonic.Now().After(a.until) })
	for _, a := range d.asked {
		most = max(most, a.factor)
	}
	return d.asked[node].factor, max(most, 1)
}

// Drag returns the factor that slow disks put on the catalog's timeouts, which is 1 as a rule.
func (n *Node) Drag() int {
	_, most := n.drags.standing(n.cfg.Self.Node)
	return most
}

// Timing returns Config.Timing with the drag.
func (n *Node) Timing() Timing { return n.cfg.Timing() * Timing(n.Drag()) }

// TimedWrite takes in how long the member's disk has just taken to replace a small file, which is three syncs.
// Call it every few seconds while a member runs. It calls other nodes only while that disk is slow, or this node asks for a drag.
func (n *Node) TimedWrite(ctx context.Context, took time.Duration) {
	usual := n.noteWrite(took)
	if asked, _ := n.drags.standing(n.cfg.Self.Node); asked == 0 && usual <= time.Duration(n.cfg.Timing()) {
		return
	}
	r := n.guess()
	n.askForDrag(n.survey(ctx, r.Nodes()), r)
	n.survey(ctx, r.Nodes()) // tells them
}

// noteWrite returns the new Status.Write.
func (n *Node) noteWrite(took time.Duration) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.mu.writes = append(n.mu.writes[max(0, len(n.mu.writes)+1-keptWrites):], took)
	return slices.Min(n.mu.writes)
}

// askForDrag makes the election timeout outlast a write of the quickest majority. If a majority runs members, the others are of no help.
func (n *Node) askForDrag(a answers, r Roster) {
	majority, base := Majority(len(r.founders())), n.cfg.Timing()
	nodes, _ := a.split(r.All(), func(s Status) bool { return s.Votes })
	if len(nodes) < majority {
		nodes = slices.Collect(maps.Keys(a))
	}
	writes := []time.Duration{0}
	for _, node := range nodes {
		writes = append(writes, a[node].Write)
	}
	slices.Sort(writes)
	n.drags.note(n.cfg.Self.Node, 1+int(writes[min(majority, len(nodes))]/time.Duration(base)), base.memory())
}
