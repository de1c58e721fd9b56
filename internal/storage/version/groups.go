package version

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// GroupsSince returns the groups' places as of an epoch, or a later one. It asks the catalog only if this node has none so new.
// It then reads again only the records of the groups that have the same first site as one that has changed.
func (s *Store) GroupsSince(ctx context.Context, epoch int64) (*placement.Groups, error) {
	known := s.groups.Load()
	if known != nil && known.Epoch >= epoch {
		return known, nil
	}
	// The epoch is read first, so the places are no older than it.
	entries, err := s.Catalog.GetMany(ctx, EpochKey, PlacesKey)
	if err != nil {
		return nil, err
	}
	var records []placement.Housed
	if known == nil || known.Rev < entries[1].Rev {
		if records, err = s.placesSince(ctx, known); err != nil {
			return nil, err
		}
	}
	groups := cmp.Or(known, &placement.Groups{}).With(records)
	groups.Epoch, groups.Rev = entries[0].Rev, entries[1].Rev
	s.groups.CompareAndSwap(known, groups)
	return groups, nil
}

// placesSince returns, as of one revision, the records of each first site under which one has changed, or all if none is known.
func (s *Store) placesSince(ctx context.Context, known *placement.Groups) (records []placement.Housed, _ error) {
	stamps, rev, err := s.Catalog.List(ctx, regroupPrefix, catalog.ListOptions{KeysOnly: true})
	if err != nil {
		return nil, err
	}
	if known == nil {
		stamps = []catalog.Entry{{Key: regroupPrefix}}
	}
	for _, stamp := range stamps {
		if known != nil && stamp.Rev <= known.Rev {
			continue
		}
		for e, err := range s.Catalog.All(ctx, groupPrefix+strings.TrimPrefix(stamp.Key, regroupPrefix), catalog.ListOptions{Rev: rev}) {
			if err != nil {
				return nil, err
			}
			place := placement.Place{Rev: e.Rev}
			g, err := placement.ParseGroup(strings.TrimPrefix(e.Key, groupPrefix))
			if err := cmp.Or(err, e.Decode(&place)); err != nil {
				return nil, err
			}
			records = append(records, placement.Housed{Group: g, Place: place})
		}
	}
	return records, nil
}

// ErrSplit says that a group is no more. Its parts go on in its place.
var ErrSplit = errs.Unavailable.Errorf("the group has been split")

// PlaceOf returns a group's place as it is now, or ErrSplit.
func (s *Store) PlaceOf(ctx context.Context, g placement.Group) (placement.Place, error) {
	groups, err := s.Groups(ctx)
	if err != nil {
		return placement.Place{}, err
	}
	place, ok := groups.Of(g)
	if !ok {
		return place, ErrSplit
	}
	return place, nil
}

// Groups returns the groups' places as they are now.
func (s *Store) Groups(ctx context.Context) (*placement.Groups, error) {
	e, err := s.Catalog.Get(ctx, EpochKey)
	if err != nil {
		return nil, err
	}
	return s.GroupsSince(ctx, e.Rev)
}

// SurveyHomes returns a manifest's pieces with their copies located, and the condition of each copy. A piece
// that seems to lack one is looked for again if its group has moved since groups was read.
func (s *Store) SurveyHomes(ctx context.Context, groups *placement.Groups, listed []replica.Piece, d replica.Depth) ([]replica.Piece, [][]replica.Condition, error) {
	pieces := groups.LocateAll(listed)
	found, err := s.Files.Survey(ctx, pieces, d, replica.EveryNode)
	short := func(copies []replica.Condition) bool { return replica.ReadableCopies(copies) < replica.Copies }
	if err != nil || !slices.ContainsFunc(found, short) {
		return pieces, found, err
	}
	now, err := s.Groups(ctx)
	if err != nil {
		return nil, nil, err
	}
	var moved []replica.Piece
	var at []int
	for i, p := range listed {
		if short(found[i]) && now.Find(p).Place.Rev != groups.Find(p).Place.Rev {
			moved, at = append(moved, p), append(at, i)
		}
	}
	located, again, err := s.SurveyHomes(ctx, now, moved, d)
	if err != nil {
		return nil, nil, err
	}
	for k, i := range at {
		pieces[i], found[i] = located[k], again[k]
	}
	return pieces, found, nil
}

// SetPlace changes a group's place, if its record is still at place.Rev.
func (s *Store) SetPlace(ctx context.Context, g placement.Group, place placement.Place) error {
	return s.SetPlaces(ctx, map[placement.Group]placement.Place{g: place})
}

// SetPlaces is SetPlace for several groups, in one transaction.
func (s *Store) SetPlaces(ctx context.Context, places map[placement.Group]placement.Place) error {
	conds, ops := PlaceChanges(places)
	return s.Commit(ctx, conds, ops...)
}

// PlaceChanges returns the transaction of SetPlaces.
func PlaceChanges(places map[placement.Group]placement.Place) (conds []catalog.Cond, ops []catalog.Op) {
	stamped := map[string]bool{}
	for g, place := range places {
		g.Range.To = segment.Name{}
		key := groupPrefix + g.String()
		if site, _, _ := strings.Cut(g.String(), "-"); !stamped[site] {
			stamped[site], ops = true, append(ops, catalog.Put(regroupPrefix+site+"-", nil))
		}
		//guard:place catalog.Cond{Key: key, Rev: place.Rev}
		conds, ops = append(conds, catalog.Cond{Key: key, Rev: place.Rev}), append(ops, catalog.PutJSON(key, place))
	}
	return conds, append(ops, NewEpoch(), catalog.Put(PlacesKey, nil))
}

// Unfit reports whether a site should hold no copies: its disk has failed, or its node is lost or is being drained.
func (s *Store) Unfit(r *replica.Roster, site replica.Site) bool {
	return r.Failed[site.Segment] || r.Is(site.Node, member.Draining) || s.Files.Lost(r, site.Node)
}

// Rehouse returns goal with another site in place of each that is unfit, or that is not yet among a group's homes and
// can't be filled: it is full, stopped for maintenance, or under maintenance as the other is. The first stays within a list if it can.
// ok is false if there are too few nodes for that. Homes that are otherwise fit, but share a rack, are parted if they can be.
func (s *Store) Rehouse(homes, goal placement.Pair, within []int) (_ placement.Pair, ok bool) {
	r := s.Files.Roster()
	stopping := s.Files.BothMaintained(r, goal[0].Node, goal[1].Node)
	goal, ok = s.replaceSites(r, goal, replica.Target{Within: within}, func(site replica.Site) bool {
		stopped := !r.IsLive(site.Node) && s.Files.Maintained(r, site.Node)
		return !homes.Has(site) && (r.Full[site.Segment] || stopped || stopping)
	})
	if ok && goal == homes && !r.Apart(homes[0].Node, homes[1].Node) {
		parted, found := s.replaceSites(r, homes, replica.Target{Within: within}, func(site replica.Site) bool { return site == homes[1] })
		if found && r.Apart(parted[0].Node, parted[1].Node) && !s.Files.Maintained(r, parted[1].Node) {
			return parted, true
		}
	}
	return goal, ok
}

// replaceSites returns goal with another site, chosen by a target, in place of each that is unfit or unwanted.
func (s *Store) replaceSites(r *replica.Roster, goal placement.Pair, to replica.Target, unwanted func(replica.Site) bool) (_ placement.Pair, ok bool) {
	ok = true
	for role, site := range goal {
		if !s.Unfit(r, site) && !unwanted(site) {
			to.Kept[role] = &replica.Copy{Site: site}
		}
	}
	for role := range goal {
		if to.Kept[role] != nil {
			continue
		}
		site, found := s.Files.Choose(to, role)
		if !found || !s.Files.Reachable(r, site.Node) {
			ok = false
			continue
		}
		goal[role], to.Kept[role] = site, &replica.Copy{Site: site}
	}
	return goal, ok
}

// Resettle replaces a group's homes that are unfit or down at once, with nothing copied, for a caller that has the files from elsewhere.
// The new homes are audited, since they lack the group's other files. It returns nil if they are fit, and ErrRaced once the place has changed.
func (s *Store) Resettle(ctx context.Context, h placement.Housed, within []int) error {
	r, g, place := s.Files.Roster(), h.Group, h.Place
	homes, ok := s.replaceSites(r, place.Homes, replica.Target{Within: within}, func(site replica.Site) bool { return !r.IsLive(site.Node) })
	if !ok {
		return errs.Unavailable.Errorf("there are not two nodes to store the lost rows on: start more nodes")
	}
	if homes == place.Homes {
		return nil
	}
	conds, ops := PlaceChanges(map[placement.Group]placement.Place{g: {Homes: homes, Former: &place.Homes, Rev: place.Rev}})
	return cmp.Or(s.Commit(ctx, conds, slices.Concat(ops, Audit(homes[0].Node), Audit(homes[1].Node))...), ErrRaced)
}

// LeaveFull begins to move a group off a site that has refused it for lack of room, if another segment has some. It then returns ErrRaced.
// The refusal is the one test of whether the site is full: it may well have room for smaller files.
func (s *Store) LeaveFull(ctx context.Context, g placement.Group, full replica.Site, within []int) error {
	place, err := s.PlaceOf(ctx, g)
	if err != nil || !place.Goal().Has(full) {
		return err
	}
	goal, ok := s.replaceSites(s.Files.Roster(), place.Goal(), replica.Target{Within: within, Not: []replica.Site{full}}, func(site replica.Site) bool { return site == full })
	if !ok || goal == place.Goal() {
		return nil
	}
	place.Next = &goal
	return cmp.Or(s.SetPlace(ctx, g, place), ErrRaced)
}
