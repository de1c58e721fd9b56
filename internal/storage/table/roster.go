package table

import (
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

// roster is the cluster's segments as this node last heard of them.
type roster struct {
	// sites are the segments of active nodes: the first of each node, then the
	// second of each, and so on, so that neighbours are on different nodes.
	sites  []Site
	nodes  []member.Node // by number
	live   []bool
	failed map[int]bool // by segment
	full   map[int]bool

	membersChanged, fullChanged <-chan struct{}
	following                   *catalog.Follower
}

func (s *Store) roster() *roster {
	following := s.full.Load()
	if r := s.lastRoster.Load(); r != nil && r.following == following {
		select {
		case <-r.membersChanged:
		case <-r.fullChanged:
		default:
			return r
		}
	}
	r := &roster{membersChanged: s.members.Changed(), following: following, failed: map[int]bool{}, full: map[int]bool{}}
	if following != nil {
		r.fullChanged = following.Changed()
		for _, e := range following.Entries() {
			r.full[numberIn(e.Key)] = true
		}
	}
	r.nodes = s.members.Nodes()
	most := 0
	for id, n := range r.nodes {
		r.live = append(r.live, s.members.Live(id))
		most = max(most, len(n.Segments))
		for _, segment := range n.Failed {
			r.failed[segment] = true
		}
	}
	for slot := range most {
		for id, n := range r.nodes {
			if n.State == member.Active && slot < len(n.Segments) {
				r.sites = append(r.sites, Site{n.Segments[slot], id})
			}
		}
	}
	s.lastRoster.Store(r)
	return r
}

func (r *roster) is(node int, state member.State) bool {
	return node < len(r.nodes) && r.nodes[node].State == state
}

func (r *roster) isLive(node int) bool { return node < len(r.live) && r.live[node] }

func (r *roster) takesWrites(site Site) bool {
	return r.is(site.Node, member.Active) && !r.failed[site.Segment] && !r.full[site.Segment]
}

// site returns where a segment of an active node is.
func (r *roster) site(segment int) (Site, bool) {
	if i := slices.IndexFunc(r.sites, func(s Site) bool { return s.Segment == segment }); i >= 0 {
		return r.sites[i], true
	}
	return Site{}, false
}

// reachable reports whether a call to a node is likely to be answered.
func (s *Store) reachable(r *roster, node int) bool {
	return node == s.self || r.isLive(node) && !s.peers.Suspect(node)
}

// lost reports whether a node's copies no longer count.
func (s *Store) lost(r *roster, node int) bool {
	if r.is(node, member.Removed) {
		return true
	}
	if r.isLive(node) {
		return false
	}
	since := s.members.DownSince(node)
	return !since.IsZero() && time.Since(since) > lostPaces*s.pace
}

// workers returns the reachable active nodes.
func (s *Store) workers(r *roster) (nodes []int) {
	for node := range r.nodes {
		if r.is(node, member.Active) && s.reachable(r, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
