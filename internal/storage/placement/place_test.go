package placement

import (
	"maps"
	"slices"
	"strconv"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

func evenRoster(nodes int, racks ...string) *replica.Roster {
	const segmentsEach = 4
	roster := &replica.Roster{}
	for i := range nodes * segmentsEach {
		roster.Sites = append(roster.Sites, replica.Site{Segment: i, Node: i % nodes})
	}
	for i := 0; i < nodes && len(racks) > 0; i++ {
		roster.Nodes = append(roster.Nodes, member.Node{Rack: racks[i*len(racks)/nodes]})
	}
	return roster
}

func placerOf(roster *replica.Roster, name string, pieces int) (*Placer, func(ordinal int) [2]*replica.Site) {
	p := New(roster, api.Signal{Name: name, Meta: signal.Meta{NChan: 1, NPol: 1}}, int64(pieces))
	return p, func(ordinal int) [2]*replica.Site {
		return p.Place(replica.Piece{Box: signal.Box{Streams: 1}}, ordinal)[0].Want
	}
}

func TestRunsShareANodeAndKeepSegmentsEven(t *testing.T) {
	for _, c := range []struct{ nodes, pieces, runs int }{
		{4, 0, 0}, {4, 3, 3}, {4, 7, 3}, {300, 64, 32}, {4, 16, 4}, {4, 128, 4}, {4, 4096, 128}, {3, 96, 3}, {8, 4096, 128}, {75, 2048, 75}, {75, 4200, 150},
	} {
		p, want := placerOf(evenRoster(c.nodes), "x", c.pieces)
		route, held, runs := p.Route(0, 0), map[int]int{}, 0
		for i := range c.pieces {
			site := want(i)[0]
			if held[site.Segment]++; i == 0 || site.Node != want(i - 1)[0].Node {
				if runs++; i > 0 && c.runs < c.pieces && want(i - 1)[1].Node != site.Node {
					t.Fatalf("%+v: piece %d is not mirrored on the next run's node", c, i-1)
				}
			}
			if route[i%len(route)] != site.Node {
				t.Fatalf("%+v: batch %d is sent to a node that won't store it", c, i)
			}
		}
		if runs != c.runs {
			t.Errorf("%+v: %d runs", c, runs)
		}
		for segment, n := range held {
			if sites := 4 * c.nodes; n < c.pieces/sites || n > (c.pieces+sites-1)/sites {
				t.Errorf("%+v: segment %d has %d pieces", c, segment, n)
			}
		}
	}
}

func TestShortSignalsLieOnNeighboursAndShareAllTheNodes(t *testing.T) {
	const nodes, pieces, signals = 300, 64, 600
	roster, held := evenRoster(nodes), make([]int, nodes)
	for name := range signals {
		_, want := placerOf(roster, strconv.Itoa(name), pieces)
		on, pairs := map[int]bool{}, make([]Slots, pieces)
		for i := range pairs {
			pairs[i] = SlotsOf(*want(i)[0], *want(i)[1])
			on[pairs[i].At(0).Node], on[pairs[i].At(1).Node] = true, true
		}
		ends := 0
		for node := range on {
			if held[node]++; !on[(node+1)%nodes] {
				ends++
			}
		}
		if len(on) != pieces/2 || ends != 1 {
			t.Fatalf("signal %d lies on %v", name, slices.Sorted(maps.Keys(on)))
		}
		before := slices.Clone(pairs)
		if Spread(roster, pairs); !slices.Equal(before, pairs) {
			t.Fatalf("signal %d would be moved", name)
		}
	}
	if slices.Max(held) > 2*slices.Min(held) {
		t.Errorf("nodes have from %d to %d of the signals", slices.Min(held), slices.Max(held))
	}
}

func TestShortSignalsKeepOffSparedNodes(t *testing.T) {
	var ring [][]replica.Site
	for node := range 64 {
		ring = append(ring, []replica.Site{{Node: node}})
	}
	for seed := range uint64(64) {
		for _, sites := range neighbours(ring, 32, []int{0, 1, 2, 3, 4, 5, 6}, seed)[:32] {
			if sites[0].Node < 7 {
				t.Fatalf("seed %d takes node %d", seed, sites[0].Node)
			}
		}
	}
}

func TestANodesMirrorsDifferBySignalAndAreInOtherRacks(t *testing.T) {
	const nodes, pieces = 12, 48
	roster, partners := evenRoster(nodes, "a", "b", "c"), map[int]bool{}
	for name := range 'Z' {
		_, want := placerOf(roster, string(name), pieces)
		for i := range pieces {
			if w := want(i); w[1] != nil && roster.SameRack(w[0].Node, w[1].Node) {
				t.Fatalf("piece %d has both copies in one rack", i)
			} else if w[1] != nil && w[0].Node == 0 {
				partners[w[1].Node] = true
			}
		}
	}
	if len(partners) != nodes*2/3 {
		t.Errorf("node 0's mirrors are only on %v", slices.Sorted(maps.Keys(partners)))
	}
}
