package table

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
		s.segments[id] = segment.Open(id, segment.Union(disks...), s.damaged.add)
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

// diskWatch tells the cluster what becomes of this node's disks.
type diskWatch struct {
	*Store
	// audit is set while an audit has yet to be asked for. Every start needs one,
	// because a disk that was rolled back looks perfectly healthy from here.
	audit bool
}

func (w *diskWatch) step(ctx context.Context) error {
	var probes sync.WaitGroup
	var returned atomic.Bool
	for _, seg := range w.segments {
		probes.Go(func() { returned.CompareAndSwap(false, seg.Probe()) })
	}
	probes.Wait()
	w.audit = w.audit || returned.Load()
	if w.full.Load() == nil {
		following, err := w.catalog.Follow(ctx, fullPrefix)
		if err != nil {
			return err
		}
		w.full.Store(following)
	}
	roster := w.roster()
	var ops []catalog.Op
	for id, seg := range w.segments {
		status := seg.Status()
		if failed := status.Failure != nil; failed != roster.failed[id] {
			slog.Warn("a segment's disk has failed or returned", "segment", id, "failure", status.Failure)
			if err := w.members.SetFailed(ctx, id, failed); err != nil {
				return err
			}
		}
		if key := fullPrefix + strconv.Itoa(id); status.Full && !roster.full[id] {
			ops = append(ops, catalog.Put(key, nil))
		} else if !status.Full && roster.full[id] {
			ops = append(ops, catalog.Delete(key))
		}
	}
	if w.audit {
		ops = append(ops, askAudit(w.self))
	}
	if len(ops) == 0 {
		return nil
	}
	err := w.commit(ctx, nil, ops...)
	w.audit = w.audit && err != nil
	return err
}

func askAudit(node int) catalog.Op { return catalog.Put(auditPrefix+strconv.Itoa(node), nil) }
