package service

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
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
	// cached is when a job last read the version through caches. It has its own key.
	cached time.Time
}

func usesKey(ref signal.Ref) string   { return usesPrefix + ref.String() }
func cachedKey(ref signal.Ref) string { return usesKey(ref) + "/cached" }

func (u uses) recent(now time.Time) int {
	if now.Sub(u.Last) > usesSpan {
		return 0
	}
	return u.Count
}

func (u uses) tell(ask *plan.Request, now time.Time) {
	ask.Uses, ask.Hot, ask.Cached = max(0, u.recent(now)), now.Sub(u.Last) < replica.CacheLasts, now.Sub(u.cached) < replica.CacheLasts
}

func (s *Service) usesOf(ctx context.Context, ref signal.Ref) (u uses, _ error) {
	entries, err := s.Catalog.GetMany(ctx, usesKey(ref), cachedKey(ref))
	if err != nil {
		return u, err
	}
	var cached uses
	if err := entries[1].Decode(&cached); err != nil {
		return u, err
	}
	u.cached = cached.Last
	err = entries[0].Decode(&u)
	return u, err
}

// noteCached tells later jobs that this one has left its input in caches.
func (d *driver) noteCached() {
	if len(d.record.Plan.Homes) > 0 {
		note := catalog.PutJSON(cachedKey(d.record.Refs[0]), uses{Count: 1, Last: d.Clock.Now()})
		go func() { _, _ = d.Catalog.Commit(d.life, nil, note) }() // or they are priced too high
	}
}

// homes lists the nodes that cache pieces. Those that are down keep their places, so
// that the other pieces keep their homes.
func (s *Service) homes(problem *worker.Problem) replica.Homes {
	var nodes []int
	spared := s.spared()
	for _, node := range s.Members.Nodes() {
		if node.State != member.Removed && !slices.Contains(spared, node.ID) {
			nodes = append(nodes, node.ID)
		}
	}
	batch := int64(1)
	for _, piece := range problem.Listed[0].Pieces {
		batch = max(batch, piece.Box.Len())
	}
	return replica.InRuns(nodes, (problem.Inputs[0].Samples+batch-1)/batch)
}

func (s *Service) withHomes(c plan.Choice, problem *worker.Problem) plan.Choice {
	if c.Placement == plan.Cache {
		c.Homes = s.homes(problem)
	}
	return c
}

// cacheable reports whether the nodes' caches could hold all of a job's input at once, at both homes.
func cacheable(ask plan.Request) bool {
	var bytes, free int64
	for _, piece := range ask.Pieces {
		bytes += piece.Bytes
	}
	for i := range ask.Nodes {
		free += ask.Nodes[i].DiskFree
	}
	return float64(2*bytes) < replica.CacheShare*float64(free) && 2*len(ask.Pieces) < replica.MostCached*len(ask.Nodes)
}
