package found

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
)

// DeleteAll empties lost+found. It refuses while the list may lack something, or if checkUnneeded does.
func (lf *LostAndFound) DeleteAll(ctx context.Context, checkUnneeded func(context.Context) error) error {
	state, err := lf.Adoption(ctx)
	if err != nil {
		return err
	}
	s, full := lf.searchUnclaimed(ctx, unclaimedQuery{Restore: state.restore}), len(lf.files.Roster().Full) > 0
	unsearched := s.out
	for node, u := range s.byNode {
		if u.Busy || !u.settled() && !full { // files that wait for room must not keep an operator from making some
			unsearched = upkeep.Union(unsearched, []int{node})
		}
	}
	//guard:purge-found-searched len(unsearched) > 0
	if len(unsearched) > 0 {
		return errs.Conflict.Errorf("nodes %v may hold more of lost+found than `chirpdb catalog found` lists: wait until it names no such node, or remove them", unsearched)
	}
	adopted, err := lf.adoptedWriters(ctx)
	if err != nil {
		return err
	}
	if err := lf.BeforePurge(ctx, append(adopted, s.Writers...)); err != nil {
		return err
	}
	if err := checkUnneeded(ctx); err != nil {
		return err
	}
	if err := lf.versions.Commit(ctx, nil, event.Of(ctx, "purge", event.Catalog, "", "lost+found")); err != nil {
		return err
	}
	// The unclaimed files go first, or they would be adopted into the room that the others leave.
	unclaimed := slices.Concat(s.Ruined, s.Damaged)
	for writers := range slices.Chunk(s.Writers, writersAtOnce) {
		for _, file := range lf.searchUnclaimed(ctx, unclaimedQuery{state.restore, writers}).Files {
			unclaimed = append(unclaimed, file.Copies[0].File)
		}
	}
	for names := range slices.Chunk(unclaimed, upkeep.FilesAtOnce) {
		if _, silent := upkeep.AskAll[struct{}](ctx, lf.env, claimPath, claim{Delete: names}); len(silent) > 0 {
			return errs.Unavailable.Errorf("nodes %v have yet to delete their part of lost+found: try again", upkeep.Union(silent))
		}
	}
	return lf.versions.FreeFound(ctx)
}
