package replica

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// This file fills the nodes' caches ahead of their readers, and empties them for writers.

const fillCachePath = "/node/replica/fill-cache"

// fillOrder lists the pieces that a node is to cache.
type fillOrder struct {
	Pieces []*atHome `json:"pieces"`
	// Awaited says that a job is about to read them. Otherwise they are fetched only while the node has no jobs.
	Awaited bool `json:"awaited,omitempty"`
}

// FillCaches has both homes of some pieces fetch them, behind all users' work, and reports whether
// most of them did. A failure costs little, since a home also fetches whatever it is asked for.
func (s *Store) FillCaches(ctx context.Context, homes Homes, pieces []Piece, awaited bool) bool {
	orders := map[int][]*atHome{}
	for role := range Copies { // first homes first, since the second ones ask them
		for i := range pieces {
			first, second := homes.Of(&pieces[i])
			if node := [Copies]int{first, second}[role]; !OnNode(pieces[i].Copies, node) {
				orders[node] = append(orders[node], newAtHome(&pieces[i], node, first))
			}
		}
	}
	var calls sync.WaitGroup
	var filled atomic.Int64
	for node, order := range orders {
		if s.cacheServes(node) {
			calls.Go(func() {
				if err := s.peers.Call(ctx, node, fillCachePath, fillOrder{order, awaited}, nil); err != nil {
					slog.Debug("a cache was not filled", "home", node, "cause", err)
				} else {
					filled.Add(1)
				}
			})
		}
	}
	calls.Wait()
	return 2*int(filled.Load()) >= len(orders)
}

// fillCacheHere fetches one piece at a time, of all the orders that the node has.
func (s *Store) fillCacheHere(ctx context.Context, order fillOrder) (any, error) {
	ctx = priority.WithDue(ctx, priority.AfterAllJobs)
	for _, home := range order.Pieces {
		for !order.Awaited && priority.HadJob(ctx, s.pace) {
			if !sleep.For(ctx, s.pace) {
				return nil, ctx.Err()
			}
		}
		select {
		case s.filling <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		err := s.readCached(ctx, segment.Background, home, nil, io.Discard)
		if <-s.filling; err != nil {
			return nil, err
		}
	}
	return nil, nil
}

const emptyCachePath = "/node/replica/empty-cache"

// emptiedPaces is how long the room of a cache may take to be known: its disks are probed, and their notices withdrawn.
const emptiedPaces = 3

// uncachedPaces is how long caches that were all found empty are not asked again. They stay shut for much longer.
const uncachedPaces = 15

// EmptyCaches has every node that takes writes give up its cache. It reports whether room may yet come of that,
// because one has lately done so, or is giving back the room of its further copies, or has not answered.
func (s *Store) EmptyCaches(ctx context.Context) (freeing bool) {
	if at := s.uncached.Load(); at != nil && time.Since(*at) < uncachedPaces*s.pace {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, homeTimeout)
	defer cancel()
	roster := s.Roster()
	var some atomic.Bool
	var calls sync.WaitGroup
	for node := range roster.Nodes {
		if !roster.Is(node, member.Active) || !s.Reachable(roster, node) {
			continue
		}
		calls.Go(func() {
			var lately bool
			if s.peers.Call(ctx, node, emptyCachePath, struct{}{}, &lately) != nil || lately {
				some.Store(true)
			}
		})
	}
	if calls.Wait(); !some.Load() {
		s.uncached.Store(new(monotonic.Now()))
	}
	return some.Load()
}

func (s *Store) emptyCacheHere(context.Context, struct{}) (lately bool, _ error) {
	known := s.pace * time.Duration(emptiedPaces+s.catalog.Timeouts().Slack)
	return time.Since(s.cache.empty()) < known || s.Reclaiming != nil && s.Reclaiming(known), nil
}
