package service

import (
	"context"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// usesSpan is how long after its last job a signal still counts as in use.
const usesSpan = 24 * time.Hour

// uses counts the jobs on one version. Only prices rest on it, so updates may be lost.
type uses struct {
	Count int       `json:"count"`
	Last  time.Time `json:"last"`
}

func usesKey(ref signal.Ref) string { return usesPrefix + ref.String() }

func (u uses) recent(now time.Time) int {
	if now.Sub(u.Last) > usesSpan {
		return 0
	}
	return u.Count
}

func (u uses) tell(ask *plan.Request, now time.Time) {
	ask.Uses, ask.Hot = max(0, u.recent(now)), now.Sub(u.Last) < replica.CacheLasts
}

func (s *Service) usesOf(ctx context.Context, ref signal.Ref) (u uses, _ error) {
	entries, err := s.Catalog.GetMany(ctx, usesKey(ref))
	if err != nil {
		return u, err
	}
	err = entries[0].Decode(&u)
	return u, err
}

// homes deals an input's pieces to some nodes' caches.
func homes(problem *worker.Problem, nodes []int) replica.Homes {
	if len(nodes) == 0 {
		return nil
	}
	batch := int64(1)
	var sealedOn []int
	for _, piece := range problem.Listed[0].Pieces {
		batch = max(batch, piece.Box.Len())
		if piece.Stripe != nil {
			sealedOn = append(sealedOn, piece.Copies[0].Node)
		}
	}
	batches := (problem.Inputs[0].Samples + batch - 1) / batch
	if int64(len(sealedOn)) == batches {
		return replica.AlongRuns(nodes, sealedOn)
	}
	return replica.InRuns(nodes, batches)
}

// homesOfPieces returns the homes, among some nodes, of all that a job reads.
func homesOfPieces(problem *worker.Problem, nodes []int) (all [][2]int) {
	among := homes(problem, nodes)
	for i := range problem.Listed {
		for k := range problem.Listed[i].Pieces {
			first, second := among.Of(&problem.Listed[i].Pieces[k])
			all = append(all, [2]int{first, second})
		}
	}
	return all
}

// leastHomes returns how many usual nodes' caches could hold all of a job's input at once, at both homes.
func leastHomes(ask plan.Request) int {
	var bytes, free float64
	for _, piece := range ask.Pieces {
		bytes += float64(piece.Bytes)
	}
	for i := range ask.Nodes {
		free += float64(ask.Nodes[i].DiskFree) / float64(len(ask.Nodes))
	}
	return 1 + max(int(2*bytes/max(1, replica.CacheShare*free)), 2*len(ask.Pieces)/replica.MostCached)
}
