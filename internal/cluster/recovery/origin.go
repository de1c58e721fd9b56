package recovery

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// Seats move, so the founders may come to hold none of the logs that count. If they are then set up afresh, they take the
// cluster for a new one. This file keeps them from founding a second catalog, and keeps the first safe if they do.

// Leave is an administrator's to found a catalog. A node's mark is not enough, since any copy of its first directory has that too.
type Leave int

// The kinds of leave, narrowest first. The zero Leave is none.
const (
	// IfAllAnswer needs the founders and Config.Outsiders to say that they know of no catalog.
	IfAllAnswer Leave = iota + 1
	// DespiteSilence does without mostSilent of them.
	DespiteSilence
)

// mostSilent is how many nodes a first start can do without. A catalog that outlives a rack has more seats than this outside it.
const mostSilent = 2

// AllowFounding gives leave, which the node passes on and keeps only in memory. It reports false if the node knows a catalog.
func (n *Node) AllowFounding(leave Leave) bool {
	if n.Roster().IsFounded() {
		return false
	}
	n.locked(func() { n.mu.leave = max(n.mu.leave, leave) })
	n.Wake()
	return true
}

// OwnLog returns the end of this node's log, which is zero if it has only a mark, and nil if it has neither.
func (n *Node) OwnLog() (*Position, error) {
	s, err := n.status()
	return s.Log, err
}

// confirmNew succeeds once there is leave to found a catalog, and the nodes that it needs have said that they know of none.
func (l *loop) confirmNew(ctx context.Context, founders answers) error {
	if l.confirmedNew {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, l.Timing().call())
	defer cancel()
	outsiders := gather(nodesOf(l.cfg.Outsiders), func(s Status) bool { return s.Roster.IsFounded() }, func(node int) (Status, error) { return l.Call(ctx, node) })
	r := l.Roster()
	if r.IsFounded() {
		return errs.Unavailable.Errorf("the cluster is not new: its catalog is on nodes %v", r.Nodes())
	}
	_, silentFounders := founders.split(r.Seats, anyStatus)
	_, silentOutsiders := outsiders.split(l.cfg.Outsiders, anyStatus)
	leave := DespiteSilence // an administrator has asked for the restore
	if !l.restoring {
		l.locked(func() { leave = l.mu.leave })
	}
	switch silent := l.restore.awaited(slices.Concat(silentFounders, silentOutsiders)); {
	case len(silent) > mostSilent || len(silent) > 0 && leave < DespiteSilence:
		return errs.Unavailable.Errorf("a new catalog is not begun while nodes %v do not answer, since they may have one: start them. "+
			"If the cluster is new, `chirpdb catalog create` does without %d nodes", silent, mostSilent)
	case leave < IfAllAnswer:
		return errs.Unavailable.Errorf("these nodes have no catalog, and begin none unasked. If the cluster has never run, use `chirpdb catalog create`. "+
			"If it has, bring back the members' disks. %s", acceptLoss)
	}
	l.confirmedNew = true
	return nil
}

// awaited returns those of some nodes that a restore, if there is one, does not give up.
func (r *Restore) awaited(nodes []int) []int {
	if r == nil {
		return nodes
	}
	return slices.DeleteFunc(slices.Clone(nodes), r.givesUp)
}

// IsFounded reports whether a roster is a catalog's, and not a guess from a node's settings.
func (r Roster) IsFounded() bool { return r.Version > 0 || r.Restored > 0 || r.Founding != 0 }

// Origin says which catalog a roster is of, if it IsFounded.
func (r Roster) Origin() trust.Origin {
	return trust.Origin{Founding: r.Founding, Restored: r.Restored}
}

// rejects reports whether another roster is of a catalog that was founded separately, and has not been restored since.
func (r Roster) rejects(o Roster) bool {
	return r.IsFounded() && o.IsFounded() && !o.Origin().Serves(trust.Origin{Founding: r.Founding, Restored: max(r.Restored, r.Founded)})
}

// Rivals reports whether two rosters are of separate foundings, and no restore has put one in the other's place.
func (r Roster) Rivals(o Roster) bool { return r.rejects(o) && o.rejects(r) }

func twoCatalogs(own, other Roster) error {
	return errs.Unavailable.Errorf("the cluster has two catalogs, this node's on nodes %v and another on nodes %v, since some nodes were set up afresh while the rest were out of reach: "+
		`see "Two catalogs" in docs/catalog.md`, own.Nodes(), other.Nodes())
}
