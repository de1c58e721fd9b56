package rewrite

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A seal is a move into stripes (stripes.go). They are then proven (proof.go), and later the old copies are freed.
// This file does that on request, and sealer.go for every recording in its turn.

// Seal puts a recording into the best stripes that the cluster has nodes for, unless it is in those, and returns once they are proven.
func (rw *Rewriter) Seal(ctx context.Context, caller api.Caller, r api.SealRequest) (api.Sealed, error) {
	v, err := rw.versions.Resolve(ctx, r.Signal)
	if err != nil {
		return api.Sealed{}, err
	}
	if v.UnchangedSince(catalog.Seen(ctx)) != nil { // it may be another recording of that name
		return api.Sealed{}, catalog.ErrOvertaken
	}
	var written atomic.Int64
	if err := rw.sealNow(ctx, caller, v, r.FreeSpare, &written); err != nil {
		return api.Sealed{}, err
	}
	info, err := rw.reader.Info(ctx, v.Ref().String())
	if err == nil && info.Seal != nil && !info.Seal.Proven {
		err = errs.Unavailable.Errorf("the stripes of %s have just been moved, or have too many files in one rack: see `chirpdb cluster status`, and try again", v.Ref())
	}
	return api.Sealed{SignalInfo: info, WrittenBytes: written.Load()}, err
}

// sealNow seals and proves a version, or each member of a join.
func (rw *Rewriter) sealNow(ctx context.Context, caller api.Caller, v *version.Version, freeSpare bool, written *atomic.Int64) error {
	for _, m := range v.Members {
		member, err := rw.versions.Load(ctx, m.Ref)
		if err == nil {
			err = rw.sealNow(ctx, caller, member, freeSpare, written)
		}
		if err != nil {
			return err
		}
	}
	for try := 1; !v.IsJoin(); try++ {
		err := rw.recode(ctx, v.Ref(), written, false, func(v *version.Version, has version.Stripes) (placement.Code, error) {
			code := rw.sealingCode(has.Code)
			if err := version.MustOwn(caller, v.Owner, v.Name); err != nil {
				return code, err
			}
			return code, rw.whyUnsealable(v, code)
		})
		if err == nil {
			err = version.UntilSettled(ctx, func() error { return rw.proveChain(ctx, v.Ref(), freeSpare) })
		}
		if !errors.Is(err, errUnproven) || try == upkeep.RetryPaces || !sleep.For(ctx, rw.versions.Pace) {
			return err
		}
	}
	return nil
}

func (rw *Rewriter) whyUnsealable(v *version.Version, code placement.Code) error {
	switch {
	case !v.IsKept(): // a join may read it there
		return errs.NotFound.Errorf("%s has been dropped", v.Ref())
	case v.Made != nil:
		return errs.Invalid.Errorf("%s is a result, and keeps two copies: only recordings are sealed, since `chirpdb remake` can make a result again", v.Ref())
	case v.Open:
		return errs.Conflict.Errorf("%s is still being ingested: seal it when that has finished", v.Ref())
	case placement.ByHand(&v.Signal):
		return errs.Invalid.Errorf("%s was placed by hand, and has three copies instead of stripes: to seal it, first run `chirpdb redistribute %[1]s --distributed-by block --mirrors scattered`", v.Ref())
	case !v.Sealable():
		return errs.Invalid.Errorf("%s has no rows of its own to seal", v.Ref())
	case code.IsCopies():
		return errs.Invalid.Errorf("%s keeps two copies, since stripes need %d nodes in use: add nodes", v.Ref(), placement.LeastNodes)
	}
	return nil
}

// codeFor returns the code that a version's rows are to be moved into, given the stripes that it has. Of an open append, those are the rows that it continues.
func (rw *Rewriter) codeFor(v *version.Version, has version.Stripes) (code placement.Code) {
	if v.Sealable() || v.Open && !placement.ByHand(&v.Signal) {
		code = rw.sealingCode(has.Code)
	}
	return code
}

// sealingCode is Room.CodeFor, but does not wait for one node of a small rack, unless that would narrow the stripes which the rows have.
func (rw *Rewriter) sealingCode(has placement.Code) placement.Code {
	roster := rw.files.Roster()
	code := placement.RoomInUse(roster).CodeFor(has)
	if fewer := placement.WithoutOne(roster, rw.versions.View(roster), code); fewer.K >= has.K {
		return fewer
	}
	return code
}

// recode moves a version's rows into the code that choose gives, unless they are all in whole stripes of that. It waits for any other recoding of the name.
// If the work recurs until it succeeds, it begins no seal that is seen to be in vain.
func (rw *Rewriter) recode(ctx context.Context, ref signal.Ref, written *atomic.Int64, recurs bool, choose func(*version.Version, version.Stripes) (placement.Code, error)) error {
	var release func()
	defer func() {
		if release != nil {
			release()
		}
	}()
	return version.UntilSettled(ctx, func() error {
		v, has, err := rw.env.LoadStripes(ctx, ref)
		if err != nil {
			return err
		}
		code, err := choose(v, has)
		if err != nil || code == has.Code && code == v.Code() && !has.MustGo(rw.versions.RoomForStripes()) {
			return err
		}
		if err := rw.versions.NoteSealTried(ctx, ref); err != nil {
			return err
		}
		codes := map[int64]placement.Code{v.Version: code}
		chain, base, err := rw.toRecode(ctx, v, codes)
		if err != nil {
			return err
		}
		if release == nil {
			if first := codes[chain[0].Version]; recurs && !first.IsCopies() && !has.MustGo(rw.versions.RoomForStripes()) { // stripes that must go may leave lost rows behind
				if err := rw.mayEncode(ctx, chain, cmp.Or(base, &version.Record{}).Samples, first); err != nil {
					sleep.For(ctx, rw.versions.Pace/4) // every recording may be waiting for the same thing
					return err
				}
			}
			if room := rw.versions.RoomForStripes(); recurs && !has.Partial && room.Cramps(has.Code) && has.Width() <= room.Nodes {
				if err := rw.room.allowsParting(v.Bytes); err != nil {
					return err
				}
			}
			if release, err = rw.versions.AwaitSealing(ctx, ref.Name); err != nil {
				return err
			}
			return version.ErrRaced
		}
		m := rw.newMover(segment.Background, written)
		m.unasked = true
		return m.rewrite(ctx, chain, base, func(next *version.Record) {
			next.OnlyRebased()
			m.place, m.code = inPlace(next.OnSegments), codes[next.Version]
		})
	})
}

// mayEncode returns nil if the janitor may begin to seal a chain of versions from some sample on: there are nodes for its stripes,
// they would cost no ingest its room, and each piece of the first is in reach. It writes nothing.
func (rw *Rewriter) mayEncode(ctx context.Context, chain []*version.Version, from int64, code placement.Code) error {
	if _, err := rw.tableFor(rw.files.Roster(), code); err != nil {
		return err
	}
	piecesOf := func(v *version.Version) iter.Seq2[replica.Piece, error] {
		return v.All().Search(rw.env.Opener(ctx, segment.Background, v.Groups), func(t manifest.Totals) bool { return from == 0 || t.To > from })
	}
	v, last := chain[0], chain[len(chain)-1]
	pieces := piecesOf(v)
	first, err := costOf(code, pieces)
	if err != nil {
		return rw.env.RacedOr(ctx, v, err)
	}
	all, err := costOf(code, piecesOf(last))
	if err != nil {
		return rw.env.RacedOr(ctx, last, err)
	}
	if err := cmp.Or(rw.room.fits(first), rw.room.allowsExcess(ctx, all)); err != nil {
		return err
	}
	return rw.env.RacedOr(ctx, v, upkeep.Surveyor(rw.versions.SurveyCopies).All(ctx, v.Groups, pieces, replica.ByName, func(chunk upkeep.Surveyed) error {
		if slices.ContainsFunc(chunk.Found, func(found []replica.Condition) bool { return replica.ReadableCopies(found) == 0 }) {
			return errs.Unavailable.Errorf("some rows of %s are lost or out of reach: see `chirpdb cluster status`", v.Ref())
		}
		return nil
	}))
}

// toRecode returns the versions that must move for v to have its code, the oldest first, and any base that they continue.
// codes has v's code under its number, and is given the others'. Stripes may continue only stripes of the same code.
// Copies may continue anything, so an earlier version then moves only if its own stripes must go, and gets the best code that it can have.
//
// Each holding is sealed alone, so that no stripe spans two, and an append does not encode the earlier rows again.
func (rw *Rewriter) toRecode(ctx context.Context, v *version.Version, codes map[int64]placement.Code) (chain []*version.Version, base *version.Record, _ error) {
	for {
		chain = slices.Insert(chain, 0, v)
		code := codes[v.Version]
		var nearest *version.Version
		for a, err := range rw.ancestors(ctx, v) {
			if err != nil {
				return nil, nil, err
			}
			nearest = a.Version
			break
		}
		if base, err := rw.sealedParent(ctx, v, code); err != nil || base != nil && (nearest == nil || nearest.Samples < base.Samples) {
			return chain, base, err
		} else if nearest == nil || !code.IsCopies() && !nearest.Sealable() {
			return chain, base, nil
		}
		room := rw.versions.RoomForStripes()
		v = nearest
		if !code.IsCopies() && room.Weakens(v.Code(), code) { // the later ones take its code, which is safer
			safer := room.CodeFor(v.Code())
			for number := range codes {
				if codes[number] == code {
					codes[number] = safer
				}
			}
			code = safer
		}
		if !code.IsCopies() && v.Code() != code {
			codes[v.Version] = code
			continue
		}
		has, err := rw.versions.StripesOf(ctx, &v.Record)
		if err != nil || !has.MustGo(room) {
			return chain, &v.Record, err
		}
		codes[v.Version] = cmp.Or(code, rw.codeFor(v, has))
	}
}

// sealedParent describes the holding that a version continues, if that has whole stripes of some code. Its own version may have gone.
func (rw *Rewriter) sealedParent(ctx context.Context, v *version.Version, code placement.Code) (base *version.Record, _ error) {
	held, err := rw.versions.Holding(ctx, v.Holding)
	if err != nil || code.IsCopies() || held.Parent == (version.HoldingID{}) {
		return nil, err
	}
	if held, err = rw.versions.Holding(ctx, held.Parent); err != nil || held.Code != code {
		return nil, err
	}
	has, err := rw.versions.StripesUnder(ctx, held.ID)
	if err == nil && !has.MustGo(rw.versions.RoomForStripes()) {
		base = &version.Record{Holding: held.ID}
		base.Samples = held.Totals().To
	}
	return base, err
}

// proveChain proves a sealed version and those that it continues, and if asked then frees their spares.
func (rw *Rewriter) proveChain(ctx context.Context, ref signal.Ref, free bool) error {
	last, err := rw.versions.Load(ctx, ref)
	if err != nil {
		return err
	} else if last.Seal == nil {
		return errs.Unavailable.Errorf("%s has just been moved, and %w", ref, errUnproven)
	}
	chain, err := rw.chainOf(ctx, last)
	for _, v := range chain {
		if err == nil && v.IsUnproven() {
			err = rw.prove(ctx, v.Ref())
		}
	}
	shown := upkeep.Owners{}
	for _, v := range chain {
		if err == nil && free && v.HasSpare() {
			err = rw.freeSpare(ctx, v.Ref(), shown)
		}
	}
	return err
}
