package rewrite

import (
	"cmp"
	"context"
	"iter"
	"log/slog"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A lost piece must not keep a recording's other rows in stripes that have to go. So a mover lists it with files that it does
// not write. The piece keeps its place and checksum, and its original or a stand-in restores it as before.
// An old disk may yet bring it back, or enough of its stripe. So the new holding keeps the old, as its Former, unless that would hold up a drain.
//
// Invariant: no file from which any of a lost piece may yet be read is given up.

// remains is what is left of a piece.
type remains int

const (
	nothingLeft  remains = iota
	damagedLeft          // a damaged file, whose other pages can be read
	strandedLeft         // files on a lost node or a failed disk
	rowsLeft             // it can be read, or may be at any moment
)

// leftOf says what is left of a piece, after asking every place that the piece names.
func leftOf(ctx context.Context, files *replica.Store, p replica.Piece) remains {
	found, err := files.Survey(ctx, []replica.Piece{p}, replica.ByName, replica.EveryNode)
	if err != nil || !replica.AllGone(found[0]) {
		return rowsLeft
	} else if !replica.LostForGood(found[0]) {
		return strandedLeft
	}
	//guard:loss-damaged replica.ByTrace => replica.ByName
	if found, err = files.Survey(ctx, []replica.Piece{p}, replica.ByTrace, replica.EveryNode); err != nil || !replica.LostForGood(found[0]) {
		return damagedLeft
	}
	return nothingLeft
}

// formerFiles is the files that a version has before a move. It decides which pieces the move may list as lost.
type formerFiles struct {
	versions *version.Store
	env      *upkeep.Env

	of *version.Version
	// mayStay says that the nodes in use have room for their stripes.
	mayStay bool
	// kept is the owners whose files stay, and mayKeep the most that those may have of a piece that counts as lost.
	kept    upkeep.Owners
	mayKeep remains
	// lost is the pieces that lack has agreed to.
	lost map[segment.Name]replica.Piece
}

// formerFilesOf returns nil unless a version's stripes must be replaced, since no other move is worth listing a piece as lost.
func (m *rowMover) formerFilesOf(ctx context.Context, w *version.Mover, old *version.Version, base *version.Record) (files *formerFiles, _ error) {
	if !m.unasked {
		return files, nil
	}
	has, err := m.versions.StripesOf(ctx, &old.Record)
	if err != nil || !has.MustGo(m.versions.RoomForStripes()) {
		return nil, err
	}
	files = &formerFiles{versions: m.versions, env: m.env, of: old, kept: upkeep.Owners{}, mayKeep: damagedLeft}
	if has.Partial { // its other rows can't wait for a node that may never return
		files.mayKeep = strandedLeft
	}
	base = cmp.Or(base, &version.Record{})
	under, err := m.versions.StripesOf(ctx, base)
	if err != nil {
		return nil, err
	}
	kept := append(under.Formers, w.SpareFor(&old.Record), base.Spare)
	// An open append that only takes another base gets no holding that could keep them.
	files.mayStay = !has.Cramped(m.versions.RoomForStripes()) && (!old.Open || base.Samples < old.Ingest.Base)
	if files.mayStay && !w.Code().IsCopies() { // only a sealed piece names its older files, for reads of what is left
		kept = append(append(kept, has.Formers...), old.Holding)
	}
	for _, id := range kept {
		for held, err := range m.versions.Chain(ctx, id) {
			if err != nil {
				return nil, err
			}
			files.kept[held.ID.Owner] = true
		}
	}
	return files, nil
}

// lack reports whether the move may list a piece as lost. It is false after any failure, and if f is nil.
func (f *formerFiles) lack(ctx context.Context, p replica.Piece) bool {
	if f == nil {
		return false
	}
	groups, err := f.versions.Groups(ctx)
	if err != nil {
		return false
	}
	lists := []iter.Seq2[replica.Piece, error]{f.of.All().During(f.versions.Opener(ctx, segment.Background, groups), p.Box.From, p.Box.To)}
	older, err := f.versions.Fallbacks(ctx, &f.of.Record)
	if err != nil {
		return false
	}
	for _, held := range older {
		lists = append(lists, held.During(f.env.OpenOrSkip(ctx, segment.Background, groups), p.Box.From, p.Box.To)) // after a restore, it may have been freed
	}
	isRows := false // and not a page or parity
	for _, pieces := range lists {
		for old, err := range pieces {
			if err != nil {
				return false
			}
			search, most := groups.OnAnySegment, nothingLeft
			if f.kept.Wrote(old) {
				search, most = groups.Everywhere, f.mayKeep
			}
			//guard:loss-remains most => max(most, strandedLeft)
			if old.Box.Overlap(p.Box) > 0 && leftOf(ctx, f.versions.Files, search(f.versions.Files.Roster(), old)) > most {
				return false
			}
			isRows = isRows || old.Box == p.Box && old.Sum == p.Sum
		}
	}
	if isRows {
		if f.lost == nil {
			f.lost = map[segment.Name]replica.Piece{}
		}
		f.lost[p.Copies[0].File.First()] = p
	}
	return isRows
}

// mustStay reports whether the new holding must keep the former files, because it lists some of their rows as lost.
func (f *formerFiles) mustStay() bool {
	//guard:loss-keeps-former f.mayStay
	return f != nil && f.mayStay && len(f.lost) > 0
}

// stillLack returns ErrRaced if any piece that is listed as lost may have come back. Otherwise it marks the version as degraded, if there are any.
func (f *formerFiles) stillLack(ctx context.Context) error {
	if f == nil || len(f.lost) == 0 {
		return nil
	}
	for _, p := range f.lost {
		if !f.lack(ctx, p) {
			return cmp.Or(ctx.Err(), version.ErrRaced)
		}
	}
	return f.versions.Commit(ctx, nil, version.MarkDegraded(f.of.Ref())) // no node will miss a file that it never had
}

// excuse tells showWhole to pass over a piece that may be listed as lost.
func (f *formerFiles) excuse(ctx context.Context, p replica.Piece, found []replica.Condition) bool {
	return (p.IsUnwritten() || p.Stripe == nil && replica.AllGone(found)) && f.lack(ctx, p)
}

// resealAround has a version sealed afresh if a piece of it is lost for good, since no repair can then give the rest of that
// stripe any parity. It leaves that until the nodes have caught up after a start or a restore, as they may yet find the piece.
func (rw *Rewriter) resealAround(ctx context.Context, v *version.Version, lost replica.Piece) error {
	if purpose, _ := version.PurposeOf(v.Ref()); purpose != "" || !v.IsKept() {
		return nil
	}
	if has, err := rw.versions.StripesOf(ctx, &v.Record); err != nil || has.Partial {
		return err
	}
	if early, err := rw.safety.IsCatchingUp(ctx); err != nil || early {
		return err
	}
	slog.Warn("a stripe has lost rows, so the recording's other rows will be sealed afresh", "signal", v.Ref())
	return rw.versions.AskReseal(ctx, v.Name, version.HoldingID{Owner: lost.Copies[0].File.Owner})
}

// freeCrampedSpare frees a spare whose stripes hold up a drain, if the version itself lacks only rows that the spare lacks too.
// Any other spare of a version with lost rows stays, in case an old disk is put back.
func (rw *Rewriter) freeCrampedSpare(ctx context.Context, v *version.Version) error {
	spare, err := rw.versions.StripesUnder(ctx, v.Spare)
	if err != nil || !spare.Cramped(rw.versions.RoomForStripes()) {
		return err
	}
	former := &formerFiles{versions: rw.versions, env: rw.env, of: v}
	showWhole := func() error {
		//guard:cramped-spare-whole rw.showWhole(ctx, v, v.Code(), rw.env.FilesOf(ctx, v), replica.ByName, former.excuse) => func(any) error { return nil }(former)
		return rw.showWhole(ctx, v, v.Code(), rw.env.FilesOf(ctx, v), replica.ByName, former.excuse)
	}
	if must, err := rw.versions.MustCutSpare(ctx, &v.Record); err != nil {
		return err
	} else if must {
		_, err = rw.versions.CutSpare(ctx, v, showWhole)
		return err
	}
	if err := showWhole(); err != nil {
		return err
	}
	return rw.versions.FreeSpareUnproven(ctx, v)
}
