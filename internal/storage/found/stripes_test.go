package found

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func seenOn(node int, owner uint64) sighting {
	return sighting{Copy: replica.Copy{Site: replica.Site{Segment: node, Node: node}, File: segment.Name{Owner: owner}}}
}

func TestAHoldingKeepsAFileOfAStripeOnlyIfItCouldLoseANode(t *testing.T) {
	const holder = 7
	for name, c := range map[string]struct {
		seen [][]sighting
		want bool
	}{
		"three nodes":       {[][]sighting{{seenOn(0, holder)}, {seenOn(1, holder)}, {seenOn(2, holder)}, nil}, true},
		"two nodes":         {[][]sighting{{seenOn(0, holder)}, {seenOn(1, holder)}, {seenOn(1, holder)}, nil}, false},
		"another's parity":  {[][]sighting{{seenOn(0, holder)}, {seenOn(1, holder)}, {seenOn(2, 8)}, nil}, false},
		"all but that file": {[][]sighting{{seenOn(0, segment.Unclaimed)}, {seenOn(1, holder)}, {seenOn(2, holder)}, {seenOn(3, holder)}}, false},
	} {
		if got := (sightedStripe{Stripe: &replica.Stripe{K: 2}, seen: c.seen}).keeps(holder, 0); got != c.want {
			t.Errorf("with %s, it is kept: %v", name, got)
		}
	}
}

func TestASearchSeesAllOnlyWithAtMostOneNodeOutAndNoneBusy(t *testing.T) {
	if !(search{out: []int{1}}).seesAll() || (search{out: []int{1, 2}}).seesAll() || (search{unclaimed: unclaimed{Busy: true}}).seesAll() {
		t.Error("it sees all when it can't, or not when it can")
	}
}
