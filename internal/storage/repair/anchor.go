package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
)

type anchors = map[placement.Group]placement.Anchor

// anchoredGroups returns the limits on where a rebalance may move each group. They come from the hard links that were measured,
// and from the versions that are distributed by scan or by stream, or have paired mirrors.
func (rep *Repairer) anchoredGroups(ctx context.Context, w measurement) (anchors, error) {
	anchored := maps.Clone(w.linked)
	for v, err := range rep.versions.Records(ctx, "") {
		if err != nil {
			return nil, err
		}
		if v.Dropped || v.Root.Pieces < 2 || v.Key != api.ByScan && v.Key != api.ByStream && v.Mirrors != api.Paired {
			continue
		}
		// No wait would help a version that is gone, or has lost a page.
		if err := rep.anchor(ctx, v.Ref(), anchored); err != nil && !errors.Is(err, upkeep.ErrLost) && !errors.Is(err, errs.Corrupt) && !errors.Is(err, errs.NotFound) {
			return nil, fmt.Errorf("%s can't be moved yet: %w", v.Ref(), err)
		}
	}
	return anchored, nil
}

// anchor adds the limits that one version puts on its groups.
func (rep *Repairer) anchor(ctx context.Context, ref signal.Ref, anchored anchors) error {
	v, err := rep.versions.Load(ctx, ref)
	if err != nil {
		return err
	}
	firsts, beside := map[placement.Group]replica.Site{}, map[replica.Site]int{}
	for p, err := range v.All().All(rep.env.Opener(ctx, segment.Background, v.Groups)) {
		if err != nil {
			return rep.env.RacedOr(ctx, v, err)
		}
		h := v.Groups.Find(p)
		firsts[h.Group] = h.Place.Homes.At(0)
	}
	for _, first := range firsts {
		beside[first]++
	}
	together, paired := v.Key != api.ByBlock, v.Mirrors == api.Paired
	for g, first := range firsts {
		a := anchored[g]
		a.Together, a.Paired = a.Together || together, a.Paired || paired
		// The segment that took paired first copies might have another mirror already.
		a.Stay[0] = a.Stay[0] || beside[first] > 1 || paired && len(firsts) > 1
		a.Stay[1] = a.Stay[1] || beside[first] > 1 && paired
		anchored[g] = a
	}
	return nil
}
