package node

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
)

func (s *services) listUsers(c *call) (any, error) {
	users, err := s.users.List(c.ctx)
	return api.UserList{Users: users}, err
}

func (s *services) addUser(ctx context.Context, by api.Caller, a api.Account) (api.User, error) {
	if err := s.users.Add(ctx, a); err != nil {
		return api.User{}, err
	}
	slog.Info("user added", "name", a.Name, "admin", a.Admin, "by", by.Name)
	return a.User, nil
}

// renewUser is called by whoever has the cluster's keys, under a node's certificate.
func (s *services) renewUser(ctx context.Context, a api.Account) (api.User, error) {
	renewed, err := s.users.Renew(event.By(ctx, event.Actor{Via: "http", Now: s.clock.Now}), a)
	if err == nil {
		slog.Info("user's credential renewed", "name", a.Name)
	}
	return renewed, err
}

// removeUser goes on when its caller's access ends, since administrators may
// remove themselves.
func (s *services) removeUser(c *call) (any, error) {
	created := param(c, "created", time.Time{})
	c.ctx = c.r.Context()
	reply, err := s.once(func(c *call) (any, error) { return struct{}{}, s.users.Remove(c.ctx, c.query.Get("name"), created) })(c)
	if err == nil && c.repeated {
		err = user.AwaitDistrust(c.ctx)
	}
	return reply, err
}

func (s *services) quota(ctx context.Context, name string) (api.Quota, error) {
	if _, err := s.users.Account(ctx, name); err != nil {
		return api.Quota{}, err
	}
	return s.store.Quota(ctx, name)
}

func (s *services) setQuota(ctx context.Context, _ api.Caller, q api.Quota) (api.Quota, error) {
	if _, err := s.users.Account(ctx, q.Name); err != nil {
		return q, err
	}
	ctx, err := s.store.Catalog.TakeTurn(ctx, "quota "+q.Name)
	if err != nil {
		return q, err
	}
	if err := s.store.SetQuota(ctx, q.Name, q.Bytes); err != nil {
		return q, err
	}
	return s.store.Quota(ctx, q.Name)
}

// nodeHealth is reached only if this node has just heard from the catalog.
func (s *services) nodeHealth(*call) (any, error) { return s.status(), nil }

func (s *services) clusterHealth(c *call) (any, error) {
	storage, err := s.storageHealth(c.ctx)
	return api.Health{NodeList: s.nodeList(), StorageHealth: storage}, err
}

func (s *services) describe(n member.Node) api.Node {
	described := api.Node{ID: n.ID, Address: n.Addr, SQL: n.SQLAddr, Segments: n.Segments, State: string(n.State), Up: s.members.Live(n.ID) && !s.store.Files.Roster().CutOff(n.ID), Generation: n.Generation}
	described.DrainingSegments, described.Health = n.Draining, s.members.Health().Verdicts(n.ID)
	if n.Maintained(s.clock.Now) {
		described.MaintainedUntil, described.Restarted = n.MaintainedUntil, described.Up && s.members.Boot(n.ID) != n.MaintainedBoot
	}
	return described
}

func (s *services) nodeList() (list api.NodeList) {
	for _, n := range s.members.Nodes() {
		list.Nodes = append(list.Nodes, s.describe(n))
	}
	return list
}

// onNode makes the handler of a change to a node, which replies with that node.
func (s *services) onNode(change func(c *call, id int) error) handler {
	return func(c *call) (any, error) {
		id, err := strconv.Atoi(c.r.PathValue("id"))
		if err != nil || id < 0 {
			return nil, errs.Invalid.Errorf("%.40q is not a node's number", c.r.PathValue("id"))
		}
		if err := change(c, id); err != nil {
			return nil, err
		}
		return s.describe(s.members.Node(id)), nil
	}
}

// turnAt orders the changes to a node, so that one which is late can't undo a newer one.
func (s *services) turnAt(ctx context.Context, id int) (context.Context, error) {
	return s.store.Catalog.TakeTurn(ctx, fmt.Sprint("node ", id))
}

// inTurn is onNode for a change that has an opposite.
func (s *services) inTurn(change func(c *call, id int) error) handler {
	return s.onNode(func(c *call, id int) (err error) {
		if c.ctx, err = s.turnAt(c.ctx, id); err != nil {
			return err
		}
		return change(c, id)
	})
}

// drain starts or calls off the drain of a node, or of one of its segments.
func (s *services) drain(c *call, id int) error {
	start := c.r.Method == http.MethodPost
	switch {
	case c.query.Has("segment"):
		return s.members.DrainSegment(c.ctx, id, int(c.number("segment", 0)), start)
	case start:
		return s.members.Drain(c.ctx, id)
	}
	return s.members.Activate(c.ctx, id)
}

func (s *services) placeNode(c *call, id int) error {
	var place api.PlaceNode
	if err := c.decode(&place); err != nil {
		return err
	}
	address, err := config.ParseAddress(place.Address)
	if err != nil {
		return err
	}
	next, err := s.members.Count(c.ctx)
	if err != nil {
		return err
	}
	nodes := s.members.Nodes()
	// A restore may have given up a node of which it had no record. The next to have that number needs a later certificate.
	if good := s.host.Roster().Withdrawn[id]; place.Recalled == nil && good < trust.Forever && (id >= len(nodes) || good > nodes[id].Generation) {
		place.Generation = max(place.Generation, good)
	}
	switch {
	case id > next:
		return errs.Invalid.Errorf("the next node is number %d, not %d: use the cluster's own directory", next, id)
	case place.Recalled != nil:
		return s.recallNode(c.ctx, member.Node{ID: id, Addrs: addrsOf(address), State: member.Active, Generation: place.Generation}, *place.Recalled)
	case id < len(nodes) && place.Generation == nodes[id].Generation:
		// Only a repeat is let through. Otherwise two machines would have one node's certificate.
		if nodes[id].Addr != string(address) || nodes[id].State == member.Removed {
			return errs.Conflict.Errorf("node %d is already at %s: run the command again, or to move the node, give a higher generation", id, nodes[id].Addr)
		}
		if place.Generation > 0 {
			err = s.host.AwaitWithdrawals(c.ctx)
		}
	case id < len(nodes) && len(nodes[id].Segments) != place.Segments:
		return errs.Invalid.Errorf("node %d has %d segments, not %d", id, len(nodes[id].Segments), place.Segments)
	case s.members.Live(id) && s.peers.Call(c.ctx, id, config.StatusPath, struct{}{}, nil) != nil:
		return errs.Unavailable.Errorf("node %d does not answer, but the catalog still counts it as up: try again shortly", id)
	case id < len(nodes):
		if _, err = s.members.Replace(c.ctx, id, addrsOf(address), place.Generation); err == nil {
			err = s.host.AwaitWithdrawals(c.ctx)
		}
	case place.Segments > config.MaxSegmentsPerNode:
		return errs.Invalid.Errorf("a node has at most %d segments", config.MaxSegmentsPerNode)
	default:
		_, err = s.members.AddAs(c.ctx, id, addrsOf(address), place.Segments)
		if err == nil && place.Generation > 0 {
			_, err = s.members.Replace(c.ctx, id, addrsOf(address), place.Generation)
		}
	}
	return err
}

func (s *services) recallNode(ctx context.Context, n member.Node, known api.RecalledNode) error {
	if len(known.Segments) == 0 || len(known.Segments) > config.MaxSegmentsPerNode || slices.Min(known.Segments) < 0 {
		return errs.Invalid.Errorf("a node has 1 to %d segments, numbered from 0", config.MaxSegmentsPerNode)
	}
	if n.Segments = known.Segments; known.Removed {
		n.State = member.Removed
	}
	return member.Recall(ctx, s.store.Catalog, []member.Node{n})
}

// removeNode drains a node, and retires it if nothing needs it any more.
func (s *services) removeNode(c *call, id int) (err error) {
	if s.members.Node(id).State == member.Removed {
		return s.host.AwaitWithdrawals(c.ctx)
	}
	acceptLoss, drain := c.flag("accept_loss"), s.members.Drain
	if c.flag("again") {
		drain = s.members.StillDraining
		// A poll that can only wait takes no turn, or it would overtake every other request about the node.
		if err := drain(c.ctx, id); err != nil {
			return err
		} else if err := s.removable(c.ctx, id, acceptLoss); err != nil {
			return err
		}
	}
	if c.ctx, err = s.turnAt(c.ctx, id); err != nil {
		return err
	}
	if acceptLoss && id < len(s.members.Nodes()) {
		if err := s.store.GiveUp(c.ctx, id); err != nil {
			return err
		}
	}
	if err := drain(c.ctx, id); err != nil {
		return err
	}
	if err := s.removable(c.ctx, id, acceptLoss); err != nil {
		return err
	}
	if err := s.members.Remove(c.ctx, id); err != nil {
		return err
	}
	return s.host.AwaitWithdrawals(c.ctx)
}

// removable returns nil if nothing needs a draining node, or else what does.
func (s *services) removable(ctx context.Context, id int, acceptLoss bool) error {
	if !acceptLoss {
		if drained, err := s.store.Drained(ctx, id); err != nil {
			return err
		} else if !drained {
			return s.store.WhyUndrained(ctx, id)
		}
	}
	if s.host.Roster().Holds(id) {
		return errs.Conflict.Errorf("node %d still has duties in the catalog, which are being moved", id)
	}
	return nil
}
