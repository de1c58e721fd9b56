package table

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// maxPage is the most signals in a page of a list.
const maxPage = 1000

// Info describes a version and its placement.
func (s *Store) Info(ctx context.Context, ref string) (api.SignalInfo, error) {
	l, err := s.resolve(ctx, ref)
	if err != nil {
		return api.SignalInfo{}, err
	}
	return l.info(), nil
}

func (l *layout) info() api.SignalInfo {
	sig, pieces := l.visible()
	info := api.SignalInfo{Signal: sig, Segments: bySegment(pieces, 0), MirrorSegments: bySegment(pieces, 1)}
	v := validityOf(sig.Meta, pieces)
	gaps := v.gaps(sig.Range(0, sig.Samples))
	for _, g := range gaps {
		info.GapSamples += int64(g.Streams) * (g.To - g.From)
	}
	info.Gaps, info.GapCount = gaps[:min(len(gaps), api.GapsInInfo)], len(gaps)
	info.HasGaps, info.Weighted = len(v.withGaps) > 0, v.weighted
	return info
}

func bySegment(pieces []Piece, role int) []api.SegmentRows {
	held := map[int]api.SegmentRows{}
	for _, p := range pieces {
		c := p.Copies[role]
		h := held[c.Segment]
		held[c.Segment] = api.SegmentRows{Segment: c.Segment, Node: c.Node, Rows: h.Rows + int64(p.Box.Streams), Bytes: h.Bytes + p.Size}
	}
	rows := slices.AppendSeq([]api.SegmentRows{}, maps.Values(held))
	slices.SortFunc(rows, func(a, b api.SegmentRows) int { return cmp.Compare(a.Segment, b.Segment) })
	return rows
}

// List returns a page of signals. Its cost depends on the page, not on how many
// signals there are.
func (s *Store) List(ctx context.Context, r api.ListRequest) (api.SignalList, error) {
	list := api.SignalList{Signals: []api.Signal{}}
	if r.Limit <= 0 || r.Limit > maxPage {
		r.Limit = maxPage
	}
	r.Versions = r.Versions || r.Trash
	prefix, page := versionPrefix+r.Prefix, catalog.ListOptions{Limit: r.Limit + 1}
	if r.Name != "" {
		prefix = versionsOf(r.Name)
	}
	if r.After != "" {
		after, err := signal.ParseRef(r.After)
		if err != nil {
			return list, err
		}
		if page.After = refKey(versionPrefix, after); !r.Versions {
			page.After = versionsOf(after.Name) + "~"
		}
	}
	for more := true; more && len(list.Signals) <= r.Limit; {
		entries, rev, err := s.catalog.List(ctx, prefix, page)
		if err != nil {
			return list, err
		}
		more, page.Rev = len(entries) == page.Limit, rev
		for _, e := range entries {
			v, err := decodeVersion(e)
			if err != nil {
				return list, err
			}
			last := len(list.Signals) - 1
			switch page.After = e.Key; {
			case r.Trash && !v.InTrash, !r.Trash && v.Dropped:
			case !r.Versions && last >= 0 && list.Signals[last].Name == v.Name:
				list.Signals[last] = v.Signal
			default:
				list.Signals = append(list.Signals, v.Signal)
			}
		}
		page.Limit = maxPage + 1
	}
	if len(list.Signals) > r.Limit {
		list.Signals = list.Signals[:r.Limit]
		list.Next = list.Signals[r.Limit-1].Ref().String()
	}
	return list, s.countOpen(ctx, list.Signals)
}

// countOpen gives open ingests the counts of their unbroken prefixes. It reads
// no manifest, so that a list works while segments are down.
func (s *Store) countOpen(ctx context.Context, signals []api.Signal) error {
	for i, sig := range signals {
		if !sig.Open {
			continue
		}
		l, err := s.record(ctx, sig.Ref())
		if errors.Is(err, errs.NotFound) {
			continue
		} else if err != nil {
			return err
		}
		if l.Open { // one piece stands for all those before the batches
			sum, _ := strconv.ParseUint(l.Checksum, 16, 64) // tally wrote it
			l.listed = []Piece{{Box: signal.Box{Streams: int(l.Rows)}, Size: l.Bytes, Sum: sum}}
		}
		signals[i], _ = l.visible()
	}
	return nil
}

// Describe returns one version as List would. Its cost does not depend on how
// many versions the name has, and it needs no segment to be up.
func (s *Store) Describe(ctx context.Context, asked signal.Ref) (api.Signal, error) {
	l, err := s.find(ctx, asked, func(ref signal.Ref) (*layout, error) { return s.record(ctx, ref) })
	if err != nil {
		return api.Signal{}, err
	}
	one := []api.Signal{l.Signal}
	err = s.countOpen(ctx, one)
	return one[0], err
}
