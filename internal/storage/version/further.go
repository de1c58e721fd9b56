package version

import (
	"cmp"
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Enter puts pieces whose copies have just been made in groups. With further, it first names their further homes, and writes nothing there.
func (s *Store) Enter(groups *placement.Groups, pieces []replica.Piece, further bool) {
	if further {
		s.enter(groups, pieces, placement.FurtherHomes)
	} else {
		s.enter(groups, pieces, 0)
	}
}

func (s *Store) enter(groups *placement.Groups, pieces []replica.Piece, further int) {
	r := s.Files.Roster()
	for i := range pieces {
		if pieces[i].Further = nil; further > 0 {
			pieces[i].Further = append(pieces[i].Further, placement.Appoint(r, s.View(r), placement.SitesOf(pieces[i].Copies), placement.Slots{}, further).Sites()...)
		}
	}
	groups.Enter(pieces)
}

// InReach is groups.Locate for a reader. If every home is out, a further copy takes the place of the first.
func (s *Store) InReach(groups *placement.Groups, listed replica.Piece) replica.Piece {
	p, r := groups.Locate(listed), s.Files.Roster()
	serves := func(c replica.Copy) bool { return s.Files.Reachable(r, c.Node) && !r.Failed[c.Segment] }
	if !slices.ContainsFunc(p.Copies, serves) {
		further := groups.FurtherCopies(listed)
		if i := slices.IndexFunc(further, serves); i >= 0 {
			p.Copies = append([]replica.Copy{further[i]}, p.Copies[1:]...)
		}
	}
	return p
}

// AwaitedFor returns the nodes that are out, or have a failed disk, and may have a manifest's piece or a file of its stripe.
// Its group may have gone on to new homes without it.
func (s *Store) AwaitedFor(groups *placement.Groups, listed replica.Piece) (nodes []int) {
	r, h := s.Files.Roster(), groups.Find(listed)
	for _, site := range h.Place.Homes.And(h.Place.Further).And(*cmp.Or(h.Place.Former, &h.Place.Homes)).And(h.Group.First).All() {
		if s.View(r).Out(site) && !r.Is(site.Node, member.Removed) {
			nodes = append(nodes, site.Node)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// SurveyCopies is SurveyHomes, but also gives each piece those of its further copies that are found to be readable.
// It is for whoever asks if rows can be read. SurveyHomes is for whoever asks if they need a repair.
func (s *Store) SurveyCopies(ctx context.Context, groups *placement.Groups, listed []replica.Piece, d replica.Depth) ([]replica.Piece, [][]replica.Condition, error) {
	pieces, found, err := s.SurveyHomes(ctx, groups, listed, d)
	if err != nil {
		return nil, nil, err
	}
	further := slices.Clone(listed)
	for i, p := range listed {
		further[i].Copies, further[i].Stripe = groups.FurtherCopies(p), nil
	}
	for depth := replica.ByName; depth <= d; depth++ { // to read one that has yet to be made would report it as damaged
		seen, err := s.Files.Survey(ctx, further, depth, replica.EveryNode)
		if err != nil {
			return nil, nil, err
		}
		for i, p := range further {
			further[i].Copies = nil
			for j, c := range p.Copies {
				if seen[i][j].Readable() {
					further[i].Copies = append(further[i].Copies, c)
				}
			}
		}
	}
	for i, p := range further {
		for _, c := range p.Copies {
			pieces[i].Copies, found[i] = append(slices.Clip(pieces[i].Copies), c), append(found[i], replica.Sound)
		}
	}
	return pieces, found, nil
}
