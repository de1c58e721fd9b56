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

// retraceTries is how many tries at a shard wait for nodes that are late to start. They take about RetryPaces.
const retraceTries = 5

// retraceOnce calls retrace for a shard that was here when the node started, until that has succeeded. It comes before any other work on a shard.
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

// retrace sends a shard's group to the sites that have its files, if its place is from before the restore. It then returns ErrRaced.
// If patient is set, it fails while any node that is not lost does not answer.
func (rep *Repairer) retrace(ctx context.Context, sh upkeep.Shard, restoredAt int64, patient bool) error {
	place, err := rep.versions.PlaceOf(ctx, sh.Group)
	if err != nil || place.Rev >= restoredAt {
		return err
	}
	if _, short := rep.sizeOfGroup(ctx, sh, place.Homes, 0); !short && (place.Homes.Has(rep.env.Site(sh.Segment)) || place.Further.Has(rep.env.Site(sh.Segment))) {
		return nil
	}
	held, err := rep.filesBySite(ctx, sh.Group, place.Homes, patient)
	if err != nil {
		return err
	}
	within, err := rep.listOf(ctx, sh.Group)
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
	return cmp.Or(rep.versions.SetPlaces(ctx, places), version.ErrRaced)
}

// filesBySite lists a group's files on its homes, and on the other sites that could be.
func (rep *Repairer) filesBySite(ctx context.Context, g placement.Group, homes placement.Slots, patient bool) (map[replica.Site][]placement.Slice, error) {
	roster, held := rep.files.Roster(), map[replica.Site][]placement.Slice{}
	found := rep.findHolders(ctx, g)
	holders, silent := found.Segments, found.Silent
	if patient && slices.ContainsFunc(silent, func(node int) bool { return !rep.files.Lost(roster, node) }) {
		return nil, errs.Unavailable.Errorf("the group may have moved to one of nodes %v since the backup", upkeep.Union(silent))
	}
	for node, ids := range holders {
		for _, id := range ids {
			site := replica.Site{Segment: id, Node: node}
			if !homes.Has(site) && rep.versions.Unfit(roster, site) {
				continue
			}
			size, err := rep.askSize(ctx, site, g, 1)
			if err != nil && patient {
				return nil, err
			}
			held[site] = size.Slices
		}
	}
	return held, nil
}
