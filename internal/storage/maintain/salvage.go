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
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// AcceptLoss makes a new version of a recording, in which the pages that are lost in both copies
// are gaps. The old version stays as it is. If nothing is lost, it returns the latest version.
func (k *Keeper) AcceptLoss(ctx context.Context, caller api.Caller, text string) (api.SignalInfo, error) {
	s := k.versions
	var made signal.Ref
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
			return errs.Invalid.Errorf("%s is not the latest version of a recording: give a recording's name, or run a result's job again", old.Ref())
		}
		return k.rewriting(ctx, old, func(w *version.Mover) error {
			if changed, err := k.salvageAll(ctx, w, old); err != nil || !changed {
				return err
			}
			v, in := old.Record, *old.Ingest
			in.Source = "" // no source has these gaps
			v.Version, v.Ingest, v.Created = next.Latest, &in, s.Clock.Now()
			if err := s.ShareFiles(ctx, h, &v, &old.Record); err != nil {
				return err
			}
			made = v.Ref()
			return w.Publish(ctx, &v, []catalog.Cond{old.Same, h.Same}, next.Put(), event.OfSignal(ctx, "accept-loss", made, ""))
		})
	})
	if err != nil {
		return api.SignalInfo{}, err
	}
	return k.reader.Info(ctx, made.String())
}

// salvageAll gives w a version's pieces, with a new one for each that has no whole copy.
func (k *Keeper) salvageAll(ctx context.Context, w *version.Mover, v *version.Version) (changed bool, err error) {
	err = k.survey(ctx, w.Groups, v.All().All(k.versions.Opener(ctx, segment.Job, w.Groups)), replica.ByReread, func(chunk surveyed) error {
		var orders []replica.Recopy
		var salvaged []replica.Piece
		for i, p := range chunk.pieces {
			if replica.ReadableCopies(chunk.found[i]) > 0 {
				orders = append(orders, version.InPlace(p, chunk.found[i], segment.Job))
				continue
			}
			p, err := k.salvagePiece(ctx, w.Owner, v.Signal, chunk.listed[i])
			if err != nil {
				return err
			}
			salvaged, changed = append(salvaged, p), true
		}
		pieces, failures := w.Adopt(ctx, orders)
		if err := cmp.Or(failures...); err != nil {
			return err
		}
		return w.Add(manifest.Sorted(append(pieces, salvaged...))...)
	})
	return changed, err
}

// salvagePiece writes what is left of a piece as a new one, with gaps for the rest.
func (k *Keeper) salvagePiece(ctx context.Context, owner uint64, sig api.Signal, p replica.Piece) (made replica.Piece, err error) {
	groups, err := k.versions.Groups(ctx)
	if err != nil {
		return made, err
	}
	p = groups.Anywhere(p) // a former home may have what the present ones lack
	found, err := k.files.Survey(ctx, []replica.Piece{p}, replica.ByName, replica.EveryNode)
	if err != nil {
		return made, err
	}
	if slices.Contains(found[0], replica.Away) {
		return made, errs.Conflict.Errorf("samples %d to %d of %s are on a node that is out of reach but may yet return: start it, or wait until it counts as lost", p.Box.From, p.Box.To, sig.Ref())
	}
	p.Gaps = slices.Clone(p.Gaps)
	p.Copies = slices.DeleteFunc(p.Copies, func(c replica.Copy) bool { return k.files.Lost(k.files.Roster(), c.Node) })
	err = k.files.WithCopyBuffer(ctx, p.Size, func(data []byte) error {
		holes, err := k.salvage(ctx, p, segment.Span{To: p.Size}, data)
		if err != nil {
			return err
		}
		for _, hole := range holes {
			p.Gaps = append(p.Gaps, gapsOf(p, hole, sig.Coding.SampleBits())...)
		}
		p.Gaps = disjoint(p.Gaps)
		made, err = k.files.Write(ctx, segment.Interactive, replica.NewName(owner), p, data, replica.Target{Within: sig.OnSegments})
		return err
	})
	return made, err
}

// salvage reads what it can of a span of a piece into its place in data, halving
// the span down to single pages. It zeroes the rest, and returns where that is.
func (k *Keeper) salvage(ctx context.Context, p replica.Piece, span segment.Span, data []byte) ([]segment.Span, error) {
	err := k.files.FetchSpan(ctx, segment.Interactive, p, span, data[span.From:span.To])
	if !errors.Is(err, replica.ErrNoCopy) {
		return nil, err
	}
	pages := (span.To - span.From + segment.PageSize - 1) / segment.PageSize
	if pages == 1 {
		clear(data[span.From:span.To])
		return []segment.Span{span}, nil
	}
	middle := span.From + pages/2*segment.PageSize
	left, err1 := k.salvage(ctx, p, segment.Span{From: span.From, To: middle}, data)
	right, err2 := k.salvage(ctx, p, segment.Span{From: middle, To: span.To}, data)
	return append(left, right...), cmp.Or(err1, err2)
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
func disjoint(gaps []signal.Gap) (merged []signal.Gap) {
	var single []signal.Gap
	for _, g := range gaps {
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
	return merged
}
