package safety

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/storage/label"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const exposedPath = "/node/maintain/exposed"

// exposure asks a node which of its files depend on some nodes or segments, because those are homes of the files, or have yet to hand them over.
type exposure struct {
	Nodes    []int `json:"nodes"`
	Segments []int `json:"segments,omitempty"`
	// Coming also counts the files that are on their way there.
	Coming bool `json:"coming,omitempty"`
	// Resting are among Nodes, but are under maintenance. They count only for the groups that can't do without them.
	Resting []int `json:"resting,omitempty"`
	// Beside narrows it to the files that would have no margin without this node too, now or once their move has ended.
	Beside *int `json:"beside,omitempty"`
}

// String names the nodes and segments.
func (q exposure) String() string {
	var names []string
	for _, node := range q.Nodes {
		names = append(names, fmt.Sprint("node ", node))
	}
	for _, id := range q.Segments {
		names = append(names, fmt.Sprint("segment ", id))
	}
	return strings.Join(names, ", ")
}

type exposed struct {
	Holdings []version.HoldingID `json:"holdings"`
	Partial  bool                `json:"partial,omitempty"`
}

// covers reports whether the question applies to a group's files on one site.
func (q exposure) covers(g placement.Group, place placement.Place, here replica.Site) bool {
	asked := func(site replica.Site) bool {
		return slices.Contains(q.Nodes, site.Node) || slices.Contains(q.Segments, site.Segment)
	}
	homes, goal := place.Homes, place.Goal()
	if len(q.Resting) > 0 && (placement.Housed{Group: g, Place: place}).MayDoWithout(asked) {
		q.Nodes = upkeep.Without(q.Nodes, q.Resting...)
	}
	if q.Beside == nil {
		return asked(here) || homes.Any(asked) || q.Coming && goal.Any(asked)
	}
	layouts := []placement.Slots{homes, goal}
	if place.IsStray(here) && place.Further.Has(here) { // it vouches for nothing, but may have the last copies
		if here.Node == *q.Beside && g.Margin(homes, asked) < 0 {
			return true
		}
	} else if place.IsStray(here) { // it may have what any one home lacks
		for slot := range homes.Len() {
			layouts = append(layouts, homes.With(slot, here))
		}
	}
	return slices.ContainsFunc(layouts, func(sites placement.Slots) bool {
		return sites.HasNode(*q.Beside) && sites.Any(asked) && g.Margin(sites, func(site replica.Site) bool { return site.Node == *q.Beside || asked(site) }) < 0
	})
}

func (chk *Checker) exposedHere(ctx context.Context, q exposure) (reply exposed, _ error) {
	groups, err := chk.versions.Groups(ctx)
	if err != nil {
		return reply, err
	}
	ungrouped, err := chk.collector.LabelAll(ctx)
	if err != nil {
		return reply, err
	}
	ids, looked := map[version.HoldingID]bool{}, 0
	// Nothing says where the other copy of such a file is. For others' sakes it is enough that its version gets marked as degraded.
	if self := chk.versions.Node; slices.Contains(q.Nodes, self) || q.Beside != nil && *q.Beside == self {
		for _, h := range ungrouped {
			ids[h.ID] = true
		}
	}
	for sh, now := range chk.env.Shards(groups) {
		if !q.covers(sh.Group, now.Place, chk.env.Site(sh.Segment)) {
			continue
		}
		if len(ids) > upkeep.VersionsAtOnce || looked >= maxFiles {
			break
		}
		for _, e := range chk.files.Local()[sh.Segment].InGroup(sh.Group.Whole().String(), sh.Group.Range, segment.Name{}, maxFiles-looked) {
			l, _ := label.Parse(e.Label)
			ids[l.Holding()], looked = true, looked+1
		}
	}
	all := slices.Collect(maps.Keys(ids))
	return exposed{all[:min(len(all), upkeep.VersionsAtOnce)], len(ids) > upkeep.VersionsAtOnce || looked >= maxFiles}, nil
}

// exposedAnywhere puts a question to every node, and returns up to upkeep.VersionsAtOnce holdings. It adds the nodes that don't answer to d.down.
func (chk *Checker) exposedAnywhere(ctx context.Context, d *doubts, q exposure) (all exposed) {
	if len(q.Nodes)+len(q.Segments) == 0 {
		return all
	}
	replies, silent := upkeep.AskAll[exposed](ctx, chk.env, exposedPath, q)
	d.down = upkeep.Union(d.down, silent)
	ids := map[version.HoldingID]bool{}
	for _, reply := range replies {
		all.Partial = all.Partial || reply.Partial
		for _, id := range reply.Holdings {
			ids[id] = true
		}
	}
	all.Holdings, all.Partial = slices.Collect(maps.Keys(ids))[:min(len(ids), upkeep.VersionsAtOnce)], all.Partial || len(ids) > upkeep.VersionsAtOnce
	return all
}
