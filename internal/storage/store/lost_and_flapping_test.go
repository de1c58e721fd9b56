package store

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const flappingHoldsUpRepairs = "A flapping node holds up repairs if only one other has room"

func TestAGroupWithOneHomeLostAndOneFlappingIsCopiedToTheOnlyFitNode(t *testing.T) {
	t.Parallel()
	const fit, flapping, lost = 0, 1, 2
	c := newCluster(t, 3).withTwoCopies()
	src := c.ingestSmall("x", 1, api.Distribution{OnSegments: []int{flapping * perNode}, Mirrors: api.Paired})
	c.collect() // which labels the files
	p := c.pieces("x")[0]
	copied := func() error {
		for _, seg := range c.stores[fit].Files.Local() {
			if seg.Has(p.Copies[0].File, p.Size) {
				return nil
			}
		}
		return errors.New("the only copy is on the flapping node")
	}
	c.must(errIf(copied() == nil))
	c.loseTogether(lost)
	c.mark(flappingForLong(flapping))
	c.tryRepairs()
	broken := copied()

	c.must(c.members.Views[fit].SetHealth(c.ctx, flapping, nil))
	c.eventually(func() error {
		return errIf(slices.ContainsFunc(c.running(), func(s *Store) bool { return len(s.Files.Roster().Health.Verdicts(flapping)) > 0 }))
	})
	c.tryRepairs()
	c.must(errors.Join(copied(), c.reads("x", src)))
	knownbug.Expect(t, flappingHoldsUpRepairs, broken)
}

func TestLostRowsCanBeRestoredOnOneFitNodeAndOneThatFlaps(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4).withTwoCopies().withGroup()
	g, place := c.place()
	c.loseTogether(1, 3)
	c.mark(flappingForLong(2))
	refusal := c.stores[0].Resettle(c.ctx, placement.Housed{Group: g, Place: place}, nil)
	if c.placeOf(g).Homes.HasNode(0) && errors.Is(refusal, version.ErrRaced) {
		refusal = nil
	} else if refusal == nil || !strings.Contains(refusal.Error(), "too few nodes") {
		t.Fatalf("the group has no new homes, and the error is %v", refusal)
	}
	knownbug.Expect(t, flappingHoldsUpRepairs, refusal)
}
