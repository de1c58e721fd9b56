package version

import (
	"cmp"
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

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
	short := func(copies []replica.Condition) bool { return replica.ReadableCopies(copies) < len(copies) }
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
	var moved []string
	for g, place := range places {
		g.Range.To = segment.Name{}
		key := groupPrefix + g.String()
		//guard:place catalog.Cond{Key: key, Rev: place.Rev}
		conds, ops = append(conds, catalog.Cond{Key: key, Rev: place.Rev}), append(ops, catalog.PutJSON(key, place))
		moved = append(moved, g.String())
	}
	return conds, append(ops, NewEpoch(), catalog.Put(PlacesKey, nil), catalog.PutJSON(movedKey, moved))
}

// Unfit reports whether a site should hold no copies: its disk has failed, its node is lost, or it is leaving.
func (s *Store) Unfit(r *replica.Roster, site replica.Site) bool {
	return r.Failed[site.Segment] || s.Files.Leaving(r, site) || s.Files.Lost(r, site.Node)
}

// View returns what this node knows of each site.
func (s *Store) View(r *replica.Roster) placement.View {
	return func(site replica.Site) placement.Fitness {
		maintained, unfit := s.Files.Maintained(r, site.Node), s.Unfit(r, site)
		return placement.Fitness{
			Unfit: unfit, Failed: r.Failed[site.Segment], OnlyFlaps: unfit && r.IsLive(site.Node) && r.Works(site),
			Away: !s.Files.Reachable(r, site.Node), Full: r.Full[site.Segment],
			Maintained: maintained, Stopped: maintained && !r.IsLive(site.Node),
			Unsound: r.IsLive(site.Node) && !r.Sound(site), Absence: s.Files.Absence(r, site.Node),
		}
	}
}

// MayBeCrowded reports whether some stripes of a code may be unable to lose a rack, though they are meant to. Those that could be parted soon have a record.
func (s *Store) MayBeCrowded(ctx context.Context, code placement.Code) (bool, error) {
	r := s.Files.Roster()
	if !r.HasRacks() || !placement.RoomInUse(r).Parts(code) {
		return false, nil
	}
	groups, err := s.Groups(ctx)
	return err == nil && (!placement.RoomInUse(r).Holds(code) || groups.AnyCrowded(placement.RacksOf(r), code)), err
}

// PartRacks returns a group's homes with one moved out of a rack that the group could not lose, if any is in one and can be.
func (s *Store) PartRacks(h placement.Housed, within []int) (_ placement.Slots, ok bool) {
	r, homes, crowds := s.Files.Roster(), h.Place.Homes, h.Group.Crowds
	for slot := homes.Len() - 1; slot > 0; slot-- {
		if !crowds(r, homes, slot) {
			continue
		}
		if parted, ok := s.ReplaceSites(h, []int{slot}, replica.Target{Within: within}); ok && !crowds(r, parted, slot) && !s.Files.Maintained(r, parted.At(slot).Node) {
			return parted, true
		}
	}
	return homes, false
}

// ReplaceSites returns a group's goal with other sites, chosen by a target, in some slots. ok is false if there are too few nodes for that.
// A further home takes a slot only if no other node will do as well, since the group then has a copy fewer. Stripes take as many sites as there are.
func (s *Store) ReplaceSites(h placement.Housed, slots []int, to replica.Target) (_ placement.Slots, ok bool) {
	r, place, crowds, elsewhere := s.Files.Roster(), h.Place, h.Group.Crowds, to
	if h.Group.K > 0 {
		if s.RoomForStripes().Cramps(h.Group.Code()) { // they are to be sealed afresh, so a home that can be read need not overfill a rack
			slots = slices.DeleteFunc(slices.Clone(slots), func(slot int) bool { return !slices.Contains(h.ToFill(), slot) && !s.View(r).Out(place.Homes.At(slot)) })
		}
		goal := h.Rehome(r, s.View(r), slots, to.Not)
		return goal, goal != place.Goal()
	}
	elsewhere.Not = slices.Concat(to.Not, slices.DeleteFunc(slices.Clone(r.Sites), func(site replica.Site) bool { return !place.Further.HasNode(site.Node) }))
	goal, ok := s.chooseSites(h, slots, elsewhere)
	isListed := func(site replica.Site) bool { return len(to.Within) == 0 || slices.Contains(to.Within, site.Segment) }
	flawed := func(goal placement.Slots) bool {
		return slices.ContainsFunc(slots, func(slot int) bool { return crowds(r, goal, slot) || slot == 0 && !isListed(goal.At(0)) })
	}
	if place.Further.Len() == 0 || ok && !flawed(goal) {
		return goal, ok
	}
	if last, further := slices.Max(slots), place.Further.At(0); last > 0 || !ok || isListed(further) {
		to.Want[min(last, 1)] = &further
	}
	if promoted, found := s.chooseSites(h, slots, to); found && (!ok || !flawed(promoted)) {
		return promoted, true
	}
	return goal, ok
}

func (s *Store) chooseSites(h placement.Housed, slots []int, to replica.Target) (_ placement.Slots, ok bool) {
	r, goal := s.Files.Roster(), h.Place.Goal()
	var kept []replica.Site
	for slot, site := range goal.All() {
		if !slices.Contains(slots, slot) {
			kept = append(kept, site)
		}
	}
	for _, slot := range slots {
		site, found := s.Files.ChooseBeside(to, slot, kept)
		if !found || !s.Files.Reachable(r, site.Node) || h.Bars(s.View(r), slot, site) {
			return goal, false
		}
		goal, kept = goal.With(slot, site), append(kept, site)
	}
	return goal, true
}

// Resettle replaces a group's homes that are unfit or down at once, with nothing copied, for a caller that has the files from elsewhere.
// The new homes are audited, since they lack the group's other files. It returns nil if they are fit, and ErrRaced once the place has changed.
func (s *Store) Resettle(ctx context.Context, h placement.Housed, within []int) error {
	return s.ResettleSlots(ctx, h, s.GoneSlots(h), within)
}

// GoneSlots returns those of a group whose homes are unfit or down.
func (s *Store) GoneSlots(h placement.Housed) []int {
	r := s.Files.Roster()
	return h.Place.Homes.Where(func(site replica.Site) bool { return s.Unfit(r, site) || !r.IsLive(site.Node) })
}

// ErrTooFewNodes is the error of a Resettle that can replace no home.
var ErrTooFewNodes = errs.Unavailable.Errorf("there are too few nodes to store the lost rows on: start more nodes")

// ResettleSlots is Resettle for only some of the GoneSlots.
func (s *Store) ResettleSlots(ctx context.Context, h placement.Housed, gone, within []int) error {
	homes, ok := s.ReplaceSites(placement.Housed{Group: h.Group, Place: placement.Place{Homes: h.Place.Homes, Further: h.Place.Further}}, gone, replica.Target{Within: within})
	if !ok && len(gone) > 0 {
		return ErrTooFewNodes
	}
	return s.ResettleOn(ctx, h, homes)
}

// ResettleOn is Resettle, given the new homes.
func (s *Store) ResettleOn(ctx context.Context, h placement.Housed, homes placement.Slots) error {
	if homes == h.Place.Homes {
		return nil
	}
	conds, ops := PlaceChanges(map[placement.Group]placement.Place{h.Group: h.Place.MovedTo(homes)})
	for _, node := range homes.Nodes() {
		ops = append(ops, Audit(node)...)
	}
	return cmp.Or(s.Commit(ctx, conds, ops...), ErrRaced)
}

// LeaveFull begins to move a group off a site that has refused it for lack of room, if another segment has some. It then returns ErrRaced.
// The refusal is the one test of whether the site is full: it may well have room for smaller files.
func (s *Store) LeaveFull(ctx context.Context, g placement.Group, full replica.Site, within []int) error {
	place, err := s.PlaceOf(ctx, g)
	if err != nil || !place.Goal().Has(full) {
		return err
	}
	r := s.Files.Roster()
	leaving := place.Goal().Where(func(site replica.Site) bool { return site == full || s.Unfit(r, site) })
	goal, ok := s.ReplaceSites(placement.Housed{Group: g, Place: place}, leaving, replica.Target{Within: within, Not: []replica.Site{full}})
	if !ok || goal == place.Goal() {
		return nil
	}
	place.Next = &goal
	return cmp.Or(s.SetPlace(ctx, g, place), ErrRaced)
}

// Until returns a context that ends with some cause as soon as the nodes are in a state that ends reports.
func (s *Store) Until(ctx context.Context, cause error, ends func(placement.View) bool) (context.Context, context.CancelFunc) {
	ctx, stop := context.WithCancelCause(ctx)
	go func() {
		for changed := s.Members.Changed(); !ends(s.View(s.Files.Roster())); changed = s.Members.Changed() {
			select {
			case <-ctx.Done():
				return
			case <-changed:
			}
		}
		stop(cause)
	}()
	return ctx, func() { stop(nil) }
}
