// Package placement chooses the segments of new pieces, and finds those of old ones. It does no I/O.
package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// maxStreamGroups bounds the files of a batch that is distributed by stream.
const maxStreamGroups = 64

// Settle fills in a distribution's defaults, and refuses a wrong one.
func Settle(r *replica.Roster, d api.Distribution) (api.Distribution, error) {
	d.Key, d.Mirrors = cmp.Or(d.Key, api.ByBlock), cmp.Or(d.Mirrors, api.Scattered)
	if d.Key != api.ByBlock && d.Key != api.ByStream && d.Key != api.ByScan {
		return d, errs.Invalid.Errorf("%.40q is not a distribution key: use block, stream or scan", d.Key)
	}
	if d.Mirrors != api.Scattered && d.Mirrors != api.Paired {
		return d, errs.Invalid.Errorf("%.40q is not a kind of mirrors: use scattered or paired", d.Mirrors)
	}
	for i, segment := range d.OnSegments {
		if _, ok := r.Site(segment); !ok {
			return d, errs.Invalid.Errorf("there is no segment %d in use: choose among the %d that `chirpdb cluster status` lists", segment, len(r.Sites))
		}
		if slices.Contains(d.OnSegments[:i], segment) {
			return d, errs.Invalid.Errorf("segment %d is listed twice", segment)
		}
	}
	if !slices.ContainsFunc(r.Sites, func(s replica.Site) bool { return s.Node != r.Sites[0].Node }) {
		return d, errs.Unavailable.Errorf("every row is stored on two nodes, and this cluster has fewer: add a node")
	}
	return d, nil
}

// Anywhere reports whether a distribution asks only that rows be spread, and not for any one segment.
func Anywhere(d api.Distribution) bool {
	return d.Key == api.ByBlock && len(d.OnSegments) == 0 && d.Mirrors == api.Scattered
}

// Placer turns a distribution into sites. It ignores which nodes are up, so
// that every node and client agrees on it; a write steps round the unfit.
type Placer struct {
	api.Distribution
	primaries []replica.Site
	first     int
	streams   int
	runs      *runs                // nil if each piece goes to the next node
	pairs     map[int]replica.Site // by primary segment, for paired mirrors
}

// New returns the placer of a signal's pieces. About so many are to be placed, or 0 if that is unknown.
func New(r *replica.Roster, sig api.Signal, pieces int64) *Placer {
	p := &Placer{Distribution: sig.Distribution, streams: sig.Streams()}
	packed := map[int]bool{}
	for _, segment := range p.OnSegments {
		if site, ok := r.Site(segment); ok {
			p.primaries, packed[site.Node] = append(p.primaries, site), true
		}
	}
	if len(p.primaries) == 0 {
		p.primaries, p.first = r.Sites, int(xxh3.HashString(sig.Name)>>40)
	}
	if p.Key != api.ByScan && p.Key != api.ByStream {
		p.runs = newRuns(r, p.primaries, len(packed) > 0, pieces, xxh3.HashString(sig.Name))
	}
	if p.Mirrors == api.Paired {
		p.pair(r, packed)
	}
	return p
}

// pair gives each primary the same slot of a node half the cluster away, or the next in another rack.
// The mirrors of a packed signal go, while there are any, to nodes not yet used.
func (p *Placer) pair(r *replica.Roster, used map[int]bool) {
	var active []int
	inUse := map[int][]int{} // each node's segments
	for _, site := range r.Sites {
		if inUse[site.Node] = append(inUse[site.Node], site.Segment); len(inUse[site.Node]) == 1 {
			active = append(active, site.Node)
		}
	}
	p.pairs = map[int]replica.Site{}
	for _, primary := range p.primaries {
		from := slices.Index(active, primary.Node) + len(active)/2
		for tries := len(active); tries > 0 && r.SameRack(primary.Node, active[from%len(active)]); tries-- {
			from++
		}
		node := active[from%len(active)]
		for i := 0; len(used) > 0 && i < len(active); i++ {
			if next := active[(from+i)%len(active)]; !used[next] && r.SameRack(primary.Node, next) == r.SameRack(primary.Node, node) {
				node, used[next] = next, true
				break
			}
		}
		slot, segments := slices.Index(inUse[primary.Node], primary.Segment), inUse[node]
		p.pairs[primary.Segment] = replica.Site{Segment: segments[slot%len(segments)], Node: node}
	}
}

// Placed is rows and where they should go.
type Placed struct {
	replica.Piece
	replica.Target
}

// Place cuts the ordinal-th piece of a signal into the parts that go to
// different segments.
func (p *Placer) Place(piece replica.Piece, ordinal int) []Placed {
	piece.Gen = FirstGen(p.OnSegments)
	first, end := piece.Box.Stream, piece.Box.Stream+piece.Box.Streams
	switch p.Key {
	case api.ByScan:
		ordinal = piece.Scan
	case api.ByStream:
		var parts []Placed
		groups := min(p.streams, len(p.primaries), maxStreamGroups)
		for g := range groups {
			from, to := max(first, g*p.streams/groups), min(end, (g+1)*p.streams/groups)
			if g == groups-1 {
				to = end // stored weights go with the last streams
			}
			if from < to {
				parts = append(parts, Placed{piece.Part(from, to), p.target(g)})
			}
		}
		return parts
	}
	to := p.target(ordinal)
	along := rand.New(rand.NewPCG(uint64(p.first), uint64(ordinal))).Float64()
	if p.runs != nil {
		var primary, next *replica.Site
		primary, next, along = p.runs.sites(ordinal)
		if to.Want[0], to.Want[1] = primary, p.mirror(primary.Segment); p.Mirrors != api.Paired && len(p.OnSegments) == 0 {
			to.Want[1] = next
		}
	}
	if Anywhere(p.Distribution) { // a disk that is short of room keeps the start of its own run, and the end of the one before
		to.Rank = [replica.Copies]float64{along, 1 - along}
	}
	return []Placed{{piece.Part(first, end), to}}
}

func (p *Placer) target(key int) replica.Target {
	to := replica.Target{Within: p.OnSegments}
	if len(p.primaries) > 0 {
		to.Want[0] = &p.primaries[(p.first+key)%len(p.primaries)]
		to.Want[1] = p.mirror(to.Want[0].Segment)
	}
	return to
}

// mirror returns the pair of a primary, or nil if any site will do.
func (p *Placer) mirror(primary int) *replica.Site {
	if site, ok := p.pairs[primary]; ok {
		return &site
	}
	return nil
}

// Route lists the best node for each batch of a scan, as a cycle.
func (p *Placer) Route(scan, firstOrdinal int) []int {
	cycle := len(p.primaries)
	if p.runs != nil {
		cycle = p.runs.lap
	}
	nodes := make([]int, cycle)
	for i := range nodes {
		parts := p.Place(replica.Piece{Box: signal.Box{Streams: p.streams}, Scan: scan}, firstOrdinal+i)
		nodes[i] = parts[i%len(parts)].Want[0].Node
	}
	return nodes
}
