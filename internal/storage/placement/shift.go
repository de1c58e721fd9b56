package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Spread changes as few of the goals of a version's pieces as will put its first copies evenly on all segments, and its second on all nodes.
// With too few pieces for a run on every node, second copies may lie anywhere, and nothing moves if the runs are already as short as any.
func Spread(r *replica.Roster, goals []Slots) {
	if shortestRuns(goals) {
		return
	}
	var disks []Disk
	for _, site := range r.Sites {
		if !r.Failed[site.Segment] {
			disks = append(disks, Disk{Site: site, Capacity: 1})
		}
	}
	for slot := 0; len(disks) > 0 && len(goals) > 0 && slot < goals[0].Len(); slot++ {
		s, held := NewUsage(disks), count(goals, slot)
		if slot > 0 && len(goals) < leastRun*len(s.nodes) {
			return
		}
		for site, n := range held {
			s.Add(site, float64(n))
		}
		shift(r, goals, slot, s.deltas(1, held, []Aim{EvenDisks, EvenNodes}[slot]))
	}
}

// shortestRuns reports whether some pieces' first copies lie as a new signal's would on any larger cluster.
func shortestRuns(goals []Slots) bool {
	held := map[int]int{}
	for _, goal := range goals {
		held[goal.At(0).Node]++
	}
	runs := len(goals) / leastRun
	return runs > 1 && slices.Max(slices.Collect(maps.Values(held))) <= (len(goals)+runs-1)/runs && len(held) == runs
}

// Shed changes the goals of some slices, which have some sizes, so that the disks come nearer to even.
// It moves only the files in the slots from one on, and returns how many.
func (s *Usage) Shed(r *replica.Roster, goals []Slots, sizes []int64, aim Aim, from int) (moved int) {
	type class struct{ size, slots int }
	classes := map[class][]int{}
	for i, size := range sizes {
		c := class{sizeClass(size), goals[i].Len()}
		if c.slots > from {
			classes[c] = append(classes[c], i)
		}
	}
	for _, c := range slices.SortedFunc(maps.Keys(classes), func(a, b class) int { return cmp.Or(b.size-a.size, b.slots-a.slots) }) {
		var alike []Slots
		var bytes float64
		for _, i := range classes[c] {
			alike, bytes = append(alike, goals[i]), bytes+float64(sizes[i])
		}
		var slots []int
		for slot := from; slot < c.slots; slot++ {
			slots = append(slots, slot)
		}
		moved += s.shedAlike(r, alike, bytes/float64(len(alike)), aim, slots)
		for k, i := range classes[c] {
			goals[i] = alike[k]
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
func (s *Usage) shedAlike(r *replica.Roster, goals []Slots, size float64, aim Aim, slots []int) (moved int) {
	if aim == EvenNodesSingly {
		return s.shedSingly(r, goals, size, slots)
	}
	before := count(goals, slots...)
	held := maps.Clone(before)
	maps.DeleteFunc(held, func(site replica.Site, _ int) bool { return s.disks[site] == nil })
	deltas, half := s.deltas(size, held, aim), Deltas{}
	for site, n := range deltas {
		half[site], deltas[site] = n/2, n-n/2
	}
	moved = shift(r, goals, slots[0], half) // each slot gives half, if it can
	for site, n := range half {
		deltas[site] += n
	}
	for _, slot := range slices.Backward(slots) {
		moved += shift(r, goals, slot, deltas)
	}
	for site, n := range before {
		s.Add(site, -size*float64(n))
	}
	for site, n := range count(goals, slots...) {
		s.Add(site, size*float64(n))
	}
	return moved
}

// shedSingly moves each copy on a node that has too much to the emptiest node that may take it, until the nodes are even.
//
// Invariant: every move brings two nodes nearer to each other, so no later one undoes it.
func (s *Usage) shedSingly(r *replica.Roster, goals []Slots, size float64, slots []int) (moved int) {
	half, level, apart := overHalf*size, s.level(), apartIn(r)
	even := s.NodesEven()
	for _, slot := range slices.Backward(slots) {
		for i, goal := range goals {
			from := s.byID[goal.At(slot).Node]
			if even || s.disks[goal.At(slot)] == nil || from.fill(0) <= level {
				continue
			}
			var takers []*nodeUsage
			for _, p := range s.nodes {
				if p.fill(half) < from.fill(-half) && goal.admits(slot, p.disks[0].Node, apart) && r.TakesWrites(emptiest(p.disks, half).Site) {
					takers = append(takers, p)
				}
			}
			if len(takers) == 0 {
				continue
			}
			to := emptiest(emptiest(takers, half).disks, half).Site
			s.Add(goal.At(slot), -size)
			s.Add(to, size)
			goals[i], moved, even = goal.With(slot, to), moved+1, s.NodesEven()
		}
	}
	return moved
}

func count(goals []Slots, slots ...int) map[replica.Site]int {
	held := map[replica.Site]int{}
	for _, goal := range goals {
		for _, slot := range slots {
			held[goal.At(slot)]++
		}
	}
	return held
}

// shift moves the copies of one slot as deltas say, and leaves in deltas what it could not do. It returns how many it moved.
//
// Every run gives its share, so that no stretch of the signal ends up on few nodes. A run gives the end of its first copies and the
// start of its second. So a node still has one unbroken part of each lap, and what it gave lies unbroken on another.
func shift(r *replica.Roster, goals []Slots, slot int, deltas Deltas) int {
	at := func(i int) *Slots {
		if slot == 0 {
			return &goals[len(goals)-1-i]
		}
		return &goals[i]
	}
	takers := newTakers(r, deltas)
	var given []*Slots
	give := func(goal *Slots) {
		if to, ok := takers.take(*goal, slot); ok {
			deltas[goal.At(slot)]++
			*goal, given = goal.With(slot, to), append(given, goal)
		}
	}
	held, asked, seen := count(goals, slot), maps.Clone(deltas), map[replica.Site]int{}
	for from, to := 0, 0; from < len(goals); from = to {
		for ; to < len(goals) && at(to).At(slot).Node == at(from).At(slot).Node; to++ {
			seen[at(to).At(slot)]++
		}
		for i := from; i < to; i++ {
			site := at(i).At(slot)
			if due := (-asked[site]*seen[site] + held[site]/2) / held[site]; deltas[site] < 0 && deltas[site]-asked[site] < due {
				give(at(i))
			}
		}
	}
	for i := range goals { // whatever the other copy's place ruled out above
		if deltas[at(i).At(slot)] < 0 {
			give(at(i))
		}
	}
	// The last sites with room may be beside the other copy of all that is left. A copy that has gone elsewhere can change places.
	for i, earlier := 0, given; i < len(goals); i++ {
		for goal := at(i); deltas[goal.At(slot)] < 0 && len(earlier) > 0; earlier = earlier[1:] {
			other := earlier[0]
			if !goal.admits(slot, other.At(slot).Node, takers.apart) {
				continue
			}
			if to, ok := takers.take(*other, slot); ok {
				deltas[goal.At(slot)]++
				*goal, *other, given = goal.With(slot, other.At(slot)), other.With(slot, to), append(given, goal)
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

// take returns a site that will do in one slot of some homes. It keeps to one node for as long as it can, and takes its sites in turn.
func (t *takers) take(homes Slots, slot int) (replica.Site, bool) {
	for i, sites := range t.nodes {
		site := slices.MaxFunc(sites, func(a, b replica.Site) int { return cmp.Compare(t.deltas[a], t.deltas[b]) })
		if t.deltas[site] > 0 && homes.admits(slot, site.Node, t.apart) {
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
