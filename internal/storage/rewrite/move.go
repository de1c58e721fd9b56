package rewrite

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Redistribute moves a version's rows for good. The version keeps its number,
// rows and checksum. New copies are written first and one transaction switches
// to them, so nothing waits for the move and a crash only wastes it.
func (rw *Rewriter) Redistribute(ctx context.Context, caller api.Caller, r api.RedistributeRequest) (api.Redistributed, error) {
	l, err := rw.versions.Resolve(ctx, r.Signal)
	if err != nil {
		return api.Redistributed{}, err
	}
	moved, err := rw.move(ctx, segment.Background, l.Ref(), r.Distribution, func(v *version.Version) error {
		if seen := catalog.Seen(ctx); seen != 0 && v.PlacedAfter(seen) { // a later move may be what this one would undo
			return catalog.ErrOvertaken
		}
		return version.MustOwn(caller, v.Owner, v.Name)
	})
	if err != nil {
		return api.Redistributed{}, err
	}
	info, err := rw.reader.Info(ctx, l.Ref().String())
	return api.Redistributed{SignalInfo: info, MovedBytes: moved}, err
}

// Rebalance spreads a numbered version evenly on behalf of a job, and returns
// the bytes written. Cancelling ctx abandons the move.
func (rw *Rewriter) Rebalance(ctx context.Context, caller api.Caller, ref signal.Ref) (moved int64, err error) {
	ctx = event.By(ctx, event.Actor{User: caller.Name, Via: "job", Now: rw.versions.Clock.Now})
	return rw.move(ctx, segment.Job, ref, api.Distribution{}, func(v *version.Version) error { return version.MayRebalance(caller, v.Signal, false) })
}

func (rw *Rewriter) move(ctx context.Context, class segment.Class, ref signal.Ref, to api.Distribution, allowed func(*version.Version) error) (int64, error) {
	var moved atomic.Int64
	err := rw.versions.UntilMoved(ctx, ref.Name, func() error {
		old, err := rw.versions.Load(ctx, ref)
		if err != nil {
			return err
		}
		if err := allowed(old); err != nil {
			return err
		}
		if old.Open {
			return errs.Conflict.Errorf("%s is still being ingested: move it when that has finished", ref)
		}
		next := old.Signal
		next.Distribution, next.Mirrors = to, cmp.Or(to.Mirrors, old.Mirrors)
		if next.Distribution, err = placement.Settle(rw.files.Roster(), next.Distribution); err != nil {
			return err
		}
		place := layout(placement.New(rw.files.Roster(), next, old.Root.Pieces).Place)
		if placement.Anywhere(old.Distribution) && placement.Anywhere(next.Distribution) {
			homes, err := rw.homesOf(ctx, class, old)
			if err != nil {
				return err
			}
			placement.Spread(rw.files.Roster(), homes)
			place = toHomes(homes, nil)
		}
		return rw.newMover(class, &moved).redistribute(ctx, old, next.Distribution, place)
	})
	return moved.Load(), err
}

// layout says where the parts of a piece are to go, given its position among the version's pieces.
type layout func(p replica.Piece, ordinal int) []placement.Placed

// toHomes sends each piece whole to homes of its own.
func toHomes(homes []placement.Slots, within []int) layout {
	return func(p replica.Piece, ordinal int) []placement.Placed {
		p.Gen = placement.FirstGen(within)
		to := replica.Target{Within: within}
		for slot := range min(replica.Copies, homes[ordinal].Len()) {
			to.Want[slot] = new(homes[ordinal].At(slot))
		}
		return []placement.Placed{{Piece: p.Part(p.Box.Stream, p.Box.Stream+p.Box.Streams), Target: to}}
	}
}

// inPlace leaves each sound copy where it is.
func inPlace(within []int) layout {
	return func(p replica.Piece, _ int) []placement.Placed {
		return toHomes([]placement.Slots{placement.SitesOf(p.Copies)}, within)(p, 0)
	}
}

// homesOf returns where each of a version's pieces is.
func (rw *Rewriter) homesOf(ctx context.Context, class segment.Class, v *version.Version) (homes []placement.Slots, _ error) {
	for p, err := range v.All().All(rw.env.Opener(ctx, class, v.Groups)) {
		if err != nil {
			return nil, rw.env.RacedOr(ctx, v, err)
		}
		homes = append(homes, placement.SitesOf(v.Groups.Locate(p).Copies))
		// Any sealed pieces come first. They have one copy, and the rest are about to.
		homes[len(homes)-1], _ = homes[len(homes)-1].Cut(homes[0].Len())
	}
	return homes, nil
}

// chainOf returns the versions that must move with last, the oldest first, and then last itself.
func (rw *Rewriter) chainOf(ctx context.Context, last *version.Version) ([]*version.Version, error) {
	chain := []*version.Version{last}
	for base, err := range rw.ancestors(ctx, last) {
		if err != nil {
			return nil, err
		}
		if base.Root.Pieces == base.shared.Totals().Pieces { // place counts the pieces of last
			chain = append(chain, base.Version)
		}
	}
	slices.Reverse(chain)
	return chain, nil
}

// redistribute moves a version's pieces. The versions that it was appended to would keep the old files, so they move too.
// If any of them has stripes, all are sealed afresh, unless they are placed by hand.
func (m *rowMover) redistribute(ctx context.Context, last *version.Version, to api.Distribution, place layout) error {
	chain, err := m.chainOf(ctx, last)
	if err != nil {
		return err
	}
	var has placement.Code
	var from int64
	for _, v := range chain {
		if code, err := m.versions.CodeAfter(ctx, &v.Record, from); err != nil {
			return err
		} else if from = v.Samples; code.M > has.M {
			has = code
		}
	}
	placed := last.Signal
	if placed.Distribution = to; !has.IsCopies() && placement.Sealable(&placed) { // never by way of two copies
		m.code = m.versions.RoomForStripes().CodeFor(has)
	}
	m.place, m.redistributes = place, true
	return m.rewrite(ctx, chain, nil, func(next *version.Record) {
		next.Distribution, m.sameMirrors = to, to.Mirrors == next.Mirrors
	})
}

// rewriting runs a mover that reads the files of old. If it fails because those have been moved meanwhile, it returns ErrRaced.
func (rw *Rewriter) rewriting(ctx context.Context, old *version.Version, purpose version.MoverPurpose, work func(*version.Mover) error) error {
	return rw.env.RacedOr(ctx, old, rw.versions.AsMover(ctx, purpose, work))
}
