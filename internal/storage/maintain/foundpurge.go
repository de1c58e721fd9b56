package maintain

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

// PurgeFound deletes all of lost+found. It refuses while the list may lack something, or by a report that has just been made
// a listed version may need one of its files.
func (k *Keeper) PurgeFound(ctx context.Context, health api.StorageHealth) error {
	state, err := k.adoption(ctx)
	if err != nil {
		return err
	}
	s, full := k.searchUnclaimed(ctx, unclaimedQuery{Restore: state.restore}), len(k.files.Roster().Full) > 0
	unsearched := s.out
	for node, u := range s.byNode {
		if u.Busy || !u.settled() && !full { // files that wait for room must not keep an operator from making some
			unsearched = union(unsearched, []int{node})
		}
	}
	//guard:purge-found-searched len(unsearched) > 0
	if len(unsearched) > 0 {
		return errs.Conflict.Errorf("nodes %v may hold more of lost+found than `chirpdb catalog found` lists: wait until it names no such node, or remove them", unsearched)
	}
	if len(health.Auditing) > 0 || health.Converting || health.MayBeUnavailable {
		return errs.Conflict.Errorf("listed signals may still need files in lost+found: wait until `chirpdb cluster status` shows two copies of every row")
	}
	for _, risk := range health.AtRisk {
		//guard:purge-found-unneeded risk.UnavailableRows > 0
		if risk.UnavailableRows > 0 {
			return errs.Conflict.Errorf("%s lacks rows that lost+found may have: wait until it is mended, or drop it with --purge", risk.Ref)
		}
	}
	if err := k.versions.Commit(ctx, nil, event.Of(ctx, "purge", event.Catalog, "", "lost+found")); err != nil {
		return err
	}
	askAll[struct{}](ctx, k, claimPath, claim{Delete: s.Ruined})
	return k.versions.FreeFound(ctx)
}
