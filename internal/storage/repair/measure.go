package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const measurePath = "/node/maintain/measure"

type measureRequest struct {
	// Sharing is the owners of spares, and of lost+found.
	Sharing []uint64 `json:"sharing,omitempty"`
}

// contents is what a node's disks hold.
type contents struct {
	Segments []api.SegmentStatus `json:"segments"`
	// Groups has the bytes of each group, by name.
	Groups map[string]int64 `json:"groups"`
	// Linked has those of them that those owners share with another group, and Repeated those that count already under another name.
	Linked   map[string]int64 `json:"linked,omitempty"`
	Repeated map[string]int64 `json:"repeated,omitempty"`
	// Leaving says that some files have yet to be handed over to their groups' homes, not counting those that can't be read.
	Leaving bool `json:"leaving,omitempty"`
}

// measureHere returns what this node's disks hold. It first deletes the files that are known to be garbage, and labels the new ones.
func (rep *Repairer) measureHere(ctx context.Context, r measureRequest) (c contents, _ error) {
	notices, _, err := rep.versions.Catalog.List(ctx, version.SweepPrefix, catalog.ListOptions{})
	if err != nil {
		return c, err
	}
	owners := rep.collector.Unlabelled()
	for _, e := range notices {
		var some []uint64
		_ = e.Decode(&some) // the scrubber finds what an unreadable notice named
		owners = append(owners, some...)
	}
	_, _ = rep.collector.Settle(ctx, owners, true) // files that it can't judge only make the sizes less exact
	groups, err := rep.versions.Groups(ctx)
	if err != nil {
		return c, err
	}
	c.Groups = map[string]int64{}
	for sh, now := range rep.env.Shards(groups) {
		if now.Place.Homes.And(now.Place.Further).Has(rep.env.Site(sh.Segment)) {
			c.Groups[sh.Group.String()] = now.Digest.Bytes
		} else if now.Place.Next == nil && !rep.scheduler.hasUnreadable(sh) {
			c.Leaving = true
		}
	}
	c.Segments = rep.files.Segments()
	c.Linked, c.Repeated = rep.linkedHere(groups, r.Sharing)
	return c, nil
}

// linkedHere returns contents.Linked and contents.Repeated for some owners' files.
func (rep *Repairer) linkedHere(groups *placement.Groups, owners []uint64) (linked, repeated map[string]int64) {
	linked, repeated = map[string]int64{}, map[string]int64{}
	for _, seg := range rep.files.Local() {
		for _, owner := range owners {
			for _, e := range seg.Entries(owner) {
				names := seg.EntriesOf(e.Name)
				first := slices.IndexFunc(names, func(e segment.Entry) bool { _, asked := slices.BinarySearch(owners, e.Name.Owner); return asked })
				if first < 0 || names[first].Name != e.Name {
					continue // it is dealt with under that name
				}
				in := groupsAtHome(groups, rep.env.Site(seg.ID), names)
				for i, g := range in {
					if i > 0 {
						repeated[g.String()] += e.Size
					}
					if slices.ContainsFunc(in, func(other placement.Group) bool { return other != g }) {
						linked[g.String()] += e.Size
					}
				}
			}
		}
	}
	return linked, repeated
}

// groupsAtHome returns the group of each of some files that has a home on a site. Stripes come last, so that a spare counts first.
func groupsAtHome(groups *placement.Groups, site replica.Site, files []segment.Entry) (in []placement.Group) {
	for _, e := range files {
		if whole, err := placement.ParseGroup(e.Label.Group); err == nil { // or it has no label yet
			if h := groups.Part(whole, e.Label.Piece()); h.Place.Homes.Has(site) {
				in = append(in, h.Group)
			}
		}
	}
	slices.SortStableFunc(in, func(a, b placement.Group) int { return a.K - b.K })
	return in
}

// sharingOwners returns, in order, the owners whose files may be hard links to others': those of lost+found, and of proven versions' spares.
func (rep *Repairer) sharingOwners(ctx context.Context) (owners []uint64, _ error) {
	found, err := rep.versions.FoundHoldings(ctx)
	if err != nil {
		return nil, err
	}
	for _, h := range found {
		owners = append(owners, h.Owner)
	}
	for ref, err := range rep.versions.RefsUnder(ctx, version.SparePrefix) {
		if err != nil {
			return nil, err
		}
		if v, err := rep.versions.Load(ctx, ref); err == nil {
			owners = append(owners, v.Spare.Owner)
		} else if !errors.Is(err, errs.NotFound) {
			return nil, err
		}
	}
	return upkeep.Union(owners), nil
}

// measurement is how full all the disks are, or will be once the moves under way have ended.
type measurement struct {
	*placement.Usage
	staying, moving []placement.Move
	leaving         bool
	// linked has the groups with much in common with others on some home.
	linked anchors
	// held counts only the files that each home has now. A group that has moved without its lost rows fills less than its size.
	held *placement.Usage
}

// measure asks every node what it holds. It fails while copies are being rebuilt, since that matters more than a rebalance, and changes the answer.
func (rep *Repairer) measure(ctx context.Context) (w measurement, _ error) {
	s, roster := rep.versions, rep.files.Roster()
	if err := rep.env.CheckSteady(roster); err != nil {
		return w, err
	}
	if err := rep.env.Tidy(ctx); err != nil { // so that the nodes hear of the files that a move has just left
		return w, err
	}
	sharing, err := rep.sharingOwners(ctx)
	if err != nil {
		return w, err
	}
	replies, silent := upkeep.AskAll[contents](ctx, rep.env, measurePath, measureRequest{sharing})
	if i := slices.IndexFunc(silent, func(node int) bool { return !rep.files.Lost(roster, node) }); i >= 0 {
		return w, errs.Unavailable.Errorf("node %d does not say what it holds", silent[i])
	}
	var disks []placement.Disk
	sizes := map[string]int64{}
	for _, node := range slices.Sorted(maps.Keys(replies)) {
		for _, seg := range replies[node].Segments {
			if site := (replica.Site{Segment: seg.Segment, Node: node}); seg.Failure == "" && !s.Unfit(roster, site) {
				disks = append(disks, placement.Disk{Site: site, Capacity: float64(max(1, seg.Bytes+seg.FreeBytes))})
			}
		}
		for name, bytes := range replies[node].Groups {
			sizes[name] = max(sizes[name], bytes)
		}
		w.leaving = w.leaving || replies[node].Leaving
	}
	groups, err := s.Groups(ctx)
	if err != nil || len(disks) == 0 {
		return w, cmp.Or(err, errs.Unavailable.Errorf("no disk is working"))
	}
	w.Usage, w.held, w.linked = placement.NewUsage(disks), placement.NewUsage(disks), anchors{}
	for name, bytes := range sizes {
		g, _ := placement.ParseGroup(name) // a node's shards are all of groups
		place, ok := groups.Of(g)
		if !ok {
			return w, errs.Unavailable.Errorf("a group is being split")
		}
		m := placement.Move{Group: g, Bytes: bytes, From: place.Homes, To: place.Goal()}
		var inAll int64
		for slot, site := range m.To.All() {
			if s.Unfit(roster, m.From.At(slot)) {
				return w, errs.Unavailable.Errorf("the copies on segment %d of node %d are being rebuilt", m.From.At(slot).Segment, m.From.At(slot).Node)
			}
			has := replies[m.From.At(slot).Node].Groups[name]
			linked := replies[m.From.At(slot).Node].Linked[name]
			if a := w.linked[g]; 4*linked > has {
				a.Linked[slot] = true
				w.linked[g] = a
			}
			repeated := replies[m.From.At(slot).Node].Repeated[name]
			if w.held.Add(m.From.At(slot), float64(-repeated)); site == m.From.At(slot) {
				w.Add(site, float64(-repeated))
			}
			w.held.Add(m.From.At(slot), float64(has))
			if inAll += has; g.K == 0 { // the files of one stripe differ in size
				has = bytes
			}
			w.Add(site, float64(has))
		}
		if g.K > 0 {
			m.Bytes = inAll / int64(m.To.Len())
		}
		for _, site := range place.Further.All() {
			has := replies[site.Node].Groups[name]
			w.held.Add(site, float64(has))
			if toHaveAll := g.Further.Len() > 0 && !roster.Tight[site.Segment]; (toHaveAll || 2*has > bytes) && !s.Unfit(roster, site) && !m.To.HasNode(site.Node) {
				has, m.From, m.To = bytes, m.From.And(placement.SlotsOf(site)), m.To.And(placement.SlotsOf(site))
			}
			w.Add(site, float64(has))
		}
		if place.Next == nil {
			w.staying = append(w.staying, m)
		} else {
			w.moving = append(w.moving, m)
		}
	}
	return w, nil
}
