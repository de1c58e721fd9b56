package replica

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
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
		all := segment.Union(disks...)
		if cause := c.Missing[id]; cause != nil {
			all = segment.Missing(all, cause)
		}
		s.segments[id] = segment.Open(id, all, s.noteDamage)
		pool, err := disk.Pool(dir)
		if err != nil {
			pool = strconv.Itoa(id)
		}
		pools[pool] = append(pools[pool], id)
	}
	s.pools, s.sharing = pools, map[int]int64{}
	for _, ids := range pools {
		for _, id := range ids {
			s.sharing[id] = int64(len(ids))
		}
	}
}

// noticePrefix and a segment's number are a key in the catalog while its disk has a notice.
const noticePrefix = "table/full/"

// tightPrefix and a segment's number are a key while its disk has no room to spare for further copies.
const tightPrefix = noticePrefix + "tight/"

// notice is why a working disk should be given fewer pieces.
type notice string

const (
	full     notice = ""
	reserved notice = "reserved" // it takes no results
	shared   notice = "catalog"  // a member of the catalog syncs its log there
	none     notice = "none"     // which has no key
)

func noticeOf(status segment.Status, hostsCatalog bool) notice {
	switch {
	case status.Full:
		return full
	case status.Reserved:
		return reserved
	case hostsCatalog:
		return shared
	}
	return none
}

func (s *Store) hostsCatalog(id int) bool {
	return s.catalogHome != nil && filepath.Dir(s.catalogHome()) == filepath.Clean(s.dirs[id]) && s.dirs[id] != ""
}

// keepRoomForCatalog has every segment on the catalog's disk leave it room, wherever on that disk its directory is.
func (s *Store) keepRoomForCatalog() {
	if s.catalogHome == nil {
		return
	}
	if home := s.catalogHome(); home != s.catalogDisk.home {
		// Its parent always exists. If that fails, so does the member, and it moves on.
		s.catalogDisk.home, s.catalogDisk.pool = home, ""
		if pool, err := disk.Pool(filepath.Dir(home)); home != "" && err == nil {
			s.catalogDisk.pool = pool
		}
	}
	for pool, ids := range s.pools {
		var all int64
		for _, id := range ids {
			all += s.segments[id].Status().Bytes
		}
		for _, id := range ids {
			s.segments[id].HostCatalog(pool == s.catalogDisk.pool || s.hostsCatalog(id), all-s.segments[id].Status().Bytes)
		}
	}
}

// KeptRoom returns how much of the free space on this node's disks no result may take, and the room that further copies would give back for one.
func (s *Store) KeptRoom() (bytes, reclaimable int64) {
	for _, ids := range s.pools {
		var kept []int64
		for _, id := range ids {
			if status := s.segments[id].Status(); status.Failure == nil {
				kept, reclaimable = append(kept, status.Kept), reclaimable+status.Reclaimable
			}
		}
		if len(kept) > 0 {
			bytes += slices.Min(kept) // a result goes to any segment that takes it
		}
	}
	return bytes, reclaimable
}

// Heads returns what this node's disks get done together if most of them spin, or else the zero value.
// Segments on one disk share its head.
func (s *Store) Heads() (heads load.Heads) {
	spinning := 0
	for _, ids := range s.pools {
		var rate float64
		var sync time.Duration
		for _, id := range ids {
			r, t := s.segments[id].Head()
			rate, sync = max(rate, r), max(sync, t)
		}
		if rate > 0 {
			spinning, heads.Rate, heads.Sync = spinning+1, heads.Rate+rate, max(heads.Sync, sync.Seconds())
		}
	}
	if heads.Count = spinning; 2*spinning <= len(s.pools) {
		return load.Heads{}
	}
	return heads
}

const (
	// spinningWait is what a job or a repair may wait at a sound spinning disk, behind some whole pieces and a full write cache.
	spinningWait = 2 * time.Second
	// sickSync is longer than a sound one usually takes to sync.
	sickSync = 150 * time.Millisecond
)

// patience returns the least that a transfer waits for a disk before it turns to another, given that for quick disks.
// Turning from a spinning disk that is only busy would have two heads pass over the whole piece. Other nodes' disks are taken to be like this one's.
func (s *Store) patience(class segment.Class, quick time.Duration) time.Duration {
	if class > segment.Interactive && s.spins.Load() {
		return max(quick, spinningWait)
	}
	return quick
}

// DiskOf returns a name that the segments on one disk of this node have in common.
func (s *Store) DiskOf(id int) string {
	for pool, ids := range s.pools {
		if slices.Contains(ids, id) {
			return pool
		}
	}
	return ""
}

// WatchDisks probes this node's disks, and tells the cluster which disks have failed, and how full they are.
// Between the two it calls probed, unless that is nil, with whether a failed disk has returned. If that fails, the cluster is told nothing.
// Call it at each tick, one call at a time.
func (s *Store) WatchDisks(ctx context.Context, probed func(returned bool) error) error {
	var probes sync.WaitGroup
	var back atomic.Bool
	s.keepRoomForCatalog()
	for id, seg := range s.segments {
		seg.Promise(s.Roster().Promised * s.sharing[id])
		probes.Go(func() { back.CompareAndSwap(false, seg.Probe()) })
	}
	probes.Wait()
	heads := s.Heads()
	s.spins.Store(heads.Count > 0 && heads.Sync < sickSync.Seconds())
	if probed != nil {
		if err := probed(back.Load()); err != nil {
			return err
		}
	}
	return s.reportDisks(ctx)
}

func (s *Store) reportDisks(ctx context.Context) error {
	following, err := s.catalog.FollowShared(ctx, noticePrefix)
	if err != nil {
		return err
	}
	s.notices.Store(following)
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
		if status.Failure == nil {
			ops = append(ops, roster.tellFree(id, status.Free/s.sharing[id])...)
		}
		if tight := status.ExtraRoom == 0 && status.Failure == nil; tight && !roster.Tight[id] {
			ops = append(ops, catalog.Put(tightPrefix+strconv.Itoa(id), nil))
		} else if !tight && roster.Tight[id] {
			ops = append(ops, catalog.Delete(tightPrefix+strconv.Itoa(id)))
		}
		key, now := noticePrefix+strconv.Itoa(id), noticeOf(status, s.hostsCatalog(id))
		if now == roster.notice(id) {
			continue
		}
		if now == none {
			ops = append(ops, catalog.Delete(key))
		} else {
			ops = append(ops, catalog.Put(key, []byte(now)))
		}
	}
	if len(ops) == 0 {
		return nil
	}
	_, err = s.catalog.Commit(ctx, nil, ops...)
	return err
}
