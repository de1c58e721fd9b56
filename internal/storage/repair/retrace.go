package repair

import (
	"cmp"
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A catalog that is restored with loss has forgotten the later moves and splits of groups. Their old homes may have
// no room to take them back, so each is first sent to where its files are. That is a move like any other, with nothing to copy.

// retraceTries is how many tries at a share wait for nodes that are late to start. They take about RetryPaces.
const retraceTries = 5

// retraceOnce is retrace for a share that was here at the start, until that has succeeded. It comes before any other work on a share.
func (r *scheduler) retraceOnce(ctx context.Context, sh upkeep.Shard) error {
	r.mu.Lock()
	state := cmp.Or(r.states[sh], &shardState{untraced: !r.begun})
	untraced, patient := state.untraced, state.Failures < retraceTries
	r.mu.Unlock()
	if !untraced {
		return nil
	}
	restored, err := r.env.RestoredEntry(ctx)
	if err == nil && restored.Rev != 0 {
		err = r.retrace(ctx, sh, restored.Rev, patient)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	state.untraced = state.untraced && err != nil
	return err
}

// retrace begins those moves for a share's group, if its place is from before the restore, and then returns ErrRaced.
// If patient is set, it fails while a node that is not lost does not answer.
func (k *Repairer) retrace(ctx context.Context, sh upkeep.Shard, restoredAt int64, patient bool) error {
	place, err := k.versions.PlaceOf(ctx, sh.Group)
	if err != nil || place.Rev >= restoredAt {
		return err
	}
	if _, short := k.sizeOfGroup(ctx, sh, place.Homes, 0); !short && (place.Homes.Has(k.env.Site(sh.Segment)) || place.Further.Has(k.env.Site(sh.Segment))) {
		return nil
	}
	held, err := k.filesBySite(ctx, sh.Group, place.Homes, patient)
	if err != nil {
		return err
	}
	within, err := k.listOf(ctx, sh.Group)
	if err != nil {
		return err
	}
	parts := placement.Retrace(sh.Group, place.Homes, within, held)
	if len(parts) > mostSlices || !slices.ContainsFunc(parts, func(p placement.Part) bool { return p.To != place.Homes }) {
		return nil
	}
	places := place.Split(parts)
	for _, part := range parts {
		if own := places[part.Group]; part.To != place.Homes {
			own.Next = &part.To
			places[part.Group] = own
		}
	}
	return cmp.Or(k.versions.SetPlaces(ctx, places), version.ErrRaced)
}

// filesBySite lists a group's files on its homes, and on the other sites that could be.
func (k *Repairer) filesBySite(ctx context.Context, g placement.Group, homes placement.Slots, patient bool) (map[replica.Site][]placement.Slice, error) {
	roster, held := k.files.Roster(), map[replica.Site][]placement.Slice{}
	holders, silent := upkeep.AskAll[[]int](ctx, k.env, holdersPath, g)
	if patient && slices.ContainsFunc(silent, func(node int) bool { return !k.files.Lost(roster, node) }) {
		return nil, errs.Unavailable.Errorf("the group may have moved to one of nodes %v since the backup", upkeep.Union(silent))
	}
	for node, ids := range holders {
		for _, id := range ids {
			site := replica.Site{Segment: id, Node: node}
			if !homes.Has(site) && k.versions.Unfit(roster, site) {
				continue
			}
			size, err := k.askSize(ctx, site, g, 1)
			if err != nil && patient {
				return nil, err
			}
			held[site] = size.Slices
		}
	}
	return held, nil
}
