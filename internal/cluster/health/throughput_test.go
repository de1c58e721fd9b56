package health

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestDisksOfLowThroughputAreNamedOnlyBesideMuchQuickerOnes(t *testing.T) {
	for perMiB, want := range map[[2]time.Duration][]string{
		{10 * ms, ms}: {"2 throughput slow"}, {10 * ms, 2 * ms}: {"2 throughput slow"},
		{10 * ms, 5 * ms}: nil, {10 * ms, 0}: nil, {2 * ms, ms / 5}: nil, {0, ms}: nil,
	} {
		ring := alike(12, ms/2)
		for i := range ring {
			ring[i].DiskPerMiB = perMiB[1]
		}
		ring[2].DiskPerMiB = perMiB[0]
		if got := judgeAll(reports(ring)); !slices.Equal(got, want) {
			t.Errorf("%v beside %v: got %q, want %q", perMiB[0], perMiB[1], got, want)
		}
	}
}

func TestDisksOfLowThroughputStillTakeRowsAndHideNoOtherVerdict(t *testing.T) {
	nodes := slices.Repeat([]Standing{{Live: true, Verdicts: []Verdict{{Part: OfThroughput, Segment: NoSegment, State: Slow}}}}, 2)
	p := NewPicture(append(nodes, Standing{Live: true, Verdicts: []Verdict{{Part: OfLink, State: Slow}}}, Standing{Live: true}))
	if len(p.Verdicts(0)) != 1 || p.Disk(0) != Sound || !slices.Equal(p.Unsound(), []int{2}) {
		t.Errorf("the picture is %+v", p)
	}
}

// A node hears only its neighbours in the ring, and amid a few slow ones must not take their speed for the usual.
func TestSevenNeighboursWithDisksOfLowThroughputAreNamedAmongSeventyFive(t *testing.T) {
	const first, slow = 30, 7
	ring := alike(75, ms/2)
	var order []int
	for i := range ring {
		ring[i].DiskPerMiB, order = ms, append(order, i)
	}
	for i := range slow {
		ring[first+i].DiskPerMiB = 10 * ms
	}
	for node := first; node < first+slow; node++ {
		heard, witness := reports(ring), node-1
		if _, verdicts := Judge(History{}, evidence(heard, node)); len(verdicts) == 0 {
			t.Errorf("node %d is not named even on every node's report", node)
		}
		maps.DeleteFunc(heard, func(other int, _ Report) bool { return other < witness-Witnesses || other > witness+Witnesses })
		e := evidence(heard, node)
		for place, other := range Distant(order, witness) {
			e.Distant[place] = ring[other].DiskPerMiB
		}
		if _, verdicts := Judge(History{}, e); len(verdicts) == 0 {
			t.Errorf("node %d is not named", node)
		}
	}
}
