package rewrite

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// AcceptLoss makes a new version of a recording, in which the pages that are lost in every copy
// are gaps. The old version stays as it is. If nothing is lost, it returns the latest version.
func (rw *Rewriter) AcceptLoss(ctx context.Context, caller api.Caller, text string) (api.SignalInfo, error) {
	s := rw.versions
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
		if seen := catalog.Seen(ctx); seen != 0 && h.Same.Rev > seen { // its caller has not seen what this version lacks
			return version.ErrChanged(old.Ref())
		}
		if err := rw.takeUpBeforeLoss(ctx, old); err != nil {
			return err
		}
		return rw.rewriting(ctx, old, version.ToRewrite(&old.Signal, placement.Code{}), func(w *version.Mover) (err error) {
			// This node may have the page in memory, and can then write it again.
			if lostPage, err = s.LostPage(ctx, old.All(), w.Groups); err != nil {
				return err
			}
			if changed, err := rw.salvageAll(ctx, w, old); err != nil || !changed && lostPage == nil {
				return err
			}
			v, in := old.Record, *old.Ingest
			in.Source = "" // no source has these gaps
			v.Version, v.Ingest, v.Created, v.Expires = next.Latest, &in, s.Clock.Now(), time.Time{}
			if err := s.ShareFiles(ctx, h, &v, &old.Record); err != nil {
				return err
			}
			made = v.Ref()
			ops := append(catalog.Outcome(ctx, made), next.Put(), event.OfSignal(ctx, "accept-loss", made, ""))
			//guard:salvage-record old.Same
			//guard:salvage-head h.Same
			return w.Publish(ctx, &v, []catalog.Cond{old.Same, h.Same}, ops...)
		})
	})
	if lostPage != nil && errors.Is(err, replica.ErrNoCopy) { // no retry would help
		return api.SignalInfo{}, errs.Conflict.Errorf("the list of the rows of %s is lost or damaged on segments %d and %d, so nothing shows which samples are left. Bring back either disk, "+
			"ingest the original again, or repeat this with --via a node that has lately read it. Failing those, drop it with --purge", made, lostPage[0].Segment, lostPage[1].Segment)
	} else if err != nil {
		return api.SignalInfo{}, err
	}
	return rw.reader.Info(ctx, made.String())
}

// takeUpBeforeLoss has a version that lacks files take up any that lost+found has, once all of that can be seen, or else its spare.
func (rw *Rewriter) takeUpBeforeLoss(ctx context.Context, v *version.Version) error {
	if restored, err := rw.env.RestoredEntry(ctx); err != nil {
		return err
	} else if restored.Rev == 0 || rw.env.IsInReach(ctx, v) {
		return rw.takeUpSpare(ctx, v)
	} else if err := rw.lostFound.AllDisksAnswer(ctx); err != nil {
		return err
	} else if err := rw.takeUpRows(ctx, v); errors.Is(err, version.ErrRaced) {
		return err
	}
	return cmp.Or(ctx.Err(), rw.takeUpSpare(ctx, v)) // the salvage still reads the rows that could not be taken up
}

// salvageAll gives w a version's pieces, with a new one for each that has no whole copy.
func (rw *Rewriter) salvageAll(ctx context.Context, w *version.Mover, v *version.Version) (changed bool, err error) {
	others := rw.standInsOf(v)
	err = upkeep.Surveyor(rw.versions.SurveyCopies).All(ctx, w.Groups, v.All().All(rw.versions.Opener(ctx, segment.Job, w.Groups)), replica.ByReread, func(chunk upkeep.Surveyed) error {
		var orders []replica.Recopy
		var salvaged []replica.Piece
		for i, p := range chunk.Pieces {
			if replica.ReadableCopies(chunk.Found[i]) > 0 {
				orders = append(orders, version.InPlace(p, chunk.Found[i], segment.Job))
				continue
			}
			if other, err := others.find(ctx, chunk.Listed[i]); err != nil {
				return err
			} else if other != nil {
				orders = append(orders, replica.Recopy{From: *other, Part: p, Class: segment.Job})
				changed = changed || !replica.AllGone(chunk.Found[i]) || !others.restoreFrom(ctx, chunk.Listed[i], *other)
				continue
			}
			p, mended, err := others.salvagePiece(ctx, w.Owner, chunk.Listed[i])
			if err != nil {
				return err
			}
			salvaged, changed = append(salvaged, p), changed || !mended
		}
		pieces, failures := w.Adopt(ctx, orders)
		if err := cmp.Or(failures...); err != nil {
			return err
		}
		return w.Add(manifest.Sorted(append(pieces, salvaged...))...)
	})
	return changed, err
}

// salvagePiece writes what is left of a piece as a new one, with gaps for the rest. If nothing is lost, it also mends the old one, and reports whether it could.
func (s *standIns) salvagePiece(ctx context.Context, owner uint64, listed replica.Piece) (made replica.Piece, mended bool, _ error) {
	err := s.files.WithCopyBuffer(ctx, listed.Size, func(data []byte) error {
		holes, err := s.gather(ctx, segment.Interactive, listed, data)
		if err != nil {
			return err
		}
		mended = len(holes) == 0 && s.putBack(ctx, listed, data)
		p := listed.Part(listed.Box.Stream, listed.Box.Stream+listed.Box.Streams)
		var lost []signal.Gap
		for _, hole := range holes {
			lost = append(lost, gapsOf(p, hole, s.of.Coding.SampleBits())...)
		}
		p.Gaps = signal.WithoutOverlaps(slices.Concat(p.Gaps, signal.MergeGaps(append(lost, unweighed(s.of.Meta, lost)...))), api.MaxBatchGaps)
		made, err = s.files.Write(ctx, segment.Interactive, replica.NewName(owner), p, data, replica.Target{Within: s.of.OnSegments})
		return err
	})
	return made, mended, err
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

// unweighed returns, for those of some gaps that are in rows of weights, the samples that they leave with none. Those keep their values.
func unweighed(m signal.Meta, gaps []signal.Gap) (samples []signal.Gap) {
	for _, g := range gaps {
		if channel := g.Stream - m.Streams(); channel >= 0 {
			samples = append(samples, signal.Gap{Stream: channel * m.NPol, Streams: g.Streams * m.NPol, From: g.From, To: g.To, Inherited: true, Weighed: true})
		}
	}
	return samples
}
