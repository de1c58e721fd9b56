package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// mostRun is about the most pieces in a row that go to one node. Longer runs would leave
// a part of a recording, and the rebuilding of a lost node, to very few nodes.
const mostRun = 32

// leastRun is the fewest pieces in a run. A signal with too few for every node lies on fewer nodes, since
// with shorter stretches a job's nodes would do little but send each other their ends.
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

// newRuns returns nil if there are too few pieces for runs, on all the sites' nodes if every one must be
// used. Each seed gives another ring, so that over many signals a node's mirrors are on all the others.
func newRuns(r *replica.Roster, sites []replica.Site, every bool, pieces int64, seed uint64) *runs {
	var ring [][]replica.Site
	places := map[int]int{}
	for _, site := range sites {
		if _, seen := places[site.Node]; !seen {
			places[site.Node], ring = len(ring), append(ring, nil)
		}
		ring[places[site.Node]] = append(ring[places[site.Node]], site)
	}
	nodes := int(min(int64(len(ring)), pieces/leastRun))
	if nodes < 2 || every && nodes < len(ring) {
		return nil
	}
	if nodes < len(ring) {
		ring = neighbours(ring, nodes, r.Spared(), seed)
	}
	rand.New(rand.NewPCG(seed, 0)).Shuffle(nodes, func(i, j int) { ring[i], ring[j] = ring[j], ring[i] })
	var slots []int
	for i := range nodes {
		apart := func(other []replica.Site) bool { return i == 0 || !r.SameRack(ring[i-1][0].Node, other[0].Node) }
		if j := slices.IndexFunc(ring[i:], apart); j > 0 {
			ring[i], ring[i+j] = ring[i+j], ring[i]
		}
		slots = append(slots, slices.Repeat([]int{i}, len(ring[i]))...)
	}
	laps := (pieces-1)/int64(mostRun*nodes) + 1
	return &runs{r, ring[:nodes], slots, int((pieces-1)/laps + 1)}
}

// neighbours returns a ring with so many consecutive nodes first, but for any that are spared.
// Signals then share most of their nodes or none, so a job's nodes have the same work ahead of it.
func neighbours(ring [][]replica.Site, nodes int, spared []int, seed uint64) [][]replica.Site {
	first := int(seed%uint64(len(ring))) * nodes % len(ring)
	ring = slices.Concat(ring[first:], ring[:first])
	free := func(sites []replica.Site) bool { return !slices.Contains(spared, sites[0].Node) }
	for i := range nodes {
		if j := slices.IndexFunc(ring[nodes:], free); !free(ring[i]) && j >= 0 {
			ring[i], ring[nodes+j] = ring[nodes+j], ring[i]
		}
	}
	return ring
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
