package rewrite

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A node that is wiped and has not started again begins no epoch, so a seal may commit stripes that are already short of files.
// Only what is seen after the commit counts: from then on the audits and repairs look after them.

// errUnproven is in the chain of the error for files that lack a copy or a member, which a repair may yet make.
var errUnproven = errors.New("its old copies are kept: try again when `chirpdb cluster status` shows no repair")

// errLostRows is in the chain of the error of a proof that has shown everything but the pieces that are listed as lost.
var errLostRows = errors.New("ingest its original again, or run `chirpdb accept-loss`")

// filesAmong yields the files of a tree that take picks, from the pages that enter picks.
func filesAmong(tree *manifest.Page, open manifest.Opener, enter, take func(replica.Piece) bool) iter.Seq2[replica.Piece, error] {
	return func(yield func(replica.Piece, error) bool) {
		for p, err := range tree.Files(open, func(c *manifest.Child) bool { return enter(c.File) }) {
			if (err != nil || take(p)) && !yield(p, err) {
				return
			}
		}
	}
}

// prove reads back the stripes of each holding in a version's chain, and records them as proven. It then does the same for the version, if that is sealed.
func (rw *Rewriter) prove(ctx context.Context, ref signal.Ref) error {
	v, has, err := rw.env.LoadStripes(ctx, ref)
	if err != nil || has.Unproven == nil && !v.IsUnproven() {
		return err
	}
	release, err := rw.versions.AwaitSealing(ctx, ref.Name)
	if err != nil {
		return err
	}
	defer release()
	if v, has, err = rw.env.LoadStripes(ctx, ref); err != nil {
		return err
	}
	proof := func() error { return rw.env.RacedOr(ctx, v, rw.proveHoldings(replica.InBackground(ctx), v, has)) }
	if !v.IsUnproven() {
		return proof()
	}
	if err = rw.versions.Prove(ctx, v, proof); errors.Is(err, errLostRows) {
		return cmp.Or(rw.freeCrampedSpare(ctx, v), err)
	}
	return err
}

// proveHoldings reads back the unproven stripes that a version uses. It goes by the version's own manifest, since nothing mends the top page of
// an earlier one that has been purged. If it finds a holding to be Partial, it records that and returns ErrRaced.
func (rw *Rewriter) proveHoldings(ctx context.Context, v *version.Version, has version.Stripes) error {
	if has.Partial {
		return errs.Unavailable.Errorf("some stripes of %s have yet to be sealed afresh, so %w", v.Ref(), errUnproven)
	}
	own := v.Holding.Owner
	listers, unproven, unread := upkeep.Owners{own: true}, upkeep.Owners{own: v.IsUnproven()}, upkeep.Owners{own: v.IsUnproven()}
	for _, held := range has.Unproven {
		owner, sealed := held.ID.Owner, !held.Code.IsCopies()
		listers[owner], unproven[owner], unread[owner] = true, sealed, sealed && held.Proof != holding.ReadBack
	}
	filesOf := func(some upkeep.Owners) iter.Seq2[replica.Piece, error] {
		return filesAmong(v.All(), rw.versions.Opener(ctx, segment.Background, v.Groups), listers.Wrote, some.Wrote)
	}
	partial := replica.PartialStripes{}
	for p, err := range filesOf(unproven) {
		if partial.Add(p); err != nil {
			return err
		}
	}
	//guard:proof-lists-whole partial => make(replica.PartialStripes)
	for stripe := range partial {
		slog.Warn("an earlier release left some stripes without their parity, so they will be sealed afresh", "signal", v.Ref(), "stripes", len(partial))
		return cmp.Or(rw.versions.SetProof(ctx, version.HoldingID{Owner: stripe.Owner}, holding.Partial), version.ErrRaced)
	}
	proof, restored := holding.Proven, upkeep.Owners{}
	isLost := func(_ context.Context, p replica.Piece, found []replica.Condition) bool {
		if p.IsUnwritten() {
			if proof = holding.ReadBack; found[0].Readable() {
				restored[p.Copies[0].File.Owner] = true
			}
		}
		return p.IsUnwritten()
	}
	err := rw.showWhole(ctx, v, has.Code, filesOf(unproven), replica.ByName, isLost) // so that no try reads everything only to fail
	for owner := range restored {                                                    // such a piece has no parity
		return cmp.Or(rw.versions.SetProof(ctx, version.HoldingID{Owner: owner}, holding.Partial), version.ErrRaced)
	}
	if err != nil {
		return err
	}
	//guard:proof-reread replica.ByReread => replica.ByName
	if err := rw.showWhole(ctx, v, has.Code, filesOf(unread), replica.ByReread, isLost); err != nil {
		return err
	}
	for _, held := range slices.Backward(has.Unproven) {
		if !unproven[held.ID.Owner] {
			break
		} else if held.Proof == proof {
			continue
		} else if err := rw.versions.SetProof(ctx, held.ID, proof); err != nil {
			return err
		}
	}
	if proof != holding.Proven {
		return errs.Unavailable.Errorf("%s has lost rows, so it can't be proven, though its other rows are sealed: %w", v.Ref(), errLostRows)
	}
	return nil
}

// freeSpare deletes the old copies of a proven version, unless any of its stripes lacks a file just now. An append's spare may be all
// that keeps the copies of the earlier rows, so their stripes are checked too, unless their owners are in shown.
func (rw *Rewriter) freeSpare(ctx context.Context, ref signal.Ref, shown upkeep.Owners) error {
	v, err := rw.versions.Load(ctx, ref)
	if err != nil || !v.HasSpare() {
		return err
	}
	if err := rw.showChain(ctx, v, shown); err != nil {
		return err
	}
	return rw.versions.FreeSpare(ctx, v)
}

// cutSpares cuts the spare of a version that is proven, if it must be, and then each earlier one that was waiting for that.
func (rw *Rewriter) cutSpares(ctx context.Context, ref signal.Ref) error {
	shown := upkeep.Owners{}
	for at := ref; ; {
		v, err := rw.versions.Load(ctx, at)
		if err != nil {
			return rw.unlessPurged(ctx, at, err)
		}
		//guard:cut-after-proof v.IsUnproven()
		if must, err := rw.versions.MustCutSpare(ctx, &v.Record); err != nil || !must || v.IsUnproven() {
			return err
		}
		if at, err = rw.versions.CutSpare(ctx, v, func() error { return rw.showChain(ctx, v, shown) }); err != nil {
			return err
		}
	}
}

// showChain calls showWhole for all the files of a version whose owners are not in shown, and then adds those owners to it.
func (rw *Rewriter) showChain(ctx context.Context, v *version.Version, shown upkeep.Owners) error {
	met := upkeep.Owners{}
	unshown := func(p replica.Piece) bool {
		met[p.Copies[0].File.Owner] = true
		return !shown.Wrote(p)
	}
	files := filesAmong(v.All(), rw.versions.Opener(ctx, segment.Background, v.Groups), unshown, unshown)
	//guard:spare-stripes-whole rw.showWhole(ctx, v, v.Code(), files, replica.ByName, nil) => func(any) error { return nil }(files)
	if err := rw.showWhole(ctx, v, v.Code(), files, replica.ByName, nil); err != nil {
		return rw.env.RacedOr(ctx, v, err)
	}
	maps.Copy(shown, met)
	return nil
}

// showWhole returns nil if each of some files of a version is as safe as it was made to be: a stripe has every member, and any other file has
// enough copies to survive as many losses as the code does. Otherwise it asks for what is missing to be made.
// It passes over a lost piece if excused, which may be nil, says so.
//
// Invariant: no older copy of a row is given up in favour of files that were committed earlier, until this has checked them.
func (rw *Rewriter) showWhole(ctx context.Context, v *version.Version, code placement.Code, files iter.Seq2[replica.Piece, error], depth replica.Depth,
	excused func(context.Context, replica.Piece, []replica.Condition) bool,
) (short error) {
	racks := placement.RacksFor(rw.files.Roster(), code)
	err := upkeep.Surveyor(rw.versions.SurveyCopies).All(ctx, v.Groups, files, depth, func(chunk upkeep.Surveyed) (err error) {
		for i, p := range chunk.Pieces {
			found, margin := chunk.Found[i], max(replica.LeastMargin, code.M)
			if excused != nil && excused(ctx, p, found) {
				continue
			}
			if p.Stripe != nil {
				margin = p.Stripe.Parity()
			} else if !code.IsCopies() && p.Margin(found) < margin {
				if p, found, err = rw.repairer.WithFurtherCopies(ctx, v.Groups, chunk.Listed[i], depth); err != nil {
					return err
				}
			}
			if p.Stripe != nil && found[0] == replica.Gone && depth == replica.ByReread { // its pages may pass their checksums, and then no repair would look twice
				rw.repairer.MendCopy(ctx, v.Groups, chunk.Listed[i], 0, nil, true)
			}
			//guard:proof-racks racks.Crowded(placement.FirstGroup(p), placement.SlotsOf(p.Stripe.Sites()...)) => racks == nil
			if short == nil && p.Stripe != nil && racks.Crowded(placement.FirstGroup(p), placement.SlotsOf(p.Stripe.Sites()...)) {
				short = errs.Unavailable.Errorf("the stripes of %s have too many files in one rack, so %w", v.Ref(), errUnproven)
			}
			//guard:proof-margin p.Margin(found) < margin
			if short == nil && p.Margin(found) < margin {
				short = errs.Unavailable.Errorf("%s lacks a file, or a node that has one is out of reach, so %w", v.Ref(), errUnproven)
				if slices.Contains(found, replica.Gone) {
					err = rw.versions.Commit(ctx, nil, version.MarkDegraded(v.Ref()))
				}
			}
		}
		return err
	})
	return cmp.Or(err, short)
}
