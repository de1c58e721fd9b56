package service

import (
	"context"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// usesSpan is how long after its last job a signal still counts as in use.
const usesSpan = 24 * time.Hour

// uses counts the jobs on one version, and says where it is cached. Only prices rest on it, so updates may be lost.
type uses struct {
	Count int       `json:"count"`
	Last  time.Time `json:"last"`
	// Ring is the nodes of its cache, which is expected to be full at the time Filled.
	Ring   []int     `json:"ring,omitempty"`
	Filled time.Time `json:"filled,omitzero"`
}

func usesKey(ref signal.Ref) string { return usesPrefix + ref.String() }

func (u uses) recent(now time.Time) int {
	if now.Sub(u.Last) > usesSpan {
		return 0
	}
	return u.Count
}

// isHot reports whether the last use was too recent for a cache to have forgotten it.
func (u uses) isHot(now time.Time) bool { return now.Sub(u.Last) < replica.CacheLasts }

// tell describes the earlier jobs to the planner. As many again are expected while a cache lasts, and at least one.
func (u uses) tell(ask *plan.Request, now time.Time) {
	ask.Uses, ask.Caching.Reuses = max(0, u.recent(now)), 1
	if u.isHot(now) {
		ask.Caching.Ring, ask.Caching.Filling, ask.Caching.Reuses = u.Ring, max(0, u.Filled.Sub(now).Seconds()), max(1, u.Count)
	}
}

// after returns the uses once a planner's job has been submitted.
func (u uses) after(planner *plan.Planner, now time.Time) uses {
	if !u.isHot(now) {
		u.Ring, u.Filled = nil, time.Time{}
	}
	u.Count, u.Last = u.recent(now)+1, now
	return u.cachedOn(planner.Opened())
}

// cachedOn enters a cache that has just begun to fill, unless its ring is nil.
func (u uses) cachedOn(ring []int, seconds float64) uses {
	if ring != nil {
		u.Ring, u.Filled = ring, u.Last.Add(time.Duration(seconds*float64(time.Second)))
	}
	return u
}

func (s *Service) usesOf(ctx context.Context, ref signal.Ref) (u uses, _ error) {
	entries, err := s.Catalog.GetMany(ctx, usesKey(ref))
	if err != nil {
		return u, err
	}
	err = entries[0].Decode(&u)
	return u, err
}
