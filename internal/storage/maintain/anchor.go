package maintain

import (
	"context"
	"maps"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// anchors are the groups whose first copies should stay where they are.
type anchors struct {
	// all are the paired ones, and those that can't move without splitting a scan or a stream:
	// a version that is distributed so has first copies on the same segment in another group.
	all map[placement.Group]bool
	// paired have pieces of a version with paired mirrors. The segment that took them might have another mirror already.
	paired map[placement.Group]bool
}

func (k *Keeper) anchoredGroups(ctx context.Context) (anchors, error) {
	anchored := anchors{map[placement.Group]bool{}, map[placement.Group]bool{}}
	for v, err := range k.versions.Records(ctx, "") {
		if err != nil {
			return anchors{}, err
		}
		if v.Dropped || v.Root.Pieces < 2 || v.Key != api.ByScan && v.Key != api.ByStream && v.Mirrors != api.Paired {
			continue
		}
		if err := k.anchor(ctx, v.Ref(), anchored); err != nil && !beyondMoving(err) {
			return anchors{}, cantMove(v.Ref(), err)
		}
	}
	return anchored, nil
}

// anchor adds those of one version.
func (k *Keeper) anchor(ctx context.Context, ref signal.Ref, anchored anchors) error {
	v, err := k.versions.Load(ctx, ref)
	if err != nil {
		return err
	}
	seen, groups := map[replica.Site]placement.Group{}, map[placement.Group]bool{}
	for p, err := range v.All().All(k.opener(ctx, segment.Background, v.Groups)) {
		if err != nil {
			return k.racedOr(ctx, v, err)
		}
		g := placement.GroupOf(p)
		first := v.Groups.Of(g).Homes[0]
		if other, ok := seen[first]; ok && other != g {
			anchored.all[g], anchored.all[other] = true, true
		}
		seen[first], groups[g] = g, true
	}
	if v.Mirrors == api.Paired && len(groups) > 1 {
		maps.Copy(anchored.all, groups)
		maps.Copy(anchored.paired, groups)
	}
	return nil
}
