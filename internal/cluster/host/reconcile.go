package host

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

const (
	// lostAfter is how long a seat's node may be down before another takes its place. It outlasts a reboot.
	lostAfter       = 10 * time.Minute
	reconcileTick   = time.Second
	callBackPerNode = 60 * time.Millisecond
)

// reconcileMembers runs on one node at a time. It moves seats off nodes that are leaving or
// lost, and adds seats as the cluster grows.
func (h *Host) reconcileMembers(ctx context.Context, fence catalog.Cond) {
	view := h.view.Load()
	h.tasks.Go(func() { h.callBack(ctx, view) })
	for joining := map[int]probation{}; ctx.Err() == nil; {
		busy, err := h.tend(ctx, view, fence, joining)
		if err != nil && ctx.Err() == nil {
			slog.Warn("tending the catalog's roster", "error", err)
		}
		if busy && err == nil {
			sleep.For(ctx, retryAfter)
		} else {
			sleep.For(ctx, reconcileTick)
		}
	}
}

// callBack gives the roster to nodes that are down, in case they only cannot find the catalog.
func (h *Host) callBack(ctx context.Context, view *member.View) {
	for {
		// The nodes of a large cluster take a while to join, and calling each would be most of this node's work.
		grace := time.Duration(len(view.Nodes())) * callBackPerNode
		var absent []int
		for _, n := range view.Nodes() {
			if n.State != member.Removed && !view.Live(n.ID) && time.Since(view.DownSince(n.ID)) >= grace {
				absent = append(absent, n.ID)
			}
		}
		h.greetAll(ctx, absent)
		if !sleep.For(ctx, reconcileTick) {
			return
		}
	}
}

// tend makes at most one change, and reports whether more may follow at once.
// It keeps joining up to date.
func (h *Host) tend(ctx context.Context, view *member.View, fence catalog.Cond, joining map[int]probation) (busy bool, err error) {
	// The membership is read between two readings of the roster, and so belongs with it.
	record, err := h.catalog.Get(ctx, catalog.RosterKey)
	if err != nil {
		return false, err
	}
	raft := h.Raft()
	c, err := raft.Cluster(ctx)
	if err != nil {
		return false, err
	}
	if again, err := h.catalog.Get(ctx, catalog.RosterKey); err != nil || again.Rev != record.Rev {
		return true, err
	}
	r, err := h.adoptRecord(record)
	if err != nil {
		return false, err
	}
	records, sameRecords, touchRecords := view.Standing()
	nodes := h.standings(records, r, h.Voters(ctx, c), joining)
	if slices.Max(r.Nodes()) >= len(nodes) {
		return true, nil // this node's view is behind the roster
	}
	if old, ok := ousted(r, view, c); ok && old.Learner {
		return true, raft.Remove(ctx, old.ID)
	} else if ok {
		return true, raft.Move(ctx, recovery.Replica{ID: old.ID})
	}
	done, err := recovery.Advance(ctx, raft, r, c)
	if err != nil {
		return false, err
	}

	next, conds, ops := r, []catalog.Cond{fence, record.Same()}, []catalog.Op(nil)
	next.Format, next.Withdrawn = recovery.Format, r.Withdrawn.With(withdrawn(view.Nodes()))
	next.Seats, next.Next = readdress(r.Seats, nodes), readdress(r.Next, nodes)
	switch {
	case done:
		next.Seats, next.Next = next.Next, nil
	case r.Version == 0 || !slices.Equal(next.All(), r.All()) || next.Format != r.Format || lacks(r, view.Nodes()):
	case r.Next == nil:
		if next.Next = reseat(r, nodes); next.Next == nil {
			return false, nil
		}
		// Or a node could be called safe to stop by the old seats, while the new ones count on it.
		conds, ops = append(conds, sameRecords), append(ops, touchRecords)
	case len(r.Next) > len(r.Seats) && !nodes[r.Next[len(r.Seats)].Node].stays():
		next.Seats, next.Next = next.Next, next.Seats // the newcomer leaves again
	default:
		return len(r.Next) < len(r.Seats) || nodes[r.Next[len(r.Seats)].Node].live, nil
	}
	next.Version++
	if _, err := h.catalog.Commit(ctx, conds, append(ops, catalog.PutJSON(catalog.RosterKey, next.Record()))...); errors.Is(err, errs.Conflict) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	h.node.Adopt(next)
	slog.Info("the catalog has a new roster", "nodes", next.Nodes(), "changing", next.Next != nil)
	return true, nil
}

func (h *Host) standings(records []member.Node, r recovery.Roster, voters []int, joining map[int]probation) (nodes []standing) {
	view := h.view.Load()
	for _, n := range records {
		s := standing{Node: n, live: view.Live(n.ID), maintained: n.Maintained(*h.now.Load()), joining: r.Holds(n.ID) && !slices.Contains(voters, n.ID)}
		joining[n.ID] = joining[n.ID].after(s, r.Holds(n.ID), monotonic.Now())
		down := view.DownSince(n.ID)
		s.lost = !down.IsZero() && time.Since(down) > lostAfter || joining[n.ID].failed()
		nodes = append(nodes, s)
	}
	return nodes
}

// awaitSpread keeps a new cluster's node from serving while the seats are still the founders', since one rack may have most of those.
// It gives the other nodes a little while to join and name their racks, and the seats longer to move.
func (h *Host) awaitSpread(ctx context.Context, view *member.View) {
	for began := monotonic.Now(); time.Since(began) < 10*h.node.Timing().Rejoin(); {
		r := h.Roster()
		nodes := h.standings(view.Nodes(), r, r.Nodes(), map[int]probation{})
		allKnown := time.Since(began) > h.node.Timing().Rejoin() || !slices.ContainsFunc(nodes, func(n standing) bool { return !n.live })
		chosen := chooseSeats(candidates(r, nodes))
		spread := len(chosen) == len(r.Seats) && !slices.ContainsFunc(chosen, func(n member.Node) bool { return !r.Holds(n.ID) })
		if allKnown && r.Next == nil && spread || !sleep.For(ctx, retryAfter) {
			return
		}
	}
}
