package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const (
	// leastReadTimeout is the least that a read waits for one copy.
	leastReadTimeout = 200 * time.Millisecond
	// leastLastTimeout is the same for the last copy within reach, which is then asked again.
	leastLastTimeout = 2 * time.Second
	// hung is how long a transfer with no alternative is waited for, beyond its
	// usual timeout.
	hung = time.Minute
)

// ErrNoCopy is in the chain of an error when no copy of a piece could be read.
var ErrNoCopy = errors.New("no copy can be read")

// ErrEveryCopyBad is in the chain too if the holder of each copy answered that it is missing or damaged.
var ErrEveryCopyBad = fmt.Errorf("%w", ErrNoCopy)

// errSlow says that a read was given up, for another way to the same bytes.
var errSlow = errors.New("every copy has stalled")

// detour is such a way. The zero value is none.
type detour struct {
	// open is asked once every copy has sent nothing for a whole timeout. If it says yes, the read ends with errSlow.
	open func() bool
	// cheap says that it costs no more than another copy would, so the last copy is given no longer than the others.
	cheap bool
}

// fetch fills parts with a selection of a piece.
func (s *Store) fetch(ctx context.Context, class segment.Class, p *Piece, sel selection, parts [][]byte) error {
	if p.Stripe != nil {
		return s.fetchSealed(ctx, class, p, sel, parts)
	}
	_, err := s.fetchCopies(ctx, class, p.Copies, sel, parts, detour{})
	return err
}

// fetchCopies fills parts from whichever copy serves, and returns what it did not reach.
// When one is slow or breaks off, the other goes on from the same byte, so
// changing copies costs no extra traffic and no extra memory. A slow last copy
// is asked again too, since the fault may lie in one connection.
func (s *Store) fetchCopies(ctx context.Context, class segment.Class, held []Copy, sel selection, parts [][]byte, or detour) (left [][]byte, _ error) {
	turns, stalls := s.byPromise(ctx, held), 0
	timeout := s.reads.timeout(totalLen(parts), s.patience(class, leastReadTimeout))
	deadline := monotonic.Now().Add(timeout + hung)
	var failures []string
	verdict := ErrEveryCopyBad
	var stuck []Copy // those that failed at the present byte
	for len(turns) > 0 {
		from := turns[0]
		turns = turns[1:]
		hasOther := slices.ContainsFunc(turns, s.isPrompt)
		if !or.cheap && !hasOther {
			timeout = max(timeout, leastLastTimeout)
		}
		attempt, cancel := s.askCopy(ctx, from, min(timeout, max(time.Until(deadline), leastLastTimeout)), hasOther || or.open != nil && s.isPrompt(from))
		request := getRequest{selection: sel, Copy: from, Class: class, Left: totalLen(parts)}
		end := s.reads.begin(from.Site, request.Left)
		var err error
		parts, err = s.get(attempt, parts, request)
		slow := attempt.Err() != nil
		cancel()
		end(err == nil, 0)
		if totalLen(parts) < request.Left { // they may be good from here on
			turns, stuck, failures, verdict = append(turns, stuck...), nil, nil, ErrEveryCopyBad
		}
		switch {
		case err == nil:
			return nil, nil
		case ctx.Err() != nil:
			return parts, ctx.Err()
		case slow && monotonic.Now().Before(deadline):
			s.reads.shun(from.Segment)
			turns, timeout = append(turns, from), 2*timeout
			if stalls++; totalLen(parts) < request.Left { // the links may be busy, and more traffic would not help
				stalls = 0
			} else if stalls >= len(turns) && or.open != nil && or.open() {
				return parts, errSlow
			}
		case totalLen(parts) < request.Left: // the other copy may get past a bad page
			turns = append(turns, from)
		default:
			if !errors.Is(err, errs.NotFound) && !errors.Is(err, errs.Corrupt) {
				verdict = ErrNoCopy
			}
			stuck = append(stuck, from)
			failures = append(failures, fmt.Sprintf("segment %d on node %d: %v", from.Segment, from.Node, err))
		}
	}
	return parts, errs.Unavailable.Errorf("%w (%s)", verdict, strings.Join(failures, "; "))
}

// askCopy returns the context for one request, which ends once that is late. If the reader has somewhere else to turn, that is a hedge.
func (s *Store) askCopy(ctx context.Context, from Copy, timeout time.Duration, mayTurn bool) (context.Context, context.CancelFunc) {
	if !mayTurn {
		return context.WithTimeout(ctx, timeout)
	}
	return s.peers.UntilLate(ctx, from.Node, rpc.Patience{Usual: timeout, Most: timeout + leastLastTimeout})
}

func (s *Store) isPrompt(c Copy) bool { return s.Prompt(c.Node) }

// FetchRows reads the rows of a part of p as they are stored.
func (s *Store) FetchRows(ctx context.Context, class segment.Class, p, part Piece, dst []byte) error {
	return s.FetchSpan(ctx, class, p, p.Span(part), dst)
}

// FetchSpan reads some bytes of p.
func (s *Store) FetchSpan(ctx context.Context, class segment.Class, p Piece, span segment.Span, dst []byte) error {
	return s.fetch(ctx, class, &p, byteRange(p, span), [][]byte{dst})
}

type avoidKey struct{}

// Avoiding returns a context whose reads ask some nodes only after the others.
func Avoiding(ctx context.Context, nodes []int) context.Context {
	return context.WithValue(ctx, avoidKey{}, nodes)
}

// The ranks of copies, best first. One with nothing for or against it is ranked by the reads that it has in hand.
const (
	rankLocal       = -1
	rankSlow        = 1 << 20
	rankUnsound     = 2 << 20
	rankLate        = 3 << 20
	rankUnreachable = 4 << 20
)

// promise returns a function that ranks copies.
func (s *Store) promise(ctx context.Context) func(Copy) int {
	avoid, _ := ctx.Value(avoidKey{}).([]int)
	roster := s.Roster()
	return func(c Copy) int {
		slow, busy := s.reads.state(c.Segment)
		switch {
		case !s.Reachable(roster, c.Node):
			return rankUnreachable
		case s.peers.Late(c.Node):
			return rankLate
		case roster.Health.Disk(c.Segment) != health.Sound, c.Node != s.self && !roster.Sound(c.Site):
			return rankUnsound
		case c.Node == s.self && !s.reads.shunned(c.Segment): // a busy node's own reads look slow
			return rankLocal
		case slow, slices.Contains(avoid, c.Node):
			return rankSlow
		}
		return busy
	}
}

// byPromise orders copies by rank. Ties fall at random, so that mirrors share the reading.
func (s *Store) byPromise(ctx context.Context, held []Copy) []Copy {
	order, rank := slices.Clone(held), s.promise(ctx)
	rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	slices.SortFunc(order, func(a, b Copy) int { return cmp.Compare(rank(a), rank(b)) })
	return order
}

func totalLen(parts [][]byte) (n int64) {
	for _, part := range parts {
		n += int64(len(part))
	}
	return n
}
