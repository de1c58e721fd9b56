package read

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Info describes a version and its placement.
func (r *Reader) Info(ctx context.Context, ref string) (api.SignalInfo, error) {
	for {
		snap, err := r.Peek(ctx, ref)
		if err != nil {
			return api.SignalInfo{}, err
		}
		// If it is dropped meanwhile, a bare name then means an earlier version.
		if info, err := snap.Info(ctx); !errors.Is(err, errs.NotFound) {
			return info, err
		}
	}
}

// Info goes through the pages one at a time, since groups move and so no page can say what each segment has.
func (snap *Snapshot) Info(ctx context.Context) (api.SignalInfo, error) {
	info := api.SignalInfo{Signal: snap.Signal, HasGaps: snap.HasGaps(), Weighted: snap.Weighted()}
	held := [replica.Copies]map[int]api.SegmentRows{{}, {}}
	gaps := gapCounter{info: &info}
	for p, err := range snap.Pieces(ctx, 0, math.MaxInt64) {
		if err != nil {
			return api.SignalInfo{}, err
		}
		for role, c := range p.Copies {
			h := held[role][c.Segment]
			held[role][c.Segment] = api.SegmentRows{Segment: c.Segment, Node: c.Node, Rows: h.Rows + int64(p.Box.Streams), Bytes: h.Bytes + p.Size}
		}
		gaps.add(p)
	}
	gaps.count(math.MaxInt64)
	info.Segments, info.MirrorSegments = inOrder(held[0]), inOrder(held[1])
	return info, nil
}

func inOrder(held map[int]api.SegmentRows) []api.SegmentRows {
	rows := slices.AppendSeq([]api.SegmentRows{}, maps.Values(held))
	slices.SortFunc(rows, func(a, b api.SegmentRows) int { return cmp.Compare(a.Segment, b.Segment) })
	return rows
}

// gapCounter merges and counts the gaps of pieces in order of time, without keeping them all.
type gapCounter struct {
	info    *api.SignalInfo
	pending []signal.Gap
	left    int // how many were pending after the last count
}

func (c *gapCounter) add(p replica.Piece) {
	const atOnce = 1 << 16
	if len(c.pending) > 2*c.left+atOnce {
		c.count(p.Box.From)
	}
	if len(p.Gaps) > 0 {
		c.pending = signal.ClipGaps(c.pending, p.Gaps, c.info.Range(p.Box.From, min(p.Box.To, c.info.Samples)))
	}
}

// count takes the gaps that end before a sample, which no later piece can lengthen.
func (c *gapCounter) count(before int64) {
	c.pending = slices.DeleteFunc(signal.MergeGaps(c.pending), func(g signal.Gap) bool {
		if g.To >= before {
			return false
		}
		c.info.GapSamples += int64(g.Streams) * (g.To - g.From)
		if c.info.GapCount++; len(c.info.Gaps) < api.GapsInInfo {
			c.info.Gaps = append(c.info.Gaps, g)
		}
		return true
	})
	c.left = len(c.pending)
}
