package catalog

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

const (
	// seekEvery is the mean time between tries at one member, if it is out of reach or calls keep leaving it.
	seekEvery = 10 * time.Second
	// From followersFrom members, the followers take the calls. Fewer would each have nearly as much to do as the leader had.
	followersFrom = 5
)

// Heed has the node call only the followers for which fit holds, if there are any. fit must not wait.
func (c *Catalog) Heed(fit func(node int) bool) { c.fit.Store(&fit) }

// ownMember returns the index of the member that a node dials first: its own, if it has a seat.
func ownMember(self int, members []Member) int {
	if i := slices.IndexFunc(members, func(m Member) bool { return m.Node == self }); i >= 0 {
		return i
	}
	return self % len(members)
}

// choose returns the node of the member that a node should call. Any choice is safe: a follower passes commits
// to the leader, and answers a read only once it has applied all that the leader had committed when that came.
//
// Invariants: the nodes spread evenly over the fit followers, and one whose own member is among those calls that.
func choose(self int, members []Member, leader int, fit func(node int) bool) int {
	followers := slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return m.Node == leader || !fit(m.Node) })
	if len(members) < followersFrom || len(followers) == 0 {
		return leader
	}
	if own := members[ownMember(self, members)]; slices.Contains(followers, own) {
		return own.Node
	}
	return followers[self/len(members)%len(followers)].Node
}

// keepChoosing moves calls to the chosen member whenever that serves. Calls leave a silent one by themselves.
func (c *Catalog) keepChoosing() {
	// A term has one leader, so there is nothing to ask until the term or the first member changes.
	type source struct {
		first route
		term  uint64
	}
	var asked source
	var again time.Time // until then, nothing is tried twice
	leader, tried := -1, -1
	// After an election many nodes dial another member, so on a large cluster they spread that out.
	for spread := time.Second; sleep.For(c.life, time.Second/2+rand.N(spread)); spread = time.Duration(c.Timeouts().Slack) * 2 * c.Timeouts().Election {
		order, _ := c.routes.order()
		if len(order) == 1 {
			continue
		}
		now, due := source{order[0], c.term.Load()}, monotonic.Now().After(again)
		later := monotonic.Now().Add(seekEvery/2 + rand.N(seekEvery))
		// A node with no lease has no term, and would not learn of an election.
		if now != asked || due && (leader < 0 || now.term == 0) {
			status, _ := c.statusAt(c.life, order[0]) // a failure names no leader
			asked, leader, again = now, status.Leader, later
		}
		if leader < 0 {
			continue
		}
		chosen := choose(c.cfg.Node, c.routes.members(), leader, *c.fit.Load())
		if i := slices.IndexFunc(order, func(to route) bool { return to.Node == chosen }); i > 0 && (due || chosen != tried) {
			tried, again = chosen, later
			if c.serves(order[i]) {
				c.routes.prefer(order[i])
			}
		}
	}
}

// serves reports whether a member answers a read in good time. One that is joining, behind or cut off does not.
func (c *Catalog) serves(to route) bool {
	ctx, cancel := context.WithTimeout(needLeader(c.life), c.Timeouts().Hedge)
	defer cancel()
	_, err := pb.NewKVClient(to.conn).Range(ctx, &pb.RangeRequest{Key: []byte(RosterKey), KeysOnly: true})
	return err == nil
}
