package rewrite

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Mend restores a version's missing copies on their homes. It returns an error if any file still lacks one.
// It leaves the groups of an unfit home to package repair, unless no home is left that could list their files.
func (rw *Rewriter) Mend(ctx context.Context, ref signal.Ref) error {
	v, err := rw.versions.LoadKept(ctx, ref)
	if errors.Is(err, errs.NotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if v.Held != nil && v.Held.Dissolved {
		return rw.lostFound.FinishDissolving(ctx, v.Held)
	}
	purpose, _ := version.PurposeOf(ref)
	if purpose == version.ForFound && !v.Held.Code.IsCopies() && rw.versions.RoomForStripes().Cramps(v.Held.Code) {
		return cmp.Or(rw.versions.Dissolve(ctx, v.Held), version.ErrRaced)
	}
	if v.IsJoin() {
		if lost, err := rw.versions.LostPage(ctx, v.All(), v.Groups); lost != nil && err == nil {
			return cmp.Or(rw.versions.RenewPage(ctx, v), version.ErrRaced)
		}
	} else if err := rw.takeUpRows(ctx, v); err != nil {
		return err
	} else if err := rw.takeUpSpare(ctx, v); err != nil {
		return err
	}
	_, notes, err := rw.versions.SurveyHomes(ctx, v.Groups, v.Notes, replica.ByName)
	if err != nil {
		return err
	}
	var unnoted, unread error
	if upkeep.LacksNote(v, notes) { // notes only repeat the catalog, so a new one serves
		if unnoted = rw.versions.RenewNote(ctx, ref); unnoted == nil {
			return version.ErrRaced
		}
	}
	// A page that has no copy is mended before it is read, since lost+found may have one.
	open := rw.versions.Opener(ctx, segment.Background, v.Groups)
	err = rw.mendAll(ctx, v, v.Files(func(file replica.Piece) (page *manifest.Page, err error) {
		if page, err = open(file); errors.Is(err, replica.ErrNoCopy) {
			unread = cmp.Or(unread, rw.mendAll(ctx, v, (&manifest.Page{Pieces: []replica.Piece{file}}).All(nil)))
			return open(file)
		}
		return page, err
	}))
	if purpose == version.ForFound && cmp.Or(unread, err) != nil && rw.lostFound.IsBeyondMending(ctx, v) {
		return cmp.Or(rw.versions.Dissolve(ctx, v.Held), version.ErrRaced)
	}
	if err := cmp.Or(unread, err, unnoted); err != nil || len(rw.files.Roster().Nodes) < placement.LeastNodes {
		return err
	}
	has, err := rw.versions.StripesOf(ctx, &v.Record)
	//guard:mend-whole-stripes has.Partial
	if has.Partial { // they do not list the files that they lack
		return errUnresealed
	} else if err == nil && has.Formers != nil { // new copies are not sealed afresh once their rows are back
		return rw.versions.FreeFormers(ctx, &v.Record)
	}
	return err
}

var errUnresealed = errs.Unavailable.Errorf("some of its stripes have yet to be sealed afresh")

// mendAll does the work of Mend for some of a version's files.
func (rw *Rewriter) mendAll(ctx context.Context, v *version.Version, files iter.Seq2[replica.Piece, error]) error {
	var short error
	var lost *replica.Piece // for good, from a stripe
	anyMended := false      // which may let the next try decode that
	others := rw.standInsOf(v)
	err := rw.env.Survey(ctx, v.Groups, files, replica.ByName, func(chunk upkeep.Surveyed) error {
		links, err := rw.lostFound.LostLinks(ctx, chunk)
		if err != nil {
			return err
		}
		mended := false
		var unmended []replica.Piece
		for i, p := range chunk.Pieces {
			if err := rw.rescue(ctx, v, chunk.Listed[i], chunk.Found[i], links[i]); err != nil {
				return err
			}
			if replica.AllGone(chunk.Found[i]) && (others.restore(ctx, chunk.Listed[i]) || len(links[i]) == 0 && others.restoreFromFound(ctx, chunk.Listed[i])) {
				mended = true
				continue
			}
			copied := false
			for slot := range p.Copies {
				if chunk.Found[i][slot] == replica.Gone {
					copied = rw.repairer.MendCopy(ctx, v.Groups, version.AsVouchedFor(v.Ref(), chunk.Listed[i]), slot, links[i], false) || copied
				}
			}
			if mended = mended || copied; !copied && replica.AllGone(chunk.Found[i]) {
				unmended = append(unmended, chunk.Listed[i])
			}
		}
		if others.restoreFromRemains(ctx, unmended) || mended { // a mark goes only on what a survey shows
			anyMended = true
			if chunk.Pieces, chunk.Found, err = rw.versions.SurveyHomes(ctx, v.Groups, chunk.Listed, replica.ByName); err != nil {
				return err
			}
		}
		for i, p := range chunk.Pieces {
			for slot, c := range p.Copies {
				if found := chunk.Found[i][slot]; !found.Readable() {
					short = errs.Unavailable.Errorf("the copy of %s on segment %d is %s", c.File, c.Segment, found)
				}
			}
			if p.IsUnwritten() {
				short = cmp.Or(short, errUnresealed)
			} else if lost == nil && p.Stripe != nil && replica.LostForGood(chunk.Found[i]) && rw.env.IsLostForGood(ctx, v.Groups, chunk.Listed[i]) {
				lost = &chunk.Listed[i]
			}
		}
		return nil
	})
	if err == nil && lost != nil && !anyMended {
		err = rw.resealAround(ctx, v, *lost)
	}
	return cmp.Or(err, short)
}

// rescue gives new homes to a group whose homes are all unfit, if a piece can still be read from a failed or draining disk, or from lost+found. It then returns ErrRaced.
func (rw *Rewriter) rescue(ctx context.Context, v *version.Version, p replica.Piece, found []replica.Condition, links []replica.Copy) error {
	roster, groups, group := rw.files.Roster(), v.Groups, v.Groups.Find(p)
	if !replica.AllGone(found) || group.Group.Margin(group.Place.Homes, rw.versions.View(roster).Unfit) >= 0 {
		return nil
	}
	// A further home that works moves the group itself.
	further := slices.DeleteFunc(groups.FurtherCopies(p), func(c replica.Copy) bool { return !roster.Failed[c.Segment] })
	p = groups.Locate(p)
	for _, c := range p.Copies { // a disk that missed an upgrade has only the first name
		p.Copies = append(slices.Clip(p.Copies), replica.Copy{Site: c.Site, File: c.File.First()})
	}
	p.Copies = slices.DeleteFunc(slices.Concat(p.Copies, further, links), func(c replica.Copy) bool { return rw.files.Lost(roster, c.Node) })
	if readable := rw.files.FetchSpan(ctx, segment.Background, p, segment.Span{To: 1}, make([]byte, 1)) == nil; !readable {
		return nil
	}
	return rw.versions.Resettle(ctx, group, v.OnSegments)
}
