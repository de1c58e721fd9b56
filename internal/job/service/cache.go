package service

import (
	"context"
	"log/slog"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// caching tells the planner how a job's input could be cached on some nodes.
func caching(problem *worker.Problem, nodes []load.Report) plan.Caching {
	var bytes, free float64
	var pieces int
	for _, listed := range problem.Listed {
		for k := range listed.Pieces {
			bytes += listed.Scale * float64(listed.Pieces[k].Size)
		}
		pieces += int(listed.Scale * float64(len(listed.Pieces)))
	}
	for i := range nodes {
		free += float64(nodes[i].DiskFree) / float64(len(nodes))
	}
	input := problem.Inputs[0]
	return plan.Caching{
		Widest: plan.WidestRing(replica.Batches(input.Samples, problem.Listed[0].Pieces)),
		Least:  1 + max(int(replica.Copies*bytes/max(1, replica.CacheShare*free)), replica.Copies*pieces/replica.MostCached),
		Seed:   xxh3.HashString(input.Ref().String()),
		Homes: func(ring []int) (all [][2]int) {
			homes, pieces := problem.HomesOn(ring), problem.Listed[0].Pieces
			for k := range pieces {
				first, second := homes.Of(&pieces[k])
				all = append(all, [2]int{first, second})
			}
			return all
		},
	}
}

// fillCache has a ring of nodes fetch all that a job reads of its signal. Unless the job awaits that, the
// ring is recorded only once it is full. So no later job that could do without it waits for it either.
func (s *Service) fillCache(problem *worker.Problem, ring []int, awaited bool) {
	ctx, cancel := context.WithTimeout(s.life, replica.CacheLasts)
	defer cancel()
	pieces, err := problem.StoredPieces(ctx)
	if err == nil && s.Store.Files.FillCaches(ctx, problem.HomesOn(ring), pieces, awaited) && !awaited {
		err = s.noteCache(ctx, problem.Inputs[0].Ref(), ring)
	}
	if err != nil {
		slog.Debug("a cache was not recorded", "signal", problem.Inputs[0].Ref(), "cause", err)
	}
}

// CacheAhead begins to cache a recording that has just been closed, if it is packed, so that its first jobs find it spread.
func (s *Service) CacheAhead(sig api.Signal) {
	if !placement.ByHand(&sig) { // it lies evenly
		return
	}
	go func() {
		if err := s.cacheAhead(s.life, sig.Ref()); err != nil {
			slog.Debug("a recording was not cached", "signal", sig.Ref(), "cause", err)
		}
	}()
}

func (s *Service) cacheAhead(ctx context.Context, ref signal.Ref) error {
	input, err := s.Store.Peek(ctx, ref.String())
	if err != nil {
		return err
	}
	problem, err := worker.ListAll(ctx, input)
	// Each append would move all the earlier rows again.
	if err != nil || slices.ContainsFunc(problem.Listed[0].Pieces, func(p replica.Piece) bool { return p.Scan > 0 }) {
		return err
	}
	ask := plan.Request{Racks: s.racks(), Pieces: pieces(problem)}
	s.describeNodes(ctx, &ask, problem)
	planner, err := plan.New(ask)
	if err != nil {
		return err
	}
	if ring := planner.RingAhead(); ring != nil {
		s.fillCache(problem, ring, false)
	}
	return nil
}
