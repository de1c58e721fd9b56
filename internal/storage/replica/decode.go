package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// decoding is the making of one member of a stripe from the others.
type decoding struct {
	*Store
	class  segment.Class
	stripe *Stripe
	role   int
	room   []byte // K windows
	// failures has, by role, why the last read of a member failed.
	failures []error
}

// decode makes the whole of a member, and runs use on it once it has passed its checksum. The bytes are put in dst, unless that is nil.
func (s *Store) decode(ctx context.Context, class segment.Class, st *Stripe, role int, dst []byte, use func([]byte) error) error {
	m := st.Members[role]
	windows := int64(st.K) * min(m.Size, codeWindow)
	return s.decodeRoom.With(ctx, windows+m.Size-int64(len(dst)), func(room []byte) error {
		if dst == nil {
			dst = room[windows:]
		}
		d := decoding{s, class, st, role, room[:windows], make([]error, len(st.Members))}
		if err := d.fill(ctx, dst); err != nil {
			return err
		}
		s.decoded.Add(m.Size)
		return use(dst)
	})
}

// Decoded returns how many bytes this node has made from the rest of their stripes.
func (s *Store) Decoded() int64 { return s.decoded.Load() }

// fill leaves dst with the member's very bytes, or fails. A source can be wrong though its pages pass their checksums,
// as if it was written from bad memory. So after a wrong result it does without each source in turn.
func (d *decoding) fill(ctx context.Context, dst []byte) error {
	m := d.stripe.Members[d.role]
	if d.stripe.isFiller(d.role) {
		clear(dst)
		return nil
	}
	for i := range d.stripe.Members {
		without := (d.role + i) % len(d.stripe.Members)
		err := d.solve(ctx, dst, without)
		//guard:decode-sum m.Has(dst) => true
		if err == nil && m.Has(dst) {
			return nil
		} else if ctx.Err() != nil || err != nil && i == 0 {
			return cmp.Or(ctx.Err(), err)
		} else if i == 0 {
			slog.Error("a decoded file fails its checksum, so some file of its stripe is wrong: run `chirpdb check`", "file", m.File)
		}
	}
	return errs.Unavailable.Errorf("%w (what the rest of its stripe gives fails its checksum)", ErrNoCopy)
}

// solve fills dst a window at a time, from any members but one.
func (d *decoding) solve(ctx context.Context, dst []byte, without int) error {
	var from int64
	for window := range slices.Chunk(dst, codeWindow) {
		shards, err := d.gather(ctx, from, len(window), without)
		if err != nil {
			return err
		}
		if err := d.stripe.Solve(window, d.role, shards); err != nil {
			return err
		}
		from += codeWindow
	}
	return nil
}

// sources queues the roles to read, the most promising first. Those that are far seem to be out of reach.
func (d *decoding) sources(ctx context.Context, without int) (near, far chan int) {
	n, rank := len(d.stripe.Members), d.promise(ctx)
	ranks := make([]int, n)
	for role := range ranks {
		ranks[role] = rank(slices.MinFunc(d.stripe.CopiesOf(role), func(a, b Copy) int { return rank(a) - rank(b) }))
		if d.stripe.isFiller(role) {
			ranks[role] = rankLocal
		} else if d.failures[role] != nil {
			ranks[role] = max(ranks[role], rankUnsound+1)
		}
	}
	roles := rand.Perm(n)
	slices.SortFunc(roles, func(a, b int) int { return ranks[a] - ranks[b] })
	near, far = make(chan int, n), make(chan int, n)
	for _, role := range roles {
		switch {
		case role == d.role || role == without:
		case ranks[role] < rankUnreachable:
			near <- role
		default:
			far <- role
		}
	}
	return near, far
}

// gather reads one range of K members at once. One that fails gives its place to the next, and so does one that is slow, but only once.
func (d *decoding) gather(ctx context.Context, from int64, size, without int) ([][]byte, error) {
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
				if _, d.failures[role] = d.fetchShard(ctx, d.class, d.stripe, role, from, shard[:size], giveUp); d.failures[role] == nil {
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
		if errors.Is(err, ErrEveryCopyBad) {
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
func (s *Store) fetchShard(ctx context.Context, class segment.Class, st *Stripe, role int, from int64, dst []byte, giveUp func() bool) (stored []byte, _ error) {
	size := st.Members[role].Size
	if from < size && !st.isFiller(role) {
		stored = dst[:min(int64(len(dst)), size-from)]
	}
	if clear(dst[len(stored):]); len(stored) == 0 {
		return nil, nil
	}
	copies, roster := st.CopiesOf(role), s.Roster()
	asked := slices.DeleteFunc(slices.Clone(copies), func(c Copy) bool { return s.Lost(roster, c.Node) }) // which would take seconds not to answer
	_, err := s.fetchCopies(ctx, class, asked, byteRange(Blob(size), segment.Span{From: from, To: from + int64(len(stored))}), [][]byte{stored}, giveUp)
	mayReturn := func(c Copy) bool { return !slices.Contains(asked, c) && !roster.Is(c.Node, member.Removed) }
	if slices.ContainsFunc(copies, mayReturn) && errors.Is(err, ErrEveryCopyBad) {
		err = errs.Unavailable.Errorf("%w (its node is lost)", ErrNoCopy)
	}
	return stored, err
}
