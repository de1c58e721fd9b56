package version

import (
	"context"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

func TestAStartingNodeTakesTheGroupsFromItsRelayAndOnlyLaterMovesFromTheCatalog(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		ctx, member := t.Context(), catalogtest.Start(t)
		relay := catalogtest.Client(t, 0, member)
		pair := func(first, second int) placement.Slots {
			return placement.SlotsOf(replica.Site{Segment: first, Node: first}, replica.Site{Segment: second, Node: second})
		}
		early, late := placement.Group{First: pair(0, 1)}, placement.Group{First: pair(1, 0)}
		move := func(g placement.Group, to placement.Slots) {
			_, ops := PlaceChanges(map[placement.Group]placement.Place{g: {Homes: to}})
			_, err := relay.Commit(ctx, nil, ops...)
			must(err)
		}
		move(early, pair(0, 2))
		move(late, pair(1, 2))
		stale, err := relay.Since(ctx, groupPrefix, 0)
		must(err)
		move(late, pair(1, 3))
		// Only the relay has the early record then, which shows where the node read it.
		_, err = relay.Commit(ctx, nil, catalog.Delete(groupPrefix+early.String()))
		must(err)

		own, err := catalog.New(catalog.Config{Node: 1, Members: []catalog.Member{member}, Dial: memnet.Of(t).Dialer(),
			Relay: func(context.Context, string, int64) (catalog.Changes, error) { return stale, nil }})
		must(err)
		defer own.Close()
		groups, err := (&Store{Config: Config{Catalog: own}, readingGroups: make(chan struct{}, 1)}).Groups(ctx)
		must(err)
		for g, want := range map[placement.Group]placement.Slots{early: pair(0, 2), late: pair(1, 3)} {
			if place, _ := groups.Of(g); place.Homes != want {
				t.Errorf("group %v is on %v, and should be on %v", g, place.Homes, want)
			}
		}
	})
}
