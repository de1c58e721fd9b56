package table

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// AcceptLoss makes a new version of a recording, in which the pages that are lost in both copies
// are gaps. The old version stays as it is. If nothing is lost, it returns the latest version.
func (s *Store) AcceptLoss(ctx context.Context, caller api.Caller, text string) (info api.SignalInfo, err error) {
	err = untilSettled(ctx, func() error {
		old, err := s.resolve(ctx, text)
		if err != nil {
			return err
		}
		h, sameHead, err := s.head(ctx, old.Name)
		if err != nil {
			return err
		}
		restored, err := s.catalog.Get(ctx, catalog.RestoredKey)
		if err != nil {
			return err
		}
		next, err := h.after(restored).next(caller, old.Name)
		if err != nil {
			return err
		}
		if old.Ingest == nil || old.Version != h.Latest {
			return errs.Invalid.Errorf("%s is not the latest version of a recording: give a recording's name, or run a result's job again", old.Ref())
		}
		return s.asMover(ctx, func(w *mover) error {
			l := &layout{version: old.version}
			var changed bool
			if l.listed, changed, err = w.salvageAll(ctx, old); err != nil || !changed {
				info = old.info()
				return err
			}
			in := *old.Ingest
			in.Source = "" // no source has these gaps
			l.Version, l.Ingest, l.Created = next.Latest, &in, s.clock.Now()
			if err := s.writeManifest(ctx, w.owner, &l.version, l.listed); err != nil {
				return err
			}
			info = l.info()
			// An audit under way has not seen this version share the old one's files.
			ops := append(saveOps(l, nil), catalog.PutJSON(sameHead.Key, next), catalog.Put(refKey(hurtPrefix, l.Ref()), nil))
			return s.commit(ctx, []catalog.Cond{old.same, sameHead, w.live()}, ops...)
		})
	})
	return info, err
}

// salvageAll returns a version's pieces, with a new one for each that has no whole copy.
func (w *mover) salvageAll(ctx context.Context, l *layout) (pieces []Piece, changed bool, err error) {
	s := w.store
	pieces = slices.Clone(l.listed)
	found, err := s.survey(ctx, pieces, byReread, everyNode)
	if err != nil {
		return nil, false, err
	}
	for i, p := range pieces {
		if readableCopies(found[i]) > 0 {
			continue
		}
		if !lost(found[i]) {
			return nil, false, errs.Conflict.Errorf("samples %d to %d of %s are on a node that is out of reach but may yet return: start it, or wait until it counts as lost", p.Box.From, p.Box.To, l.Ref())
		}
		p.Gaps = slices.Clone(p.Gaps)
		p.Copies = slices.DeleteFunc(slices.Clone(p.Copies), func(c Copy) bool { return s.lost(s.roster(), c.Node) })
		err := withBuffer(ctx, s.copyRoom, p.Size, func(data []byte) error {
			holes, err := s.salvage(ctx, p, segment.Span{To: p.Size}, data)
			if err != nil {
				return err
			}
			for _, hole := range holes {
				p.Gaps = append(p.Gaps, p.gapsOf(hole, l.Coding.SampleBits())...)
			}
			p.Gaps = disjoint(p.Gaps)
			pieces[i], err = s.write(ctx, segment.Interactive, newName(w.owner), p, data, target{Within: l.OnSegments})
			return err
		})
		if err != nil {
			return nil, false, err
		}
		changed = true
	}
	return pieces, changed, nil
}

// salvage reads what it can of a span of a piece into its place in data, halving
// the span down to single pages. It zeroes the rest, and returns where that is.
func (s *Store) salvage(ctx context.Context, p Piece, span segment.Span, data []byte) ([]segment.Span, error) {
	err := s.fetch(ctx, segment.Interactive, p.Copies, byteRange(p, span), [][]byte{data[span.From:span.To]})
	if !errors.Is(err, errNoCopy) {
		return nil, err
	}
	pages := (span.To - span.From + segment.PageSize - 1) / segment.PageSize
	if pages == 1 {
		clear(data[span.From:span.To])
		return []segment.Span{span}, nil
	}
	middle := span.From + pages/2*segment.PageSize
	left, err1 := s.salvage(ctx, p, segment.Span{From: span.From, To: middle}, data)
	right, err2 := s.salvage(ctx, p, segment.Span{From: middle, To: span.To}, data)
	return append(left, right...), cmp.Or(err1, err2)
}

// gapsOf returns the samples, of so many bits, that have any of a span's bytes.
func (p Piece) gapsOf(span segment.Span, bits int64) (gaps []signal.Gap) {
	size := p.rowSize()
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
