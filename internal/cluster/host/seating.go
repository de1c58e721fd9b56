package host

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// standing is what reseat knows of a node.
type standing struct {
	member.Node
	live bool
	// lost is set if it has been down, or its member without a vote, for too long.
	lost bool
	// maintained is set if it has been called safe to stop.
	maintained bool
}

// up reports whether the catalog can count on it.
func (n standing) up() bool { return n.live && !n.maintained }

func (n standing) stays() bool { return n.State == member.Active && !n.lost }

// reseat returns the seats one node nearer to what the nodes call for, or nil if they are right. It
// adds before it takes away, unless the roster is full. A lost node keeps its seat until there is a spare.
func reseat(r recovery.Roster, nodes []standing) []recovery.Seat {
	spare := slices.IndexFunc(nodes, func(n standing) bool { return n.stays() && n.up() && !r.Holds(n.ID) })
	if spare >= 0 && len(r.Seats) < recovery.MaxSeats {
		return append(slices.Clone(r.Seats), seatOf(nodes[spare].Node))
	}
	for i, s := range r.Seats {
		if n := nodes[s.Node]; n.stays() || n.State == member.Active && spare < 0 || len(r.Seats) <= api.MinNodes {
			continue
		}
		rest := slices.Delete(slices.Clone(r.Seats), i, i+1)
		up := slices.DeleteFunc(slices.Clone(rest), func(s recovery.Seat) bool { return !nodes[s.Node].up() })
		if len(up) >= recovery.Majority(len(rest)) {
			return rest
		}
	}
	return nil
}

// readdress returns the seats with the addresses that their nodes have in the registry.
func readdress(seats []recovery.Seat, nodes []standing) []recovery.Seat {
	seats = slices.Clone(seats)
	for i, s := range seats {
		seats[i] = seatOf(nodes[s.Node].Node)
	}
	return seats
}
