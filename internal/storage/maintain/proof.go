package maintain

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A node that is wiped and has not started again begins no epoch, so a seal may commit stripes that are already short of files.
// Only what is seen after the commit counts: from then on the audits and repairs look after them.

// errUnproven is in the chain of the error for stripes that lack a file, which a repair may yet make.
var errUnproven = errors.New("its old copies are kept: try again when `chirpdb cluster status` shows no repair")

// prove has every file of a sealed version's holding read from its device, and then records that.
func (k *Keeper) prove(ctx context.Context, ref signal.Ref) error {
	if v, err := k.versions.Load(ctx, ref); err != nil || !v.IsUnproven() {
		return err
	}
	release, err := k.versions.AwaitSealing(ctx, ref.Name)
	if err != nil {
		return err
	}
	defer release()
	v, err := k.versions.Load(ctx, ref)
	if err != nil || !v.IsUnproven() {
		return err
	}
	//guard:proof-reread replica.ByReread => replica.ByName
	for _, depth := range []replica.Depth{replica.ByName, replica.ByReread} { // so that no try reads everything only to fail
		if err := k.showStripes(replica.InBackground(ctx), v, depth); err != nil {
			return k.racedOr(ctx, v, err)
		}
	}
	return k.versions.Prove(ctx, v)
}

// freeSpare gives up the old copies of a version that is proven, unless its stripes are short of a file just now.
func (k *Keeper) freeSpare(ctx context.Context, ref signal.Ref) error {
	v, err := k.versions.Load(ctx, ref)
	if err != nil || !v.HasSpare() {
		return err
	}
	//guard:spare-stripes-whole k.showStripes(ctx, v, replica.ByName) => error(nil)
	if err := k.showStripes(ctx, v, replica.ByName); err != nil {
		return k.racedOr(ctx, v, err)
	}
	return k.versions.FreeSpare(ctx, v)
}

// showStripes returns nil if each file of a sealed version's holding is on its home, and each page has copies enough to survive what the stripes do.
// Otherwise it has what is missing made.
func (k *Keeper) showStripes(ctx context.Context, v *version.Version, depth replica.Depth) (short error) {
	look, racks := surveyor(k.versions.SurveyCopies), placement.RacksOf(k.files.Roster())
	files := (&version.Owner{ID: v.Holding.Owner}).Files(k.versions.Opener(ctx, segment.Background, v.Groups), v.NewHolding())
	err := look.all(ctx, v.Groups, files, depth, func(chunk surveyed) (err error) {
		for i, p := range chunk.pieces {
			found := chunk.found[i]
			if p.Stripe == nil && p.Margin(found) < v.Seal.Parity {
				if p, found, err = k.withFurtherCopies(ctx, v.Groups, chunk.listed[i], depth); err != nil {
					return err
				}
			}
			if p.Stripe != nil && found[0] == replica.Gone && depth == replica.ByReread { // its pages may pass their checksums, and then no repair would look twice
				k.mendCopy(ctx, v.Groups, chunk.listed[i], 0, offered{Wrong: true})
			}
			//guard:proof-racks racks.Crowded(placement.FirstGroup(p), placement.SlotsOf(p.Stripe.Sites()...)) => racks == nil
			if short == nil && p.Stripe != nil && racks.Crowded(placement.FirstGroup(p), placement.SlotsOf(p.Stripe.Sites()...)) {
				short = errs.Unavailable.Errorf("the stripes of %s have too many files in one rack, so %w", v.Ref(), errUnproven)
			}
			//guard:proof-margin p.Margin(found) < v.Seal.Parity
			if short == nil && p.Margin(found) < v.Seal.Parity {
				short = errs.Unavailable.Errorf("the stripes of %s lack a file, or a node that has one is out of reach, so %w", v.Ref(), errUnproven)
				if slices.Contains(found, replica.Gone) {
					err = k.versions.Commit(ctx, nil, version.MarkHurt(v.Ref()))
				}
			}
		}
		return err
	})
	return cmp.Or(err, short)
}

// withFurtherCopies has a page's further homes take their copies now, and not when the filler comes to it. It returns a new survey of the page.
func (k *Keeper) withFurtherCopies(ctx context.Context, groups *placement.Groups, page replica.Piece, depth replica.Depth) (replica.Piece, []replica.Condition, error) {
	file := offered{label: labelOf(page, version.HoldingID{}), Sources: groups.Locate(page).Copies, Bare: true}
	file.Need = segment.FurtherAlways
	for _, c := range groups.FurtherCopies(page) {
		if k.files.Reachable(k.files.Roster(), c.Node) {
			_ = k.peers.Call(ctx, c.Node, offerPath, offer{Group: groups.Find(page).Group, To: c.Site, Slot: furtherSlot, Files: []offered{file}, Further: true}, nil) // the survey shows a failure
		}
	}
	located, found, err := k.versions.SurveyCopies(ctx, groups, []replica.Piece{page}, depth)
	if err != nil {
		return page, nil, err
	}
	return located[0], found[0], nil
}
