package ingest

import (
	"cmp"
	"context"
	"errors"
	"log/slog"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// mostLead is how far beyond a missing batch one may come that has the most gaps. One with fewer may come further, in proportion.
// The clients' own order of sending leads by less.
const mostLead = 512

// checkLead refuses a batch whose gaps would stay in the catalog behind too many others. Nothing beyond a missing batch can be folded.
func (in *Ingester) checkLead(ctx context.Context, v *version.Version, b *saving) error {
	gaps := len(b.whole.Gaps)
	if gaps == 0 || b.Index-v.Held.Folded <= int64(mostLead*api.MaxBatchGaps/gaps) {
		return nil
	}
	if folded, _, err := in.fold(ctx, b.Ref, gaps); err != nil || folded > v.Held.Folded {
		return cmp.Or(err, version.ErrRaced)
	}
	return errs.Overloaded.Errorf("batch %d of %s has %d gaps, too many to keep while batch %d is missing: send the earlier batches first, as running the ingest again does", b.Index, b.Ref, gaps, v.Held.Folded)
}

// foldIfDue follows a batch's commit. A failure only leaves more for the next fold.
func (in *Ingester) foldIfDue(ctx context.Context, b *saving) {
	s := in.versions
	byCount, byGaps := s.FoldDue(b.Index, b.pieces)
	if !byCount && !byGaps {
		return
	}
	_, noted, err := in.fold(ctx, b.Ref, version.GapsIn(b.pieces))
	if err == nil && noted && byCount { // a full note has the whole tail, so it is written seldom
		err = s.RenewNote(ctx, b.Ref) // so that the batches' notes leave the catalog too
	}
	if err != nil && !errors.Is(err, version.ErrRaced) && ctx.Err() == nil {
		slog.Warn("an ingest's batches could not be put in its manifest yet", "signal", b.Ref, "error", err)
	}
	in.states.Remove(b.Ref)
}

// fold moves an open ingest's unbroken batches from the catalog into leaves, so that the catalog holds only the recent ones however
// long the recording is. Each has about so many gaps. It returns how many are now in leaves, and whether any that it moved had a note.
func (in *Ingester) fold(ctx context.Context, ref signal.Ref, gaps int) (folded int64, noted bool, _ error) {
	for {
		v, cut, err := in.versions.LoadToFold(ctx, ref, gaps)
		if err != nil || !v.Open {
			return folded, noted, cmp.Or(err, version.ErrRaced)
		}
		batches, _ := v.Unbroken()
		if len(batches) > 0 {
			err = in.foldSome(ctx, v, batches)
		}
		if folded, noted = v.Held.Folded, noted || v.AnyNoted(batches); err != nil || !cut || len(batches) < len(v.Tail) {
			return folded, noted, err
		}
	}
}

// foldSome folds the first batches of a tail, in one transaction.
func (in *Ingester) foldSome(ctx context.Context, v *version.Version, batches []version.Batch) error {
	ops, err := in.versions.Fold(ctx, v, batches)
	if err != nil {
		return err
	}
	same, grown, err := in.versions.Grow(ctx, &v.Record, (&manifest.Page{Children: v.Held.Tree}).Totals().Bytes)
	if err != nil {
		return err
	}
	//guard:fold-writing v.Writing()
	//guard:fold-extent same
	return in.versions.Commit(ctx, append(v.Writing(), same...), append(ops, grown...)...)
}
