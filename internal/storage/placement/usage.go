package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Disk is how much a segment holds, and how much it could, in any one unit.
type Disk struct {
	replica.Site
	Used, Capacity float64
}

// fill returns the share of the disk that would be used if it took more.
func (d Disk) fill(more float64) float64 { return (d.Used + more) / d.Capacity }

// Usage is how full some disks are. They are even when all are used to the same share of their capacity.
type Usage struct {
	nodes []*nodeUsage
	disks map[replica.Site]*Disk
	byID  map[int]*nodeUsage
}

// nodeUsage is a node's disks, and their totals.
type nodeUsage struct {
	Disk
	disks []*Disk
}

// NewUsage takes some disks, whose capacities must be positive.
func NewUsage(disks []Disk) *Usage {
	s := &Usage{disks: map[replica.Site]*Disk{}, byID: map[int]*nodeUsage{}}
	for _, d := range disks {
		if s.byID[d.Node] == nil {
			s.byID[d.Node] = &nodeUsage{}
			s.nodes = append(s.nodes, s.byID[d.Node])
		}
		p := s.byID[d.Node]
		p.Used, p.Capacity, p.disks, s.disks[d.Site] = p.Used+d.Used, p.Capacity+d.Capacity, append(p.disks, &d), &d
	}
	return s
}

// Clone returns a copy that later changes leave alone.
func (s *Usage) Clone() *Usage {
	var disks []Disk
	for _, p := range s.nodes {
		for _, d := range p.disks {
			disks = append(disks, *d)
		}
	}
	return NewUsage(disks)
}

// Add puts an amount on a site, if that is one of the disks.
func (s *Usage) Add(site replica.Site, amount float64) {
	if d := s.disks[site]; d != nil {
		d.Used += amount
		s.byID[site.Node].Used += amount
	}
}

// level returns the fill of every disk, were they even.
func (s *Usage) level() float64 {
	var all Disk
	for _, p := range s.nodes {
		all.Used, all.Capacity = all.Used+p.Used, all.Capacity+p.Capacity
	}
	return all.fill(0)
}

// Excess returns the least that must move for the disks to be even.
func (s *Usage) Excess() (excess float64) {
	level := s.level()
	for _, d := range s.disks {
		excess += max(0, d.Used-level*d.Capacity)
	}
	return excess
}

// Spread returns how much fuller the fullest node is than the emptiest, and the same of any one node's disks, as shares of the mean.
func (s *Usage) Spread() (nodes, disks float64) {
	level := s.level()
	if !(level > 0) {
		return 0, 0
	}
	for _, p := range s.nodes {
		disks = max(disks, fullest(p.disks, 0).fill(0)-emptiest(p.disks, 0).fill(0))
	}
	return (fullest(s.nodes, 0).fill(0) - emptiest(s.nodes, 0).fill(0)) / level, disks / level
}

// Even reports whether the disks are so nearly even that no move is worth its cost.
func (s *Usage) Even() bool {
	_, disks := s.Spread()
	return s.NodesEven() && disks <= 0.1
}

// nodesOver adds up how much too full the nodes are, as shares of the mean.
func (s *Usage) nodesOver() (over float64) {
	level := s.level()
	for _, p := range s.nodes {
		over += max(0, p.fill(0)/level-1)
	}
	return over
}

// evenNodes is the most Spread of nodes that are even.
const evenNodes = 0.04

// NodesEven is Even for the nodes' totals alone.
func (s *Usage) NodesEven() bool {
	nodes, _ := s.Spread()
	return nodes <= evenNodes
}

type filler interface{ fill(more float64) float64 }

func fullest[T filler](all []T, more float64) T {
	return slices.MaxFunc(all, func(a, b T) int { return cmp.Compare(a.fill(more), b.fill(more)) })
}

func emptiest[T filler](all []T, more float64) T {
	return slices.MinFunc(all, func(a, b T) int { return cmp.Compare(a.fill(more), b.fill(more)) })
}

// Deltas is how many pieces each site is to gain, or if negative to give up.
type Deltas map[replica.Site]int

// Aim says which moves of pieces are wanted.
type Aim int

// The aims.
const (
	// EvenDisks leaves the nodes as even as they can be, and then each node's disks.
	EvenDisks Aim = iota
	// EvenNodes stops after the nodes.
	EvenNodes
	// NoOvershoot is EvenDisks without the moves that take either side past even, which smaller pieces might have to undo.
	NoOvershoot
	// EvenNodesSingly is EvenNodes by whichever pieces can go. The others choose the disks first, and all that one holds may be barred from the other.
	EvenNodesSingly
)

// overHalf is the share of a piece by which a move is judged, so that disks a piece apart do not trade places for a small difference in capacity.
const overHalf = 0.51

// deltas returns the fewest moves of pieces of one size that meet an aim. held has the pieces
// that each site can give. A site that is not one of the disks gives them all.
func (s *Usage) deltas(size float64, held map[replica.Site]int, aim Aim) Deltas {
	s, deltas, level := s.Clone(), Deltas{}, s.level()
	half := overHalf * size
	helps := func(from, to filler) bool {
		return from.fill(-half) > to.fill(half) && (aim != NoOvershoot || from.fill(-size) >= level && to.fill(size) <= level)
	}
	move := func(from, to replica.Site) {
		s.Add(from, -size)
		s.Add(to, size)
		deltas[from]--
		deltas[to]++
	}
	givers := func(p *nodeUsage) []*Disk {
		return slices.DeleteFunc(slices.Clone(p.disks), func(d *Disk) bool { return held[d.Site]+deltas[d.Site] <= 0 })
	}
	for site, n := range held {
		for ; n > 0 && s.disks[site] == nil; n-- {
			move(site, emptiest(emptiest(s.nodes, half).disks, half).Site)
		}
	}
	for giving := slices.Clone(s.nodes); len(giving) > 0; {
		from, to := fullest(giving, -half), emptiest(s.nodes, half)
		if !helps(from, to) {
			break
		}
		if disks := givers(from); len(disks) > 0 {
			move(fullest(disks, -half).Site, emptiest(to.disks, half).Site)
		} else {
			giving = slices.DeleteFunc(giving, func(p *nodeUsage) bool { return p == from })
		}
	}
	for _, p := range s.nodes {
		for disks := givers(p); aim != EvenNodes && len(disks) > 0; disks = givers(p) {
			from, to := fullest(disks, -half), emptiest(p.disks, half)
			if !helps(from, to) {
				break
			}
			move(from.Site, to.Site)
		}
	}
	maps.DeleteFunc(deltas, func(_ replica.Site, n int) bool { return n == 0 })
	return deltas
}
