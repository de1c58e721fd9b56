package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/label"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A segment that changes its part in a group may be left with files that it should not have. This file has them deleted.

func needsFurther(f upkeep.File) bool { return f.Label.Need().Further() }

// isFurtherCopy reports whether a file is to stay here as a further copy. Rows give way when their room is needed.
func (rep *Repairer) isFurtherCopy(f upkeep.File, place placement.Place) bool {
	need := f.Label.Need()
	return place.Further.Has(rep.env.Site(f.Seg.ID)) && !label.IsMisnamed(f.Entry, label.FurtherSlot) && need != segment.NoFurther && (need != segment.FurtherIfRoom || !f.Seg.Status().Reclaiming)
}

// shed deletes the files that a site should not have after a change of its part in a group: on a further home, those that need no
// further copy, and on a home, those named for another slot.
func (rep *Repairer) shed(ctx context.Context, sh upkeep.Shard, place placement.Place) placement.Outcome {
	seg, slot := rep.files.Local()[sh.Segment], slices.Index(place.Homes.Sites(), rep.env.Site(sh.Segment))
	for entries := range rep.env.BatchesOf(sh) {
		var doubles []upkeep.File
		for _, e := range entries {
			if slot < 0 && !rep.isFurtherCopy(upkeep.File{Entry: e, Seg: seg}, place) {
				return rep.handOver(ctx, sh)
			} else if slot >= 0 && label.IsMisnamed(e, slot) {
				doubles = append(doubles, upkeep.File{Entry: e, Seg: seg})
			}
		}
		if len(doubles) == 0 {
			continue
		}
		out := rep.whileDeleting(ctx, sh, func(now placement.Place, discard func([]upkeep.File) error) placement.Outcome {
			//guard:double-same-place now.Rev != place.Rev
			if now.Rev != place.Rev {
				return failed(version.ErrRaced)
			}
			if sh.Group.K > 0 { // they are another home's files, and no copies of this one's
				result, err := rep.spread(ctx, sh, now, now.Homes, now.Homes.Where(func(home replica.Site) bool { return home != rep.env.Site(sh.Segment) }), func(files []upkeep.File) error {
					return discard(slices.DeleteFunc(files, func(f upkeep.File) bool { return !label.IsMisnamed(f.Entry, slot) }))
				})
				return result.or(err)
			}
			return failed(discard(slices.DeleteFunc(doubles, func(f upkeep.File) bool {
				l, _ := label.Parse(f.Label)
				//guard:double-has-own !seg.Has(l.NameIn(slot), l.Size)
				return !seg.Has(l.NameIn(slot), l.Size)
			})))
		})
		if !out.Done() {
			return out
		}
	}
	return placement.Outcome{}
}

// passOn gives a group's further homes the copies that a stray shard has for them, so that its deletion costs no copy.
// It also succeeds if the cluster has no node or no room for further copies.
func (rep *Repairer) passOn(ctx context.Context, sh upkeep.Shard, place placement.Place, files []upkeep.File) error {
	var entries []segment.Entry
	for _, f := range files {
		if needsFurther(f) {
			entries = append(entries, f.Entry)
		}
	}
	if len(entries) == 0 || place.Further.Has(rep.env.Site(sh.Segment)) {
		return nil
	}
	if next := rep.appointed(sh.Group, place, place.Further); next.Further != place.Further {
		return errors.Join(rep.versions.SetPlace(ctx, sh.Group, next), version.ErrRaced)
	}
	if err := rep.offerFurther(ctx, sh, place, entries); !errors.Is(err, errs.Overloaded) {
		return err
	}
	return nil
}
