package recovery

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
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
	outsiders := gather(nodesOf(l.cfg.Outsiders), func(s Status) bool { return s.Roster.IsFounded() }, func(node int) (Status, error) { return l.Call(ctx, node) })
	r := l.Roster()
	if r.IsFounded() {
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

// IsFounded reports whether a roster is a catalog's, and not a guess from a node's settings.
func (r Roster) IsFounded() bool { return r.Version > 0 || r.Restored > 0 || r.Founding != 0 }

// Origin says which catalog a roster is of, if it IsFounded.
func (r Roster) Origin() trust.Origin {
	return trust.Origin{Founding: r.Founding, Restored: r.Restored}
}

// rejects reports whether another roster is of a catalog that was founded separately, and has not been restored since.
func (r Roster) rejects(o Roster) bool {
	return r.IsFounded() && o.IsFounded() && !o.Origin().Serves(r.Origin())
}

func twoCatalogs(own, other Roster) error {
	return errs.Unavailable.Errorf("the cluster has two catalogs, this node's on nodes %v and another on nodes %v, since some nodes were set up afresh while the rest were out of reach: "+
		`see "Two catalogs" in docs/catalog.md`, own.Nodes(), other.Nodes())
}
