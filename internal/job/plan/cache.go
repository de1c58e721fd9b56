package plan

import (
	"cmp"
	"context"
	"math"
	"slices"
)

// A signal that lies badly is given one cache, round a ring of many nodes. To all that follows
// the planner, the signal then lies evenly on that ring, and a job of any width reads it there.
// The readers of a popular signal also keep what they fetch, so its copies spread with its demand.

const (
	// leastGain is how many times quicker a cache must make jobs, with their shares of its filling, to be worth its room.
	leastGain = 1.05
	// A ring is dealt afresh once a new one would have staleRing times as many nodes as it has up, and one more.
	staleRing = 1.25
)

// Caching says how an input is cached, or could be.
type Caching struct {
	// Ring is the nodes of its cache, or nil if it has none. That is expected to take Filling more seconds to fill.
	Ring    []int
	Filling float64
	// Widest is the most nodes that a new ring may have, and Least how many have room for it. There can be none if Widest is 0.
	Widest, Least int
	// Seed picks the nodes of a new ring. It must be the same for all jobs on the input, since several may come at once.
	Seed uint64
	// Reuses is how many later jobs are expected to share the price of filling it.
	Reuses int
	// Homes returns where each piece of the signal is cached round a ring.
	Homes func(ring []int) [][2]int
}

// WidestRing returns how many nodes can cache a signal of so many batches, in runs of two or more like an even signal's.
func WidestRing(batches int) int { return min(batches, max(2, batches/2)) }

// caching is what a Planner makes of that.
type caching struct {
	mayCache, mustCache bool
	keeps               bool  // see Choice
	ring                []int // through which the job reads
	fill                Cost  // what it must first wait for
	// opened is a new ring that is worth filling, which takes openSeconds.
	opened      []int
	openSeconds float64
	// rival has the plans that lost, with a cache or without, if both were priced.
	rival *Planner
}

// Opened returns the ring of a cache that the caller should fill, and how many
// seconds that will take, or nil. Alternatives decides that. The job itself may not read through it.
func (s *Planner) Opened() (ring []int, seconds float64) { return s.opened, s.openSeconds }

// Alternatives prices the plans that the request allows. Call it once at most.
func (s *Planner) Alternatives(ctx context.Context) (*Alternatives, error) {
	ring := s.ringToUse()
	isNew := !slices.Equal(ring, s.request.Caching.Ring)
	switch {
	case ring == nil:
		return s.priceAll(ctx)
	case s.mustCache || !isNew:
		if s.readThrough(ring); isNew {
			s.opened, s.openSeconds = ring, s.fill.Seconds
		}
		return s.priceAll(ctx)
	}
	through := *s
	through.readThrough(ring)
	plain, err := s.priceAll(ctx)
	if err != nil {
		return nil, err
	}
	cached, err := through.priceAll(ctx)
	if err != nil {
		return plain, ctx.Err()
	}
	s.rival = &through
	fill, reuses, without := through.fill.Seconds, float64(s.request.Caching.Reuses), plain.Length()
	if s.request.Uses > 0 && reuses > 0 { // its jobs may well meet
		without += s.hotSpot()
	}
	if (cached.Length()-fill*reuses/(1+reuses))*leastGain >= without {
		return plain, nil
	}
	// Rows that have to move do so once, by way of the cache. If the job is quicker where they lie, it fills behind the job.
	best := slices.MinFunc(plain.Plans, func(a, b Alternative) int { return cmp.Compare(a.Seconds, b.Seconds) })
	if best.Placement != Stay || cached.Length() < leastGain*best.Seconds {
		*s, through = through, *s
		s.rival, plain = &through, cached
	}
	s.opened, s.openSeconds = ring, fill
	return plain, nil
}

// weighKeeping decides whether the job's nodes are to keep the far rows that they read, and estimates how many they have kept already.
// A job reads each piece about twice, so a later one wants a given node's copy about twice in as many jobs as there are nodes.
func (s *Planner) weighKeeping() {
	c, nodes := &s.request.Caching, float64(len(s.nodes))
	if !s.mayCache || s.oneMachine || c.Least != 1 || c.Widest == 0 || s.request.Uses == 0 {
		return
	}
	fetching := median(s.nodes, func(n *node) float64 { return n.wire + 2*n.handle/n.cores })
	keeping := median(s.nodes, func(n *node) float64 { return n.diskPass*n.handle/n.cores + max(0, n.write-n.wire) })
	if wanted := 2*float64(c.Reuses)/nodes - keeping/fetching; wanted > 0 && c.Reuses > 1 {
		s.keeps, s.stored.kept = true, 1-math.Exp(-wanted)
	}
}

// hotSpot returns the seconds for which one job holds up the next at the input's busiest holder. Readers ask that for half of its rows.
func (s *Planner) hotSpot() float64 {
	in := s.stored
	busiest := slices.Index(in.held, slices.Max(in.held))
	return max(0, in.held[busiest]/2-1/float64(len(s.nodes))) * in.bytes * s.nodes[busiest].sending()
}

// RingAhead returns a ring in which to cache a packed signal that has had no job. It returns nil unless one would be held up for longer than any job takes.
func (s *Planner) RingAhead() []int {
	if ring := s.newRing(); !s.oneMachine && s.isPacked(len(ring)) && s.hotSpot() >= s.overhead {
		return ring
	}
	return nil
}

// ringToUse returns the input's ring, or one that it could be given, or nil.
func (s *Planner) ringToUse() []int {
	if !s.mayCache {
		return nil
	}
	fresh, c := s.newRing(), &s.request.Caching
	if fresh == nil && !s.mustCache && !s.liesBadly(len(c.Ring)) {
		return nil
	}
	up := slices.DeleteFunc(slices.Clone(c.Ring), func(id int) bool { _, up := s.index[id]; return !up })
	if len(up) > 0 && staleRing*float64(len(up)+1) > float64(len(fresh)) {
		return c.Ring
	}
	return fresh
}

// isPacked reports whether the input's first copies would lie clearly more evenly on so many nodes.
func (s *Planner) isPacked(nodes int) bool {
	pieces := s.stored.movable
	return nodes > 0 && float64(s.stored.mostFirst) > 1.9*float64((pieces+nodes-1)/nodes)
}

// liesBadly reports whether a cache on so many nodes could help: the input is packed, or has no second copies for twins.
func (s *Planner) liesBadly(nodes int) bool { return s.isPacked(nodes) || s.stored.isLone() }

// newRing returns the nodes for a new cache of the input, or nil if it needs none or there is no room.
func (s *Planner) newRing() []int {
	c, in := &s.request.Caching, s.stored
	var fit []int
	for k := range s.nodes { // neighbours, which have connections to each other
		if i := (k + int(c.Seed%uint64(len(s.nodes)))) % len(s.nodes); !s.nodes[i].spared {
			fit = append(fit, i)
		}
	}
	width := min(c.Widest, len(fit))
	if in.isLone() && !s.isPacked(width) && width > 0 {
		fit, width = in.holders, len(in.holders)
	}
	if !s.mustCache && (width < c.Least || !s.liesBadly(width)) || width == 0 {
		return nil
	}
	busy := func(i int) int { return int(min(1, in.held[i]*float64(width)/4)) } // with sending, so they come last
	fit = slices.SortedStableFunc(slices.Values(fit), func(a, b int) int { return busy(a) - busy(b) })
	return s.racksApart(fit[:width])
}

// racksApart returns the ids of some nodes, with each rack's spread evenly among the rest. A piece's homes make its twins, which must be in different racks.
func (s *Planner) racksApart(nodes []int) []int {
	racks, counts, turn := s.request.Racks, map[string]float64{}, map[int]float64{}
	ring := make([]int, len(nodes))
	for k, i := range nodes {
		id := s.nodes[i].id
		ring[k], turn[id] = id, counts[racks[id]]+0.5
		counts[racks[id]]++
	}
	slices.SortStableFunc(ring, func(a, b int) int { return cmp.Compare(turn[a]/counts[racks[a]], turn[b]/counts[racks[b]]) })
	return ring
}

// readThrough has the job read its input through a ring of caches, or as it is stored if that is nil.
func (s *Planner) readThrough(ring []int) {
	s.ring, s.input, s.fill, s.cuts = ring, s.stored, Cost{}, map[cutKey]cut{}
	if ring == nil {
		return
	}
	pieces := slices.Clone(s.request.Pieces)
	for i, homes := range s.request.Caching.Homes(ring) {
		_, first := s.index[homes[0]]
		if _, second := s.index[homes[1]]; first || second { // or else the real copies serve
			pieces[i].Nodes, pieces[i].Sources = homes, nil
		}
	}
	s.input, _ = newLayout(s.cluster, pieces, false) // New has found a copy of each that is up
	s.input.kept = s.stored.kept
	if s.fill.Seconds = s.request.Caching.Filling; !slices.Equal(ring, s.request.Caching.Ring) {
		s.fill = s.priceMove(s.input).Cost
	}
}

// placement returns a plan's placement, as users are told it.
func (s *Planner) placement(c *candidate) string {
	if s.ring != nil {
		return Cache
	}
	return c.placement
}
