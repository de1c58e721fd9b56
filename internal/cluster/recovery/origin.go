package recovery

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Seats move, so the founders may come to hold none of the logs that count. If they are then set up afresh, they take the
// cluster for a new one. This file keeps them from founding a second catalog, and keeps the first safe if they do.

// mostSilent is how many nodes a first start does without. A catalog that outlives a rack has more seats than this outside it.
const mostSilent = 2

// confirmNew succeeds once the founders and Config.Outsiders, but for mostSilent of them, have said that they know of no catalog.
func (l *loop) confirmNew(ctx context.Context, founders answers) error {
	if l.confirmedNew {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, l.cfg.Timing().call())
	defer cancel()
	outsiders := gather(nodesOf(l.cfg.Outsiders), func(s Status) bool { return s.Roster.isFounded() }, func(node int) (Status, error) { return l.Call(ctx, node) })
	r := l.Roster()
	if r.isFounded() {
		return errs.Unavailable.Errorf("the cluster is not new: its catalog is on nodes %v", r.Nodes())
	}
	_, silentFounders := founders.split(r.Seats, anyStatus)
	_, silentOutsiders := outsiders.split(l.cfg.Outsiders, anyStatus)
	if silent := l.restore.awaited(slices.Concat(silentFounders, silentOutsiders)); len(silent) > mostSilent {
		return errs.Unavailable.Errorf("a new catalog is not begun while nodes %v do not answer, since they may have one: start at least %d of them", silent, len(silent)-mostSilent)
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

// isFounded reports whether a roster is a catalog's, and not a guess from a node's settings.
func (r Roster) isFounded() bool { return r.Version > 0 || r.Restored > 0 || r.Origin != 0 }

// rejects reports whether another roster is of a catalog that was founded separately.
//
// Invariant: a node leaves the catalog that it knows only for a later restore, which an administrator has ordered.
func (r Roster) rejects(o Roster) bool {
	return r.isFounded() && o.isFounded() && r.Origin != o.Origin && o.Restored <= r.Restored
}

func twoCatalogs(own, other Roster) error {
	return errs.Unavailable.Errorf("the cluster has two catalogs, this node's on nodes %v and another on nodes %v, since some nodes were set up afresh while the rest were down: "+
		"dump any signals that you need from the newer one, stop all its nodes, delete their catalog directories, and start them again", own.Nodes(), other.Nodes())
}
