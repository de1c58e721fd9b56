package read

import (
	"cmp"
	"context"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Check reads all copies of every row from disk, and any parity, on the nodes that hold them,
// and compares them with the checksums taken when they were first written.
func (r *Reader) Check(ctx context.Context, ref string) (api.Check, error) {
	snap, err := r.Open(ctx, ref)
	if err != nil {
		return api.Check{}, err
	}
	defer snap.Close()
	return snap.Check(ctx)
}

// Check is Reader.Check for a version that is open.
func (snap *Snapshot) Check(ctx context.Context) (api.Check, error) {
	if snap.IsJoin() {
		return snap.checkMembers(ctx)
	}
	for first := true; ; first = false {
		at := snap.current.Load()
		check, err := snap.check(ctx, at)
		if err == nil && (check.SingleRows+check.ShortRows == 0 || !first) {
			return check, nil
		}
		if snap.follow(ctx, at, cmp.Or(err, replica.ErrNoCopy)) != nil { // they have not merely moved
			return check, snap.withAwaited(ctx, at, snap.advise(err))
		}
	}
}

func (snap *Snapshot) check(ctx context.Context, at *layout) (api.Check, error) {
	check := api.Check{Ref: snap.Ref(), Samples: snap.Samples, Open: snap.Open}
	if copies, err := snap.store.LostPage(ctx, at.page, at.groups); err != nil {
		return api.Check{}, fmt.Errorf("%s: %w", snap.Ref(), err)
	} else if copies != nil {
		return api.Check{}, errs.Unavailable.Errorf("the list of the rows of %s is unavailable: %w: those on segment %d of node %d and segment %d of node %d are lost or damaged",
			snap.Ref(), replica.ErrNoCopy, copies[0].Segment, copies[0].Node, copies[1].Segment, copies[1].Node)
	}
	var sum uint64
	var unavailable int64
	var lost replica.Piece // the first
	var why []replica.Condition
	all := at.page.Search(snap.store.Opener(ctx, snap.class, at.groups), snap.within(func(manifest.Totals) bool { return true }))
	for listed, err := range manifest.Chunks(all, version.Chunk) {
		if err != nil {
			return api.Check{}, fmt.Errorf("%s: %w", snap.Ref(), err)
		}
		pieces, found, err := snap.store.SurveyCopies(ctx, at.groups, listed, replica.ByReread)
		if err != nil {
			return api.Check{}, err
		}
		risk := replica.Assess(snap.Ref(), pieces, found)
		check.SingleRows, unavailable = check.SingleRows+risk.SingleRows, unavailable+risk.UnavailableRows
		for i, p := range pieces {
			check.Rows, check.Bytes, sum = check.Rows+int64(p.Box.Streams), check.Bytes+p.Size, sum+p.Sum
			if p.Stripe != nil && p.Margin(found[i]) < p.Stripe.Parity() {
				check.ShortRows += int64(p.Box.Streams)
			}
			if why == nil && replica.ReadableCopies(found[i]) == 0 {
				lost, why = p, found[i]
			}
		}
	}
	if why != nil {
		return api.Check{}, replica.UnavailableRows(snap.Ref(), lost, errs.Unavailable.Errorf(
			"%w: %s; %d of %d rows are unavailable in all", replica.ErrNoCopy, explainLoss(lost, why), unavailable, snap.Rows))
	}
	check.Checksum = fmt.Sprintf("%016x", sum)
	return check, nil
}

// explainLoss says what a survey found of a piece that can't be read.
func explainLoss(p replica.Piece, found []replica.Condition) string {
	first := fmt.Sprintf("the copy on segment %d of node %d is %s", p.Copies[0].Segment, p.Copies[0].Node, found[0])
	if p.Stripe != nil {
		return fmt.Sprintf("%s, and decoding it takes %d other files of its stripe, of which some are %s", first, p.Stripe.K, found[len(p.Copies)])
	}
	return fmt.Sprintf("%s, and that on segment %d of node %d is %s", first, p.Copies[1].Segment, p.Copies[1].Node, found[1])
}
