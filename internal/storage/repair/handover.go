package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// This file deletes the files of a shard whose group has left its segment.

// handOver deletes a stray shard, which is one on a segment that its group has left. Each file goes once the homes say that they have it.
// If the segment is a further home, the further copies stay.
func (rep *Repairer) handOver(ctx context.Context, sh upkeep.Shard) placement.Outcome {
	return rep.whileLeaving(ctx, sh, func(place placement.Place, discard func([]upkeep.File) error) placement.Outcome {
		//guard:handover-settled place.Next != nil
		if place.Next != nil {
			return failed(version.ErrRaced)
		}
		var unplaced placement.Outcome
		view, asked := rep.versions.View(rep.files.Roster()), anySite
		if place.Homes.Any(view.Out) && (placement.Housed{Group: sh.Group, Place: place}).MayDoWithout(view.Out) {
			unplaced.Wait, asked = placement.HomeOut, func(home replica.Site) bool { return !view.Out(home) }
		}
		result, err := rep.spread(ctx, sh, place, place.Homes, place.Homes.Where(asked), func(files []upkeep.File) error {
			//guard:handover-further-filled rep.passOn(ctx, sh, place, files) => error(nil)
			if err := rep.passOn(ctx, sh, place, files); err != nil {
				unplaced, files = placement.Outcome{Err: err, HomesWhole: true}, slices.DeleteFunc(files, needsFurther)
			}
			//guard:handover-keeps-further rep.isFurtherCopy(f, place)
			return discard(slices.DeleteFunc(files, func(f upkeep.File) bool { return rep.isFurtherCopy(f, place) }))
		})
		return cmp.Or(result.or(err), unplaced)
	})
}

// whileLeaving runs a deletion from a stray shard. It fails with ErrRaced if the group has been sent back to this segment.
func (rep *Repairer) whileLeaving(ctx context.Context, sh upkeep.Shard, work deletion) placement.Outcome {
	return rep.whileDeleting(ctx, sh, func(place placement.Place, discard func([]upkeep.File) error) placement.Outcome {
		//guard:handover-stray !place.IsStray(rep.env.Site(sh.Segment))
		if !place.IsStray(rep.env.Site(sh.Segment)) {
			return failed(version.ErrRaced)
		}
		return work(place, discard)
	})
}

// deletion chooses files of a shard and passes them to discard, given the place of the shard's group.
type deletion func(place placement.Place, discard func([]upkeep.File) error) placement.Outcome

// whileDeleting runs a deletion, safely against moves.
//
// Another node might send the group here meanwhile, and count on these very files. So the segment first refuses offers, and only then
// reads the group's place. A move either shows in that place, or has its offers refused until the deletion has ended.
func (rep *Repairer) whileDeleting(ctx context.Context, sh upkeep.Shard, work deletion) placement.Outcome {
	if _, busy := rep.leaving.LoadOrStore(sh, true); busy {
		return placement.Outcome{Wait: placement.Deleting}
	}
	defer rep.leaving.Delete(sh)
	entries, err := rep.versions.Catalog.GetMany(ctx, version.EpochKey, catalog.RestoredKey)
	if err != nil {
		return failed(err)
	}
	groups, err := rep.versions.GroupsSince(ctx, entries[0].Rev)
	if err != nil {
		return failed(err)
	}
	place, ok := groups.Of(sh.Group)
	if !ok {
		return failed(version.ErrSplit)
	}
	restore := catalog.LastRestore(entries[1])
	unsorted := errors.New(string(placement.Unsorted))
	out := work(place, func(files []upkeep.File) error {
		// Until they are sorted they could only be set aside, and lost+found would keep copies of versions that were never lost.
		if slices.ContainsFunc(files, func(f upkeep.File) bool { return f.Seg.AwaitsSorting(f.Name.Owner, restore) }) {
			return unsorted
		}
		return rep.collector.Discard(ctx, files, restore)
	})
	if errors.Is(out.Err, unsorted) {
		return placement.Outcome{Wait: placement.Unsorted}
	}
	return out
}

// staying returns a shard's segment, or an error if some of the shard's files may be about to be deleted. It also looks at overlapping
// groups, since nodes hear of a split at different times.
func (rep *Repairer) staying(sh upkeep.Shard) (*segment.Segment, error) {
	seg := rep.files.Local()[sh.Segment]
	if seg == nil {
		return nil, errs.NotFound.Errorf("node %d has no segment %d", rep.versions.Node, sh.Segment)
	}
	for key := range rep.leaving.Range {
		//guard:leaving-overlaps other.Group.Overlaps(sh.Group) => other.Group == sh.Group
		if other := key.(upkeep.Shard); other.Segment == sh.Segment && other.Group.Overlaps(sh.Group) {
			return nil, errs.Unavailable.Errorf("segment %d is handing over group %s", sh.Segment, other.Group)
		}
	}
	return seg, nil
}
