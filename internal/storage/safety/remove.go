package safety

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Drained reports whether a node that is draining may be removed: nothing has a copy on it, and no file has a home in doubt or awaits mending.
// A Conflict says what the removal waits for, other than the node's own files.
func (chk *Checker) Drained(ctx context.Context, node int) (bool, error) {
	// A new epoch makes every commit in flight check its files again, so none is begun until a first look has passed.
	if vacant, err := chk.vacant(ctx, node); !vacant {
		return false, err
	}
	//guard:drain-epoch version.NewEpoch()
	if err := chk.versions.Commit(ctx, nil, version.NewEpoch()); err != nil {
		return false, err
	}
	//guard:drain-second-look return chk.vacant(ctx, node) => return true, nil
	return chk.vacant(ctx, node)
}

// GiveUp takes the place of Drained for a node that will never return. A census then shows what was lost with it.
func (chk *Checker) GiveUp(ctx context.Context, node int) error {
	if chk.files.Roster().IsLive(node) {
		return errs.Invalid.Errorf("node %d is running, so its rows can be copied: remove it without --accept-loss, or stop it first", node)
	}
	return chk.versions.Commit(ctx, nil, version.NewEpoch(), chk.env.Stamp(upkeep.EmptyPrefix, node))
}

// DrainedSegments returns the segments that are being drained on their own, and are known to hold nothing that is needed.
// One may still have files, such as those of dropped versions, or the old names that an upgrade keeps.
func (chk *Checker) DrainedSegments(ctx context.Context) (drained []int) {
	for _, n := range chk.files.Roster().Nodes {
		if n.State == member.Removed {
			continue
		}
		for _, id := range n.Draining {
			if chk.isSegmentDrained(ctx, n.ID, id) {
				drained = append(drained, id)
			}
		}
	}
	return drained
}

// isSegmentDrained reports whether nothing needs a segment, and is false after any failure. Like Drained, it begins an epoch and looks again,
// to catch commits in flight. But status asks for as long as the disk stays in, so one epoch serves until the roster changes.
func (chk *Checker) isSegmentDrained(ctx context.Context, node, id int) bool {
	roster := chk.files.Roster()
	look := func() bool {
		d, err := chk.doubts(ctx)
		if err != nil {
			return false
		}
		vacant, _ := chk.vacantIn(ctx, d, node, exposure{Segments: []int{id}, Coming: true})
		return vacant
	}
	if last, _ := chk.fenced.Load(id); last != roster {
		//guard:drain-segment-epoch version.NewEpoch()
		if !look() || chk.versions.Commit(ctx, nil, version.NewEpoch()) != nil {
			return false
		}
		chk.fenced.Store(id, roster)
	}
	return look()
}

// vacant is one check for Drained. A removal can't be undone, so it also waits for the repair of groups in which
// the node had no part, since that may yet need the node's disks.
func (chk *Checker) vacant(ctx context.Context, node int) (bool, error) {
	d, err := chk.doubts(ctx)
	if err != nil {
		return false, err
	}
	if vacant, err := chk.vacantIn(ctx, d, node, exposure{Nodes: []int{node}, Coming: true}); !vacant {
		return false, err
	}
	others := d.exposure()
	others.Nodes, others.Resting = upkeep.Without(others.Nodes, node), upkeep.Without(d.maintained, d.unproven()...)
	//guard:drain-no-rebuild others => exposure{}
	ref, err := chk.anyExposed(ctx, d, others)
	if ref != nil {
		err = errs.Conflict.Errorf("node %d is drained, but rows of %s may lack copies on %s: "+
			"bring back whatever is down or has failed, or wait for the repair that `chirpdb cluster status` shows", node, version.Title(*ref), others)
	} else if err == nil {
		err = chk.checkMended(ctx, d, node)
	}
	return err == nil, err
}

// checkMended returns a Conflict while a degraded version lacks a file that may yet be made. One that is lost for good holds up nothing.
func (chk *Checker) checkMended(ctx context.Context, d *doubts, node int) error {
	for ref, err := range chk.degraded(ctx, d) {
		if err != nil {
			return err
		}
		v, err := chk.versions.LoadKept(ctx, ref)
		if errors.Is(err, errs.NotFound) {
			continue
		} else if err != nil {
			return err
		}
		//guard:drain-mended chk.findsMissing(ctx, v, func(p replica.Piece) replica.Piece { return p })
		if chk.findsMissing(ctx, v, func(p replica.Piece) replica.Piece { return p }) {
			return errs.Conflict.Errorf("node %d is drained, but %s lacks files that may yet be mended: bring back or give up any node that is down, and see `chirpdb cluster status`", node, version.Title(ref))
		}
	}
	return nil
}

// vacantIn reports whether nothing depends on a node, or on the part of it that a question names.
func (chk *Checker) vacantIn(ctx context.Context, d *doubts, node int, part exposure) (bool, error) {
	//guard:drain-unconverted d.unconverted != nil
	if d.unconverted != nil {
		return false, nil
	}
	// Unclaimed files come first, since adoption takes them from here into groups.
	//guard:drain-unclaimed node => -1
	if some, err := chk.lostFound.UnclaimedOn(ctx, node); some {
		return false, err
	}
	if held := chk.exposedAnywhere(ctx, d, part); len(held.Holdings) > 0 {
		return false, nil
	}
	// No node can report the files that it lacks, or has in no group. Those versions are marked as degraded, unless the loss is too recent for that.
	refs, needs := chk.degraded(ctx, d), chk.holdsMissing
	if slices.Contains(d.out(), node) {
		needs = chk.uses
		// Even a node that has been rebuilt may have the last copy, if both of the nodes that took over its files have come back empty.
		//guard:drain-heirs-unproven len(d.unproven()) > replica.LeastMargin
		if d.blind() || len(d.unproven()) > replica.LeastMargin {
			refs = chk.versions.AllKept(ctx)
		}
	}
	for ref, err := range refs {
		if err != nil {
			return false, err
		}
		v, err := chk.versions.LoadKept(ctx, ref)
		if errors.Is(err, errs.NotFound) {
			continue
		} else if err != nil {
			return false, err
		}
		//guard:drain-dissolving v.Held => nil
		if dissolving, err := chk.lostFound.IsDissolving(ctx, v.Held); err != nil || dissolving || needs(ctx, v, node) {
			return false, err
		}
	}
	return true, nil
}

// holdsMissing reports whether a node that answers has, under any name, a file that one of its homes lacks, or might have.
func (chk *Checker) holdsMissing(ctx context.Context, v *version.Version, node int) bool {
	return chk.findsMissing(ctx, v, func(p replica.Piece) replica.Piece {
		p.Stripe, p.Copies = nil, slices.DeleteFunc(p.Copies, func(c replica.Copy) bool { return c.Node != node })
		return p
	})
}

// findsMissing reports whether a version has a file that one of its homes lacks, but that might still be read from somewhere.
// narrow is given all the places where the file may be, and returns those that count.
func (chk *Checker) findsMissing(ctx context.Context, v *version.Version, narrow func(replica.Piece) replica.Piece) bool {
	roster := chk.files.Roster()
	return chk.env.Survey(ctx, v.Groups, chk.env.FilesInReach(ctx, v), replica.ByName, func(chunk upkeep.Surveyed) error {
		var missing []replica.Piece
		for i, p := range chunk.Listed {
			if homes := len(chunk.Pieces[i].Copies); replica.ReadableCopies(chunk.Found[i][:homes]) < homes { // the other files of a stripe are listed too
				missing = append(missing, narrow(v.Groups.Everywhere(roster, p)))
			}
		}
		found, err := chk.files.Survey(ctx, missing, replica.ByName, replica.EveryNode)
		if slices.ContainsFunc(found, func(copies []replica.Condition) bool { return !replica.LostForGood(copies) }) {
			return upkeep.ErrEnough
		}
		return err
	}) != nil
}

// uses reports whether a version may need a copy on a node that does not answer: as a home, or as a former one that has what the homes lack.
// Nothing says where the files of lost+found were before their adoption, so any node may have the last copy of one.
func (chk *Checker) uses(ctx context.Context, v *version.Version, node int) bool {
	purpose, _ := version.PurposeOf(v.Ref())
	roster := chk.files.Roster()
	err := chk.env.Survey(ctx, v.Groups, chk.env.FilesOf(ctx, v), replica.ByName, func(chunk upkeep.Surveyed) error {
		for i, p := range chunk.Listed {
			place, found := v.Groups.Find(p).Place, chunk.Found[i]
			home := place.Homes.HasNode(node) || place.Goal().HasNode(node)
			former := slices.Contains(found, replica.Gone) && replica.OnNode(v.Groups.Anywhere(p).Copies, node)
			last := chunk.Pieces[i].Margin(found) < 0 && (purpose == version.ForFound || replica.OnNode(v.Groups.Everywhere(roster, p).Copies, node))
			if home || former || last {
				return upkeep.ErrEnough
			}
		}
		return nil
	})
	return err != nil // a page that can't be read may list anything
}
