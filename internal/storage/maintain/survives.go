package maintain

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

	keeper *Keeper
	asked  int
	// doubted and failed are the nodes and segments whose files can't be vouched for, and hurt the versions. hurt is nil until they have been read.
	doubted, failed []int
	hurt            map[signal.Ref]bool
	// pagesShort says that some page may lack a further copy.
	pagesShort bool
}

// NewGauge returns a Gauge without asking any node.
func (k *Keeper) NewGauge() *Gauge { return &Gauge{MostSurveyed: maxFiles, keeper: k} }

// leastLogs is how many of the catalog's logs the smallest cluster needs for a recovery. A larger one can lose as many as its rows can.
const leastLogs = 2

// Survives returns how many more nodes a version and the catalog may lose, or -1 if some of its files are out of reach.
func (g *Gauge) Survives(ctx context.Context, sig *api.Signal) (int, error) {
	roster, live := g.keeper.files.Roster(), 0
	for node := range roster.Nodes {
		if roster.IsLive(node) {
			live++
		}
	}
	margin, err := g.Margin(ctx, sig)
	return min(margin, max(0, live-leastLogs)), err
}

// Margin is Survives for only the files of a version, and of any members.
func (g *Gauge) Margin(ctx context.Context, sig *api.Signal) (int, error) {
	least, err := g.ownMargin(ctx, sig)
	for _, m := range sig.Members {
		member, unread := g.keeper.versions.Load(ctx, m.Ref)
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

// ownMargin returns the least of those of a version's own pages and rows.
func (g *Gauge) ownMargin(ctx context.Context, sig *api.Signal) (margin int, _ error) {
	if g.asked++; g.asked > surveyedFirst && !placement.ByHand(sig) && !sig.IsJoin() {
		switch err := g.readDoubts(ctx); {
		case err != nil:
			return 0, err
		case len(g.doubted)+len(g.failed) > 0 || g.hurt[sig.Ref()]:
		case sig.Seal == nil:
			return replica.LeastMargin, nil
		case sig.Seal.Proven && !g.pagesShort:
			return sig.Seal.Parity, nil
		}
	}
	err := version.UntilSettled(ctx, func() error {
		v, err := g.keeper.versions.Load(ctx, sig.Ref())
		if err == nil {
			margin, err = g.marginOf(ctx, v)
		}
		if err == nil && margin < replica.LeastMargin { // its files may have been given up for those of a move
			if err = g.keeper.env.RacedOr(ctx, v, upkeep.ErrEnough); errors.Is(err, upkeep.ErrEnough) {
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
	if g.hurt != nil {
		return nil
	}
	d, err := g.keeper.doubts(ctx)
	if err != nil {
		return err
	}
	hurt := map[signal.Ref]bool{}
	for ref, err := range g.keeper.hurt(ctx, d) {
		if hurt[ref] = true; err != nil {
			return err
		}
	}
	g.doubted, g.failed, g.hurt = upkeep.Union(d.down, d.removed, d.unproven()), d.failed, hurt
	g.pagesShort = d.margins.Short > 0
	return nil
}

// marginOf looks for every file of a version. The rows of one with too many for that go by their groups, unless it is hurt.
func (g *Gauge) marginOf(ctx context.Context, v *version.Version) (int, error) {
	s, least := g.keeper.versions, replica.LeastMargin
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
		large = !g.hurt[v.Ref()]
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
		if sure := slices.DeleteFunc(place.Homes.Sites(), inDoubt); margin < least && len(sure) > 0 && sh.Group.Further.Len() > 0 && g.keeper.furtherHaveAll(ctx, sh.Group, sure[0], place.Further) {
			margin = sh.Group.Margin(place.Homes.And(place.Further), inDoubt)
		}
		least = min(least, margin)
	}
	return least, nil
}

// furtherHaveAll reports whether a group's further homes show every file that one of its homes has.
func (k *Keeper) furtherHaveAll(ctx context.Context, g placement.Group, home replica.Site, further placement.Slots) bool {
	var size shareSize
	if k.peers.Call(ctx, home.Node, sizePath, sizeRequest{Segment: home.Segment, Group: g, Labelled: true}, &size) != nil {
		return false
	}
	reply, _ := k.askFurther(ctx, g, further, segment.Undecided, size.Digest) // one that does not answer shows nothing
	return reply.Same
}

// margins is how safe the groups were at the last tick, in the bytes of one copy. Each is counted by the site that leads it.
type margins struct {
	Bytes map[int]int64 `json:"bytes,omitempty"` // by margin
	// Short is those that should have further copies, and have too few copies within reach.
	Short int64 `json:"short,omitempty"`
	// Crowded is those that could not lose some rack.
	Crowded int64 `json:"crowded,omitempty"`
	// Unwalked says that some node has yet to count what lost+found now shares.
	Unwalked bool `json:"unwalked,omitempty"`
}

func (m *margins) add(o margins) {
	m.Short, m.Crowded, m.Unwalked = m.Short+o.Short, m.Crowded+o.Crowded, m.Unwalked || o.Unwalked
	if m.Bytes == nil {
		m.Bytes = map[int]int64{}
	}
	for margin, bytes := range o.Bytes {
		if m.Bytes[margin] += bytes; m.Bytes[margin] == 0 {
			delete(m.Bytes, margin)
		}
	}
}

// margins returns this node's part.
func (r *repairer) margins() (all margins) {
	r.mu.Lock()
	defer r.mu.Unlock()
	roster := r.files.Roster()
	view, racks := r.versions.View(roster), placement.RacksOf(roster)
	var repeated map[upkeep.Shard]int64
	if all.Unwalked = !r.walked.holds(r.linkChanges(), func(sh upkeep.Shard) bool { return r.states[sh] != nil }); !all.Unwalked {
		repeated = r.walked.bytes
	}
	for sh, state := range r.states {
		place, here := state.Place, r.env.Site(sh.Segment)
		crowded, own := racks.Crowded(sh.Group, place.Homes), max(0, state.Digest.Bytes-repeated[sh])
		if sh.Group.K > 0 { // each home of rows counts its own, and the lead as much again for each that is out
			data, _ := place.Homes.Cut(sh.Group.K)
			margin := state.margin(sh.Group, view) // if it is negative nothing can be decoded, but each home's own rows can still be read
			counted := data.Where(func(home replica.Site) bool {
				return home == here || margin >= 0 && view.Out(home) && place.Lead(here, view)
			})
			bytes := int64(len(counted)) * own
			all.add(margins{Bytes: map[int]int64{max(0, margin): bytes}})
			if crowded {
				all.Crowded += bytes
			}
			continue
		} else if !place.Lead(here, view) {
			continue
		}
		var wanted, copied int64
		for _, f := range r.fillers {
			if progress := f.progress.Load(); progress != nil {
				wanted, copied = wanted+(*progress)[sh].wanted, copied+(*progress)[sh].copied
			}
		}
		if place.Further.Has(here) {
			copied = wanted
		} else if place.Further.Any(view.Out) {
			copied = 0
		}
		if !slices.ContainsFunc(roster.Sites, func(site replica.Site) bool { return !place.Homes.HasNode(site.Node) }) {
			wanted = 0 // the cluster has no further node
		}
		margin, copied := sh.Group.Margin(place.Homes, view.Out), min(copied, state.Digest.Bytes)
		if margin >= replica.LeastMargin { // with a home out, a further copy is only the second
			wanted = max(0, wanted-copied)
		}
		copied = min(copied, own)
		all.add(margins{Bytes: map[int]int64{margin: own - copied, margin + max(placement.FurtherHomes, place.Further.Len()): copied}, Short: wanted})
		if crowded {
			all.Crowded += own
		}
	}
	return all
}
