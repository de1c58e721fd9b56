package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// mostRun is about the most pieces in a row that go to one node. Longer runs would leave
// a part of a recording, and the rebuilding of a lost node, to very few nodes.
const mostRun = 32

// leastRun is the fewest pieces for each node with which a signal is stored in runs.
const leastRun = 2

// runs deals a signal of known length in laps round a ring of nodes, each taking one unbroken
// run. If a run's mirror is on the next run's node, then each node holds two runs that touch.
// A job that computes both copies of its result can so give each node one stretch, and move no rows.
type runs struct {
	roster *replica.Roster
	ring   [][]replica.Site // each node's sites
	// slots has each node's place in the ring once for each of its sites, so that they fill evenly.
	slots []int
	lap   int // pieces
}

// newRuns returns nil if there are too few pieces for runs. Each seed gives another ring, so
// that over many signals a node's mirrors are on all the others.
func newRuns(r *replica.Roster, sites []replica.Site, pieces int64, seed uint64) *runs {
	var ring [][]replica.Site
	places := map[int]int{}
	for _, site := range sites {
		if _, seen := places[site.Node]; !seen {
			places[site.Node], ring = len(ring), append(ring, nil)
		}
		ring[places[site.Node]] = append(ring[places[site.Node]], site)
	}
	nodes := int64(len(ring))
	if nodes < 2 || pieces < leastRun*nodes {
		return nil
	}
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(ring), func(i, j int) { ring[i], ring[j] = ring[j], ring[i] })
	var slots []int
	for i := range ring {
		apart := func(other []replica.Site) bool { return i == 0 || !r.SameRack(ring[i-1][0].Node, other[0].Node) }
		if j := slices.IndexFunc(ring[i:], apart); j > 0 {
			ring[i], ring[i+j] = ring[i+j], ring[i]
		}
		slots = append(slots, slices.Repeat([]int{i}, len(ring[i]))...)
	}
	laps := (pieces-1)/(mostRun*nodes) + 1
	return &runs{r, ring, slots, int((pieces-1)/laps + 1)}
}

// sites returns a piece's site, and one on the next run's node, or nil if that is in the same rack.
// along is how far through its run the piece is, between 0 and 1.
func (r *runs) sites(ordinal int) (own, next *replica.Site, along float64) {
	place := r.slots[ordinal%r.lap*len(r.slots)/r.lap]
	// A node's pieces take its sites in turn, from one lap to the next too.
	first, _ := slices.BinarySearch(r.slots, place)
	start := func(slot int) int { return (slot*r.lap + len(r.slots) - 1) / len(r.slots) }
	length, at := start(first+len(r.ring[place]))-start(first), ordinal%r.lap-start(first)
	turn := ordinal/r.lap*length + at

	sites, following := r.ring[place], r.ring[(place+1)%len(r.ring)]
	if own = &sites[turn%len(sites)]; !r.roster.SameRack(own.Node, following[0].Node) {
		next = &following[turn%len(following)]
	}
	return own, next, (float64(at) + 0.5) / float64(length)
}
