package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// stretches groups pieces by their first sample, counted from base, and
// marks for resending those with a piece that has no copy left.
func (s *Store) stretches(ctx context.Context, pieces []Piece, base int64, d depth) ([]api.Stretch, error) {
	found, err := s.survey(ctx, pieces, d, everyNode)
	if err != nil {
		return nil, err
	}
	sums, byStart := map[int64]uint64{}, map[int64]api.Stretch{}
	for i, p := range pieces {
		from := p.Box.From - base
		sums[from] += p.Sum
		byStart[from] = api.Stretch{From: from, To: p.Box.To - base, Checksum: fmt.Sprintf("%016x", sums[from]), Resend: byStart[from].Resend || lost(found[i])}
	}
	return slices.SortedFunc(maps.Values(byStart), func(a, b api.Stretch) int { return cmp.Compare(a.From, b.From) }), nil
}

func lost(found []condition) bool {
	return !slices.ContainsFunc(found, func(c condition) bool { return c != gone })
}

// since returns the pieces from a sample on.
func (l *layout) since(sample int64) []Piece {
	return slices.DeleteFunc(slices.Clone(l.all()), func(p Piece) bool { return p.Box.From < sample })
}

// offerHealing takes an ingest that was refused. A recording that comes back from an archive has a new
// fingerprint, so if a scan with the source's description has lost pieces, it asks for all of that scan.
func (s *Store) offerHealing(ctx context.Context, caller api.Caller, r api.IngestRequest, refusal error) (api.Ingest, error) {
	l, err := s.resolve(ctx, r.Name)
	if err != nil || l.Ingest == nil || !caller.Owns(l.Owner) || difference(l.Meta, r.Meta) != "" {
		return api.Ingest{}, refusal
	}
	scans := map[int][]Piece{}
	for _, p := range l.listed {
		scans[p.Scan] = append(scans[p.Scan], p)
	}
	for _, scan := range slices.Sorted(maps.Keys(scans)) {
		pieces := scans[scan]
		base, end := pieces[0].Box.From, pieces[len(pieces)-1].Box.To
		if end-base != r.Meta.Samples || !followsOn(r.Meta, l.Start.AddSamples(base, l.Rate)) {
			continue
		}
		stored, err := s.stretches(ctx, pieces, base, byReread)
		if err != nil {
			return api.Ingest{}, err
		}
		if !slices.ContainsFunc(stored, func(st api.Stretch) bool { return st.Resend }) {
			continue
		}
		for i := range stored {
			stored[i].Resend = true
		}
		return api.Ingest{Ref: l.Ref(), BatchSamples: stored[0].To, Saved: []int64{}, Closed: true, Route: []int{s.self}, Base: base, Stored: stored}, nil
	}
	return api.Ingest{}, refusal
}

// heal compares samples with what a version holds there, and stores again any piece that
// has no copy left, in every version of the name that shares it.
func (s *Store) heal(ctx context.Context, b api.Batch, whole Piece, data []byte) error {
	l, err := s.load(ctx, segment.Interactive, b.Ref)
	if err != nil {
		return err
	}
	if err := sameBatch(b, whole, data, l.all()); err != nil {
		return err
	}
	s.healing.Lock() // each rewrites the version's record, so two at once would only race
	defer s.healing.Unlock()
	var lender *layout
	for e, err := range s.catalog.All(ctx, versionsOf(b.Name), catalog.ListOptions{KeysOnly: true, Descending: true}) {
		if err != nil {
			return err
		}
		ref := refIn(e.Key)
		var changed bool
		err := untilSettled(ctx, func() (err error) {
			changed, err = s.healVersion(ctx, ref, whole, data, lender)
			if errors.Is(err, errRaced) {
				lender = nil
			}
			return err
		})
		if ref == b.Ref && err != nil {
			return err // a fault in another version must not stop this one's healing
		}
		if changed {
			lender, _ = s.load(ctx, segment.Interactive, ref) // without one, the piece is written again
		}
	}
	return nil
}

// healVersion replaces the lost pieces that data can give. It shares the lender's files if there is one.
func (s *Store) healVersion(ctx context.Context, ref signal.Ref, whole Piece, data []byte, lender *layout) (changed bool, err error) {
	l, err := s.load(ctx, segment.Background, ref)
	if err != nil || l.Ingest == nil || l.Streams() != whole.Box.Streams {
		return false, err
	}
	pieces := slices.Clone(l.all())
	rows := func(p Piece) []byte { span := whole.span(p); return data[span.From:span.To] }
	var at []int
	for i, p := range pieces {
		if p.Box.From != whole.Box.From || p.rowSize() != whole.rowSize() || p.sumOf(rows(p)) != p.Sum {
			continue
		}
		found, err := s.survey(ctx, pieces[i:i+1], byReread, everyNode)
		if err != nil {
			return false, err
		}
		if lost(found[0]) {
			at = append(at, i)
		}
	}
	if len(at) == 0 {
		return false, nil
	}
	err = s.asMover(ctx, func(w *mover) (err error) {
		var offers []Piece
		if lender != nil {
			offers, w.relies = lender.all(), []catalog.Cond{lender.same}
		}
		for _, i := range at {
			p := pieces[i]
			if k := slices.IndexFunc(offers, func(o Piece) bool { return o.Box == p.Box && o.Sum == p.Sum }); k >= 0 {
				pieces[i].Copies = offers[k].Copies
			} else if pieces[i], err = s.write(ctx, segment.Interactive, newName(w.owner), p, rows(p), target{Within: l.OnSegments}); err != nil {
				return err
			}
		}
		return w.commit(ctx, l, l.version, pieces, at)
	})
	return err == nil, err
}
