package maintain

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/label"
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

// doubled returns that after another. It grows from a tick to a writer's term, since a file may be lost for good.
func (b backoff) doubled(pace time.Duration) backoff {
	return backoff{monotonic.Now(), min(max(2*b.wait, pace), version.TermPaces*pace)}
}

// MendDamage restores the files that a read here found missing or rotten. One that has merely moved is needed by nothing.
//
// Invariant: a report is forgotten only once its file is mended or needless. A mark of hurt won't do, since the janitor mends no further copy.
func (k *Keeper) MendDamage(ctx context.Context) (failure error) {
	reports := k.files.Damaged()
	var fresh []segment.Name
	for name := range reports {
		if last, ok := k.unmended.Get(name); (!ok || time.Since(last.failed) > last.wait) && len(fresh) < upkeep.OwnersAtOnce {
			fresh = append(fresh, name)
		}
	}
	unscrubbed := slices.DeleteFunc(slices.Clone(fresh), k.uncommitted.Remove)
	for _, seg := range k.files.Local() {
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
		unmended, err := k.mendFiles(ctx, owner, names)
		if errors.Is(err, errUncommitted) {
			for name := range names {
				k.uncommitted.Add(name, true)
			}
			continue
		} else if err != nil {
			failure = err
			continue
		}
		for name := range names {
			if last, _ := k.unmended.Get(name); unmended[name] {
				k.unmended.Add(name, last.doubled(k.versions.Pace))
			} else {
				k.unmended.Remove(name)
				k.files.ForgetDamage(name, reports[name])
			}
		}
	}
	return failure
}

// errUncommitted says that an owner has listed no files so far, but may yet.
var errUncommitted = errors.New("the files have yet to be committed")

// mendFiles returns the files that it can't mend. Unless those are further copies, it marks their versions as hurt.
func (k *Keeper) mendFiles(ctx context.Context, owner uint64, names map[segment.Name]bool) (map[segment.Name]bool, error) {
	owners, err := k.versions.Owners(ctx, []uint64{owner}, true)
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
	groups, err := k.versions.Groups(ctx)
	if err != nil {
		return nil, err
	}
	var hurt []*version.Holding
	unmended := map[segment.Name]bool{}
	for name := range names { // a rotten file that is not listed yet may be in the owner's next commit
		for _, seg := range k.files.Local() {
			unmended[name] = unmended[name] || o.Live && seg.IsRotten(name)
		}
	}
	unread := k.EachFile(ctx, o, func(p replica.Piece, id version.HoldingID, need segment.Need) {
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
			if c.Node != k.versions.Node || !names[c.File] {
				continue
			}
			if need == segment.FurtherIfRoom && !slices.Contains(homes, c) && k.files.Local()[c.Segment].Status().Reclaiming {
				continue // it has given way, or is about to
			}
			slog.Warn("a stored file is missing or damaged", "segment", c.Segment, "file", c.File, "signal", o.Holdings[id].Ref)
			if !k.mayAwaitStripes(ctx, groups, p, c) && k.restore(ctx, c, offered{Label: label.Of(p, id), Sources: upkeep.PlacesOf(located), Further: further}, p.Role) == nil {
				continue
			}
			unmended[c.File] = true
			if !slices.Contains(further, c) {
				hurt = append(hurt, o.Holdings[id])
			}
		}
	})
	if unread != nil {
		unmended, hurt = names, slices.Collect(maps.Values(o.Holdings))
	}
	return unmended, k.env.MarkHurt(ctx, hurt)
}

// hurt yields the versions that may lack copies whatever their homes' state: those with damage that has only just been found, and those that are marked.
func (k *Keeper) hurt(ctx context.Context, d *doubts) iter.Seq2[signal.Ref, error] {
	return func(yield func(signal.Ref, error) bool) {
		//guard:hurt-unmarked d.damaged => d.damaged[:0]
		for ids := range slices.Chunk(d.damaged, upkeep.OwnersAtOnce) {
			refs, err := k.usersOfOwners(ctx, ids)
			if err != nil {
				yield(signal.Ref{}, err)
				return
			}
			for _, ref := range refs {
				if !yield(ref, nil) {
					return
				}
			}
		}
		k.versions.RefsUnder(ctx, version.HurtPrefix)(yield)
	}
}

// usersOfOwners returns the versions that use any of some owners' holdings.
func (k *Keeper) usersOfOwners(ctx context.Context, ids []uint64) (refs []signal.Ref, _ error) {
	owners, err := k.versions.Owners(ctx, ids, false)
	for _, o := range owners {
		for _, h := range o.Holdings {
			users, err := k.versions.Users(ctx, h, upkeep.VersionsAtOnce)
			if err != nil {
				return nil, err
			}
			refs = append(refs, users...)
		}
	}
	return refs, err
}
