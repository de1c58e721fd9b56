package found

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/collect"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// sorter goes through this node's disks after a restore with loss, and sets aside for lost+found the files that the catalog does not need.
type sorter struct {
	versions   *version.Store
	env        *upkeep.Env
	collector  *collect.Collector
	sortedOnce *atomic.Bool // which it sets

	restored catalog.Entry
}

func (s *sorter) step(ctx context.Context) (failure error) {
	if s.restored, failure = s.env.RestoredEntry(ctx); failure != nil {
		return failure
	}
	for _, seg := range s.versions.Files.Local() {
		unsorted, err := seg.Unsorted(catalog.LastRestore(s.restored))
		for ids := range slices.Chunk(unsorted, upkeep.OwnersAtOnce) {
			owners, unread := s.versions.Owners(ctx, ids, false)
			if unread != nil {
				return unread
			}
			for _, o := range owners {
				if e := s.sort(ctx, seg, o); e != nil {
					err = e
				}
			}
		}
		if err == nil { // this marks the disk as sorted. A restart before that would have lost+found take what has been written since
			_, err = seg.Unsorted(catalog.LastRestore(s.restored))
		}
		failure = errors.Join(failure, err)
	}
	s.sortedOnce.Store(true)
	return failure
}

func (s *sorter) sort(ctx context.Context, seg *segment.Segment, o *version.Owner) error {
	if len(o.Holdings) == 0 {
		return seg.Sort(ctx, o.ID, func(segment.Name) bool { return o.Live || o.Old }) // a live one began after the restore
	}
	files := seg.Files(o.ID) // before the owner is read again: an open ingest may be resumed at any moment
	again, err := s.versions.Owners(ctx, []uint64{o.ID}, true)
	if err != nil {
		return err
	}
	o = again[0]
	listed := map[segment.Name]bool{}
	unread := s.collector.EachFile(ctx, o, func(p replica.Piece, _ version.HoldingID, _ segment.Need) {
		for _, c := range p.Copies {
			listed[c.File] = true
		}
	})
	if unread != nil && !s.lacksPage(ctx, o) {
		return unread
	}
	// These stay in both places. An ingest, a load or a job may have ended in the lost history, as a version that shares its files.
	// One that has changed since the restore may have been open then, unless it has stripes. And a page that is lost may or may not list the files that no other does.
	own := o.Holdings[version.HoldingID{Owner: o.ID}]
	//guard:sort-preserves-open own.Open
	wasOpen := own != nil && (own.Open || own.Code.IsCopies() && own.Same.Rev > s.restored.Rev)
	inBoth := slices.DeleteFunc(slices.Collect(maps.Keys(files)), func(name segment.Name) bool { return !wasOpen && (unread == nil || listed[name]) })
	if len(inBoth) > 0 && seg.AwaitsSorting(o.ID, o.Restore) {
		if err := seg.Preserve(ctx, inBoth...); err != nil {
			return err
		}
	}
	return seg.Sort(ctx, o.ID, func(name segment.Name) bool {
		_, wasHere := files[name]
		return listed[name] || unread != nil || o.Live || o.Old || o.Open() && version.IsNote(name) || !wasHere
	})
}

// lacksPage reports whether one of an owner's pages has no copy left to wait for, as when its version was dropped after the backup.
func (s *sorter) lacksPage(ctx context.Context, o *version.Owner) bool {
	groups, err := s.versions.Groups(ctx)
	if err != nil {
		return false
	}
	for _, h := range o.Holdings {
		if lost, _ := s.versions.LostPage(ctx, &manifest.Page{Children: h.Tree}, groups); lost != nil { // an error is a reason to wait
			return true
		}
	}
	return false
}
