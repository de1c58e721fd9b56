package host

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

func TestSeatsSettleOneNodeAtATime(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		all := member.Layout(make([]member.Addrs, api.MinNodes+random.IntN(8)), 1)
		r := founders(all[:api.MinNodes+random.IntN(len(all)-api.MinNodes+1)])
		var nodes []standing
		staying, leaving := 0, random.IntN(len(all))
		for _, n := range all {
			s := standing{Node: n, live: true}
			if n.ID == leaving && len(all) > api.MinNodes {
				s.live = random.IntN(2) == 0
				if s.lost = !s.live; s.live {
					s.State = member.Draining
				}
			} else {
				staying++
			}
			nodes = append(nodes, s)
		}
		for steps, next := 0, reseat(r, nodes); next != nil; steps, next = steps+1, reseat(r, nodes) {
			if change := len(next) - len(r.Seats); change*change != 1 || len(next) < api.MinNodes || len(next) > recovery.MaxSeats || steps > 10 {
				t.Fatalf("seed %d: step %d takes %v to %v", seed, steps, r.Nodes(), next)
			}
			r.Seats = next
		}
		want := min(staying, recovery.MaxSeats)
		if n := nodes[leaving]; r.Holds(leaving) && !n.stays() {
			if want++; !n.lost || staying >= recovery.MaxSeats { // only a lost node may stay, for want of a spare
				t.Fatalf("seed %d: node %d keeps its seat among %v", seed, leaving, r.Nodes())
			}
		}
		if len(r.Seats) != want {
			t.Fatalf("seed %d: %d nodes stay, and the seats are %v", seed, staying, r.Nodes())
		}
	}
}

func TestNoChangeOfSeatsCountsOnANodeUnderMaintenance(t *testing.T) {
	for name, c := range map[string]struct {
		nodes, seats int
		maintained   []int
	}{"a drain": {5, 5, []int{1, 2}}, "a spare": {4, 3, []int{1, 3}}} {
		all := member.Layout(make([]member.Addrs, c.nodes), 1)
		r := founders(all[:c.seats])
		all[0].State = member.Draining
		var nodes []standing
		for _, n := range all {
			nodes = append(nodes, standing{Node: n, live: true, maintained: slices.Contains(c.maintained, n.ID)})
		}
		if next := reseat(r, nodes); next != nil {
			t.Errorf("%s changes the seats to %v, with nodes %v under maintenance", name, next, c.maintained)
		}
	}
}
