package maintain

import (
	"context"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// PurgeFound deletes all of lost+found. It refuses while the list may lack something, or a listed version may need one of its files.
func (k *Keeper) PurgeFound(ctx context.Context) error {
	state, err := k.adoption(ctx)
	if err != nil {
		return err
	}
	s, full := k.searchUnclaimed(ctx, unclaimedQuery{Restore: state.restore}), len(k.files.Roster().Full) > 0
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
	if err := k.checkFoundUnneeded(ctx); err != nil {
		return err
	}
	if err := k.versions.Commit(ctx, nil, event.Of(ctx, "purge", event.Catalog, "", "lost+found")); err != nil {
		return err
	}
	// The unclaimed files go first, or they would be adopted into the room that the others leave.
	unclaimed := slices.Concat(s.Ruined, s.Damaged)
	for writers := range slices.Chunk(s.Writers, writersAtOnce) {
		for _, file := range k.searchUnclaimed(ctx, unclaimedQuery{state.restore, writers}).Files {
			unclaimed = append(unclaimed, file.Copies[0].File)
		}
	}
	for names := range slices.Chunk(unclaimed, upkeep.FilesAtOnce) {
		if _, silent := upkeep.AskAll[struct{}](ctx, k.env, claimPath, claim{Delete: names}); len(silent) > 0 {
			return errs.Unavailable.Errorf("nodes %v have yet to delete their part of lost+found: try again", upkeep.Union(silent))
		}
	}
	return k.versions.FreeFound(ctx)
}

// checkFoundUnneeded refuses while a version may lack rows. With no node out or in doubt, any such counts as hurt.
func (k *Keeper) checkFoundUnneeded(ctx context.Context) error {
	d, err := k.doubts(ctx)
	if err != nil {
		return err
	} else if doubted := upkeep.Union(d.out(), d.unproven()); len(doubted) > 0 {
		return errs.Conflict.Errorf("listed signals may still need files in lost+found, since nodes %v have yet to be audited: try again shortly", doubted)
	}
	for ref, err := range k.hurt(ctx, d) {
		var risk assessment
		if purpose, _ := version.PurposeOf(ref); err == nil && purpose == "" {
			risk, _, err = k.riskOf(ctx, ref, math.MaxInt, k.versions.SurveyHomes)
		}
		if err != nil {
			return err
		}
		//guard:purge-found-unneeded risk.UnavailableRows > 0
		if risk.UnavailableRows > 0 {
			return k.whyNeeded(ctx, ref)
		}
	}
	return nil
}

// whyNeeded is the refusal for a version that lacks rows. It advises a drop only once it has looked for them.
func (k *Keeper) whyNeeded(ctx context.Context, ref signal.Ref) error {
	v, err := k.versions.LoadKept(ctx, ref)
	if err != nil {
		return err
	}
	own := pagesOf(v)
	least := k.missingRows(ctx, own)
	for src, err := range k.lostFormsOf(ctx, &v.Record) {
		if err != nil {
			return err
		}
		least = min(least, k.missingRows(ctx, src))
	}
	if least == 0 && v.Made == nil {
		return errs.Conflict.Errorf("%s has yet to take its rows back from lost+found, which has them all: try again shortly", ref)
	}
	return errs.Conflict.Errorf("%s lacks rows that lost+found may have: first bring back what `chirpdb catalog found` lists of it. Then, unless it is mended, drop it with --purge", ref)
}
