package replica

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

// PromiseKey holds Roster.Promised. It is followed along with the disks' notices.
const PromiseKey = noticePrefix + "promised"

// cutOffPrefix and a node's number hold the boot of a process that has its lease, but can't be called.
// It is followed along with the disks' notices.
const cutOffPrefix = noticePrefix + "cut-off/"

// CutOffKey returns a node's key under that prefix.
func CutOffKey(node int) string { return cutOffPrefix + strconv.Itoa(node) }

// Roster is the cluster's segments as this node last heard of them.
type Roster struct {
	// Sites are the segments that are in use: the first of each node, then the
	// second of each, and so on, so that neighbours are on different nodes.
	Sites    []Site
	Nodes    []member.Node // by number
	live     []bool
	Health   *health.Picture
	cutOff   map[int]time.Time // by node: since when this one has known
	Failed   map[int]bool      // by segment
	Full     map[int]bool
	Draining map[int]bool // those that are being drained on their own
	Tight    map[int]bool // those with no room to spare for further copies
	notices  map[int]notice
	// Promised is the bytes that each segment keeps for the ingests under way.
	Promised int64
	// free is about the free bytes of some segments (see freePrefix), and ample is how many give a segment a whole share of new pieces.
	free     map[int]int64
	ample    int64
	spared   func() []int
	absences map[int]Absence // by node

	membersChanged, noticesChanged <-chan struct{}
	following                      *catalog.Follower
}

// Roster returns the latest, which must not be changed.
func (s *Store) Roster() *Roster {
	following := s.notices.Load()
	if r := s.lastRoster.Load(); r != nil && r.following == following {
		select {
		case <-r.membersChanged:
		case <-r.noticesChanged:
		default:
			return r
		}
	}
	r := &Roster{spared: s.spared, membersChanged: s.members.Changed(), following: following, Failed: map[int]bool{}, Full: map[int]bool{}, notices: map[int]notice{}, free: map[int]int64{}}
	r.cutOff, r.Tight, r.Draining = map[int]time.Time{}, map[int]bool{}, map[int]bool{}
	if following != nil {
		r.noticesChanged = following.Changed()
		for _, e := range following.Entries() {
			if e.Key == PromiseKey {
				_ = e.Decode(&r.Promised) // the janitor replaces one that is unreadable
				continue
			}
			if number, ok := strings.CutPrefix(e.Key, cutOffPrefix); ok {
				node, _ := strconv.Atoi(number) // CutOffKey wrote it
				if since, _ := s.cutOffSeen.LoadOrStore(e.Same(), monotonic.Now()); s.members.Boot(node) == string(e.Value) {
					r.cutOff[node] = since.(time.Time)
				}
				continue
			}
			if number, ok := strings.CutPrefix(e.Key, tightPrefix); ok {
				segment, _ := strconv.Atoi(number) // WatchDisks wrote it
				r.Tight[segment] = true
				continue
			}
			if number, ok := strings.CutPrefix(e.Key, freePrefix); ok {
				segment, _ := strconv.Atoi(number) // WatchDisks wrote both
				r.free[segment], _ = strconv.ParseInt(string(e.Value), 10, 64)
				continue
			}
			segment, _ := strconv.Atoi(strings.TrimPrefix(e.Key, noticePrefix)) // WatchDisks wrote it
			if r.notices[segment] = notice(e.Value); r.notices[segment] == full {
				r.Full[segment] = true
			}
		}
	}
	r.Nodes, r.Health = s.members.Nodes(), s.members.Health()
	most := 0
	for id, n := range r.Nodes {
		r.live = append(r.live, s.members.Live(id) && !r.CutOff(id))
		most = max(most, len(n.Segments))
		for _, segment := range n.Failed {
			r.Failed[segment] = true
		}
		for _, segment := range n.Draining {
			r.Draining[segment] = true
		}
		if n.State == member.Removed { // so nobody withdraws its notices
			for _, segment := range n.Segments {
				delete(r.notices, segment)
				delete(r.Full, segment)
				delete(r.Tight, segment)
			}
		}
	}
	for slot := range most {
		for id, n := range r.Nodes {
			if n.State == member.Active && slot < len(n.Segments) && !r.Draining[n.Segments[slot]] {
				r.Sites = append(r.Sites, Site{n.Segments[slot], id})
			}
		}
	}
	r.ample, r.absences = r.ampleRoom(), r.findAbsences(func(node int) time.Time { return s.DownSince(r, node) })
	s.lastRoster.Store(r)
	return r
}

// Spared lists the nodes that jobs keep off.
func (r *Roster) Spared() []int {
	if r.spared == nil {
		return nil
	}
	return r.spared()
}

// Is reports whether a node exists and is in some state.
func (r *Roster) Is(node int, state member.State) bool {
	return node < len(r.Nodes) && r.Nodes[node].State == state
}

// CutOff reports whether a node has been found to take no calls.
func (r *Roster) CutOff(node int) bool { return !r.cutOff[node].IsZero() }

// IsLive reports whether a node holds its lease, and is not cut off.
func (r *Roster) IsLive(node int) bool { return node < len(r.live) && r.live[node] }

// Sound reports whether a site's disk, its node and that node's link are all in good health.
func (r *Roster) Sound(site Site) bool {
	return r.Health.Node(site.Node) == health.Sound && r.Health.Disk(site.Segment) == health.Sound
}

// TakesWrites reports whether a site is in use, and neither failed nor full.
func (r *Roster) TakesWrites(site Site) bool { return r.Works(site) && !r.Full[site.Segment] }

func (r *Roster) drains(site Site) bool {
	return r.Is(site.Node, member.Draining) || r.Draining[site.Segment]
}

// Works reports whether a site is in use, and has not failed.
func (r *Roster) Works(site Site) bool {
	return r.Is(site.Node, member.Active) && !r.Draining[site.Segment] && !r.Failed[site.Segment]
}

// TakesResults reports whether enough live nodes have room for the copies of a job's rows.
func (r *Roster) TakesResults() bool {
	roomy := map[int]bool{}
	for _, site := range r.Sites {
		if r.IsLive(site.Node) && r.TakesWrites(site) && r.notice(site.Segment) != reserved {
			roomy[site.Node] = true
		}
	}
	return len(roomy) >= Copies
}

func (r *Roster) notice(segment int) notice {
	if n, ok := r.notices[segment]; ok {
		return n
	}
	return none
}

// SameRack reports whether two nodes name one rack.
func (r *Roster) SameRack(a, b int) bool {
	return max(a, b) < len(r.Nodes) && r.Nodes[a].Rack != "" && r.Nodes[a].Rack == r.Nodes[b].Rack
}

// HasRacks reports whether some active nodes share a rack and others are outside it, so that not any two will do for a piece.
func (r *Roster) HasRacks() bool {
	active, inRack := 0, map[string]int{}
	for _, n := range r.Nodes {
		if n.State == member.Active {
			active++
			inRack[n.Rack]++
		}
	}
	delete(inRack, "")
	return slices.ContainsFunc(slices.Collect(maps.Values(inRack)), func(n int) bool { return 1 < n && n < active })
}

// Apart reports whether two nodes will do for a piece's copies.
func (r *Roster) Apart(a, b int) bool { return a != b && (!r.SameRack(a, b) || !r.HasRacks()) }

// Site returns where a segment of an active node is.
func (r *Roster) Site(segment int) (Site, bool) {
	if i := slices.IndexFunc(r.Sites, func(s Site) bool { return s.Segment == segment }); i >= 0 {
		return r.Sites[i], true
	}
	return Site{}, false
}

// Contact returns what this node knows of its way to another.
func (s *Store) Contact(r *Roster, node int) member.Contact {
	return member.Contact{Self: node == s.self, Leased: r.IsLive(node) || r.CutOff(node), CutOff: r.CutOff(node), Silent: s.peers.Suspect(node), Late: s.peers.Late(node)}
}

// Reachable reports whether a call to a node is likely to be answered.
func (s *Store) Reachable(r *Roster, node int) bool { return s.Contact(r, node).Reachable() }

// Prompt reports whether a call to a node is likely to be answered soon.
func (s *Store) Prompt(node int) bool { return s.Contact(s.Roster(), node).Prompt() }

// Lost reports whether a node's copies no longer count. If it is flapping, its earlier outages count too.
func (s *Store) Lost(r *Roster, node int) bool {
	if r.Is(node, member.Removed) {
		return true
	}
	if r.IsLive(node) || s.Maintained(r, node) {
		return false
	}
	since := s.DownSince(r, node)
	return !since.IsZero() && time.Since(since)+r.Health.Away(node, health.NoSegment) > s.repairAfter
}

// DownSince returns since when this node has known another not to be live, or zero if it is.
func (s *Store) DownSince(r *Roster, node int) time.Time {
	return cmp.Or(r.cutOff[node], s.members.DownSince(node))
}

// Maintained reports whether a node is under maintenance: it may be stopped at any moment, and is expected back.
func (s *Store) Maintained(r *Roster, node int) bool {
	return node < len(r.Nodes) && r.Nodes[node].Maintained(s.now)
}

// BothMaintained reports whether two nodes may be stopped together, and so must not be given a piece's only copies.
func (s *Store) BothMaintained(r *Roster, a, b int) bool {
	return s.Maintained(r, a) && s.Maintained(r, b)
}

// Workers returns the reachable active nodes.
func (s *Store) Workers(r *Roster) (nodes []int) {
	for node := range r.Nodes {
		if r.Is(node, member.Active) && s.Reachable(r, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
