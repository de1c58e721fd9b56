package maintain

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// AcceptLoss makes a new version of a recording, in which the pages that are lost in every copy
// are gaps. The old version stays as it is. If nothing is lost, it returns the latest version.
func (k *Keeper) AcceptLoss(ctx context.Context, caller api.Caller, text string) (api.SignalInfo, error) {
	s := k.versions
	var made signal.Ref
	var lostPage []replica.Copy
	err := version.UntilSettled(ctx, func() error {
		old, err := s.Resolve(ctx, text)
		if err != nil {
			return err
		}
		h, err := s.Head(ctx, old.Name)
		if err != nil {
			return err
		}
		next, err := h.Next(caller)
		if err != nil {
			return err
		}
		if made = old.Ref(); old.Ingest == nil || old.Version != h.Latest {
			return errs.Invalid.Errorf("%s is not the latest version of a recording: give a recording's name, or run a result's job again with `chirpdb remake`", old.Ref())
		}
		return k.rewriting(ctx, old, func(w *version.Mover) (err error) {
			w.ByHand = placement.ByHand(&old.Signal)
			// This node may have the page in memory, and can then write it again.
			if lostPage, err = s.LostPage(ctx, old.All(), w.Groups); err != nil {
				return err
			}
			if changed, err := k.salvageAll(ctx, w, old); err != nil || !changed && lostPage == nil {
				return err
			}
			v, in := old.Record, *old.Ingest
			in.Source = "" // no source has these gaps
			v.Version, v.Ingest, v.Created = next.Latest, &in, s.Clock.Now()
			if err := s.ShareFiles(ctx, h, &v, &old.Record); err != nil {
				return err
			}
			had, err := s.CodeAfter(ctx, &old.Record, 0)
			if err != nil {
				return err
			}
			made, v.SealAsked = v.Ref(), old.SealAsked || !had.IsCopies()
			//guard:salvage-record old.Same
			//guard:salvage-head h.Same
			return w.Publish(ctx, &v, []catalog.Cond{old.Same, h.Same}, next.Put(), event.OfSignal(ctx, "accept-loss", made, ""))
		})
	})
	if lostPage != nil && errors.Is(err, replica.ErrNoCopy) { // no retry would help
		return api.SignalInfo{}, errs.Conflict.Errorf("the list of the rows of %s is lost or damaged on segments %d and %d, so nothing shows which samples are left. Bring back either disk, "+
			"ingest the original again, or repeat this with --via a node that has lately read it. Failing those, drop it with --purge", made, lostPage[0].Segment, lostPage[1].Segment)
	} else if err != nil {
		return api.SignalInfo{}, err
	}
	return k.reader.Info(ctx, made.String())
}

// salvageAll gives w a version's pieces, with a new one for each that has no whole copy.
func (k *Keeper) salvageAll(ctx context.Context, w *version.Mover, v *version.Version) (changed bool, err error) {
	others := standIns{Keeper: k, of: v}
	err = surveyor(k.versions.SurveyCopies).all(ctx, w.Groups, v.All().All(k.versions.Opener(ctx, segment.Job, w.Groups)), replica.ByReread, func(chunk surveyed) error {
		var orders []replica.Recopy
		var salvaged []replica.Piece
		for i, p := range chunk.pieces {
			if replica.ReadableCopies(chunk.found[i]) > 0 {
				orders = append(orders, version.InPlace(p, chunk.found[i], segment.Job))
				continue
			}
			if other, err := others.find(ctx, chunk.listed[i]); err != nil {
				return err
			} else if other != nil {
				orders = append(orders, replica.Recopy{From: *other, Part: p, Class: segment.Job})
				changed = changed || !replica.AllGone(chunk.found[i]) || !others.restoreFrom(ctx, chunk.listed[i], *other)
				continue
			}
			p, lost, err := k.salvagePiece(ctx, w.Owner, v.Signal, chunk.listed[i])
			if err != nil {
				return err
			}
			salvaged, changed = append(salvaged, p), changed || lost
		}
		pieces, failures := w.Adopt(ctx, orders)
		if err := cmp.Or(failures...); err != nil {
			return err
		}
		return w.Add(manifest.Sorted(append(pieces, salvaged...))...)
	})
	return changed, err
}

// salvagePiece writes what is left of a piece as a new one, with gaps for the rest. It reports whether there are any such.
func (k *Keeper) salvagePiece(ctx context.Context, owner uint64, sig api.Signal, listed replica.Piece) (made replica.Piece, lost bool, _ error) {
	p, err := k.remainsOf(ctx, sig, listed)
	if err != nil {
		return made, false, err
	}
	p.Gaps, p.Spare = slices.Clone(p.Gaps), nil // its copies now include those
	err = k.files.WithCopyBuffer(ctx, p.Size, func(data []byte) error {
		holes, err := k.salvage(ctx, p, segment.Span{To: p.Size}, data)
		if errors.Is(err, replica.ErrNoCopy) {
			return errs.Conflict.Errorf("samples %d to %d of %s may not be lost, as a node could not look at its copy: try again (%v)", p.Box.From, p.Box.To, sig.Ref(), err) //nolint:errorlint // its kind must not show through
		} else if err != nil {
			return err
		}
		if _, err := k.remainsOf(ctx, sig, listed); err != nil { // a disk that has just gone seems to lack every file
			return err
		}
		for _, hole := range holes {
			p.Gaps = append(p.Gaps, gapsOf(p, hole, sig.Coding.SampleBits())...)
		}
		p.Stripe, p.Role = nil, 0
		p.Gaps, lost = disjoint(p.Gaps), len(holes) > 0
		made, err = k.files.Write(ctx, segment.Interactive, replica.NewName(owner), p, data, replica.Target{Within: sig.OnSegments})
		return err
	})
	return made, lost, err
}

// remainsOf returns a piece with every copy of which something may be read. It fails unless each node that may have one has answered, or been removed.
func (k *Keeper) remainsOf(ctx context.Context, sig api.Signal, listed replica.Piece) (p replica.Piece, _ error) {
	groups, err := k.versions.Groups(ctx)
	if err != nil {
		return p, err
	}
	roster := k.files.Roster()
	p, everywhere, spare := groups.Anywhere(listed), groups.Everywhere(roster, listed), replica.Blob(listed.Size)
	if len(listed.Spare) > 0 { // whichever version's spare that is
		kept, err := k.versions.Holdings(ctx, []version.HoldingID{{Owner: listed.Spare[0].File.Owner}})
		if err != nil {
			return p, err
		}
		//guard:salvage-awaits-spare len(kept) > 0
		if len(kept) > 0 {
			spare.Copies = roster.SparePlaces(listed)
		}
	}
	found, err := k.conditionsOf(ctx, []replica.Piece{everywhere})
	if err != nil {
		return p, err
	}
	traces, err := k.files.Survey(ctx, []replica.Piece{spare}, replica.ByTrace, replica.EveryNode) // a damaged one may have some pages
	if err != nil {
		return p, err
	}
	for i, c := range spare.Copies {
		everywhere.Copies, found[c] = append(everywhere.Copies, c), traces[0][i]
	}
	for _, c := range placesOf(everywhere) {
		switch condition := found[c]; {
		case condition == replica.Away || condition == replica.Stranded:
			return p, errs.Conflict.Errorf("samples %d to %d of %s may still be on segment %d of node %d, which is out of reach: bring it back. If it is gone for good, "+
				"replace the disk or the node, or retire the node with `chirpdb cluster remove %[5]d --accept-loss`", p.Box.From, p.Box.To, sig.Ref(), c.Segment, c.Node)
		case condition.Readable() && !slices.Contains(everywhere.Copies, c):
			p.Stripe.Elsewhere = append(p.Stripe.Elsewhere, c)
		case condition.Readable() && !slices.Contains(p.Copies, c):
			p.Copies = append(p.Copies, c)
		}
	}
	p.Copies = slices.DeleteFunc(p.Copies, func(c replica.Copy) bool { return roster.Is(c.Node, member.Removed) })
	return p, nil
}

// salvage reads what it can of a span of a piece into its place in data, halving
// the span down to single pages. It zeroes the rest, and returns where that is.
func (k *Keeper) salvage(ctx context.Context, p replica.Piece, span segment.Span, data []byte) ([]segment.Span, error) {
	err := k.files.FetchSpan(ctx, segment.Interactive, p, span, data[span.From:span.To])
	if !errors.Is(err, replica.ErrEveryCopyBad) {
		return nil, err
	}
	pages := (span.To - span.From + segment.PageSize - 1) / segment.PageSize
	if pages == 1 {
		clear(data[span.From:span.To])
		return []segment.Span{span}, nil
	}
	middle := span.From + pages/2*segment.PageSize
	left, err := k.salvage(ctx, p, segment.Span{From: span.From, To: middle}, data)
	if err != nil {
		return nil, err
	}
	right, err := k.salvage(ctx, p, segment.Span{From: middle, To: span.To}, data)
	return append(left, right...), err
}

// gapsOf returns the samples, of so many bits, that have any of a span's bytes.
func gapsOf(p replica.Piece, span segment.Span, bits int64) (gaps []signal.Gap) {
	size := p.RowSize()
	for row := span.From / size; row*size < span.To; row++ {
		from, to := max(0, span.From-row*size), min(size, span.To-row*size)
		gaps = append(gaps, signal.Gap{Stream: p.Box.Stream + int(row), Streams: 1,
			From: p.Box.From + 8*from/bits, To: min(p.Box.To, p.Box.From+(8*to+bits-1)/bits)})
	}
	return gaps
}

// disjoint returns the same samples as gaps of one stream each that neither overlap nor touch.
// Inherited gaps only lower the weights of real samples, and follow the others as they are. So do alternate ones.
func disjoint(gaps []signal.Gap) (merged []signal.Gap) {
	var single, unchanged []signal.Gap
	for _, g := range gaps {
		if g.Inherited || g.Alternate {
			unchanged = append(unchanged, g)
			continue
		}
		for stream := range g.Streams {
			single = append(single, signal.Gap{Stream: g.Stream + stream, Streams: 1, From: g.From, To: g.To})
		}
	}
	slices.SortFunc(single, func(a, b signal.Gap) int { return cmp.Or(a.Stream-b.Stream, cmp.Compare(a.From, b.From)) })
	for _, g := range single {
		if last := len(merged) - 1; last >= 0 && merged[last].Stream == g.Stream && g.From <= merged[last].To {
			merged[last].To = max(merged[last].To, g.To)
		} else {
			merged = append(merged, g)
		}
	}
	return append(merged, unchanged...)
}
