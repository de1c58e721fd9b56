package safety

import (
	"context"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/found"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// PurgeFound deletes all of lost+found, unless its list may be incomplete or a listed version may need one of its files.
func (chk *Checker) PurgeFound(ctx context.Context) error {
	return chk.lostFound.DeleteAll(ctx, chk.checkFoundUnneeded)
}

// checkFoundUnneeded refuses while a version may lack rows. Once no node is in doubt, every such version is marked as degraded, so only those are surveyed.
func (chk *Checker) checkFoundUnneeded(ctx context.Context) error {
	d, err := chk.doubts(ctx)
	if err != nil {
		return err
	} else if doubted := upkeep.Union(d.out(), d.unproven()); len(doubted) > 0 {
		return errs.Conflict.Errorf("listed signals may still need files in lost+found, since nodes %v have yet to be audited: try again shortly", doubted)
	}
	for ref, err := range chk.degraded(ctx, d) {
		var risk assessment
		if purpose, _ := version.PurposeOf(ref); err == nil && purpose == "" {
			risk, _, err = chk.riskOf(ctx, ref, math.MaxInt, chk.versions.SurveyHomes)
		}
		if err != nil {
			return err
		}
		//guard:purge-found-unneeded risk.UnavailableRows > 0
		if risk.UnavailableRows > 0 {
			return chk.whyNeeded(ctx, ref)
		}
	}
	return nil
}

// whyNeeded returns the refusal of a purge, for a version that lacks rows. It advises a drop only after it has looked for them.
func (chk *Checker) whyNeeded(ctx context.Context, ref signal.Ref) error {
	v, err := chk.versions.LoadKept(ctx, ref)
	if err != nil {
		return err
	}
	own := found.PagesOf(v)
	least := chk.lostFound.MissingRows(ctx, own)
	for src, err := range chk.lostFound.FormsOf(ctx, &v.Record) {
		if err != nil {
			return err
		}
		least = min(least, chk.lostFound.MissingRows(ctx, src))
	}
	if least == 0 && v.Made == nil {
		return errs.Conflict.Errorf("%s has yet to take its rows back from lost+found, which has them all: try again shortly", ref)
	}
	return errs.Conflict.Errorf("%s lacks rows that lost+found may have: first bring back what `chirpdb catalog found` lists of it. Then, unless it is mended, drop it with --purge", ref)
}
