package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Spread changes as few of the pairs of a version's pieces as will put its first copies evenly on all segments, and its second on all nodes.
// With too few pieces for a run on every node, second copies may lie anywhere, and nothing moves if the runs are already as short as any.
func Spread(r *replica.Roster, pairs []Pair) {
	if shortestRuns(pairs) {
		return
	}
	var disks []Disk
	for _, site := range r.Sites {
		if !r.Failed[site.Segment] {
			disks = append(disks, Disk{Site: site, Capacity: 1})
		}
	}
	for role := 0; role < replica.Copies && len(disks) > 0; role++ {
		s, held := NewUsage(disks), count(pairs, role)
		if role > 0 && len(pairs) < leastRun*len(s.nodes) {
			return
		}
		for site, n := range held {
			s.Add(site, float64(n))
		}
		shift(r, pairs, role, s.deltas(1, held, []Aim{EvenDisks, EvenNodes}[role]))
	}
}

// shortestRuns reports whether some pieces' first copies lie as a new signal's would on any larger cluster.
func shortestRuns(pairs []Pair) bool {
	held := map[int]int{}
	for _, pair := range pairs {
		held[pair[0].Node]++
	}
	runs := len(pairs) / leastRun
	return runs > 1 && slices.Max(slices.Collect(maps.Values(held))) <= (len(pairs)+runs-1)/runs && len(held) == runs
}

// Shed changes the pairs of some slices, which have some sizes, so that the disks come nearer to even.
// It moves only the copies of some roles, and returns how many.
func (s *Usage) Shed(r *replica.Roster, pairs []Pair, sizes []int64, aim Aim, roles ...int) (moved int) {
	classes := map[int][]int{}
	for i, size := range sizes {
		class := sizeClass(size)
		classes[class] = append(classes[class], i)
	}
	for _, class := range slices.Backward(slices.Sorted(maps.Keys(classes))) {
		var alike []Pair
		var bytes float64
		for _, i := range classes[class] {
			alike, bytes = append(alike, pairs[i]), bytes+float64(sizes[i])
		}
		moved += s.shedAlike(r, alike, bytes/float64(len(alike)), aim, roles)
		for k, i := range classes[class] {
			pairs[i] = alike[k]
		}
	}
	return moved
}

// sizeClass is the same for sizes that are about equal.
func sizeClass(size int64) int {
	const classesPerDoubling = 8
	return int(classesPerDoubling * math.Log2(float64(max(1, size))))
}

// shedAlike is Shed for pieces of about one size.
func (s *Usage) shedAlike(r *replica.Roster, pairs []Pair, size float64, aim Aim, roles []int) (moved int) {
	before := count(pairs, roles...)
	held := maps.Clone(before)
	maps.DeleteFunc(held, func(site replica.Site, _ int) bool { return s.disks[site] == nil })
	deltas, half := s.deltas(size, held, aim), Deltas{}
	for site, n := range deltas {
		half[site], deltas[site] = n/2, n-n/2
	}
	moved = shift(r, pairs, roles[0], half) // each role gives half, if it can
	for site, n := range half {
		deltas[site] += n
	}
	for _, role := range slices.Backward(roles) {
		moved += shift(r, pairs, role, deltas)
	}
	for site, n := range before {
		s.Add(site, -size*float64(n))
	}
	for site, n := range count(pairs, roles...) {
		s.Add(site, size*float64(n))
	}
	return moved
}

func count(pairs []Pair, roles ...int) map[replica.Site]int {
	held := map[replica.Site]int{}
	for _, pair := range pairs {
		for _, role := range roles {
			held[pair[role]]++
		}
	}
	return held
}

// shift moves the copies of one role as deltas say, and leaves in deltas what it could not do. It returns how many it moved.
//
// Every run gives its share, so that no stretch of the signal ends up on few nodes. A run gives the end of its first copies and the
// start of its second. So a node still has one unbroken part of each lap, and what it gave lies unbroken on another.
func shift(r *replica.Roster, pairs []Pair, role int, deltas Deltas) int {
	at := func(i int) *Pair {
		if role == 0 {
			return &pairs[len(pairs)-1-i]
		}
		return &pairs[i]
	}
	takers := newTakers(r, deltas)
	var given []*Pair
	give := func(pair *Pair) {
		if to, ok := takers.take(pair[1-role].Node); ok {
			deltas[pair[role]]++
			pair[role], given = to, append(given, pair)
		}
	}
	held, asked, seen := count(pairs, role), maps.Clone(deltas), map[replica.Site]int{}
	for from, to := 0, 0; from < len(pairs); from = to {
		for ; to < len(pairs) && at(to)[role].Node == at(from)[role].Node; to++ {
			seen[at(to)[role]]++
		}
		for i := from; i < to; i++ {
			site := at(i)[role]
			if due := (-asked[site]*seen[site] + held[site]/2) / held[site]; deltas[site] < 0 && deltas[site]-asked[site] < due {
				give(at(i))
			}
		}
	}
	for i := range pairs { // whatever the other copy's place ruled out above
		if deltas[at(i)[role]] < 0 {
			give(at(i))
		}
	}
	// The last sites with room may be beside the other copy of all that is left. A copy that has gone elsewhere can change places.
	for i, earlier := 0, given; i < len(pairs); i++ {
		for pair := at(i); deltas[pair[role]] < 0 && len(earlier) > 0; earlier = earlier[1:] {
			other := earlier[0]
			if !takers.apart(other[role].Node, pair[1-role].Node) {
				continue
			}
			if to, ok := takers.take(other[1-role].Node); ok {
				deltas[pair[role]]++
				pair[role], other[role], given = other[role], to, append(given, pair)
			}
		}
	}
	return len(given)
}

// takers hands out the sites that are to gain pieces.
type takers struct {
	deltas Deltas
	apart  func(a, b int) bool
	nodes  [][]replica.Site // the one that took the last piece first
}

func newTakers(r *replica.Roster, deltas Deltas) *takers {
	t, places := &takers{deltas: deltas, apart: apartIn(r)}, map[int]int{}
	for _, site := range r.Sites {
		if deltas[site] <= 0 {
			continue
		}
		if _, seen := places[site.Node]; !seen {
			places[site.Node], t.nodes = len(t.nodes), append(t.nodes, nil)
		}
		t.nodes[places[site.Node]] = append(t.nodes[places[site.Node]], site)
	}
	return t
}

// take returns a site that will do beside a copy on some node. It keeps to one node for as long as it can, and takes its sites in turn.
func (t *takers) take(beside int) (replica.Site, bool) {
	for i, sites := range t.nodes {
		site := slices.MaxFunc(sites, func(a, b replica.Site) int { return cmp.Compare(t.deltas[a], t.deltas[b]) })
		if t.deltas[site] > 0 && t.apart(site.Node, beside) {
			t.deltas[site]--
			t.nodes[0], t.nodes[i] = sites, t.nodes[0]
			return site, true
		}
	}
	return replica.Site{}, false
}

// apartIn returns r.Apart, without its cost at each call.
func apartIn(r *replica.Roster) func(a, b int) bool {
	racks := r.HasRacks()
	return func(a, b int) bool { return a != b && (!racks || !r.SameRack(a, b)) }
}
