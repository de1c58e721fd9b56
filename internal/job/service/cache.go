package service

import (
	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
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
			homes := problem.HomesOn(ring)
			for _, listed := range problem.Listed {
				for k := range listed.Pieces {
					first, second := homes.Of(&listed.Pieces[k])
					all = append(all, [2]int{first, second})
				}
			}
			return all
		},
	}
}

// fillCache has a ring of nodes fetch all that a job reads, and does not wait for that.
func (s *Service) fillCache(problem *worker.Problem, ring []int) {
	if ring == nil {
		return
	}
	var pieces []replica.Piece
	for _, listed := range problem.Listed {
		pieces = append(pieces, listed.Pieces...)
	}
	go s.Store.Files.FillCaches(s.life, problem.HomesOn(ring), pieces)
}
