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
)

// GroupsSince returns the groups' places as of an epoch, or a later one. It asks the catalog only if this node has none so new.
func (s *Store) GroupsSince(ctx context.Context, epoch int64) (*placement.Groups, error) {
	known := s.groups.Load()
	if known != nil && known.Epoch >= epoch {
		return known, nil
	}
	// The epoch is read first, so the places are no older than it.
	e, err := s.Catalog.Get(ctx, EpochKey)
	if err != nil {
		return nil, err
	}
	groups := &placement.Groups{Epoch: e.Rev, Moved: map[placement.Group]placement.Place{}}
	for e, err := range s.Catalog.All(ctx, groupPrefix, catalog.ListOptions{}) {
		if err != nil {
			return nil, err
		}
		place := placement.Place{Rev: e.Rev}
		g, err := placement.ParseGroup(strings.TrimPrefix(e.Key, groupPrefix))
		if err := cmp.Or(err, e.Decode(&place)); err != nil {
			return nil, err
		}
		groups.Moved[g] = place
	}
	s.groups.CompareAndSwap(known, groups)
	return groups, nil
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
		if g := placement.GroupOf(p); short(found[i]) && now.Of(g).Rev != groups.Of(g).Rev {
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
	for g, place := range places {
		key := groupPrefix + g.String()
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
	goal, ok = s.replaceSites(r, goal, within, func(site replica.Site) bool {
		stopped := !r.IsLive(site.Node) && s.Files.Maintained(r, site.Node)
		return !homes.Has(site) && (r.Full[site.Segment] || stopped || stopping)
	})
	if ok && goal == homes && !r.Apart(homes[0].Node, homes[1].Node) {
		parted, found := s.replaceSites(r, homes, within, func(site replica.Site) bool { return site == homes[1] })
		if found && r.Apart(parted[0].Node, parted[1].Node) && !s.Files.Maintained(r, parted[1].Node) {
			return parted, true
		}
	}
	return goal, ok
}

// replaceSites returns goal with another site in place of each that is unfit or unwanted.
func (s *Store) replaceSites(r *replica.Roster, goal placement.Pair, within []int, unwanted func(replica.Site) bool) (_ placement.Pair, ok bool) {
	to, ok := replica.Target{Within: within}, true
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
func (s *Store) Resettle(ctx context.Context, g placement.Group, place placement.Place, within []int) error {
	r := s.Files.Roster()
	homes, ok := s.replaceSites(r, place.Homes, within, func(site replica.Site) bool { return !r.IsLive(site.Node) })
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
func (s *Store) LeaveFull(ctx context.Context, g placement.Group, full replica.Site, within []int) error {
	groups, err := s.Groups(ctx)
	if err != nil {
		return err
	}
	place := groups.Of(g)
	r := s.Files.Roster()
	if !place.Goal().Has(full) || place.Homes.Has(full) && !r.Full[full.Segment] {
		return nil
	}
	goal, ok := s.replaceSites(r, place.Goal(), within, func(site replica.Site) bool { return site == full })
	if !ok || goal == place.Goal() {
		return nil
	}
	place.Next = &goal
	return cmp.Or(s.SetPlace(ctx, g, place), ErrRaced)
}
