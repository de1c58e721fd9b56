package replica

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// This file reads pieces through the caches of their homes. A first home fetches a piece
// from its holders, a second from the first, and all others ask them. So the holders send it once.

const (
	// fillWait is how long a home waits for a piece that it is still fetching, before it says so. The reader
	// then asks again, with more patience. That tells a cold home, which is worth the wait, from a stalled one.
	fillWait = leastReadTimeout / 2
	// homeTimeout is how long another node's cache may take to fill, from holders that all the other homes are asking too.
	homeTimeout = 10 * time.Second
	// mostHops is how many caches a fill may come through: a reader's, through the second home and the first.
	mostHops = 2
)

var errFilling = errs.Conflict.Errorf("the piece is still on its way to this node's cache")

type homesKey struct{}

// Through returns a context whose reads of boxes ask each piece's home first.
func Through(ctx context.Context, homes Homes) context.Context {
	return context.WithValue(ctx, homesKey{}, homes)
}

// atHome is a piece in the cache of one of its homes, or of a reader that keeps it.
type atHome struct {
	Piece Piece `json:"piece"`
	Node  int   `json:"node"`
	// Sources lists the caches through which it comes there from its holders, the nearest first.
	Sources []int `json:"sources,omitempty"`
	// Waits says that the reader knows it to be on its way.
	Waits bool `json:"waits,omitempty"`
}

// newAtHome takes the sources up to any that is negative or has a real copy, and each only once.
func newAtHome(p *Piece, node int, sources ...int) *atHome {
	home := &atHome{Piece: Piece{Box: p.Box, Size: p.Size, Sum: p.Sum, Copies: p.Copies, Stripe: p.Stripe, Role: p.Role}, Node: node}
	for _, source := range sources {
		if source < 0 || OnNode(p.Copies, source) {
			break
		}
		if source != node && !slices.Contains(home.Sources, source) {
			home.Sources = append(home.Sources, source)
		}
	}
	return home
}

func keyOf(p *Piece) cacheKey { return cacheKey{file: p.Copies[0].File, sum: p.Sum} }

// cacheCopy stands for a node's cache. Its segment is negative, so that it is shunned apart from the node's disks.
func cacheCopy(node int) Copy { return Copy{Site: Site{Segment: -1 - node, Node: node}} }

// WorthKeeping reports whether a node that reads so many bytes of a popular piece should fetch it all. Its next tasks will mostly want the rest.
func WorthKeeping(read, size int64) bool { return 4*read >= size }

// HasAtHand reports whether this node stores a piece, or has it in its cache or on its way there.
func (s *Store) HasAtHand(p *Piece) bool {
	return OnNode(p.Copies, s.self) || len(p.Copies) > 0 && s.cache.has(keyOf(p))
}

// homeFor returns the cache in which to look for so many bytes of a piece, or nil if the real copies are as good.
func (s *Store) homeFor(ctx context.Context, p *Piece, bytes int64) *atHome {
	homes, _ := ctx.Value(homesKey{}).(Homes)
	if !homes.Any() && !homes.Keep || OnNode(p.Copies, s.self) {
		return nil
	}
	home, source := -1, -1
	if homes.Any() {
		first, second := homes.Of(p)
		serving := slices.DeleteFunc([]Copy{cacheCopy(first), cacheCopy(second)}, func(c Copy) bool { return !s.cacheServes(c.Node) })
		if len(serving) > 0 {
			home, source = s.byPromise(ctx, serving)[0].Node, first
		}
	}
	keeps := homes.Keep && (WorthKeeping(bytes, p.Size) || s.cache.has(keyOf(p)))
	switch {
	case keeps && home != s.self && s.cacheServes(s.self):
		return newAtHome(p, s.self, home, source)
	case home < 0 || OnNode(p.Copies, home):
		return nil
	}
	return newAtHome(p, home, source)
}

// cacheServes reports whether a node is within reach and in good health, and its cache has not lately failed this one.
func (s *Store) cacheServes(node int) bool {
	return s.Prompt(node) && s.Roster().Health.Node(node) == health.Sound && !s.reads.shunned(cacheCopy(node).Segment)
}

// patienceWith returns how long to wait for so many bytes from a cache.
func (s *Store) patienceWith(home *atHome, bytes int64) rpc.Patience {
	switch {
	case !home.Waits:
		return rpc.Patience{Usual: s.homeTimes.Late(bytes, leastReadTimeout, leastLastTimeout), Most: s.reads.timeout(bytes, leastLastTimeout)}
	case home.Node == s.self: // the reader could only ask the same nodes again
		return rpc.Patience{Most: hung}
	}
	return rpc.Patience{Most: homeTimeout}
}

// fetchThrough is fetch by way of the piece's home, if it has one.
func (s *Store) fetchThrough(ctx context.Context, class segment.Class, p *Piece, sel selection, parts [][]byte) error {
	return s.fetchFrom(ctx, s.homeFor(ctx, p, totalLen(parts)), class, p, sel, parts)
}

// fetchFrom asks a cache, unless that is nil, and the real copies for whatever it does not give.
func (s *Store) fetchFrom(ctx context.Context, home *atHome, class segment.Class, p *Piece, sel selection, parts [][]byte) (err error) {
	if home == nil {
		return s.fetch(ctx, class, p, sel, parts)
	}
	began := monotonic.Now()
	if parts, err = s.askHome(ctx, home, class, sel, parts); errors.Is(err, errs.Conflict) {
		patient := *home
		patient.Waits = true
		parts, err = s.askHome(ctx, &patient, class, sel, parts)
	}
	if err == nil || ctx.Err() != nil {
		return err
	}
	// Only a holder that is quick shows that a delay was the home's fault. Otherwise it needs its homes all the more.
	waited, late := time.Since(began), errors.Is(err, rpc.ErrLate)
	if err = s.fetch(ctx, class, p, sel, parts); err == nil && (!late || time.Since(began) < waited+waited/2) {
		s.reads.shun(cacheCopy(home.Node).Segment)
	}
	return err
}

// askHome makes one request of a cache, and returns what it did not reach.
func (s *Store) askHome(ctx context.Context, home *atHome, class segment.Class, sel selection, parts [][]byte) (left [][]byte, err error) {
	request, began := getRequest{selection: sel, Copy: cacheCopy(home.Node), Class: class, Left: totalLen(parts), Cached: home}, monotonic.Now()
	attempt, cancel := s.peers.UntilLate(ctx, home.Node, s.patienceWith(home, request.Left))
	defer cancel()
	end := s.reads.begin(request.Copy.Site, request.Left)
	left, err = s.get(attempt, parts, request)
	if end(err == nil && !home.Waits, 0); err != nil {
		return left, cmp.Or(context.Cause(attempt), err)
	}
	if !home.Waits && home.Node != s.self {
		s.homeTimes.Note(request.Left, time.Since(began))
	}
	return nil, nil
}

// getCached answers a request to a cache.
func (s *Store) getCached(ctx context.Context, r getRequest, w io.Writer) error {
	if !r.Cached.Waits {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, fillWait, errFilling)
		defer cancel()
	}
	return s.readCached(ctx, r.Class, r.Cached, r.spans(), w)
}

// readCached writes some spans of a piece from this node's cache, which first fetches all of it if need be.
func (s *Store) readCached(ctx context.Context, class segment.Class, home *atHome, spans []segment.Span, w io.Writer) error {
	p := &home.Piece
	return s.cache.read(ctx, keyOf(p), p.Size, spans, w, func(ctx context.Context, keep func([]byte) error) error {
		var source *atHome
		hops := 0
		if k := slices.IndexFunc(home.Sources, s.cacheServes); k >= 0 {
			source, hops = newAtHome(p, home.Sources[k], home.Sources[k+1:]...), len(home.Sources)-k
		}
		return s.fillRooms[min(hops, mostHops)].With(ctx, p.Size, func(data []byte) error {
			s.SetAside(p.Size)
			defer s.SetAside(-p.Size)
			err := s.untilRight(ctx, class, *p, func(p Piece) (right bool, _ error) {
				err := s.fetchFrom(ctx, source, class, &p, byteRange(p, segment.Span{To: p.Size}), [][]byte{data})
				return err == nil && p.SumOf(data) == p.Sum, err
			})
			if err != nil {
				return err
			}
			return keep(data)
		})
	})
}
