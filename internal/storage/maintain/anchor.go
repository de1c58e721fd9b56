package maintain

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// anchoredGroups returns the groups whose first copies can't move without splitting a scan or a stream:
// a version that is distributed so has first copies on the same segment in another group.
func (k *Keeper) anchoredGroups(ctx context.Context) (map[placement.Group]bool, error) {
	anchored := map[placement.Group]bool{}
	for v, err := range k.versions.Records(ctx, "") {
		if err != nil {
			return nil, err
		}
		if v.Dropped || v.Root.Pieces < 2 || v.Key != api.ByScan && v.Key != api.ByStream {
			continue
		}
		if err := k.anchor(ctx, v.Ref(), anchored); err != nil && !beyondMoving(err) {
			return nil, cantMove(v.Ref(), err)
		}
	}
	return anchored, nil
}

// anchor adds those of one version.
func (k *Keeper) anchor(ctx context.Context, ref signal.Ref, anchored map[placement.Group]bool) error {
	v, err := k.versions.Load(ctx, ref)
	if err != nil {
		return err
	}
	seen := map[replica.Site]placement.Group{}
	for p, err := range v.All().All(k.opener(ctx, segment.Background, v.Groups)) {
		if err != nil {
			return k.racedOr(ctx, v, err)
		}
		g := placement.GroupOf(p)
		first := v.Groups.Of(g).Homes[0]
		if other, ok := seen[first]; ok && other != g {
			anchored[g], anchored[other] = true, true
		}
		seen[first] = g
	}
	return nil
}
