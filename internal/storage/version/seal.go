package version

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// A seal gives a version a holding of stripes, and the version keeps its reference to the old one, which is then its spare.
// That stays an ordinary holding, so it is repaired and drained as before, and a backup from before the seal finds it whole, unless it has been cut (cut.go).
//
// Invariants:
//  1. A spare is freed only once every stripe of its version is proven and whole, or when nothing needs those any more.
//     For a drain's sake, rows of which the spare has nothing left don't count. For a rebuild's, it is enough that they can be decoded.
//  2. No margin counts a spare.
//  3. A live recording that is to be sealed, or is sealed and not proven, has a key under UnsealedPrefix. The commit that makes it
//     live writes that, or marks the join which does so. Nodes that are down or draining are no reason to delete it.

// spareTime is how long the copies from before a seal are kept.
const spareTime = 7 * 24 * time.Hour

// Unsealed is the value of a key under UnsealedPrefix.
type Unsealed struct {
	Bytes int64     `json:"bytes"` // but for those of the version that it continues
	Since time.Time `json:"since"` // zero until a seal has been tried
}

// Code returns that of the version's stripes, if all its rows are in some.
func (r *Record) Code() placement.Code {
	if r.Seal == nil {
		return placement.Code{}
	}
	return placement.Code{K: r.Seal.Data, M: r.Seal.Parity}
}

// Sealable reports whether the version has rows that are to be kept in stripes, on a cluster that is large enough.
func (r *Record) Sealable() bool {
	return r.Ingest != nil && placement.Sealable(&r.Signal) && r.Root.Pieces > 0
}

// SealsRecordings reports whether the cluster is large enough for that. A node counts until it is removed, since its drain may be cancelled.
func (s *Store) SealsRecordings() bool {
	nodes := 0
	for _, n := range s.Files.Roster().Nodes {
		if n.State != member.Removed {
			nodes++
		}
	}
	return nodes >= placement.LeastNodes
}

// AwaitsSeal reports whether a version must have a mark under UnsealedPrefix for as long as it is live.
func (s *Store) AwaitsSeal(r *Record) bool {
	return r.Sealable() && (r.IsUnproven() || r.Seal == nil && s.SealsRecordings())
}

// AskSeal returns the changes that have the janitor seal a version and prove it, if it AwaitsSeal. Commit them with the record of any new manifest.
func (s *Store) AskSeal(r *Record) []catalog.Op {
	if !s.AwaitsSeal(r) {
		return nil
	}
	return []catalog.Op{s.MarkUnsealed(r)}
}

// askSealOfMembers returns the changes that have the janitor mark what a join reads. Commit them with a join that brings members in the trash to life.
func (s *Store) askSealOfMembers(r *Record) []catalog.Op {
	if !r.IsJoin() || !s.SealsRecordings() {
		return nil
	}
	return []catalog.Op{catalog.PutJSON(RefKey(UnsealedPrefix, r.Ref()), Unsealed{})}
}

// MarkUnsealed has the janitor look at a version's code.
func (s *Store) MarkUnsealed(r *Record) catalog.Op {
	u := Unsealed{Bytes: r.Bytes}
	if r.Seal != nil {
		u.Since = s.Clock.Now()
	}
	if r.Ingest != nil && r.Samples > 0 {
		u.Bytes -= int64(float64(r.Bytes) * float64(r.Ingest.Base) / float64(r.Samples))
	}
	return catalog.PutJSON(RefKey(UnsealedPrefix, r.Ref()), u)
}

// MarkNewest returns the changes that have the janitor look at the newest versions of a name, in place of a marked one that is to be purged.
// They may have taken its stripes since the janitor's last walk. Those that are Sealable have marks of their own.
func (s *Store) MarkNewest(ctx context.Context, name string) (marks []catalog.Op, _ error) {
	const newest = 32
	entries, _, err := s.Catalog.List(ctx, versionsOf(name), catalog.ListOptions{Limit: newest, Descending: true})
	for _, e := range entries {
		if r, err := decode(e); err == nil && r.mayHaveParent() && !r.Sealable() && r.IsKept() {
			marks = append(marks, s.MarkUnsealed(r))
		}
	}
	return marks, err
}

// passOnMark returns the changes by which a purge deletes a version's mark under UnsealedPrefix, and leaves its work to the appends.
func (s *Store) passOnMark(ctx context.Context, r *Record) ([]catalog.Op, error) {
	if r.Ingest == nil || len(s.Files.Roster().Nodes) < placement.LeastNodes {
		return nil, nil
	}
	mark, err := s.Catalog.Get(ctx, RefKey(UnsealedPrefix, r.Ref()))
	if err != nil || mark.Rev == 0 {
		return nil, err
	}
	marks, err := s.MarkNewest(ctx, r.Name)
	return append(marks, catalog.Delete(mark.Key)), err
}

// NoteSealTried records the time of the first try at sealing a marked version, so that monitoring shows a seal that never finishes.
func (s *Store) NoteSealTried(ctx context.Context, ref signal.Ref) error {
	var u Unsealed
	mark, err := s.Catalog.Get(ctx, RefKey(UnsealedPrefix, ref))
	if err := cmp.Or(err, mark.Decode(&u)); err != nil || mark.Rev == 0 || !u.Since.IsZero() {
		return err
	}
	u.Since = s.Clock.Now()
	//guard:seal-tried-mark mark.Same()
	return s.Commit(ctx, []catalog.Cond{mark.Same()}, catalog.PutJSON(mark.Key, u))
}

func spareKey(r *Record) string { return RefKey(timeKey(SparePrefix, r.Seal.SpareUntil), r.Ref()) }

// SparesDueBy returns the end of the keys under SparePrefix whose time has come.
func SparesDueBy(now time.Time) string { return timeKey(SparePrefix, now) }

// IsUnproven reports whether the version has stripes that have yet to be proven.
func (r *Record) IsUnproven() bool { return r.Seal != nil && !r.Seal.Proven }

// HasSpare reports whether the version still keeps its holding from before a seal.
func (r *Record) HasSpare() bool { return r.Spare != HoldingID{} }

// unscheduleSpare returns the change that takes a version's spare, if it has one, off the list of those to be freed in time.
func (r *Record) unscheduleSpare() []catalog.Op {
	if !r.HasSpare() {
		return nil
	}
	return []catalog.Op{catalog.Delete(spareKey(r))}
}

// Keep says what a replacement keeps of the old holding, besides any spare.
type Keep struct {
	// Former keeps the old files, since the new holding lists some rows as lost, and they may yet supply those.
	Former bool
	// OldNames passes on the files' names of format 1, so that a backup in that format still serves.
	OldNames bool
}

// Replace publishes next in place of a version with the same rows, whose holding is held. Stripes keep a spare, and copies do not.
func (w *Mover) Replace(ctx context.Context, old *Version, held *Holding, next *Record, keep Keep, with catalog.Op) error {
	next.OnlyMoved()
	//guard:move-record old.Same
	p := publication{conds: []catalog.Cond{old.Same}, replaced: holding.Graph{held}, edit: holding.Edit{Save: []Holding{*held}, Release: []HoldingID{held.ID, old.Spare}}}
	p.ops = func() []catalog.Op { return append(old.unscheduleSpare(), with) } // the next proof schedules any spare again
	if keep.Former {
		p.former = held.ID
	}
	if keep.OldNames {
		p.oldNames, p.edit.Save[0].OldNames = held.OldNames, ""
	}
	if !w.code.IsCopies() {
		p.seal = w.chooseSpare(&old.Record)
	}
	if w.spare != old.Spare {
		spare, err := w.store.holdingIfAny(ctx, old.Spare)
		if err != nil {
			return err
		}
		p.replaced = append(p.replaced, spare)
	}
	return w.publish(ctx, next, p)
}

// ForgetSpare is for a version whose spare was freed in a history that a restore has lost. Its present files then become the spare. Call it before SpareFor.
func (w *Mover) ForgetSpare(old *Record) {
	if !w.code.IsCopies() && !old.Open {
		w.spare = old.Holding
	}
}

// SpareFor returns the spare that a version will have after the move, if any: the one that it has, or else its present files.
// The first answer stands.
func (w *Mover) SpareFor(old *Record) HoldingID {
	if w.code.IsCopies() || old.Open || w.spare != (HoldingID{}) {
		return w.spare
	}
	w.spare = old.Holding
	//guard:reseal-keeps-spare old.IsUnproven()
	//guard:reseal-keeps-promise old.Seal.SpareUntil.After(w.store.Clock.Now())
	if old.HasSpare() && (old.IsUnproven() || old.Seal.SpareUntil.After(w.store.Clock.Now())) {
		w.spare = old.Spare
	}
	return w.spare
}

// chooseSpare settles the spare of the stripes that replace a version's files. It returns their description, which says how long that stays.
func (w *Mover) chooseSpare(old *Record) *api.Seal {
	now := w.store.Clock.Now()
	seal := &api.Seal{Data: w.code.K, Parity: w.code.M, SpareUntil: now.Add(spareTime)}
	if w.SpareFor(old) == old.Spare {
		seal.SpareUntil, w.leavesSpare = old.Seal.SpareUntil, w.leavesSpare || old.SpareIsLeft
	} else if old.Seal != nil || w.replacesLost { // older stripes, or the remains of copies, speed no job
		seal.SpareUntil = now
	}
	return seal
}

// Prove runs a proof of all the stripes of a sealed version, and records its success.
func (s *Store) Prove(ctx context.Context, v *Version, proof func() error) error {
	mark, err := s.Catalog.Get(ctx, RefKey(UnsealedPrefix, v.Ref()))
	if err != nil {
		return err
	}
	if err := proof(); err != nil {
		return err
	}
	next := v.resealed()
	next.Seal.Proven = true
	//guard:prove-record v.Same
	conds, ops := []catalog.Cond{v.Same}, []catalog.Op{next.Put()}
	if v.HasSpare() {
		ops = append(ops, catalog.Put(spareKey(next), nil))
	}
	uncut, err := s.MustCutSpare(ctx, &v.Record)
	if err != nil {
		return err
	}
	// The mark also asks for narrower stripes, or for a cut of the spare. If it may mean that, it is left for the janitor.
	//guard:prove-keeps-cramped !s.RoomForStripes().Cramps(v.Code()) => true
	if !uncut && !s.RoomForStripes().Cramps(v.Code()) {
		//guard:prove-mark mark.Same()
		if err := s.Commit(ctx, append(conds, mark.Same()), append(ops, catalog.Delete(mark.Key))...); !errors.Is(err, ErrRaced) {
			return err
		}
	}
	return s.Commit(ctx, conds, ops...)
}

// FreeSpare gives up the spare of a version, if it has one and is proven.
func (s *Store) FreeSpare(ctx context.Context, v *Version) error {
	//guard:spare-after-proof !v.Seal.Proven
	if !v.HasSpare() || !v.Seal.Proven {
		return nil
	}
	return s.FreeSpareUnproven(ctx, v)
}

// FreeSpareUnproven is FreeSpare for a version whose proof fails only for rows that the spare has lost too.
func (s *Store) FreeSpareUnproven(ctx context.Context, v *Version) error {
	spare, err := s.holdingIfAny(ctx, v.Spare)
	if err != nil {
		return err
	}
	same, ops, err := holding.Apply(holding.Graph{spare}, holding.Edit{Release: []HoldingID{v.Spare}})
	if err != nil {
		return err
	}
	next := v.resealed()
	next.Spare, next.Seal.SpareUntil = HoldingID{}, time.Time{}
	//guard:spare-record v.Same
	//guard:spare-holding same
	return s.Commit(ctx, append(same, v.Same), append(slices.Concat(ops, v.unscheduleSpare()), next.Put())...)
}

// keepsForAppends reports whether a version that is to be purged must stay, since appends have its stripes and may yet need its spare.
// If so it makes the spare due, so that the janitor frees it once those stripes are proven and whole.
func (s *Store) keepsForAppends(ctx context.Context, v *Version, held *Holding) (bool, error) {
	if held.Refs == 1 || !v.HasSpare() {
		return false, nil
	} else if v.IsUnproven() {
		return true, nil
	}
	if spare, err := s.Holding(ctx, v.Spare); err != nil || spare.Refs > 1 { // then its release frees nothing
		return false, err
	}
	due, err := s.Catalog.Get(ctx, RefKey(timeKey(SparePrefix, time.UnixMilli(0)), v.Ref()))
	if err != nil || due.Rev != 0 {
		return true, err
	}
	return true, s.Commit(ctx, nil, catalog.Put(due.Key, nil))
}

// resealed returns a copy of the record, in which only the Seal is to change.
func (r *Record) resealed() *Record {
	next := *r
	next.Seal = new(*r.Seal)
	next.OnlyMoved()
	next.OnlyRebased()
	return &next
}

// RoomForStripes returns that of the nodes in use.
//
// Invariant: only an administrator changes it. A narrower code is for good, so a node counts however long it has been away.
func (s *Store) RoomForStripes() placement.Room { return placement.RoomInUse(s.Files.Roster()) }

// AwaitSealing returns once no other node or request is sealing a name, and keeps them off until release. That only saves work.
func (s *Store) AwaitSealing(ctx context.Context, name string) (release func(), _ error) {
	prefix := sealingPrefix + name + " "
	key := prefix + rand.Text()
	release = func() { s.giveUp(ctx, key) }
	for {
		//guard:sealing-alone catalog.Empty(prefix)
		err := s.Commit(ctx, []catalog.Cond{catalog.Empty(prefix)}, catalog.Put(key, nil).InSession())
		if err == nil {
			return release, nil
		} else if !errors.Is(err, ErrRaced) {
			release() // its outcome is unknown
			return nil, err
		} else if !sleep.For(ctx, s.Pace/4) {
			return nil, ctx.Err()
		}
	}
}

// StartOver empties the mover's list, but for any base, and yields the pieces that were in it. Its new pages enter some later groups.
func (w *Mover) StartOver(ctx context.Context, groups *placement.Groups) (iter.Seq2[replica.Piece, error], error) {
	tree, err := w.Flush()
	if err != nil {
		return nil, err
	}
	page, open := &manifest.Page{Children: tree}, w.store.Opener(ctx, segment.Background, groups)
	w.Builder = w.store.newBuilder(ctx, segment.Interactive, w.Owner, groups, w.pageCode.FurtherHomes())
	if w.base == nil {
		return page.All(open), nil
	}
	return page.During(open, (&manifest.Page{Children: w.base.Tree}).Totals().To, math.MaxInt64), w.Continue(w.base.Tree)
}

// KeepsAsSafe returns an error if the mover's code would weaken a version's rows from some sample on. Rows that are placed by hand are exempt.
//
// Invariant: unless the nodes in use are too few for its stripes, a row's new files survive as many nodes as those do, and a rack if those could.
func (w *Mover) KeepsAsSafe(ctx context.Context, old *Record, from int64) error {
	has, err := w.store.CodeAfter(ctx, old, from)
	//guard:move-as-safe w.store.RoomForStripes().Weakens(has, w.code)
	if err == nil && !w.byHand && !w.replacesLost && w.store.RoomForStripes().Weakens(has, w.code) {
		return errs.Unavailable.Errorf("%s keeps its stripes of %s, since %s would be less safe: try again", old.Ref(), has, w.code)
	}
	return err
}
