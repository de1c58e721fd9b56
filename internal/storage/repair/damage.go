package repair

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/storage/label"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// backoff is how long to wait after a failure.
type backoff struct {
	failed time.Time
	wait   time.Duration
}

// doubled returns the wait after one more failure. It grows from a tick to a writer's term, since a file may be lost for good.
func (b backoff) doubled(pace time.Duration) backoff {
	return backoff{monotonic.Now(), min(max(2*b.wait, pace), version.TermPaces*pace)}
}

// MendDamage copies again the files that a read here found missing or rotten. A file that is missing because its group has moved needs nothing.
//
// Invariant: a report is forgotten only once its file is mended or not needed. Marking the version as degraded is not enough,
// since the janitor mends no further copy.
func (rep *Repairer) MendDamage(ctx context.Context) (failure error) {
	reports := rep.files.Damaged()
	var fresh []segment.Name
	for name := range reports {
		if last, ok := rep.unmended.Get(name); (!ok || time.Since(last.failed) > last.wait) && len(fresh) < upkeep.OwnersAtOnce {
			fresh = append(fresh, name)
		}
	}
	unscrubbed := slices.DeleteFunc(slices.Clone(fresh), rep.uncommitted.Remove)
	for _, seg := range rep.files.Local() {
		seg.ScrubLinks(ctx, unscrubbed)
	}
	byOwner := map[uint64]map[segment.Name]bool{}
	for _, name := range fresh {
		if byOwner[name.Owner] == nil {
			byOwner[name.Owner] = map[segment.Name]bool{}
		}
		byOwner[name.Owner][name] = true
	}
	for owner, names := range byOwner {
		unmended, err := rep.mendFiles(ctx, owner, names)
		if errors.Is(err, errUncommitted) {
			for name := range names {
				rep.uncommitted.Add(name, true)
			}
			continue
		} else if err != nil {
			failure = err
			continue
		}
		for name := range names {
			if last, _ := rep.unmended.Get(name); unmended[name] {
				rep.unmended.Add(name, last.doubled(rep.versions.Pace))
			} else {
				rep.unmended.Remove(name)
				rep.files.ForgetDamage(name, reports[name])
			}
		}
	}
	return failure
}

// errUncommitted says that an owner has listed no files so far, but may yet.
var errUncommitted = errors.New("the files have yet to be committed")

// mendFiles mends some of one owner's files, and returns those that it can't. Unless they are further copies, it marks their versions as degraded.
func (rep *Repairer) mendFiles(ctx context.Context, owner uint64, names map[segment.Name]bool) (map[segment.Name]bool, error) {
	owners, err := rep.versions.Owners(ctx, []uint64{owner}, true)
	if err != nil {
		return nil, err
	}
	o := owners[0]
	if len(o.Holdings) == 0 {
		//guard:damage-awaits-commit o.Live
		if o.Live {
			return nil, errUncommitted
		}
		return nil, nil
	}
	groups, err := rep.versions.Groups(ctx)
	if err != nil {
		return nil, err
	}
	var degraded []*version.Holding
	unmended := map[segment.Name]bool{}
	for name := range names { // a rotten file that is not listed yet may be in the owner's next commit
		for _, seg := range rep.files.Local() {
			unmended[name] = unmended[name] || o.Live && seg.IsRotten(name)
		}
	}
	unread := rep.collector.EachFile(ctx, o, func(p replica.Piece, id version.HoldingID, need segment.Need) {
		var further []replica.Copy
		if need.Further() {
			further = groups.FurtherCopies(p)
		}
		located := groups.Locate(p)
		homes := located.Copies
		for _, c := range homes {
			delete(unmended, c.File)
		}
		for _, c := range slices.Concat(homes, further) {
			if c.Node != rep.versions.Node || !names[c.File] {
				continue
			}
			if need == segment.FurtherIfRoom && !slices.Contains(homes, c) && rep.files.Local()[c.Segment].Status().Reclaiming {
				continue // it has given way, or is about to
			}
			// Reads also ask for a further copy that has yet to be made, and for a file on a segment that it was never on.
			if err := rep.files.Local()[c.Segment].Check(c.File, p.Size); errors.Is(err, errs.Corrupt) || err != nil && slices.Contains(homes, c) {
				slog.Warn("a stored file is missing or damaged", "segment", c.Segment, "file", c.File, "signal", o.Holdings[id].Ref, "cause", err)
			}
			if !rep.mayAwaitStripes(ctx, groups, p, c) && rep.restore(ctx, c, offered{Label: label.Of(p, id), Sources: upkeep.PlacesOf(located), Further: further}, p.Role) == nil {
				continue
			}
			unmended[c.File] = true
			if !slices.Contains(further, c) {
				degraded = append(degraded, o.Holdings[id])
			}
		}
	})
	if unread != nil {
		unmended, degraded = names, slices.Collect(maps.Values(o.Holdings))
	}
	return unmended, rep.env.MarkDegraded(ctx, degraded)
}

// mayAwaitStripes reports whether a missing copy is to be left to the janitor. After a restore with loss, its rows may be in stripes in lost+found.
// Linking it from there would have its second copy made too, which taking up the stripes avoids.
func (rep *Repairer) mayAwaitStripes(ctx context.Context, groups *placement.Groups, listed replica.Piece, c replica.Copy) bool {
	if restored, err := rep.env.RestoredEntry(ctx); err != nil || restored.Rev == 0 || rep.files.Local()[c.Segment].IsRotten(c.File) {
		return false
	}
	_, found, err := rep.versions.SurveyCopies(ctx, groups, []replica.Piece{listed}, replica.ByName)
	return err == nil && replica.ReadableCopies(found[0]) == 0
}

// MendCopy has the home of one of a piece's copies make that again. It is read from the group's sites, or from some other sources.
// If wrong is set, the home's file is replaced even though it seems whole.
func (rep *Repairer) MendCopy(ctx context.Context, groups *placement.Groups, p replica.Piece, slot int, sources []replica.Copy, wrong bool) bool {
	home := groups.Locate(p).Copies[slot].Site
	if p.Stripe != nil {
		slot = p.Role
	}
	if rep.versions.View(rep.files.Roster()).Spent(home) {
		return false
	}
	file := offered{Label: label.Of(p, version.HoldingID{}), Sources: append(upkeep.PlacesOf(groups.Anywhere(p)), sources...), Bare: true, Wrong: wrong}
	reply, err := rep.send(ctx, offer{Group: groups.Find(p).Group, To: home, Slot: slot, Files: []offered{file}})
	return err == nil && len(reply.Unreadable) == 0
}
