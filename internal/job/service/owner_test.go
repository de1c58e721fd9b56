package service

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

func TestOnlyTheOwnersJobsUndoAPlacementMadeByHand(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 6, smallMemory)
		ctx, s, bob := t.Context(), c.nodes[0], api.Caller{Name: "bob"}
		packed := api.Distribution{OnSegments: []int{0}, Mirrors: api.Paired}
		_, err := s.Store.Redistribute(ctx, alice, api.RedistributeRequest{Signal: "raw", Distribution: packed})
		c.must(err)
		request := c.request()
		request.Width = 0
		_, err = s.Catalog.Commit(ctx, nil, catalog.PutJSON(usesKey(signal.Ref{Name: "raw", Version: 1}), uses{Count: 1, Last: s.Clock.Now()}))
		c.must(err)
		for caller, want := range map[api.Caller]bool{alice: true, bob: false, {Name: "root", Admin: true}: true} {
			explained, err := s.Explain(ctx, caller, request)
			c.must(err)
			if got := slices.ContainsFunc(explained.Plans, func(p api.Plan) bool { return p.Placement == plan.Rebalance }); got != want {
				t.Errorf("a rebalance was priced for %s: %v", caller.Name, got)
			}
		}
		request.Placement = plan.Rebalance
		if _, err := s.Submit(ctx, bob, request); !errors.Is(err, errs.Denied) {
			t.Errorf("another user's forced rebalance: %v", err)
		}
		if _, err := s.Store.Rebalance(ctx, bob, signal.Ref{Name: "raw", Version: 1}); !errors.Is(err, errs.Denied) {
			t.Errorf("a rebalance planned before the rows were placed: %v", err)
		}
		c.verify(0, c.wait(0, c.submit(request).ID))
		if moved, err := s.Store.Peek(ctx, "raw"); err != nil || len(moved.OnSegments) > 0 {
			t.Errorf("the owner's rebalance left %+v, %v", moved, err)
		}
	})
}
