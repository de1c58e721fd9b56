package safety

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// surveyedFirst is how many versions a Gauge surveys before it goes by the doubts, which take a call to every node.
const surveyedFirst = 16

// Gauge says how many losses versions survive. It serves one request, and one goroutine.
type Gauge struct {
	// MostSurveyed is the most pieces of a version that are looked for one by one.
	MostSurveyed int64

	checker *Checker
	asked   int
	// doubted and failed are the nodes and segments whose files can't be vouched for, and degraded the versions. degraded is nil until they have been read.
	doubted, failed []int
	degraded        map[signal.Ref]bool
	// pagesShort says that some page may lack a further copy.
	pagesShort bool
}

// NewGauge returns a Gauge without asking any node.
func (chk *Checker) NewGauge() *Gauge { return &Gauge{MostSurveyed: maxFiles, checker: chk} }

// leastLogs is how many of the catalog's logs the smallest cluster needs for a recovery. A larger one can lose as many as its rows can.
const leastLogs = 2

// Survives returns how many more nodes a version and the catalog may lose, or -1 if some of its files are out of reach.
func (g *Gauge) Survives(ctx context.Context, sig *api.Signal) (int, error) {
	roster, live := g.checker.files.Roster(), 0
	for node := range roster.Nodes {
		if roster.IsLive(node) {
			live++
		}
	}
	margin, err := g.Margin(ctx, sig)
	return min(margin, max(0, live-leastLogs)), err
}

// Margin is like Survives, but leaves out the catalog. For a join, it includes the members.
func (g *Gauge) Margin(ctx context.Context, sig *api.Signal) (int, error) {
	least, err := g.ownMargin(ctx, sig)
	for _, m := range sig.Members {
		member, unread := g.checker.versions.Load(ctx, m.Ref)
		margin := -1
		if unread == nil {
			margin, unread = g.Margin(ctx, &member.Signal)
		}
		if least = min(least, margin); !errors.Is(unread, errs.NotFound) {
			err = cmp.Or(err, unread)
		}
	}
	return least, err
}

// ownMargin returns the least margin of a version's own pages and rows.
func (g *Gauge) ownMargin(ctx context.Context, sig *api.Signal) (margin int, _ error) {
	if g.asked++; g.asked > surveyedFirst && !placement.ByHand(sig) && !sig.IsJoin() {
		switch err := g.readDoubts(ctx); {
		case err != nil:
			return 0, err
		case len(g.doubted)+len(g.failed) > 0 || g.degraded[sig.Ref()]:
		case sig.Seal == nil:
			return replica.LeastMargin, nil
		case sig.Seal.Proven && !g.pagesShort:
			return sig.Seal.Parity, nil
		}
	}
	err := version.UntilSettled(ctx, func() error {
		v, err := g.checker.versions.Load(ctx, sig.Ref())
		if err == nil {
			margin, err = g.marginOf(ctx, v)
		}
		if err == nil && margin < replica.LeastMargin { // its files may have been given up for those of a move
			if err = g.checker.env.RacedOr(ctx, v, upkeep.ErrEnough); errors.Is(err, upkeep.ErrEnough) {
				return nil
			}
		}
		return err
	})
	if errors.Is(err, version.ErrUnconverted) {
		return -1, nil
	}
	return margin, err
}

func (g *Gauge) readDoubts(ctx context.Context) error {
	if g.degraded != nil {
		return nil
	}
	d, err := g.checker.doubts(ctx)
	if err != nil {
		return err
	}
	degraded := map[signal.Ref]bool{}
	for ref, err := range g.checker.degraded(ctx, d) {
		if degraded[ref] = true; err != nil {
			return err
		}
	}
	g.doubted, g.failed, g.degraded = upkeep.Union(d.down, d.removed, d.unproven()), d.failed, degraded
	g.pagesShort = d.margins.Short > 0
	return nil
}

// marginOf looks for every file of a version. If it has too many for that, and is not degraded, its rows are judged by their groups instead.
func (g *Gauge) marginOf(ctx context.Context, v *version.Version) (int, error) {
	s, least := g.checker.versions, replica.LeastMargin
	if placement.ByHand(&v.Signal) && v.All().Totals().Pieces > 0 {
		least += placement.FurtherHomes
	} else if v.Seal != nil {
		least = v.Seal.Parity
	} else if v.IsJoin() {
		least += len(v.Root.File.Further)
	}
	large := v.All().Totals().Pieces > g.MostSurveyed
	if large {
		if err := g.readDoubts(ctx); err != nil {
			return 0, err
		}
		large = !g.degraded[v.Ref()]
	}
	open := s.Opener(ctx, segment.Interactive, v.Groups)
	var leaves manifest.Page // the files of those that are not entered
	enter := func(c *manifest.Child) bool {
		if large && c.Level == 0 {
			leaves.Pieces = append(leaves.Pieces, c.File)
		}
		return !large || c.Level != 0
	}
	count := func(chunk upkeep.Surveyed) error {
		for i, p := range chunk.Pieces {
			least = min(least, p.Margin(chunk.Found[i]))
		}
		return nil
	}
	err := upkeep.Surveyor(s.SurveyCopies).All(ctx, v.Groups, v.All().Files(open, enter), replica.ByName, count)
	if err == nil && large {
		var rows int
		rows, err = g.marginOfGroups(ctx, v, open)
		least = min(least, rows)
		err = cmp.Or(err, upkeep.Surveyor(s.SurveyCopies).All(ctx, v.Groups, leaves.All(nil), replica.ByName, count))
	}
	if errors.Is(err, replica.ErrNoCopy) || errors.Is(err, errs.Corrupt) {
		return -1, nil
	}
	return least, err
}

// marginOfGroups returns the least margin of the groups of a version's rows.
func (g *Gauge) marginOfGroups(ctx context.Context, v *version.Version, open manifest.Opener) (int, error) {
	tally, all := manifest.Tally{Groups: *v.Groups}, func(manifest.Totals) bool { return true }
	if err := tally.AddPage(v.All(), open, all, all); err != nil {
		return 0, err
	}
	inDoubt := func(site replica.Site) bool {
		return slices.Contains(g.doubted, site.Node) || slices.Contains(g.failed, site.Segment)
	}
	least := replica.LeastMargin + v.Code().FurtherHomes()
	for _, sh := range tally.Finish(math.MaxInt64).Shares {
		place, _ := v.Groups.Of(sh.Group) // it has counted by these groups
		margin := sh.Group.Margin(place.Homes, inDoubt)
		// Only in a group that began with further homes are all the files to be on them.
		if sure := slices.DeleteFunc(place.Homes.Sites(), inDoubt); margin < least && len(sure) > 0 && sh.Group.Further.Len() > 0 && g.checker.repairer.FurtherHaveAll(ctx, sh.Group, sure[0], place.Further) {
			margin = sh.Group.Margin(place.Homes.And(place.Further), inDoubt)
		}
		least = min(least, margin)
	}
	return least, nil
}
