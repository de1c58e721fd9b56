package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// decoding is the making of a range of one member of a stripe, from the same range of others.
type decoding struct {
	*Store
	class  segment.Class
	stripe *Stripe
	role   int
	room   []byte // K windows
	// failures has, by role, why the last read of a member failed.
	failures []error
	// last has, by role, what the last window was made from. The next prefers those members, which a spinning disk has read whole.
	last [][]byte
}

// getSolved answers a request for such a range, a window at a time. Only the caller, who has the whole, can check it.
func (s *Store) getSolved(ctx context.Context, r getRequest, w io.Writer) error {
	st, window := r.Solved.Stripe, min(r.To-r.From, codeWindow)
	return s.windowRoom.With(ctx, int64(st.K+1)*window, func(room []byte) error {
		d := decoding{s, r.Class, st, r.Solved.Role, room[window:], make([]error, len(st.Members)), make([][]byte, len(st.Members))}
		for from := r.From; from < r.To; from += window {
			made := room[:min(window, r.To-from)]
			err := d.solve(ctx, from, made, r.Without)
			if err != nil && len(made) > segment.PageSize && slices.ContainsFunc(d.failures, isBad) {
				err = d.solvePages(ctx, from, made, r.Without)
			}
			if err != nil {
				return err
			}
			if _, err := w.Write(made); err != nil {
				return err
			}
		}
		return nil
	})
}

func isBad(failure error) bool { return errors.Is(failure, ErrEveryCopyBad) }

// solve makes the member's bytes from an offset on.
func (d *decoding) solve(ctx context.Context, from int64, made []byte, without []int) error {
	shards, err := d.gather(ctx, from, len(made), without)
	if err != nil {
		return err
	}
	return d.stripe.Solve(made, d.role, shards)
}

// solvePages is solve for a stripe with too many damaged members, whose bad pages may differ. The member's own file is the last resort for each.
func (d *decoding) solvePages(ctx context.Context, from int64, made []byte, without []int) error {
	for page := range slices.Chunk(made, segment.PageSize) {
		if err := d.solve(ctx, from, page, without); err != nil {
			if _, unread := d.fetchShard(ctx, d.class, d.stripe, d.role, from, page, detour{}); unread != nil {
				return err
			}
		}
		from += segment.PageSize
	}
	return nil
}

// sources queues the roles to read, the most promising first. Those that are far seem to be out of reach.
func (d *decoding) sources(ctx context.Context, without []int) (near, far chan int) {
	n, rank := len(d.stripe.Members), d.promise(ctx)
	ranks := make([]int, n)
	for role := range ranks {
		ranks[role] = rank(slices.MinFunc(d.stripe.CopiesOf(role), func(a, b Copy) int { return rank(a) - rank(b) }))
		if d.stripe.isFiller(role) {
			ranks[role] = rankLocal
		} else if d.failures[role] != nil {
			ranks[role] = max(ranks[role], rankUnsound+1)
		} else if d.last[role] != nil && ranks[role] < rankUnsound {
			ranks[role] = rankLocal
		}
	}
	roles := rand.Perm(n)
	slices.SortFunc(roles, func(a, b int) int { return ranks[a] - ranks[b] })
	near, far = make(chan int, n), make(chan int, n)
	for _, role := range roles {
		switch {
		case role == d.role || slices.Contains(without, role):
		case ranks[role] < rankUnreachable:
			near <- role
		default:
			far <- role
		}
	}
	return near, far
}

// gather reads one range of K members at once. One that fails gives its place to the next, and so does one that is slow, but only once.
func (d *decoding) gather(ctx context.Context, from int64, size int, without []int) ([][]byte, error) {
	near, far := d.sources(ctx, without)
	next := func() (role int, ok bool) {
		for _, queue := range []chan int{near, far} {
			select {
			case role := <-queue:
				return role, true
			default:
			}
		}
		return 0, false
	}
	shards, passedOver := make([][]byte, len(d.failures)), make([]bool, len(d.failures))
	var readers sync.WaitGroup
	for shard := range slices.Chunk(d.room, len(d.room)/d.stripe.K) {
		readers.Go(func() {
			for role, ok := next(); ok && ctx.Err() == nil; role, ok = next() {
				giveUp := func() bool { return len(near) > 0 && !passedOver[role] }
				if _, d.failures[role] = d.fetchShard(ctx, d.class, d.stripe, role, from, shard[:size], detour{giveUp, true}); d.failures[role] == nil {
					shards[role] = shard[:size]
					return
				} else if errors.Is(d.failures[role], errSlow) {
					passedOver[role] = true
					near <- role
				}
			}
		})
	}
	readers.Wait()
	d.last = shards
	if read := len(slices.DeleteFunc(slices.Clone(shards), func(shard []byte) bool { return shard == nil })); read < d.stripe.K {
		return nil, d.tooFew(read)
	}
	return shards, nil
}

// tooFew explains that under K members could be read.
func (d *decoding) tooFew(read int) error {
	var out []string
	bad, verdict := 0, ErrNoCopy
	for role, err := range d.failures {
		if m := d.stripe.Members[role]; err != nil {
			out = append(out, fmt.Sprintf("segment %d on node %d", m.Segment, m.Node))
		}
		if isBad(err) {
			bad++
		}
	}
	if bad >= d.stripe.Parity() {
		verdict = ErrEveryCopyBad
	}
	return errs.Unavailable.Errorf("%w (to decode it takes %d other files of its stripe, but only %d can be read, and not those of %s)",
		verdict, d.stripe.K, read, strings.Join(out, ", "))
}

// fetchShard fills dst with a member's bytes from an offset on, and with zeros past its end. It returns the part that it had to read.
func (s *Store) fetchShard(ctx context.Context, class segment.Class, st *Stripe, role int, from int64, dst []byte, or detour) (stored []byte, _ error) {
	size := st.Members[role].Size
	if from < size && !st.isFiller(role) {
		stored = dst[:min(int64(len(dst)), size-from)]
	}
	if clear(dst[len(stored):]); len(stored) == 0 {
		return nil, nil
	}
	copies, roster := st.CopiesOf(role), s.Roster()
	asked := slices.DeleteFunc(slices.Clone(copies), func(c Copy) bool { return s.Lost(roster, c.Node) }) // which would take seconds not to answer
	_, err := s.fetchCopies(ctx, class, asked, byteRange(Blob(size), segment.Span{From: from, To: from + int64(len(stored))}), [][]byte{stored}, or)
	mayReturn := func(c Copy) bool { return !slices.Contains(asked, c) && !roster.Is(c.Node, member.Removed) }
	if slices.ContainsFunc(copies, mayReturn) && errors.Is(err, ErrEveryCopyBad) {
		err = errs.Unavailable.Errorf("%w (its node is lost)", ErrNoCopy)
	}
	return stored, err
}
