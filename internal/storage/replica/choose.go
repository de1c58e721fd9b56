package replica

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// drawback is what speaks against a site for a copy. Each bit outweighs all
// those before it together.
type drawback int

const (
	besideCatalog drawback = 1 << iota // writes there delay the catalog's commits
	inUse                              // this node is writing to it already
	stranger                           // outside the neighbourhood that takes this node's second copies
	tight                              // short of room, but still better than a trip to another node
	sluggish                           // slow, but still quicker than a trip to another node
	remote                             // a copy could stay on the node that was wanted, or a first copy here
	crowded                            // short of room
	slow                               // by this node's own writes, or by the job's plan
	unsound                            // by the cluster's picture of health
	misplaced                          // against the distribution
	sameRack                           // as another copy
	leaving                            // repair would move the copy
	stalled                            // its node has stalled on this very piece
	unreachable
	barred
)

// choice is the search for the site of one copy.
type choice struct {
	*Store
	Target
	roster   *Roster
	role     int
	attempts []*attempt
	rank     float64 // see Target.Rank
	// packed holds the nodes of a signal that is confined to half the cluster or
	// less. Its mirrors keep off them: they are busy enough, and its primaries
	// have nowhere else to go.
	packed map[int]bool
}

// Choose returns the best site for one copy, beside those that are kept.
func (s *Store) Choose(to Target, role int) (Site, bool) { return s.choose(to, role, to.kept()) }

// choose returns the wanted site if it is fit, and otherwise the best untried
// one. Among equals it takes turns, so that copies spread evenly.
func (s *Store) choose(to Target, role int, attempts []*attempt) (best Site, ok bool) {
	c := choice{Store: s, Target: to, roster: s.Roster(), role: role, attempts: attempts, packed: map[int]bool{}}
	if c.rank = to.Rank[role]; to.Want[role] == nil {
		c.rank = rand.Float64()
	} else if want := *to.Want[role]; c.unfit(want) == 0 && c.rank <= c.roster.Share(want.Segment) && (role == 0 || !c.sharesRack(want) || !c.roster.HasRacks()) {
		return want, true
	}
	for _, segment := range to.Within {
		c.packed[s.members.NodeOf(segment)] = true
	}
	if 2*len(c.packed) > len(c.roster.Nodes) {
		c.packed = nil
	}
	s.turns.Lock()
	defer s.turns.Unlock()
	sites, least, first := c.roster.Sites, barred, s.turns.next[role]
	for i := 0; i < len(sites) && least > 0; i++ {
		at := (first + i) % len(sites)
		if d := c.unfit(sites[at]) | c.unsuited(sites[at]); d < least {
			best, least, s.turns.next[role] = sites[at], d, at+1
		}
	}
	return best, least < barred
}

// sharesRack reports whether another copy is in a site's rack. That may be so of a wanted mirror, if the first copy has gone elsewhere.
func (c *choice) sharesRack(site Site) bool {
	return slices.ContainsFunc(c.attempts, func(a *attempt) bool { return a.promising() && c.roster.SameRack(a.Node, site.Node) })
}

// unfit returns the drawbacks that count even against a site that was asked for.
func (c *choice) unfit(site Site) (d drawback) {
	if slices.Contains(c.Not, site) {
		return barred
	}
	if c.essential && c.roster.Works(site) && c.roster.Full[site.Segment] {
		d |= crowded
	} else if !c.roster.TakesWrites(site) || c.result && c.roster.notice(site.Segment) == reserved {
		return barred
	}
	for _, a := range c.attempts {
		switch {
		case a.Node != site.Node:
			if a.promising() && c.BothMaintained(c.roster, a.Node, site.Node) {
				return barred
			}
		case a.Segment == site.Segment || a.promising() || errors.Is(a.err, rpc.ErrUnreachable):
			return barred
		case a.stalled:
			d |= stalled
		}
	}
	if c.Leaving(c.roster, site) {
		d |= leaving
	}
	if !c.Reachable(c.roster, site.Node) {
		d |= unreachable
	}
	return d
}

// unsuited returns the drawbacks that only rank the sites that are free to choose.
func (c *choice) unsuited(site Site) (d drawback) {
	if c.roster.notice(site.Segment) == shared {
		d |= besideCatalog
	}
	if c.sharesRack(site) {
		d |= sameRack
	}
	if short := c.rank > c.roster.Share(site.Segment); short && c.result && c.role == 0 {
		d |= tight
	} else if short {
		d |= crowded
	}
	// If only room speaks against the wanted site, another on its node keeps the run together.
	want := c.Want[c.role]
	forRoom := want != nil && c.rank > c.roster.Share(want.Segment)
	if forRoom && site.Node != want.Node {
		d |= remote
	}
	if !c.roster.Sound(site) || c.peers.Late(site.Node) {
		d |= unsound
	}
	isSlow, busy := c.writes.state(site.Segment)
	if busy > 0 {
		d |= inUse
	}
	if avoided := slices.Contains(c.hints.Avoid, site.Node); isSlow || avoided {
		// A busy node's own writes look slow, and sending them away would make it busier.
		// A wanted site is used even if it is slow, and so is one that stands in for lack of room.
		own := (c.hints.Alone || c.result && !avoided) && site.Node == c.self
		if (own || forRoom) && !c.writes.shunned(site.Segment) {
			d |= sluggish
		} else {
			d |= slow
		}
	}
	if c.role > 0 {
		// It is across the ring, since a job's workers tend to be neighbours.
		if n := len(c.roster.Nodes); rpc.Apart(site.Node, c.self+n/2, n) > rpc.Reach {
			d |= stranger
		}
		if c.packed[site.Node] {
			d |= misplaced
		}
		return d
	}
	if mirror := c.Want[1]; mirror != nil && mirror.Node == site.Node || len(c.Within) > 0 && !slices.Contains(c.Within, site.Segment) {
		d |= misplaced
	}
	if c.Want[0] == nil && c.Kept[1] == nil && site.Node != c.self {
		d |= remote
	}
	return d
}
