package maintain

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A name may keep the same rows in several sets of files: those of a spare, and of an append that has yet to follow a move.
// A piece is not lost while one of those stand-ins is left.

// standIns looks for those of a version's pieces.
type standIns struct {
	*Keeper
	of    *version.Version
	trees []*version.Holding // nil until they are needed
	forms []*source          // those in lost+found, likewise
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

// find returns a stand-in for a piece that can be read, or nil. The error is errs.Conflict if there is none, but one may come back.
func (s *standIns) find(ctx context.Context, p replica.Piece) (found *replica.Piece, away error) {
	if purpose, _ := version.PurposeOf(s.of.Ref()); s.trees == nil && s.of.Ingest != nil && purpose == "" {
		if err := s.readTrees(ctx); err != nil {
			return nil, err
		}
	}
	mayReturn := errs.Conflict.Errorf("samples %d to %d of %s may still be in its spare or in another version, on a node or disk that is out of reach: bring that back, or give it up (see `chirpdb cluster status`)",
		p.Box.From, p.Box.To, s.of.Ref())
	var others []replica.Piece
	for _, tree := range s.trees {
		for other, err := range tree.During(s.openOrSkip(ctx, segment.Job, s.of.Groups), p.Box.From, p.Box.To) {
			if err != nil {
				away = mayReturn
			} else if other.Box == p.Box && other.Sum == p.Sum && other.Copies[0].File != p.Copies[0].File {
				others = append(others, other)
			}
		}
	}
	located, conditions, err := s.versions.SurveyCopies(ctx, s.of.Groups, others, replica.ByReread)
	for i, other := range located {
		if replica.ReadableCopies(conditions[i]) > 0 {
			return &other, nil
		} else if !replica.LostForGood(conditions[i]) || !s.isLostForGood(ctx, s.of.Groups, others[i]) {
			away = mayReturn
		}
	}
	return nil, cmp.Or(err, away)
}

// restore writes a piece on its homes again from a stand-in, and reports whether it could on any.
func (s *standIns) restore(ctx context.Context, listed replica.Piece) bool {
	from, _ := s.find(ctx, listed) // the piece then stays lost, as a survey shows
	return from != nil && s.restoreFrom(ctx, listed, *from)
}

// restoreFromFound is restore from the version's manifests in lost+found. A move in the history that was lost gave new names to the
// files that it copied, and may have split them. Nothing else restores the batches of an open ingest that are in no page.
func (s *standIns) restoreFromFound(ctx context.Context, listed replica.Piece) bool {
	if restored, err := s.restoredEntry(ctx); err != nil || restored.Rev == 0 || s.of.Ingest == nil {
		return false
	}
	if s.forms == nil {
		s.forms = []*source{}
		ingest := s.of.Record
		ingest.Open = true // it may since have closed with other batches
		for src, err := range s.lostFormsOf(ctx, &ingest) {
			if err == nil { // the piece otherwise stays lost, as a survey shows
				s.forms = append(s.forms, src)
			}
		}
	}
	return slices.ContainsFunc(s.forms, func(src *source) bool {
		var parts []replica.Piece
		var sum uint64
		for p, err := range src.page.During(s.openAnywhere(ctx, src.groups), listed.Box.From, listed.Box.To) {
			if part := listed.Part(listed.Box.SharedStreams(p.Box)); err == nil && p.Box == part.Box && p.Size == part.Size {
				parts, sum = append(parts, p), sum+p.Sum
			}
		}
		unfound := func(p replica.Piece) bool { return len(p.Copies) == 0 }
		return sum == listed.Sum && s.locate(ctx, src.groups, parts) == nil && !slices.ContainsFunc(parts, unfound) && s.restoreFrom(ctx, listed, parts...)
	})
}

// servingHomes returns a piece's copies on those. If there are none, it first gives its group new homes.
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
func (s *standIns) restoreFrom(ctx context.Context, listed replica.Piece, from ...replica.Piece) (restored bool) {
	homes := s.servingHomes(ctx, listed)
	if len(homes) == 0 {
		return false
	}
	_ = s.files.WithCopyBuffer(ctx, listed.Size, func(data []byte) error { // a survey shows a failure
		for _, part := range from {
			span := listed.Span(part)
			if err := s.files.FetchSpan(ctx, segment.Background, part, segment.Span{To: part.Size}, data[span.From:span.To]); err != nil {
				return err
			}
		}
		if listed.SumOf(data) != listed.Sum {
			return nil
		}
		for _, home := range homes {
			restored = s.files.Overwrite(ctx, home, data) == nil || restored
		}
		return nil
	})
	return restored
}
