package read

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// smallInfo is the bytes of pages beyond which Info waits for a turn. It may then sort the gaps of a transpose's stripes.
const smallInfo = 2 << 20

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

// Info describes the version. Gaps that are cut or merged in parts may add up otherwise than their listing, so it counts that unless it is long.
func (snap *Snapshot) Info(ctx context.Context) (api.SignalInfo, error) {
	info, err := snap.summarise(ctx)
	inParts := info.GapCount > api.GapsInInfo || info.GapCount > 1 && snap.IsJoin()
	if err != nil || !inParts || info.GapCount > api.GapsCounted || snap.lacking != nil {
		return info, err
	}
	var listed []signal.Gap
	for gaps, err := range snap.ListGaps(ctx, snap.Range(0, snap.Samples), true) {
		if err != nil { // the summaries answer for leaves that are out of reach
			return info, context.Cause(ctx)
		} else if len(listed)+signal.SpreadCount(gaps) > 2*api.GapsCounted { // gaps that cross
			return info, nil
		}
		listed = slices.AppendSeq(listed, signal.Spread(gaps))
	}
	info.Gaps, info.GapCount = listed[:min(len(listed), api.GapsInInfo)], len(listed)
	return info, nil
}

// summarise reads the summaries of the version's inner pages, and the few leaves that are under none.
func (snap *Snapshot) summarise(ctx context.Context) (api.SignalInfo, error) {
	if snap.IsJoin() {
		return snap.joinedInfo(ctx)
	}
	want := snap.within(func(manifest.Totals) bool { return true })
	whole := func(t manifest.Totals) bool { return t.To <= snap.totals.To }
	allowance := snap.store.Large.Allow(smallInfo)
	defer allowance.End()
	for {
		at := snap.current.Load()
		tally := manifest.Tally{Within: snap.Range(0, snap.Samples), Groups: *at.groups, List: api.GapsInInfo, Scratch: snap.store.Files.RoomiestScratch}
		open := func(file replica.Piece) (*manifest.Page, error) {
			if err := allowance.Spend(ctx, int(file.Size)); err != nil {
				return nil, err
			}
			return snap.store.Opener(ctx, snap.class, at.groups)(file)
		}
		failure := tally.AddPage(at.page, open, want, whole)
		if failure == nil {
			return snap.describe(&tally)
		}
		if err := snap.follow(ctx, at, failure); err != nil {
			return api.SignalInfo{}, fmt.Errorf("%s: %w", snap.Ref(), err)
		}
	}
}

func (snap *Snapshot) describe(tally *manifest.Tally) (api.SignalInfo, error) {
	sum := tally.Finish(math.MaxInt64)
	first, err := signal.Apart(tally.Listed)
	if err != nil {
		return api.SignalInfo{}, err
	}
	var listed []signal.Gap
	for g := range signal.Spread(first) {
		if listed = append(listed, g); len(listed) == api.GapsInInfo {
			break
		}
	}
	held := [3]map[int]api.SegmentRows{{}, {}, {}} // first, second and further copies
	sig := snap.Signal
	var racks placement.Racks
	if sig.Seal != nil {
		racks = placement.RacksFor(snap.store.Files.Roster(), placement.Code{K: sig.Seal.Data, M: sig.Seal.Parity})
	}
	for _, share := range sum.Shares {
		place, _ := tally.Groups.Of(share.Group) // it has counted by these groups
		sites := place.Homes.Sites()
		if share.Group.K > 0 {
			sites = sites[share.Role:][:1]
			if sig.Seal != nil && racks.Crowded(share.Group, place.Homes) {
				sig.Seal = sig.Seal.Unproven()
			}
		} else if share.Group.Further.Len() > 0 || placement.ByHand(&snap.Signal) {
			sites = append(sites, place.Further.Sites()...)
		}
		for slot, site := range sites {
			role := min(slot, 1) + min(slot/place.Homes.Len(), 1)
			h := held[role][site.Segment]
			held[role][site.Segment] = api.SegmentRows{Segment: site.Segment, Node: site.Node, Rows: h.Rows + share.Rows, Bytes: h.Bytes + share.Bytes}
		}
	}
	return api.SignalInfo{
		ID: snap.IDs[0], Sources: snap.IDs[1:],
		Signal: sig, Segments: inOrder(held[0]), MirrorSegments: inOrder(held[1]), ThirdSegments: inOrder(held[2]), HasGaps: snap.HasGaps(), Weighted: snap.Weighted(),
		Gaps: listed, GapCount: int(sum.GapCount) - signal.SpreadCount(tally.Listed) + signal.SpreadCount(first), GapSamples: sum.GapSamples,
		KeepsWeights: snap.Kind == signal.Spectrum && snap.StoresWeights(),
	}, nil
}

func inOrder(held map[int]api.SegmentRows) []api.SegmentRows {
	rows := slices.AppendSeq([]api.SegmentRows{}, maps.Values(held))
	slices.SortFunc(rows, func(a, b api.SegmentRows) int { return cmp.Compare(a.Segment, b.Segment) })
	return rows
}
