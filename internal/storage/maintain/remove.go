package maintain

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Drained reports whether nothing has a copy on a node that is draining, so
// that it can be removed without anything being left with one copy. A Conflict says what else the removal waits for.
func (k *Keeper) Drained(ctx context.Context, node int) (bool, error) {
	// The first look spares commits in flight a new epoch at every poll.
	if vacant, err := k.vacant(ctx, node); !vacant {
		return false, err
	}
	//guard:drain-epoch version.NewEpoch()
	if err := k.versions.Commit(ctx, nil, version.NewEpoch()); err != nil {
		return false, err
	}
	//guard:drain-second-look return k.vacant(ctx, node) => return true, nil
	return k.vacant(ctx, node)
}

// GiveUp takes the place of Drained for a node that will never return. A census then shows what was lost with it.
func (k *Keeper) GiveUp(ctx context.Context, node int) error {
	if k.files.Roster().IsLive(node) {
		return errs.Invalid.Errorf("node %d is running, so its rows can be copied: remove it without --accept-loss, or stop it first", node)
	}
	return k.versions.Commit(ctx, nil, version.NewEpoch(), k.stamp(emptyPrefix, node))
}

// DrainedSegments returns the segments that are being drained on their own, and are known to hold nothing that is needed.
// One may still have files, such as those of dropped versions, or the old names that an upgrade keeps.
func (k *Keeper) DrainedSegments(ctx context.Context) (drained []int) {
	for _, n := range k.files.Roster().Nodes {
		if n.State == member.Removed {
			continue
		}
		for _, id := range n.Draining {
			if vacant, _ := k.vacantIn(ctx, n.ID, exposure{Segments: []int{id}, Coming: true}); vacant { // it is false after any failure
				drained = append(drained, id)
			}
		}
	}
	return drained
}

func (k *Keeper) vacant(ctx context.Context, node int) (bool, error) {
	return k.vacantIn(ctx, node, exposure{Nodes: []int{node}, Coming: true})
}

// vacantIn reports whether nothing depends on a node, or on the part of it that a question names.
func (k *Keeper) vacantIn(ctx context.Context, node int, part exposure) (bool, error) {
	d, err := k.doubts(ctx)
	if err != nil {
		return false, err
	}
	// Unclaimed files come first, since adoption takes them from here into groups.
	//guard:drain-unclaimed node => -1
	if some, err := k.unclaimedOn(ctx, node); some {
		return false, err
	}
	if held := k.exposedAnywhere(ctx, d, part); len(held.Holdings) > 0 {
		return false, nil
	}
	// No node can report the files that it lacks, or has in no group. Those versions are marked as hurt, unless the loss is too recent for that.
	refs, needs := k.hurt(ctx, d), k.holdsMissing
	if slices.Contains(d.out(), node) {
		if needs = k.uses; d.blind() {
			refs = k.versions.AllKept(ctx)
		}
	}
	for ref, err := range refs {
		if err != nil {
			return false, err
		}
		v, err := k.versions.LoadKept(ctx, ref)
		if errors.Is(err, errs.NotFound) {
			continue
		} else if err != nil {
			return false, err
		}
		//guard:drain-dissolving v.Held => nil
		if dissolving, err := k.isDissolving(ctx, v.Held); err != nil || dissolving || needs(ctx, v, node) {
			return false, err
		}
	}
	return true, nil
}

// holdsMissing reports whether a node that answers has, under any name, a file that one of its homes lacks, or might have.
func (k *Keeper) holdsMissing(ctx context.Context, v *version.Version, node int) bool {
	roster := k.files.Roster()
	return k.survey(ctx, v.Groups, k.filesInReach(ctx, v), replica.ByName, func(chunk surveyed) error {
		var missing []replica.Piece
		for i, p := range chunk.listed {
			if chunk.pieces[i].Margin(chunk.found[i]) < replica.LeastMargin || !chunk.found[i][0].Readable() {
				p = v.Groups.Everywhere(roster, p)
				p.Stripe, p.Copies = nil, slices.DeleteFunc(p.Copies, func(c replica.Copy) bool { return c.Node != node })
				missing = append(missing, p)
			}
		}
		found, err := k.files.Survey(ctx, missing, replica.ByName, replica.EveryNode)
		if slices.ContainsFunc(found, func(copies []replica.Condition) bool { return !replica.LostForGood(copies) }) {
			return errEnough
		}
		return err
	}) != nil
}

// uses reports whether a version may need a copy on a node that can't say: as a home, or as an earlier one that has what the homes lack.
// Nothing says where the files of lost+found were before their adoption, so any node may have the last copy of one.
func (k *Keeper) uses(ctx context.Context, v *version.Version, node int) bool {
	purpose, _ := version.PurposeOf(v.Ref())
	roster := k.files.Roster()
	err := k.survey(ctx, v.Groups, k.filesOf(ctx, v), replica.ByName, func(chunk surveyed) error {
		for i, p := range chunk.listed {
			place, found := v.Groups.Find(p).Place, chunk.found[i]
			home := place.Homes.HasNode(node) || place.Goal().HasNode(node)
			spare := slices.Contains(found, replica.Gone) && replica.OnNode(v.Groups.Anywhere(p).Copies, node)
			last := chunk.pieces[i].Margin(found) < 0 && (purpose == version.ForFound || replica.OnNode(v.Groups.Everywhere(roster, p).Copies, node))
			if home || spare || last {
				return errEnough
			}
		}
		return nil
	})
	return err != nil // a page that can't be read may list anything
}
