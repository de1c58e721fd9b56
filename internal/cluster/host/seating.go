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
	// joining is set if it has a seat, and its member has yet to get its vote.
	joining bool
}

// up reports whether the catalog can count on it.
func (n standing) up() bool { return n.live && !n.maintained }

func (n standing) voting() bool { return n.up() && !n.joining }

func (n standing) stays() bool { return n.State == member.Active && !n.lost }

// candidates returns the nodes that may have seats, best first. Those that have one come first, so that no seat moves without need.
func candidates(r recovery.Roster, nodes []standing) []member.Node {
	var voting, absent, spare []member.Node
	for _, n := range nodes {
		switch seated := r.Holds(n.ID); {
		case !n.stays():
		case seated && n.voting():
			voting = append(voting, n.Node)
		case seated:
			absent = append(absent, n.Node)
		case n.up():
			spare = append(spare, n.Node)
		}
	}
	return slices.Concat(voting, absent, spare)
}

// chooseSeats returns those of the candidates that should have seats. It takes the most with which the catalog can
// recover without any one rack; failing that, the most with which it can go on running; and failing that, all it can.
//
// Invariant: the seats are spread as evenly as their number allows. With three racks or more, and three nodes outside
// the largest, none has over two, and the others have a majority.
func chooseSeats(candidates []member.Node) []member.Node {
	// Fewer seats can't recover without one node, which is lost far more often than a rack.
	const fewest = api.MinNodes + 1
	best := member.AcrossRacks(candidates)[:min(len(candidates), recovery.MaxSeats)]
	for _, needed := range []func(seats int) int{recovery.NeededToRecover, recovery.Majority} {
		for size := len(best); size >= fewest; size-- {
			if size-mostInOneRack(best[:size]) >= needed(size) {
				return best[:size]
			}
		}
	}
	return best
}

func mostInOneRack(nodes []member.Node) int {
	most, inRack := 1, map[string]int{}
	for _, n := range nodes {
		if n.Rack != "" {
			inRack[n.Rack]++
			most = max(most, inRack[n.Rack])
		}
	}
	return most
}

// reseat returns the seats one node nearer to those chosen, or nil if they are right or no step is safe.
// It adds before it takes away, unless the roster is full.
func reseat(r recovery.Roster, nodes []standing) []recovery.Seat {
	able := candidates(r, nodes)
	chosen := chooseSeats(able)
	newcomer := slices.IndexFunc(chosen, func(n member.Node) bool { return !r.Holds(n.ID) })
	if newcomer >= 0 && len(r.Seats) < recovery.MaxSeats {
		return append(slices.Clone(r.Seats), seatOf(chosen[newcomer]))
	}
	if len(r.Seats) <= api.MinNodes {
		return nil
	}
	hasSpare := newcomer >= 0 || len(able) > len(chosen)
	var absent, voting []int // those that are to leave
	for _, node := range r.Nodes() {
		switch n := nodes[node]; {
		case slices.ContainsFunc(chosen, func(c member.Node) bool { return c.ID == node }):
		case n.lost && n.State == member.Active && !hasSpare: // it may yet return
		case n.voting():
			voting = append(voting, node)
		default:
			absent = append(absent, node)
		}
	}
	for _, node := range slices.Concat(absent, voting) {
		rest := slices.DeleteFunc(slices.Clone(r.Seats), func(s recovery.Seat) bool { return s.Node == node })
		if canSpare(nodes[node], rest, nodes) {
			return rest
		}
	}
	return nil
}

// canSpare reports whether the rest of the seats can do without a node. They need a majority.
// If the node could stay, nothing is urgent, so they must also be able to lose one more.
func canSpare(n standing, rest []recovery.Seat, nodes []standing) bool {
	margin := -recovery.Majority(len(rest))
	for _, s := range rest {
		if nodes[s.Node].voting() {
			margin++
		}
	}
	return margin > 0 || margin == 0 && !n.stays()
}

// readdress returns the seats with the addresses that their nodes have in the registry.
func readdress(seats []recovery.Seat, nodes []standing) []recovery.Seat {
	seats = slices.Clone(seats)
	for i, s := range seats {
		seats[i] = seatOf(nodes[s.Node].Node)
	}
	return seats
}

// NeededRacks returns the named racks without any one of which a roster has no majority.
func NeededRacks(r recovery.Roster, nodes []member.Node) (racks []string) {
	seats, spare := map[string]int{}, len(r.Seats)-recovery.Majority(len(r.Seats))
	for _, n := range nodes {
		if n.Rack != "" && slices.ContainsFunc(r.Seats, func(s recovery.Seat) bool { return s.Node == n.ID }) {
			if seats[n.Rack]++; seats[n.Rack] == spare+1 {
				racks = append(racks, n.Rack)
			}
		}
	}
	return racks
}
