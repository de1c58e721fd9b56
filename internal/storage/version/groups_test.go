package version

import (
	"context"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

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

// Every read, batch and commit waits for this, and in a rebuild every segment's groups move.
func TestCatchingUpWithMovesTakesTwoCallsThatBringOnlyTheMoves(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		var calls, entries atomic.Int64
		count := func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			reply, err := handle(ctx, req)
			if txn, ok := reply.(*pb.TxnResponse); ok {
				calls.Add(1)
				for _, r := range txn.GetResponses() {
					entries.Add(int64(len(r.GetResponseRange().GetKvs())))
				}
			}
			return reply, err
		}
		ctx := t.Context()
		s := New(Config{Catalog: catalogtest.Client(t, 0, catalogtest.StartPatient(t, grpc.UnaryInterceptor(count)))})
		want := map[placement.Group]placement.Slots{}
		move := func(segments int, gen uint32, to int) {
			for segment := range segments {
				first := replica.Site{Segment: segment, Node: segment}
				g := placement.Group{First: placement.SlotsOf(first, replica.Site{Segment: 5000, Node: 5000}), Gen: gen}
				want[g] = placement.SlotsOf(first, replica.Site{Segment: to, Node: to})
				_, ops := PlaceChanges(map[placement.Group]placement.Place{g: {Homes: want[g]}})
				if _, err := s.Catalog.Commit(ctx, nil, ops...); err != nil {
					t.Fatal(err)
				}
			}
		}
		catchUp := func() {
			epoch, err := s.Catalog.Get(ctx, EpochKey)
			if err != nil {
				t.Fatal(err)
			}
			calls.Store(0)
			entries.Store(0)
			groups, err := s.GroupsSince(ctx, epoch.Rev)
			if err != nil {
				t.Fatal(err)
			}
			for g, homes := range want {
				if place, _ := groups.Of(g); place.Homes != homes {
					t.Fatalf("group %v is on %v, and should be on %v", g, place.Homes, homes)
				}
			}
		}
		move(400, 0, 5001)
		move(400, 1, 5001)
		catchUp()
		const moves = 100
		move(moves, 0, 5002)
		if catchUp(); calls.Load() > 2 || entries.Load() > 2*moves+3 {
			t.Errorf("%d moves took %d calls, which brought %d entries", moves, calls.Load(), entries.Load())
		}
		move(2100, 1, 5003) // more than a member will go back through
		catchUp()
	})
}
