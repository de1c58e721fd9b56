package host

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// inRacks returns live nodes, numbered along racks of the given sizes, and their founders' roster.
func inRacks(sizes ...int) (nodes []standing, r recovery.Roster) {
	var records []member.Node
	for rack, size := range sizes {
		for range size {
			n := member.Node{ID: len(nodes), State: member.Active, Rack: fmt.Sprint(rack)}
			records, nodes = append(records, n), append(nodes, standing{Node: n, live: true})
		}
	}
	return nodes, founders(records)
}

// randomCluster has racks of uneven sizes, some nodes without one, and seats anywhere.
func randomCluster(random *rand.Rand) (nodes []standing, r recovery.Roster) {
	nodes, _ = inRacks(api.MinNodes + random.IntN(20))
	racks := 1 + random.IntN(8)
	for i := range nodes {
		nodes[i].Rack = fmt.Sprint(min(random.IntN(racks), random.IntN(racks)))
		if random.IntN(20) == 0 {
			nodes[i].Rack = ""
		}
	}
	for _, node := range random.Perm(len(nodes))[:min(len(nodes), api.MinNodes+random.IntN(4))] {
		r.Seats = append(r.Seats, seatOf(nodes[node].Node))
	}
	return nodes, r
}

func rackOf(n standing) string {
	if n.Rack == "" {
		return fmt.Sprint("node ", n.ID)
	}
	return n.Rack
}

func seatsByRack(r recovery.Roster, nodes []standing) map[string]int {
	seats := map[string]int{}
	for _, node := range r.Nodes() {
		seats[rackOf(nodes[node])]++
	}
	return seats
}

// settle takes reseat's steps, and checks that each is safe and that none undoes another.
func settle(t *testing.T, r recovery.Roster, nodes []standing) recovery.Roster {
	t.Helper()
	moved := map[int]bool{}
	for seats := reseat(r, nodes); seats != nil; seats = reseat(r, nodes) {
		next := recovery.Roster{Seats: seats}
		changed := slices.DeleteFunc(slices.Clone(nodes), func(n standing) bool { return r.Holds(n.ID) == next.Holds(n.ID) })
		if len(changed) != 1 || moved[changed[0].ID] || len(seats) < api.MinNodes || len(seats) > recovery.MaxSeats {
			t.Fatalf("a step takes %v to %v, among %+v", r.Nodes(), next.Nodes(), nodes)
		}
		n := changed[0]
		margin := len(slices.DeleteFunc(next.Nodes(), func(node int) bool { return !nodes[node].voting() })) - recovery.Majority(len(seats))
		if next.Holds(n.ID) && (!n.up() || !n.stays()) || r.Holds(n.ID) && (margin < 0 || margin == 0 && n.stays()) {
			t.Fatalf("the step from %v to %v is not safe among %+v", r.Nodes(), next.Nodes(), nodes)
		}
		r, moved[n.ID] = next, true
	}
	return r
}

func TestSeatsInRacksOfKnownSizes(t *testing.T) {
	for _, c := range []struct{ sizes, seats []int }{
		{[]int{9}, []int{6}},
		{[]int{6, 6}, []int{3, 3}},
		{[]int{9, 1}, []int{5, 1}},
		{[]int{6, 6, 6}, []int{2, 2, 2}},
		{[]int{6, 6, 1}, []int{2, 2, 1}},
		{[]int{6, 1, 1}, []int{4, 1, 1}},
		{[]int{2, 1, 1}, []int{2, 1, 1}},
		{[]int{6, 1, 1, 1}, []int{1, 1, 1, 1}},
		{[]int{15, 15, 15, 15, 15}, []int{2, 1, 1, 1, 1}},
	} {
		nodes, r := inRacks(c.sizes...)
		got := slices.Sorted(maps.Values(seatsByRack(settle(t, r, nodes), nodes)))
		if slices.Reverse(got); !slices.Equal(got, c.seats) {
			t.Errorf("racks of %v nodes have %v seats, not %v", c.sizes, got, c.seats)
		}
	}
}

func TestSeatsEndUpSpreadSoThatAnyRackMayBeLostOrIsNamed(t *testing.T) {
	for seed := range uint64(20000) {
		random := rand.New(rand.NewPCG(seed, 1))
		nodes, r := randomCluster(random)
		if leaving := &nodes[random.IntN(len(nodes))]; len(nodes) > api.MinNodes {
			leaving.State = []member.State{member.Active, member.Draining, member.Removed}[random.IntN(3)]
			leaving.live = leaving.State != member.Removed
		}
		r = settle(t, r, nodes)
		seats, racks := seatsByRack(r, nodes), map[string]int{}
		staying := 0
		most := slices.Max(slices.Collect(maps.Values(seats)))
		for _, n := range nodes {
			if n.stays() {
				racks[rackOf(n)]++
				staying++
			}
			if r.Holds(n.ID) && !n.stays() || n.stays() && !r.Holds(n.ID) && seats[rackOf(n)] < most-1 {
				t.Fatalf("seed %d: the seats are %v, by rack %v, with node %+v", seed, r.Nodes(), seats, n)
			}
		}
		if staying > api.MinNodes && len(r.Seats)-1 < recovery.NeededToRecover(len(r.Seats)) {
			t.Fatalf("seed %d: the seats %v of %d nodes can't recover without one", seed, seats, staying)
		}
		var records []member.Node
		for _, n := range nodes {
			records = append(records, n.Node)
		}
		named := NeededRacks(r, records)
		for _, n := range nodes {
			if needed := len(r.Seats)-seats[rackOf(n)] < recovery.Majority(len(r.Seats)); needed != slices.Contains(named, n.Rack) {
				t.Fatalf("seed %d: with seats %v, racks %q are named", seed, seats, named)
			}
		}
		outsideLargest := staying - slices.Max(slices.Collect(maps.Values(racks)))
		if len(racks) >= 3 && (outsideLargest >= 3 || staying == api.MinNodes) && (most > 2 || len(r.Seats)-most < recovery.Majority(len(r.Seats))) {
			t.Fatalf("seed %d: %d racks have seats %v", seed, len(racks), seats)
		}
	}
}

func TestSeatsMoveSafelyAmongNodesInAnyState(t *testing.T) {
	for seed := range uint64(20000) {
		random := rand.New(rand.NewPCG(seed, 2))
		nodes, r := randomCluster(random)
		for i := range nodes {
			switch n := &nodes[i]; random.IntN(12) {
			case 0:
				n.live = false
			case 1:
				n.live, n.lost = false, true
			case 2:
				n.maintained = true
			case 3:
				n.joining = r.Holds(n.ID)
			case 4:
				n.State = member.Draining
			}
		}
		settle(t, r, nodes)
	}
}

func TestAShortAbsenceMovesNoSeat(t *testing.T) {
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 3))
		nodes, r := randomCluster(random)
		r = settle(t, r, nodes)
		for i := range nodes {
			nodes[i].live = random.IntN(4) > 0
		}
		if next := reseat(r, nodes); next != nil {
			t.Fatalf("seed %d: seats %v become %v", seed, r.Nodes(), next)
		}
	}
}

func TestALostRacksSeatsMoveAwayAndComeBack(t *testing.T) {
	nodes, r := inRacks(6, 6, 6)
	r = settle(t, r, nodes)
	for _, want := range []map[string]int{{"1": 3, "2": 3}, {"0": 2, "1": 2, "2": 2}} {
		for i := range 6 {
			nodes[i].live, nodes[i].lost = want["0"] > 0, want["0"] == 0
		}
		if r = settle(t, r, nodes); !maps.Equal(seatsByRack(r, nodes), want) {
			t.Errorf("the seats are %v, not %v", seatsByRack(r, nodes), want)
		}
	}
}
