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

// SetPlace changes a group's place, if its record is still at place.Rev.
func (s *Store) SetPlace(ctx context.Context, g placement.Group, place placement.Place) error {
	return s.SetPlaces(ctx, map[placement.Group]placement.Place{g: place})
}

// SetPlaces is SetPlace for several groups, in one transaction.
func (s *Store) SetPlaces(ctx context.Context, places map[placement.Group]placement.Place) error {
	var conds []catalog.Cond
	var ops []catalog.Op
	for g, place := range places {
		key := groupPrefix + g.String()
		conds, ops = append(conds, catalog.Cond{Key: key, Rev: place.Rev}), append(ops, catalog.PutJSON(key, place))
	}
	return s.Commit(ctx, conds, append(ops, NewEpoch(), catalog.Put(PlacesKey, nil))...)
}

// Unfit reports whether a site should hold no copies: its disk has failed, or its node is lost or is being drained.
func (s *Store) Unfit(r *replica.Roster, site replica.Site) bool {
	return r.Failed[site.Segment] || r.Is(site.Node, member.Draining) || s.Files.Lost(r, site.Node)
}

// Rehouse returns goal with another site in place of each that is unfit, or that is not yet among a group's homes and
// can't be filled: it is full, or stopped for maintenance. The first stays within a list if it can. ok is false if there are too few nodes for that.
func (s *Store) Rehouse(homes, goal placement.Pair, within []int) (_ placement.Pair, ok bool) {
	r := s.Files.Roster()
	return s.replaceSites(r, goal, within, func(site replica.Site) bool {
		stopped := !r.IsLive(site.Node) && s.Files.Maintained(r, site.Node)
		return !homes.Has(site) && (r.Full[site.Segment] || stopped)
	})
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
// It returns nil if they are fit, and ErrRaced once the place has changed.
func (s *Store) Resettle(ctx context.Context, g placement.Group, place placement.Place, within []int) error {
	r := s.Files.Roster()
	homes, ok := s.replaceSites(r, place.Homes, within, func(site replica.Site) bool { return !r.IsLive(site.Node) })
	if !ok {
		return errs.Unavailable.Errorf("there are not two nodes to store the lost rows on: start more nodes")
	}
	if homes == place.Homes {
		return nil
	}
	return cmp.Or(s.SetPlace(ctx, g, placement.Place{Homes: homes, Former: &place.Homes, Rev: place.Rev}), ErrRaced)
}

// LeaveFull begins to move a group off a home, if that is full and another segment has room. It then returns ErrRaced.
func (s *Store) LeaveFull(ctx context.Context, g placement.Group, full replica.Site, within []int) error {
	groups, err := s.Groups(ctx)
	if err != nil {
		return err
	}
	place := groups.Of(g)
	role := slices.Index(place.Homes[:], full)
	if role < 0 || place.Next != nil {
		return nil
	}
	staying := place.Homes[1-role]
	goal, ok := s.Rehouse(placement.Pair{staying, staying}, place.Homes, within)
	if !ok || goal == place.Homes {
		return nil
	}
	place.Next = &goal
	return cmp.Or(s.SetPlace(ctx, g, place), ErrRaced)
}
