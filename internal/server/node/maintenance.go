package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/storage/safety"
)

// catchUpLimit is how long a request for maintenance waits for nodes that have just started.
const catchUpLimit = time.Minute

func (s *services) serveMaintain(c *call, id int) error {
	var m api.Maintenance
	if err := c.decode(&m); err != nil {
		return err
	}
	return s.Maintain(c.ctx, id, m)
}

// Maintain puts a node under maintenance, if it is safe to stop.
func (s *services) Maintain(ctx context.Context, id int, m api.Maintenance) error {
	if m.Seconds < 0 || m.Seconds > api.LongestMaintenance.Seconds() {
		return errs.Invalid.Errorf("maintenance lasts for up to 7 days: to do without a node for longer, drain it")
	}
	length := api.DefaultMaintenance
	if m.Seconds > 0 {
		length = time.Duration(m.Seconds * float64(time.Second))
	}
	ctx, err := s.turnAt(ctx, id)
	if err != nil {
		return err
	}
	for began := monotonic.Now(); ; {
		missed := s.missed()
		err := s.store.BeginMaintenance(ctx, id, s.clock.Now().Add(length), func(others []int) error { return s.catalogCanSpare(ctx, id, others) })
		if err == nil {
			slog.Info("a node is under maintenance", "maintained", id, "seconds", length.Seconds())
		}
		passing := errors.Is(err, safety.ErrCatchingUp) || errors.Is(err, errs.Conflict) && s.anyAnswers(ctx, append(missed, s.missed()...))
		if !passing || time.Since(began) > catchUpLimit || !sleep.For(ctx, time.Second/4) {
			return err
		}
	}
}

// missed lists the nodes that this one takes to be down, and that are not meant to be.
func (s *services) missed() (nodes []int) {
	files := s.store.Files
	roster := files.Roster()
	for _, n := range s.members.Nodes() {
		if n.State != member.Removed && !n.Maintained(s.clock.Now) && !files.Reachable(roster, n.ID) {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

// anyAnswers reports whether any of some nodes is running. One that is back answers before its claim
// is renewed, and up to five ticks before this node stops suspecting it.
func (s *services) anyAnswers(ctx context.Context, nodes []int) bool {
	var answered atomic.Bool
	var asking sync.WaitGroup
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		asking.Go(func() {
			if s.peers.Call(ctx, node, config.StatusPath, struct{}{}, nil) == nil {
				answered.Store(true)
			}
		})
	}
	asking.Wait()
	return answered.Load()
}

// EndMaintenance ends a node's, if it has any.
func (s *services) EndMaintenance(ctx context.Context, id int) error {
	ctx, err := s.turnAt(ctx, id)
	if err != nil {
		return err
	}
	return s.store.EndMaintenance(ctx, id)
}

// catalogCanSpare returns nil if the catalog would keep its majority without a node, and the others that are under maintenance.
func (s *services) catalogCanSpare(ctx context.Context, id int, maintained []int) error {
	raft, err := s.host.Raft().Cluster(ctx)
	if err != nil {
		return err
	}
	roster, err := s.host.Raft().Roster(ctx)
	if err != nil {
		return err
	}
	files := s.store.Files
	for _, seats := range [][]recovery.Seat{roster.Seats, roster.Next} {
		var away, joining []int
		for _, seat := range seats {
			switch {
			case seat.Node == id:
			case slices.Contains(maintained, seat.Node) || !files.Reachable(files.Roster(), seat.Node):
				away = append(away, seat.Node)
			case !raft.Votes(seat.Node) || !s.isSettled(ctx, seat.Node, id):
				joining = append(joining, seat.Node)
			}
		}
		spare := len(seats) - recovery.Majority(len(seats)) - len(away)
		switch {
		case !slices.ContainsFunc(seats, func(seat recovery.Seat) bool { return seat.Node == id }):
		case spare < 1:
			return errs.Conflict.Errorf("node %d is not safe to stop: the catalog would lose its majority, as nodes %v are down or under maintenance. %s", id, away, safety.BringThemBack)
		case spare-len(joining) < 1:
			return errs.Conflict.Errorf("node %d is not yet safe to stop: the catalog needs nodes %v, %w", id, joining, safety.ErrCatchingUp)
		}
	}
	return nil
}

// isSettled reports whether a node says that its member has the catalog. One that is due to move goes first, unless it already waits for the node that is to stop.
func (s *services) isSettled(ctx context.Context, node, toStop int) bool {
	m, known := s.memberOn(ctx, node)
	return known && !m.Joining && (!m.Moving || s.members.Node(toStop).Maintained(s.clock.Now) || !s.members.Live(toStop))
}
