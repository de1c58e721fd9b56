package replica

import (
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// homeTimeout is how long a read waits for a piece's home, which may first have to
// fetch it from a holder that all the other homes are asking too.
const homeTimeout = 10 * time.Second

// mostLap bounds the length of Homes, which every worker of a job is sent.
const mostLap = 4096

// Homes lists the nodes among which a signal's pieces are cached, one for each batch of a lap. A piece's
// homes follow from its place in the signal, so readers need no directory, and later jobs find it there.
type Homes []int

// InRuns deals a signal of so many batches to some nodes in unbroken runs, so that
// a job finds the rows of its stretches at hand, as on a signal that is stored evenly.
func InRuns(nodes []int, batches int64) Homes {
	if len(nodes) == 0 {
		return nil
	}
	homes := make(Homes, max(len(nodes), int(min(batches, mostLap))))
	for i := range homes {
		homes[i] = nodes[i*len(nodes)/len(homes)]
	}
	return homes
}

// AlongRuns is InRuns for a signal whose batches lie in runs already, given the one holder of each. It keeps those runs, so that
// only twins' rows need caching, and a batch that has strayed from one goes back. If some holder is not among the nodes, it deals afresh.
func AlongRuns(nodes, holders []int) Homes {
	isLeftOut := func(holder int) bool { return !slices.Contains(nodes, holder) }
	if len(holders) > mostLap || len(holders) < 2*len(nodes) || slices.ContainsFunc(holders, isLeftOut) {
		return InRuns(nodes, int64(len(holders)))
	}
	homes, leastRun := Homes(slices.Clone(holders)), min(3, (len(holders)/len(nodes)+1)/2)
	for i := 1; i < len(homes); i++ {
		next := holders[i:min(len(holders), i+leastRun)]
		if len(next) < leastRun || slices.Min(next) != slices.Max(next) { // no run starts here
			homes[i] = homes[i-1]
		}
	}
	return homes
}

// Of returns a piece's two homes. There must be some. The second is the next run's first,
// and caches the piece only if it reads it, as it does when a job computes both copies.
func (h Homes) Of(p *Piece) (first, second int) {
	turn := p.Sum
	if p.Box.Stride == 0 {
		turn = uint64(p.Box.From/max(1, p.Box.Len())) + uint64(p.Box.Stream/max(1, p.Box.Streams))
	}
	at := int(turn % uint64(len(h)))
	for _, node := range h[at:] {
		if node != h[at] {
			return h[at], node
		}
	}
	return h[at], h[0]
}

type homesKey struct{}

// Through returns a context whose reads of boxes ask each piece's home first.
func Through(ctx context.Context, homes Homes) context.Context {
	return context.WithValue(ctx, homesKey{}, homes)
}

// cachedCopy returns the copy to ask for at a piece's home, unless a real one is as near.
func (s *Store) cachedCopy(ctx context.Context, p *Piece) (_ Copy, cached *Piece) {
	homes, _ := ctx.Value(homesKey{}).(Homes)
	if len(homes) == 0 || OnNode(p.Copies, s.self) {
		return Copy{}, nil
	}
	home, second := homes.Of(p)
	if second == s.self {
		home = second
	}
	if r := s.Roster(); OnNode(p.Copies, home) || !s.Prompt(home) || r.Health.Node(home) != health.Sound || s.reads.shunned(cacheOf(home)) {
		return Copy{}, nil
	}
	return Copy{Site: Site{Node: home}}, &Piece{Box: p.Box, Size: p.Size, Sum: p.Sum, Copies: p.Copies, Stripe: p.Stripe, Role: p.Role}
}

// fetchThrough is fetch by way of the piece's home, if it has one.
func (s *Store) fetchThrough(ctx context.Context, class segment.Class, p *Piece, sel selection, parts [][]byte) (err error) {
	home, cached := s.cachedCopy(ctx, p)
	if cached == nil {
		return s.fetch(ctx, class, p, sel, parts)
	}
	began := monotonic.Now()
	attempt, cancel := s.peers.UntilLate(ctx, home.Node, rpc.Patience{Usual: s.homeTimes.Late(p.Size, leastReadTimeout, leastLastTimeout), Most: homeTimeout})
	parts, err = s.get(attempt, parts, getRequest{selection: sel, Copy: home, Class: class, Left: totalLen(parts), Cached: cached})
	waited, late := time.Since(began), attempt.Err() != nil
	if cancel(); err == nil {
		s.homeTimes.Note(p.Size, waited)
		return nil
	}
	// Only a holder that is quick shows that the fault was the home's. Otherwise it needs its homes all the more.
	if err = s.fetch(ctx, class, p, sel, parts); err == nil && late && time.Since(began) < waited+waited/2 {
		s.reads.shun(cacheOf(home.Node))
	}
	return err
}

// cacheOf returns the number by which a node's cache is shunned, as if it were a segment.
func cacheOf(node int) int { return -1 - node }

// getCached answers a request to a piece's home. A second home is asked only by
// itself, and fills from the first, so that the holders still send the piece once.
func (s *Store) getCached(ctx context.Context, r getRequest, w io.Writer) error {
	whole := byteRange(*r.Cached, segment.Span{To: r.Cached.Size})
	fetch := func(ctx context.Context, dst []byte) error {
		if homes, _ := ctx.Value(homesKey{}).(Homes); len(homes) > 0 {
			if first, _ := homes.Of(r.Cached); first != s.self {
				return s.fetchThrough(Through(ctx, Homes{first}), r.Class, r.Cached, whole, [][]byte{dst})
			}
		}
		return s.fetch(ctx, r.Class, r.Cached, whole, [][]byte{dst})
	}
	key := cacheKey{file: r.Cached.Copies[0].File, sum: r.Cached.Sum}
	return s.cache.read(ctx, key, r.Cached.Size, r.spans(), w, func(ctx context.Context, keep func([]byte) error) error {
		data := memory.Get(int(r.Cached.Size))
		defer data.Release()
		if err := fetch(ctx, data.Bytes); err != nil {
			return err
		}
		return keep(data.Bytes)
	})
}

const emptyCachePath = "/node/replica/empty-cache"

// emptiedPaces is how long the room of a cache may take to be known: its disks are probed, and their notices withdrawn.
const emptiedPaces = 3

// uncachedPaces is how long caches that were all found empty are not asked again. They stay shut for much longer.
const uncachedPaces = 15

// EmptyCaches has every node that takes writes give up its cache. It reports whether room may yet come of that,
// because one has lately done so, or is giving back the room of its further copies, or has not answered.
func (s *Store) EmptyCaches(ctx context.Context) (freeing bool) {
	if at := s.uncached.Load(); at != nil && time.Since(*at) < uncachedPaces*s.pace {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, homeTimeout)
	defer cancel()
	roster := s.Roster()
	var some atomic.Bool
	var calls sync.WaitGroup
	for node := range roster.Nodes {
		if !roster.Is(node, member.Active) || !s.Reachable(roster, node) {
			continue
		}
		calls.Go(func() {
			var lately bool
			if s.peers.Call(ctx, node, emptyCachePath, struct{}{}, &lately) != nil || lately {
				some.Store(true)
			}
		})
	}
	if calls.Wait(); !some.Load() {
		s.uncached.Store(new(monotonic.Now()))
	}
	return some.Load()
}

func (s *Store) emptyCacheHere(context.Context, struct{}) (lately bool, _ error) {
	known := s.pace * time.Duration(emptiedPaces+s.catalog.Timeouts().Slack)
	return time.Since(s.cache.empty()) < known || s.Reclaiming != nil && s.Reclaiming(known), nil
}
