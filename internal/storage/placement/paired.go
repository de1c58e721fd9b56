package placement

import (
	"cmp"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// ShedPaired is Shed for slices with paired mirrors, beside some fixed ones that stay. One moves to a pair that is in use already, or to a
// first segment that has none of them, so that no first segment gets another mirror. It returns how many moves it made.
func (s *Usage) ShedPaired(r *replica.Roster, pairs []Slots, sizes []int64, fixed ...Slots) (moved int) {
	sites := slices.DeleteFunc(slices.Clone(r.Sites), func(site replica.Site) bool { return s.disks[site] == nil || !r.TakesWrites(site) })
	moved = s.remirror(r, sites, pairs, sizes, count(fixed, 0))
	usable := func(p Slots) bool { return s.disks[p.At(0)] != nil && s.disks[p.At(1)] != nil }
	all := slices.Concat(pairs, fixed)
	firsts, mirrors := count(all, 0), map[replica.Site]replica.Site{}
	for _, p := range all {
		if mirror, ok := mirrors[p.At(0)]; ok && mirror != p.At(1) {
			p = p.With(1, replica.Site{Segment: Nowhere}) // its versions have different mirrors, so it takes no more
		}
		mirrors[p.At(0)] = p.At(1)
	}
	level, apart := s.level(), apartIn(r)
	var last Slots // where the last piece went
	for i, from := range slices.Backward(pairs) {
		size := float64(sizes[i])
		if !usable(from) || max(s.siteFill(from.At(0), 0), s.siteFill(from.At(1), 0)) <= level {
			continue
		}
		s.addPair(from, -size)
		firsts[from.At(0)]--
		to, best := from, s.pairFill(from, 0.49*size) // so that nothing moves for a small difference in capacity
		if last != (Slots{}) && mirrors[last.At(0)] == last.At(1) && s.pairFill(last, size) < min(level, best) {
			to = last // the run stays together
		} else {
			emptiest := slices.Clone(sites)
			slices.SortStableFunc(emptiest, func(a, b replica.Site) int { return cmp.Compare(s.siteFill(a, size/2), s.siteFill(b, size/2)) })
			for _, first := range emptiest {
				p := SlotsOf(first, mirrors[first])
				if firsts[first] == 0 {
					k := slices.IndexFunc(emptiest, func(site replica.Site) bool { return apart(site.Node, first.Node) })
					if k < 0 {
						continue
					}
					p = p.With(1, emptiest[k])
				}
				if usable(p) && r.TakesWrites(p.At(1)) && s.pairFill(p, 0.51*size) < best {
					to, best = p, s.pairFill(p, 0.51*size)
				}
			}
		}
		s.addPair(to, size)
		if firsts[to.At(0)]++; to != from {
			pairs[i], mirrors[to.At(0)], last, moved = to, to.At(1), to, moved+1
		}
	}
	return moved
}

// shedPairsOf is ShedPaired for slices that may have further homes. One whose node a pair takes gets a site that the pair has left.
func (s *Usage) shedPairsOf(r *replica.Roster, homes []Slots, sizes []int64, fixed []Slots) {
	pairs := make([]Slots, len(homes))
	for i := range homes {
		pairs[i], _ = homes[i].Cut(replica.Copies)
	}
	s.ShedPaired(r, pairs, sizes, fixed...)
	for i, goal := range pairs {
		was, further := homes[i].Cut(replica.Copies)
		left := slices.DeleteFunc(was.Sites(), func(site replica.Site) bool { return goal.HasNode(site.Node) })
		for _, site := range further.All() {
			if goal.HasNode(site.Node) {
				s.Add(site, -float64(sizes[i]))
				site, left = left[0], left[1:]
				s.Add(site, float64(sizes[i]))
			}
			goal = goal.And(SlotsOf(site))
		}
		homes[i] = goal
	}
}

// remirror gives whole first segments other mirrors among some sites, where that helps. It returns how many pieces that moves.
func (s *Usage) remirror(r *replica.Roster, sites []replica.Site, pairs []Slots, sizes []int64, fixed map[replica.Site]int) (moved int) {
	apart, pieces := apartIn(r), map[replica.Site][]int{}
	for i, p := range pairs {
		pieces[p.At(0)] = append(pieces[p.At(0)], i)
	}
	for _, first := range r.Sites {
		if len(pieces[first]) == 0 || fixed[first] > 0 {
			continue
		}
		from, size := pairs[pieces[first][0]].At(1), 0.0
		for _, i := range pieces[first] {
			size += float64(sizes[i])
		}
		if s.disks[from] == nil || slices.ContainsFunc(pieces[first], func(i int) bool { return pairs[i].At(1) != from }) {
			continue
		}
		s.Add(from, -size)
		to, best := from, s.siteFill(from, 0)
		for _, site := range sites {
			if fill := s.siteFill(site, size/2); fill < best && apart(site.Node, first.Node) {
				to, best = site, fill
			}
		}
		if s.Add(to, size); to != from {
			for _, i := range pieces[first] {
				pairs[i], moved = pairs[i].With(1, to), moved+1
			}
		}
	}
	return moved
}

// siteFill is how full a node would be with more, and to a small part its disk.
func (s *Usage) siteFill(site replica.Site, more float64) float64 {
	const ofDisk = 0.005
	return ofDisk*s.disks[site].fill(more) + (1-ofDisk)*s.byID[site.Node].fill(more)
}

func (s *Usage) pairFill(p Slots, more float64) float64 {
	return (s.siteFill(p.At(0), more) + s.siteFill(p.At(1), more)) / 2
}

func (s *Usage) addPair(p Slots, amount float64) {
	for _, site := range p.All() {
		s.Add(site, amount)
	}
}
