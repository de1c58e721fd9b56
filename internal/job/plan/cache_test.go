package plan

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// cacheable returns a job on some nodes that have room to cache its input.
func (j job) cacheable(nodes, uses int) Request {
	r := j.on(machines(nodes), Blocks)
	r.Caching.Least, r.Caching.Widest, r.Uses, r.Caching.Reuses = 1, WidestRing(j.pieces()), uses, uses
	return r
}

func TestACacheIsFilledOnlyWhereThatPays(t *testing.T) {
	for name, c := range map[string]struct {
		job  job
		uses int
		want bool
	}{
		"even and popular":      {evenJob, 9, false},
		"folded once":           {foldedJob, 0, false},
		"folded, and often":     {foldedJob, 19, true},
		"packed, and often too": {packedJob, 3, true},
	} {
		r := c.job.cacheable(75, c.uses)
		r.Fixed = true
		if got, e, _ := best(r); e.WillCacheOn > 0 != c.want || got.Placement == Cache != c.want {
			t.Errorf("%s:\n%s", name, e.Text())
		}
	}
}

func TestALaterJobKeepsToTheCacheThoughNodesComeAndGo(t *testing.T) {
	r := packedJob.cacheable(75, 0)
	r.Caching.Reuses, r.Nodes[40].Unsound = 1, true
	first := choose(t, r)
	if first.Placement != Cache || first.MoveSeconds == 0 || slices.Contains(first.Homes, 40) {
		t.Fatalf("the first job is placed by %s on %v", first.Placement, first.Homes)
	}
	for name, c := range map[string]struct {
		nodes int
		same  bool
	}{"the node is sound again": {75, true}, "some are down": {70, true}, "the cluster has grown by half": {112, false}} {
		r := packedJob.cacheable(c.nodes, 1)
		r.Caching.Ring, r.Fixed = first.Homes, !c.same
		if next := choose(t, r); slices.Equal(next.Homes, first.Homes) != c.same || c.same && next.Seconds > first.Seconds/2 {
			t.Errorf("when %s, a job takes %.1f s by %s on %d homes, and the first took %.1f", name, next.Seconds, next.Placement, len(next.Homes), first.Seconds)
		}
	}
}

func TestARingKeepsOffTheHoldersAndPutsNeighboursInDifferentRacks(t *testing.T) {
	r := job{28, 2, 8, false, paired}.cacheable(75, 0)
	r.Racks = map[int]string{}
	for node := range 75 {
		r.Racks[node] = string(rune('a' + node/12))
	}
	s, err := New(r)
	if err != nil {
		t.Fatal(err)
	}
	ring := s.RingAhead()
	if len(ring) != 32 || slices.Min(ring) < 6 {
		t.Fatalf("the ring is %v", ring)
	}
	for k, next := range ring[1:] {
		if r.Racks[ring[k]] == r.Racks[next] {
			t.Errorf("nodes %d and %d share a rack in %v", ring[k], next, ring)
		}
	}
}

func TestNothingIsCachedAheadIfItIsEvenOrSmallOrHasNoRoom(t *testing.T) {
	cramped := packedJob.cacheable(75, 0)
	cramped.Caching.Least = 76
	for name, r := range map[string]Request{"even": evenJob.cacheable(75, 0), "small": job{20, 2, 8, false, paired}.cacheable(75, 0), "cramped": cramped} {
		s, err := New(r)
		if err != nil {
			t.Fatal(err)
		}
		if ring := s.RingAhead(); ring != nil {
			t.Errorf("a signal that is %s is cached on %v", name, ring)
		}
	}
}

// Otherwise the few nodes that have it would send all the rows of a large cluster's jobs.
func TestAPopularSignalsCopiesSpreadOverALargeCluster(t *testing.T) {
	wire := func(uses int) (keeps bool, bytes int64) {
		r := job{28, 2, 8, false, func(k, _ int, _ *rand.Rand) [2]int { return [2]int{k / 2, (k/2 + 1) % 32} }}.cacheable(300, uses)
		r.Width, r.SecondCopy = 2, Computed
		choice, e, err := best(r)
		if err != nil {
			t.Fatal(err)
		}
		return choice.Keeps, e.Plans[0].WireBytes
	}
	early, cold := wire(1)
	if late, warm := wire(600); early || !late || warm > cold/2 {
		t.Errorf("the second job keeps rows: %v, and sends %d bytes; the 600th: %v and %d", early, cold, late, warm)
	}
}

func TestAFilterUsesItsSignalsCacheAndLeavesItsResponseWhereItIs(t *testing.T) {
	r := packedJob.cacheable(75, 3)
	r.Caching.Ring = choose(t, r).Homes
	for k := range 4 * len(r.Pieces) {
		r.Pieces = append(r.Pieces, Piece{Bytes: 8 << 20, Nodes: [2]int{k % 75, (k + 1) % 75}, OfResponse: true})
	}
	if got := choose(t, r); got.Placement != Cache || got.MoveSeconds > 0 {
		t.Errorf("it is placed by %s, after a move of %.1f s", got.Placement, got.MoveSeconds)
	}
}
