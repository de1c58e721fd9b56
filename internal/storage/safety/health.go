package safety

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/found"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// One health report surveys at most maxFiles files of each version, and about maxSurveyed in all.
const (
	maxFiles    = 16 * version.Chunk
	maxSurveyed = 128 * version.Chunk
)

// Health says which versions have rows with only one copy within reach, or none. If nothing is in doubt, it reads no version at all.
func (chk *Checker) Health(ctx context.Context) (health api.StorageHealth, _ error) {
	d, err := chk.doubts(ctx)
	if err != nil {
		return health, err
	}
	unknown, err := chk.lostFound.Adoption(ctx)
	if err != nil {
		return health, err
	}
	health = api.StorageHealth{AtRisk: []api.AtRisk{}, Auditing: d.unproven(), FailedSegments: d.failed, FullSegments: slices.Sorted(maps.Keys(d.roster.Full))}
	if health.MarginsUnknown, err = chk.marginsAreUnknown(ctx, d, unknown); err != nil {
		return health, err
	} else if health.BytesShort = d.margins.Short; !health.MarginsUnknown {
		health.BytesByMargin, health.BytesCrowded = d.margins.Bytes, d.margins.Crowded
	}
	health.LostAndFound = unknown.Pending() || d.unclaimed
	if health.Unsealed, err = chk.unsealed(ctx); err != nil {
		return health, err
	}
	refs := map[signal.Ref]bool{}
	var degraded []signal.Ref // these go first, since only they can have lost both copies to one node's trouble
	for ref, err := range chk.degraded(ctx, d) {
		if err != nil {
			return health, err
		} else if len(degraded) > upkeep.VersionsAtOnce {
			break
		} else if !refs[ref] {
			refs[ref], degraded = true, append(degraded, ref)
		}
	}
	partial, err := chk.addExposed(ctx, d, refs)
	if err == nil && d.blind() {
		var unwalked bool
		unwalked, err = chk.addAll(ctx, refs)
		partial = partial || unwalked
	}
	if err != nil {
		return health, err
	}
	for _, ref := range degraded {
		delete(refs, ref)
	}
	sorted := slices.Concat(degraded, slices.SortedFunc(maps.Keys(refs), func(a, b signal.Ref) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Version, b.Version))
	}))
	risks := make([]assessment, min(len(sorted), upkeep.VersionsAtOnce))
	var surveyed atomic.Int64
	var cut, degradedCut atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for i := range risks {
		if surveyed.Load() > maxSurveyed {
			cut.Store(true)
			degradedCut.CompareAndSwap(false, i < len(degraded))
			break
		}
		group.Go(func() error {
			found, files, err := chk.riskOf(ctx, sorted[i], maxFiles, chk.versions.SurveyCopies)
			risks[i] = found
			surveyed.Add(int64(files))
			cut.CompareAndSwap(false, files >= maxFiles)
			degradedCut.CompareAndSwap(false, files >= maxFiles && i < len(degraded))
			return err
		})
	}
	err = group.Wait()
	health.Partial = partial || len(sorted) > upkeep.VersionsAtOnce || cut.Load()
	health.MayBeUnavailable = health.Partial && d.blind() || degradedCut.Load() || len(degraded) > upkeep.VersionsAtOnce
	for _, risk := range risks {
		risk.addTo(&health)
	}
	return health, err
}

// addExposed adds the versions that may have a copy on a node or a segment that is in doubt.
func (chk *Checker) addExposed(ctx context.Context, d *doubts, refs map[signal.Ref]bool) (partial bool, _ error) {
	found := chk.exposedAnywhere(ctx, d, d.exposure())
	holdings, err := chk.versions.Holdings(ctx, found.Holdings)
	if err != nil {
		return false, err
	}
	for _, h := range holdings {
		if len(refs) > upkeep.VersionsAtOnce {
			return true, nil
		}
		users, err := chk.versions.Users(ctx, h, upkeep.VersionsAtOnce)
		if err != nil {
			return false, err
		}
		for _, ref := range users {
			refs[ref] = true
		}
	}
	return found.Partial, nil
}

// addAll adds every version. It is for when the versions at risk may be in the groups of no node that answers.
func (chk *Checker) addAll(ctx context.Context, refs map[signal.Ref]bool) (partial bool, _ error) {
	walked := 0
	for ref, err := range chk.versions.AllKept(ctx) {
		if walked++; err != nil || len(refs) > upkeep.VersionsAtOnce || walked > maxSurveyed {
			return true, err
		}
		refs[ref] = true
	}
	return false, nil
}

// assessment is what a survey of a version found.
type assessment struct {
	api.AtRisk
	// lacking is those of its Nodes that have answered that they lack a copy.
	lacking []int
	// shortNotes says that a note of an open ingest lacks a copy, and unnoted that only a new one will do.
	shortNotes, unnoted bool
	// pageless says that it is a join whose page is out of reach, which makes no rows unavailable.
	pageless bool
}

func (a assessment) addTo(health *api.StorageHealth) {
	switch purpose, _ := version.PurposeOf(a.Ref); {
	case a.SingleRows+a.UnavailableRows == 0:
		if a.shortNotes || a.unnoted {
			health.Unnoted = append(health.Unnoted, a.String())
		} else if len(a.Nodes) > 0 {
			health.Weakened++
		}
	case purpose == "":
		health.AtRisk = append(health.AtRisk, a.AtRisk)
	case purpose == version.ForFound:
		health.LostAndFound = true
	default:
		health.Unfinished = append(health.Unfinished, version.Title(a.Ref))
	}
}

// riskOf surveys up to about limit files of a version, and returns how many it did. Rows count as no safer than the pages that list them.
func (chk *Checker) riskOf(ctx context.Context, ref signal.Ref, limit int, look upkeep.Surveyor) (risk assessment, files int, _ error) {
	v, err := chk.versions.LoadKept(ctx, ref)
	if errors.Is(err, errs.NotFound) || errors.Is(err, version.ErrUnconverted) || err == nil && !v.IsKept() {
		return risk, 0, nil
	} else if err != nil {
		return risk, 0, err
	}
	risk.AtRisk = api.AtRisk{Ref: ref, InTrash: v.InTrash, Result: v.Made != nil, Nodes: []int{}}
	add := func(pieces []replica.Piece, found [][]replica.Condition) api.AtRisk {
		some := replica.Assess(ref, pieces, found)
		risk.Nodes = slices.Compact(slices.Sorted(slices.Values(append(risk.Nodes, some.Nodes...))))
		for i, p := range pieces {
			if slot := slices.Index(found[i][:len(p.Copies)], replica.Gone); slot >= 0 && !slices.Contains(risk.lacking, p.Copies[slot].Node) {
				risk.lacking = append(risk.lacking, p.Copies[slot].Node)
			}
		}
		return some
	}
	notes, found, err := chk.versions.SurveyHomes(ctx, v.Groups, v.Notes, replica.ByName)
	if err != nil {
		return risk, 0, err
	}
	risk.shortNotes, risk.unnoted = len(add(notes, found).Nodes) > 0, upkeep.LacksNote(v, found)
	open := chk.versions.Opener(ctx, segment.Background, v.Groups)
	var underSingle int64 // the most rows under a page with one copy
	var awaited []int     // the nodes that may have what is out of reach
	var unsurveyed error
	pages := func(c *manifest.Child) bool {
		file, found, err := look(ctx, v.Groups, []replica.Piece{c.File}, replica.ByName)
		if err != nil {
			unsurveyed = err
			return false
		}
		switch page := add(file, found); {
		case page.UnavailableRows > 0:
			risk.UnavailableRows += c.Rows
			risk.pageless, awaited = v.IsJoin(), upkeep.Union(awaited, chk.versions.AwaitedFor(v.Groups, c.File))
			return false
		case page.SingleRows > 0:
			underSingle = max(underSingle, c.Rows)
		}
		return true
	}
	err = look.All(ctx, v.Groups, v.All().Under(open, pages), replica.ByName, func(chunk upkeep.Surveyed) error {
		some := add(chunk.Pieces, chunk.Found)
		risk.SingleRows, risk.UnavailableRows = risk.SingleRows+some.SingleRows, risk.UnavailableRows+some.UnavailableRows
		var companions []replica.Piece
		for i, p := range chunk.Listed {
			if chunk.Pieces[i].Margin(chunk.Found[i]) < 0 {
				awaited = upkeep.Union(awaited, chk.versions.AwaitedFor(v.Groups, p))
			}
			companions = append(companions, p.Companions()...)
		}
		companions, found, err := look(ctx, v.Groups, companions, replica.ByName)
		if err != nil {
			return err
		}
		add(companions, found) // which have no rows
		if files += len(chunk.Pieces); files >= limit {
			return upkeep.ErrEnough
		}
		return nil
	})
	if err != nil && !errors.Is(err, upkeep.ErrEnough) { // a page that is there but can't be read
		if len(v.All().Children) == 0 || errors.Is(err, errs.Unavailable) && !errors.Is(err, replica.ErrNoCopy) { // the survey itself failed
			return risk, files, err
		}
		page := v.Groups.Locate(v.All().Children[0].File)
		risk.SingleRows, risk.UnavailableRows = 0, v.All().Totals().Rows
		add([]replica.Piece{page}, [][]replica.Condition{{replica.Gone, replica.Gone}})
	}
	if risk.SingleRows == 0 && risk.UnavailableRows == 0 {
		risk.SingleRows = underSingle
	}
	if len(awaited) > 0 { // the homes that lack those rows may never have had them
		risk.Nodes = upkeep.Union(upkeep.Without(risk.Nodes, risk.lacking...), awaited)
	}
	return risk, files, cmp.Or(ctx.Err(), unsurveyed)
}

// marginsAreUnknown reports whether the margins of a roll call may count some of lost+found twice, or not at all.
func (chk *Checker) marginsAreUnknown(ctx context.Context, d *doubts, a found.Adoption) (bool, error) {
	if d.unclaimed || !d.margins.Unwalked || !a.EverBegun() {
		return d.unclaimed, nil
	}
	holdings, err := chk.versions.FoundHoldings(ctx)
	return len(holdings) > 0, err
}

// unsealed counts the versions that have yet to be sealed or proven.
func (chk *Checker) unsealed(ctx context.Context) (all api.Unsealed, _ error) {
	for e, err := range chk.versions.Catalog.All(ctx, version.UnsealedPrefix, catalog.ListOptions{}) {
		var u version.Unsealed
		if err := cmp.Or(err, e.Decode(&u)); err != nil {
			return all, err
		}
		if all.Versions, all.Bytes = all.Versions+1, all.Bytes+u.Bytes; !u.Since.IsZero() && (all.Oldest.IsZero() || u.Since.Before(all.Oldest)) {
			all.Oldest = u.Since
		}
	}
	return all, nil
}
