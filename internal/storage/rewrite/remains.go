package rewrite

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"reflect"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// This file puts a piece together from every file that has some of its pages: its own copies, stripe and spare,
// and those of its stand-ins and of its forms in lost+found. Repair and accept-loss both use it.
//
// Invariant: a page is called lost only if every disk that may have it has answered, both before and after the reading.

// gather fills data with what is left of a piece, and with zeros in the holes that it returns. The error is errs.Conflict if more may be out of reach.
func (s *standIns) gather(ctx context.Context, class segment.Class, listed replica.Piece, data []byte) (holes []segment.Span, _ error) {
	sources, unsure := s.remainsOf(ctx, listed)
	holes = []segment.Span{{To: listed.Size}}
	var kept []segment.Span
	for i := 0; i < len(sources) && len(holes) > 0; i++ {
		span := listed.Span(sources[i])
		some, err := s.files.Salvage(ctx, class, sources[i], data[span.From:span.To])
		if errors.Is(err, replica.ErrNoCopy) {
			err = errs.Conflict.Errorf("samples %d to %d of %s may not be lost, as a node could not read its copy: try again (%v)", listed.Box.From, listed.Box.To, s.of.Ref(), err) //nolint:errorlint // its kind must not show through
		}
		for _, page := range some {
			kept = append(kept, segment.Span{From: span.From + page.From, To: span.From + page.To})
		}
		holes, unsure = holesAmong(kept, listed.Size), cmp.Or(unsure, err)
	}
	//guard:salvage-piece-sum listed.SumOf(data) != listed.Sum
	if len(holes) == 0 && listed.SumOf(data) != listed.Sum {
		slog.Error("the pages that are left of a piece fail its checksum, so none of them can be trusted", "signal", s.of.Ref(), "file", listed.Copies[0].File)
		holes = []segment.Span{{To: listed.Size}}
	}
	if len(holes) == 0 {
		return nil, nil
	} else if unsure != nil {
		return nil, unsure
	}
	if again, err := s.remainsOf(ctx, listed); err != nil || !reflect.DeepEqual(again, sources) { // a file that has just been renamed, or whose disk has just gone, seems to be damaged
		return nil, cmp.Or(err, version.ErrRaced)
	}
	for _, hole := range holes {
		clear(data[hole.From:hole.To])
	}
	return holes, nil
}

// holesAmong returns the parts of so many bytes that some spans leave out.
func holesAmong(spans []segment.Span, size int64) (holes []segment.Span) {
	slices.SortFunc(spans, func(a, b segment.Span) int { return cmp.Compare(a.From, b.From) })
	var at int64
	for _, span := range append(spans, segment.Span{From: size}) {
		if span.From > at {
			holes = append(holes, segment.Span{From: at, To: span.From})
		}
		at = max(at, span.To)
	}
	return holes
}

// remainsOf returns a piece and those with some of the same rows, as trace leaves them. It returns what it can even after an error.
func (s *standIns) remainsOf(ctx context.Context, listed replica.Piece) (sources []replica.Piece, _ error) {
	unsure := s.lostFound.AllDisksAnswer(ctx)
	alike, away := s.alike(ctx, listed)
	forms, unread := s.formsInFound(ctx, listed)
	unsure = cmp.Or(unsure, away, unread)
	for _, p := range slices.Concat([]replica.Piece{listed}, alike, slices.Concat(forms...)) {
		traced, err := s.trace(ctx, p)
		sources, unsure = append(sources, traced), cmp.Or(unsure, err)
	}
	return sources, unsure
}

// trace returns a piece with the files of it that exist, however damaged, and with those of the rest of its stripe as its Elsewhere.
// The error is errs.Conflict if a disk that may have another is out of reach.
func (s *standIns) trace(ctx context.Context, listed replica.Piece) (p replica.Piece, unsure error) {
	if p = listed; p.IsUnwritten() {
		p.Stripe = nil
	}
	p.Copies = nil
	groups, err := s.versions.Groups(ctx)
	if err != nil {
		return p, err
	}
	roster := s.files.Roster()
	files := []replica.Piece{groups.Everywhere(roster, listed)}
	if p.Stripe != nil {
		p.Stripe, files = &replica.Stripe{K: p.Stripe.K, Members: p.Stripe.Members}, append(files, upkeep.SiblingsOf(files[0])...)
	}
	files[0].Stripe = nil
	if len(listed.Spare) > 0 { // whichever version's spare that is
		kept, err := s.versions.Holdings(ctx, []version.HoldingID{{Owner: listed.Spare[0].File.Owner}})
		//guard:salvage-awaits-spare len(kept) > 0
		if unsure = err; len(kept) > 0 {
			files[0].Copies = append(files[0].Copies, roster.SparePlaces(listed)...)
		}
	}
	whole, err1 := s.lostFound.CopiesAnywhere(ctx, files, false)
	damaged, err2 := s.lostFound.CopiesAnywhere(ctx, files, true)
	if unasked := cmp.Or(err1, err2); unasked != nil { // some live node is silent
		unsure = cmp.Or(unsure, errs.Conflict.Errorf("samples %d to %d of %s may not be lost: %v", p.Box.From, p.Box.To, s.of.Ref(), unasked)) //nolint:errorlint // its kind must not show through
	}
	found, err := s.files.Survey(ctx, files, replica.ByTrace, replica.EveryNode)
	for i, file := range files {
		copies := slices.Concat(whole[i], damaged[i])
		for j, c := range file.Copies {
			if condition := found[i][j]; condition.Readable() {
				copies = append(copies, c)
			} else if condition != replica.Gone && unsure == nil {
				unsure = errs.Conflict.Errorf("samples %d to %d of %s may still be on segment %d of node %d, which is out of reach: bring it back. If it is gone for good, "+
					"replace the disk or the node, or retire the node with `chirpdb cluster remove %[5]d --accept-loss`", p.Box.From, p.Box.To, s.of.Ref(), c.Segment, c.Node)
			}
		}
		slices.SortFunc(copies, func(a, b replica.Copy) int {
			return cmp.Or(a.Segment-b.Segment, cmp.Compare(a.File.String(), b.File.String()))
		})
		if copies = slices.Compact(copies); i == 0 {
			p.Copies = copies
		} else {
			p.Stripe.Elsewhere = append(p.Stripe.Elsewhere, copies...)
		}
	}
	return p, cmp.Or(err, unsure)
}

// restoreFromRemains writes on their homes again those of some pieces whose damaged files have every page between them. It reports whether there were any.
func (s *standIns) restoreFromRemains(ctx context.Context, pieces []replica.Piece) (some bool) {
	damaged, _ := s.lostFound.CopiesAnywhere(ctx, pieces, true) // the others stay lost, as a survey shows
	for i, listed := range pieces {
		if len(damaged[i]) > 0 {
			some = s.restoreWith(ctx, listed, func(data []byte) error {
				_, err := s.gather(ctx, segment.Background, listed, data)
				return err
			}) || some
		}
	}
	return some
}
