package host

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

// standing is what step knows of a node.
type standing struct {
	member.Node
	live, lost bool
	votes      bool // it runs one of Raft's voters
}

func (n standing) stays() bool { return n.State == member.Active && !n.lost }

// step returns the seats one change nearer to what the nodes call for. It adds before
// it takes away, so that a move never lowers the number of failures that can be borne.
func step(seats []Seat, nodes []standing) []Seat {
	seats = slices.Clone(seats)
	var active, available, staying, members int
	for _, n := range nodes {
		if n.State == member.Active {
			active++
			if n.live {
				available++
			}
		}
	}
	for i, s := range seats {
		n := nodes[s.Node]
		if s.Addrs != n.Addrs {
			seats[i].Addrs = n.Addrs
			return seats
		}
		if n.stays() {
			staying++
			if s.Member {
				members++
			}
		}
	}
	joining := slices.ContainsFunc(seats, func(s Seat) bool { return s.Member && nodes[s.Node].stays() && !nodes[s.Node].votes })
	// Two seats would be worse than one: either could stop the cluster.
	if joining || len(seats) == 1 && staying == 1 && available < 3 {
		return seats
	}
	wantMembers, wantSeats := sizes(active)
	find := func(isMember bool, test func(standing) bool) int {
		return slices.IndexFunc(seats, func(s Seat) bool { return s.Member == isMember && test(nodes[s.Node]) })
	}
	ready := func(n standing) bool { return n.stays() && n.live }
	leaves := func(n standing) bool { return !n.stays() }
	// surplus picks a seat to give up: one that is leaving, or else one too many, best of all one that is down.
	surplus := func(isMember bool, have, want int) int {
		if i := find(isMember, leaves); i >= 0 && have >= want {
			return i
		}
		if have <= want {
			return -1
		}
		if i := find(isMember, func(n standing) bool { return !n.live }); i >= 0 {
			return i
		}
		return find(isMember, ready)
	}
	spare := slices.IndexFunc(nodes, func(n standing) bool { return ready(n) && !(Roster{Seats: seats}).Holds(n.ID) })

	if i := find(false, ready); i >= 0 && members < wantMembers {
		seats[i].Member = true
	} else if spare >= 0 && (staying < wantSeats || members < wantMembers) {
		seats = append(seats, Seat{Node: spare, Addrs: nodes[spare].Addrs})
	} else if i := surplus(true, members, wantMembers); i >= 0 {
		seats[i].Member = false
	} else if i := surplus(false, staying, wantSeats); i >= 0 {
		seats = slices.Delete(seats, i, i+1)
	}
	return seats
}
