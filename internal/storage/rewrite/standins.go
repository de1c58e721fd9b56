package rewrite

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/found"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A name may keep the same rows in several sets of files: those of a spare, and of an append that has yet to follow a move.
// A piece is not lost while one of those stand-ins is left.

// standIns looks for other files with the same rows as a version's lost pieces.
type standIns struct {
	versions  *version.Store
	files     *replica.Store
	env       *upkeep.Env
	lostFound *found.LostAndFound

	of    *version.Version
	trees []*version.Holding // nil until they are needed
	forms []*found.Source    // those in lost+found, likewise
}

func (rw *Rewriter) standInsOf(v *version.Version) *standIns {
	return &standIns{versions: rw.versions, files: rw.files, env: rw.env, lostFound: rw.lostFound, of: v}
}

// readTrees finds the holdings of the version's name that no other of them continues, and those that it keeps for lost rows.
func (s *standIns) readTrees(ctx context.Context) error {
	var ids []version.HoldingID
	for r, err := range s.versions.Records(ctx, s.of.Name) {
		if err != nil {
			return err
		}
		ids = append(ids, r.Holding, r.Spare)
	}
	all := map[version.HoldingID]*version.Holding{}
	for some := range slices.Chunk(ids, catalog.MaxOps) {
		found, err := s.versions.Holdings(ctx, some)
		if err != nil {
			return err
		}
		maps.Copy(all, found)
	}
	for _, held := range maps.Clone(all) {
		delete(all, held.Parent)
	}
	older, err := s.versions.Fallbacks(ctx, &s.of.Record)
	for _, held := range older {
		all[held.ID] = held
	}
	if err == nil {
		s.trees = slices.Collect(maps.Values(all))
	}
	return err
}

// mayReturn is the error for a piece whose stand-ins can't all be looked at.
func (s *standIns) mayReturn(p replica.Piece) error {
	return errs.Conflict.Errorf("samples %d to %d of %s may still be in its spare or in another version, on a node or disk that is out of reach: bring that back, or give it up (see `chirpdb cluster status`)",
		p.Box.From, p.Box.To, s.of.Ref())
}

// alike returns a piece's stand-ins, as they are listed. The error is errs.Conflict if there may be more.
func (s *standIns) alike(ctx context.Context, p replica.Piece) (others []replica.Piece, away error) {
	if purpose, _ := version.PurposeOf(s.of.Ref()); s.trees == nil && s.of.Ingest != nil && purpose == "" {
		if err := s.readTrees(ctx); err != nil {
			return nil, err
		}
	}
	for _, tree := range s.trees {
		for other, err := range tree.During(s.env.OpenOrSkip(ctx, segment.Job, s.of.Groups), p.Box.From, p.Box.To) {
			if err != nil {
				away = s.mayReturn(p)
			} else if other.Box == p.Box && other.Sum == p.Sum && other.Copies[0].File != p.Copies[0].File {
				others = append(others, other)
			}
		}
	}
	return others, away
}

// find returns a stand-in for a piece that can be read, or nil. The error is errs.Conflict if there is none, but one may come back.
func (s *standIns) find(ctx context.Context, p replica.Piece) (found *replica.Piece, _ error) {
	others, away := s.alike(ctx, p)
	located, conditions, err := s.versions.SurveyCopies(ctx, s.of.Groups, others, replica.ByReread)
	for i, other := range located {
		if replica.ReadableCopies(conditions[i]) > 0 {
			return &other, nil
		} else if !replica.LostForGood(conditions[i]) || !s.env.IsLostForGood(ctx, s.of.Groups, others[i]) {
			away = s.mayReturn(p)
		}
	}
	return nil, cmp.Or(err, away)
}

// restore writes a piece on its homes again from a stand-in, and reports whether it could on any.
func (s *standIns) restore(ctx context.Context, listed replica.Piece) bool {
	from, _ := s.find(ctx, listed) // the piece then stays lost, as a survey shows
	return from != nil && s.restoreFrom(ctx, listed, *from)
}

// formsInFound returns the pieces that have a listed one's rows, in each of the version's manifests in lost+found.
// A move in the history that was lost gave new names to the files that it copied, and may have split them.
func (s *standIns) formsInFound(ctx context.Context, listed replica.Piece) (forms [][]replica.Piece, unread error) {
	if restored, err := s.env.RestoredEntry(ctx); err != nil || restored.Rev == 0 || s.of.Ingest == nil {
		return nil, err
	}
	if s.forms == nil {
		all, ingest := []*found.Source{}, s.of.Record
		ingest.Open = true // it may since have closed with other batches
		for src, err := range s.lostFound.FormsOf(ctx, &ingest) {
			if err != nil {
				return nil, err
			}
			all = append(all, src)
		}
		s.forms = all
	}
	for _, src := range s.forms {
		var parts []replica.Piece
		var sum uint64
		for p, err := range src.Page.During(s.lostFound.OpenAnywhere(ctx, src.Groups), listed.Box.From, listed.Box.To) {
			if found.MayYetBeRead(err) {
				unread = err
			} else if part := listed.Part(listed.Box.SharedStreams(p.Box)); err == nil && p.Box == part.Box && p.Size == part.Size {
				parts, sum = append(parts, p), sum+p.Sum
			}
		}
		if sum == listed.Sum {
			forms = append(forms, parts)
		}
	}
	return forms, unread
}

// restoreFromFound is restore from those. Nothing else restores the batches of an open ingest that are in no page.
func (s *standIns) restoreFromFound(ctx context.Context, listed replica.Piece) bool {
	forms, _ := s.formsInFound(ctx, listed) // the piece then stays lost, as a survey shows
	return slices.ContainsFunc(forms, func(parts []replica.Piece) bool {
		unfound := func(p replica.Piece) bool { return len(p.Copies) == 0 }
		return s.lostFound.Locate(ctx, s.forms[0].Groups, parts) == nil && !slices.ContainsFunc(parts, unfound) && s.restoreFrom(ctx, listed, parts...)
	})
}

// servingHomes returns a piece's copies on those of its homes that can be written. If there are none, it first gives the group new homes.
func (s *standIns) servingHomes(ctx context.Context, listed replica.Piece) (homes []replica.Copy) {
	_ = version.UntilSettled(ctx, func() error { // a failure leaves none
		groups, err := s.versions.Groups(ctx)
		if err != nil {
			return err
		}
		if homes = slices.DeleteFunc(slices.Clone(groups.Locate(listed).Copies), func(c replica.Copy) bool { return !s.files.Serves(c) }); len(homes) > 0 {
			return nil
		}
		group := groups.Find(listed)
		gone := slices.DeleteFunc(s.versions.GoneSlots(group), func(slot int) bool { return listed.Stripe != nil && slot != listed.Role })
		return s.versions.ResettleSlots(ctx, group, gone, s.of.OnSegments)
	})
	return homes
}

// restoreFrom is restore, given the stand-in, or its parts.
func (s *standIns) restoreFrom(ctx context.Context, listed replica.Piece, from ...replica.Piece) bool {
	return s.restoreWith(ctx, listed, func(data []byte) error {
		for _, part := range from {
			span := listed.Span(part)
			if err := s.files.FetchSpan(ctx, segment.Background, part, segment.Span{To: part.Size}, data[span.From:span.To]); err != nil {
				return err
			}
		}
		return nil
	})
}

// restoreWith is restore, given a function that reads the piece.
func (s *standIns) restoreWith(ctx context.Context, listed replica.Piece, read func(data []byte) error) (restored bool) {
	_ = s.files.WithCopyBuffer(ctx, listed.Size, func(data []byte) error { // a survey shows a failure
		restored = read(data) == nil && s.putBack(ctx, listed, data)
		return nil
	})
	return restored
}

// putBack writes a piece on its homes, if data has its checksum. It reports whether it could on any.
func (s *standIns) putBack(ctx context.Context, listed replica.Piece, data []byte) (restored bool) {
	right, ok := listed.Verify(data)
	if !ok {
		return false
	}
	for _, home := range s.servingHomes(ctx, listed) {
		restored = s.files.PutBack(ctx, home, right) == nil || restored
	}
	return restored
}
