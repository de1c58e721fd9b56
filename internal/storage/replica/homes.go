package replica

import (
	"context"
	"io"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// homePatience is how long a read waits for a piece's home, which may first have to
// fetch it from a holder that all the other homes are asking too.
const homePatience = 10 * time.Second

// Homes lists the nodes among which a signal's pieces are cached. A piece's home follows
// from its place in the signal, so readers need no directory, and later jobs find it there.
type Homes []int

// Of returns a piece's home. There must be some homes.
func (h Homes) Of(p *Piece) int {
	turn := p.Sum
	if p.Box.Stride == 0 { // batches are dealt in turn, as ingest deals them
		turn = uint64(p.Box.From/max(1, p.Box.Len())) + uint64(p.Box.Stream/max(1, p.Box.Streams))
	}
	return h[turn%uint64(len(h))]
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
	home := homes.Of(p)
	if OnNode(p.Copies, home) || !s.Reachable(s.Roster(), home) {
		return Copy{}, nil
	}
	return Copy{Site: Site{Node: home}}, &Piece{Size: p.Size, Sum: p.Sum, Copies: p.Copies}
}

// fetchThrough is fetch by way of the piece's home, if it has one.
func (s *Store) fetchThrough(ctx context.Context, class segment.Class, p *Piece, sel selection, parts [][]byte) (err error) {
	if home, cached := s.cachedCopy(ctx, p); cached != nil {
		attempt, cancel := context.WithTimeout(ctx, homePatience)
		defer cancel()
		if parts, err = s.get(attempt, parts, getRequest{sel, home, class, totalLen(parts), cached}); err == nil {
			return nil
		}
	}
	return s.fetch(ctx, class, p.Copies, sel, parts)
}

// getCached answers a request to a piece's home.
func (s *Store) getCached(ctx context.Context, r getRequest, w io.Writer) error {
	whole := byteRange(*r.Cached, segment.Span{To: r.Cached.Size})
	return s.cache.read(ctx, r.Cached, r.spans(), w, func(ctx context.Context, dst []byte) error {
		return s.fetch(ctx, r.Class, r.Cached.Copies, whole, [][]byte{dst})
	})
}
