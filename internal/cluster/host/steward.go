package host

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

const (
	// lostAfter is how long a seat's node may be down before another takes its place. It outlasts a reboot.
	lostAfter     = 10 * time.Minute
	stewardTick   = time.Second
	callBackAfter = 20 * time.Second
)

// steward runs on one node at a time. It moves seats off nodes that are leaving or
// lost, and adds seats as the cluster grows.
func (h *Host) steward(ctx context.Context, fence catalog.Cond) {
	view := h.view.Load()
	h.tasks.Go(func() { h.callBack(ctx, view) })
	for joining := map[int]time.Time{}; ctx.Err() == nil; {
		busy, err := h.tend(ctx, view, fence, joining)
		if err != nil && ctx.Err() == nil {
			slog.Warn("tending the catalog's roster", "error", err)
		}
		if busy && err == nil {
			sleep.For(ctx, retryAfter)
		} else {
			sleep.For(ctx, stewardTick)
		}
	}
}

// callBack gives the roster to nodes that are down, in case they only cannot find the catalog.
func (h *Host) callBack(ctx context.Context, view *member.View) {
	for {
		// The nodes of a large cluster take a while to join, and calling each would be most of this node's work.
		grace := time.Duration(catalog.Slack(len(view.Nodes()))-1) * callBackAfter
		var absent []int
		for _, n := range view.Nodes() {
			if n.State != member.Removed && !view.Live(n.ID) && time.Since(view.DownSince(n.ID)) >= grace {
				absent = append(absent, n.ID)
			}
		}
		h.greetAll(ctx, absent)
		if !sleep.For(ctx, stewardTick) {
			return
		}
	}
}

// tend makes at most one change, and reports whether more may follow at once.
// It keeps in joining when each member that has no vote was first seen without one.
func (h *Host) tend(ctx context.Context, view *member.View, fence catalog.Cond, joining map[int]time.Time) (busy bool, err error) {
	// Read in this order, a replica that the roster lacks cannot be one that has just been invited.
	replicas, err := h.catalog.Replicas(ctx)
	if err != nil {
		return false, err
	}
	record, err := h.fetchRoster(ctx)
	if err != nil {
		return false, err
	}
	r := h.Roster()
	next, changed := r, record.Rev == 0 || r.lacks(view.Nodes())
	next.Withdrawn = r.Withdrawn.With(withdrawn(view.Nodes()))
	if id, ok := r.ousted(view, replicas); ok {
		return true, h.catalog.RemoveReplica(ctx, id)
	}
	if !changed {
		for _, old := range replicas {
			if !r.memberAt(old.Addr) {
				return true, h.catalog.RemoveReplica(ctx, old.ID)
			}
		}
		var nodes []standing
		for _, n := range view.Nodes() {
			s := standing{Node: n, live: view.Live(n.ID)}
			s.votes = Seat{Addrs: n.Addrs}.VotesAmong(replicas)
			if s.votes || !r.memberAt(n.CatalogAddr) {
				delete(joining, n.ID)
			} else if joining[n.ID].IsZero() {
				joining[n.ID] = time.Now()
			}
			// A node can be up and its member never get going, as with a full disk.
			s.lost = overdue(view.DownSince(n.ID)) || overdue(joining[n.ID])
			busy = busy || s.live && !s.lost && !joining[n.ID].IsZero()
			nodes = append(nodes, s)
		}
		if slices.ContainsFunc(r.Seats, func(s Seat) bool { return s.Node >= len(nodes) }) {
			return true, nil // this node's view is behind the roster
		}
		if next.Seats = step(r.Seats, nodes); slices.Equal(next.Seats, r.Seats) {
			return busy, nil
		}
	}
	next.Version++
	// Seats change one at a time, and the old and the new witnesses each catch up.
	if err := h.catchUp(ctx); err != nil {
		return false, err
	}
	if _, err := h.catalog.Commit(ctx, []catalog.Cond{fence, record.Same()}, catalog.PutJSON(rosterKey, next)); err != nil {
		return false, err
	}
	h.adopt(next)
	slog.Info("the catalog has a new roster", "members", next.members(), "witnesses", next.Nodes())
	return true, h.catchUp(ctx)
}

// catchUp tells the witnesses on this node's roster of every commit. A member's roster may be older.
func (h *Host) catchUp(ctx context.Context) error {
	mark, err := h.catalog.Mark(ctx)
	if err != nil {
		return err
	}
	return h.witness(ctx, mark)
}

func overdue(since time.Time) bool { return !since.IsZero() && time.Since(since) > lostAfter }
