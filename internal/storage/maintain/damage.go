package maintain

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// MendDamage restores the files that a read here found missing or rotten. One that has merely moved is needed by nothing.
func (k *Keeper) MendDamage(ctx context.Context) (failure error) {
	var fresh []segment.Name
	for _, name := range k.files.TakeDamaged(ownersAtOnce) {
		if at, ok := k.hopeless.Get(name); !ok || time.Since(at) > version.TermPaces*k.versions.Pace {
			k.damaged.add(name)
			fresh = append(fresh, name)
		}
	}
	for _, seg := range k.files.Local() {
		seg.ScrubLinks(ctx, fresh)
	}
	byOwner := map[uint64]map[segment.Name]bool{}
	for _, name := range k.damaged.take(ownersAtOnce) {
		if byOwner[name.Owner] == nil {
			byOwner[name.Owner] = map[segment.Name]bool{}
		}
		byOwner[name.Owner][name] = true
	}
	for owner, names := range byOwner {
		if err := k.mendFiles(ctx, owner, names); err != nil {
			failure = err
			for name := range names {
				k.damaged.add(name)
			}
		}
	}
	return failure
}

// mendFiles leaves what it can't mend to the janitor, by marking the versions as hurt.
func (k *Keeper) mendFiles(ctx context.Context, owner uint64, names map[segment.Name]bool) error {
	owners, err := k.versions.Owners(ctx, []uint64{owner}, true)
	if err != nil || len(owners[0].Holdings) == 0 {
		return err
	}
	groups, err := k.versions.Groups(ctx)
	if err != nil {
		return err
	}
	o := owners[0]
	var hurt []*version.Holding
	unread := k.eachFile(ctx, o, func(p replica.Piece, id version.HoldingID) {
		for _, c := range groups.Locate(p).Copies {
			if c.Node != k.versions.Node || !names[c.File] {
				continue
			}
			slog.Warn("a stored file is missing or damaged", "segment", c.Segment, "file", c.File, "signal", o.Holdings[id].Ref)
			if k.restore(ctx, c, p.Size, groups.Locate(p).Copies) != nil {
				k.hopeless.Add(c.File, monotonic.Now())
				hurt = append(hurt, o.Holdings[id])
			}
		}
	})
	if unread != nil {
		for name := range names {
			k.hopeless.Add(name, monotonic.Now())
		}
		hurt = slices.Collect(maps.Values(o.Holdings))
	}
	return k.markHurt(ctx, hurt)
}

// markHurt marks the versions that use some holdings, for Health to show and the janitor to mend.
func (k *Keeper) markHurt(ctx context.Context, holdings []*version.Holding) error {
	marked := map[version.HoldingID]bool{}
	for _, h := range holdings {
		if marked[h.ID] {
			continue
		}
		marked[h.ID] = true
		refs, err := k.versions.Users(ctx, h, maxAssessed)
		if err != nil {
			return err
		}
		ops := make([]catalog.Op, len(refs))
		for i, ref := range refs {
			ops[i] = version.MarkHurt(ref)
		}
		if err := k.versions.Commit(ctx, nil, ops...); err != nil {
			return err
		}
	}
	return nil
}
