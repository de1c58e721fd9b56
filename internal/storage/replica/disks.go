package replica

import (
	"context"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func (s *Store) openSegments(c Config) {
	pools := map[string][]int{}
	for id, dir := range c.Dirs {
		var disks []segment.Disk
		if dir != "" {
			disks = append(disks, c.Disk(dir))
		}
		for _, duplicate := range c.Duplicates[id] {
			disks = append(disks, c.Disk(duplicate))
		}
		s.segments[id] = segment.Open(id, segment.Union(disks...), s.noteDamage)
		pool, err := disk.Pool(dir)
		if err != nil {
			pool = strconv.Itoa(id)
		}
		pools[pool] = append(pools[pool], id)
	}
	s.sharing = map[int]int64{}
	for _, ids := range pools {
		for _, id := range ids {
			s.sharing[id] = int64(len(ids))
		}
	}
}

// fullPrefix and a segment's number are a key in the catalog while its disk is full.
const fullPrefix = "table/full/"

// WatchDisks probes this node's disks, and tells the cluster which have failed or filled. Even with
// an error, it reports whether a failed disk has returned. Call it at each tick, one call at a time.
func (s *Store) WatchDisks(ctx context.Context) (returned bool, err error) {
	var probes sync.WaitGroup
	var back atomic.Bool
	for _, seg := range s.segments {
		probes.Go(func() { back.CompareAndSwap(false, seg.Probe()) })
	}
	probes.Wait()
	return back.Load(), s.reportDisks(ctx)
}

func (s *Store) reportDisks(ctx context.Context) error {
	if s.full.Load() == nil {
		following, err := s.catalog.Follow(ctx, fullPrefix)
		if err != nil {
			return err
		}
		s.full.Store(following)
	}
	roster := s.Roster()
	var ops []catalog.Op
	for id, seg := range s.segments {
		status := seg.Status()
		if failed := status.Failure != nil; failed != roster.Failed[id] {
			slog.Warn("a segment's disk has failed or returned", "segment", id, "failure", status.Failure)
			if err := s.members.SetFailed(ctx, id, failed); err != nil {
				return err
			}
		}
		if key := fullPrefix + strconv.Itoa(id); status.Full && !roster.Full[id] {
			ops = append(ops, catalog.Put(key, nil))
		} else if !status.Full && roster.Full[id] {
			ops = append(ops, catalog.Delete(key))
		}
	}
	if len(ops) == 0 {
		return nil
	}
	_, err := s.catalog.Commit(ctx, nil, ops...)
	return err
}
