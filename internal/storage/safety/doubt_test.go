package safety

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

func sites(nodes ...int) (all placement.Slots) {
	for _, node := range nodes {
		all = all.And(placement.SlotsOf(replica.Site{Segment: node, Node: node}))
	}
	return all
}

func TestAnExposureCoversTheGroupsThatCouldNotDoWithoutItsNodes(t *testing.T) {
	pair, stripes := placement.Place{Homes: sites(0, 1)}, placement.Place{Homes: sites(0, 1, 2, 3, 4, 5)}
	moving := placement.Place{Homes: sites(0, 1), Next: new(sites(0, 2))}
	for name, c := range map[string]struct {
		q     exposure
		k     int
		place placement.Place
		want  bool
	}{
		"a home":                           {exposure{Nodes: []int{1}}, 0, pair, true},
		"a home's disk":                    {exposure{Segments: []int{1}}, 0, pair, true},
		"another node":                     {exposure{Nodes: []int{2}}, 0, moving, false},
		"a future home":                    {exposure{Nodes: []int{2}, Coming: true}, 0, moving, true},
		"both homes":                       {exposure{Nodes: []int{1}, Beside: new(0)}, 0, pair, true},
		"a home and another node":          {exposure{Nodes: []int{1}, Beside: new(2)}, 0, pair, false},
		"both homes after the move":        {exposure{Nodes: []int{2}, Beside: new(0)}, 0, moving, true},
		"as many homes as there is parity": {exposure{Nodes: []int{1}, Beside: new(0)}, 4, stripes, false},
		"more homes than there is parity":  {exposure{Nodes: []int{1, 2}, Beside: new(0)}, 4, stripes, true},
	} {
		if got := c.q.covers(placement.Group{First: c.place.Homes, K: c.k}, c.place, sites(0).At(0)); got != c.want {
			t.Errorf("asked about %s, it covers the group: %v", name, got)
		}
	}
}

func TestTheNodesAreBlindOnlyIfTwoHomesOfAFileMayBeInDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		d    doubts
		want bool
	}{
		"one down":                   {doubts{down: []int{0}}, false},
		"two down":                   {doubts{down: []int{0, 1}}, true},
		"two down for maintenance":   {doubts{down: []int{0, 1}, maintained: []int{0, 1}}, false},
		"one down and one audited":   {doubts{down: []int{0}, auditing: []int{1}}, true},
		"one down and a failed disk": {doubts{down: []int{0}, failed: []int{5}}, true},
		"two audited":                {doubts{auditing: []int{0, 1}}, false},
	} {
		c.d.roster = &replica.Roster{Nodes: []member.Node{{Segments: []int{4}}, {Segments: []int{5}}}}
		if got := c.d.blind(); got != c.want {
			t.Errorf("with %s, they are blind: %v", name, got)
		}
	}
}
