package service

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// usesSpan is how long after its last job a signal still counts as in use.
const usesSpan = 24 * time.Hour

// reorderAfter is how long a cache that is filling behind jobs is left, before another job asks for it again.
const reorderAfter = time.Minute

// uses counts the jobs on one version, and says where it is cached. Only prices rest on it, so updates may be lost.
type uses struct {
	Count int       `json:"count"`
	Last  time.Time `json:"last"`
	// Ring is the nodes of its cache, which is expected to be full at the time Filled.
	Ring   []int     `json:"ring,omitempty"`
	Filled time.Time `json:"filled,omitzero"`
	// Ordered is when a job last had a cache filled behind it, which is not in Ring until it is full.
	Ordered time.Time `json:"ordered,omitzero"`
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

// count enters a job, and any cache that its planner has opened. awaits says that the job reads through that. It returns the ring to fill, or nil.
func (u *uses) count(planner *plan.Planner, awaits bool, now time.Time) []int {
	if !u.isHot(now) {
		u.Ring, u.Filled = nil, time.Time{}
	}
	u.Count, u.Last = u.recent(now)+1, now
	ring, seconds := planner.Opened()
	switch {
	case ring == nil:
	case awaits:
		u.Ring, u.Filled = ring, now.Add(time.Duration(seconds*float64(time.Second)))
	case now.Sub(u.Ordered) < reorderAfter:
		return nil
	default:
		u.Ordered = now
	}
	return ring
}

// noteCache records a version's cache that has just been filled.
func (s *Service) noteCache(ctx context.Context, ref signal.Ref, ring []int) error {
	for tries := 1; ; tries++ {
		entries, err := s.Catalog.GetMany(ctx, usesKey(ref))
		if err != nil {
			return err
		}
		var u uses
		if err := entries[0].Decode(&u); err != nil {
			return err
		}
		now := s.Clock.Now()
		u = uses{Count: u.recent(now), Last: now, Ring: ring}
		_, err = s.Catalog.Commit(ctx, []catalog.Cond{{Key: usesKey(ref), Rev: entries[0].Rev}}, catalog.PutJSON(usesKey(ref), u).IfRoom())
		if !errors.Is(err, errs.Conflict) || tries == maxRaces {
			return err
		}
	}
}

func (s *Service) usesOf(ctx context.Context, ref signal.Ref) (u uses, _ error) {
	entries, err := s.Catalog.GetMany(ctx, usesKey(ref))
	if err != nil {
		return u, err
	}
	err = entries[0].Decode(&u)
	return u, err
}
