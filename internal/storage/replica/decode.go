package replica

import (
	"cmp"
	"context"
	"log/slog"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// leastShare is the fewest bytes that are worth asking another node to decode.
const leastShare = 256 << 10

// decode makes the whole of a member, and runs use on it once it has passed its checksum. The bytes are put in dst, unless that is nil.
func (s *Store) decode(ctx context.Context, class segment.Class, st *Stripe, role int, dst []byte, use func([]byte) error) error {
	file := st.File(role)
	if dst == nil {
		return s.decodeRoom.With(ctx, file.Size, func(dst []byte) error { return s.decode(ctx, class, st, role, dst, use) })
	}
	if st.isFiller(role) {
		clear(dst)
	} else if err := s.solveExactly(ctx, getRequest{Class: class, Solved: &file}, dst); err != nil {
		return err
	}
	s.decoded.Add(file.Size)
	return use(dst)
}

// Decoded returns how many bytes this node has made from the rest of their stripes.
func (s *Store) Decoded() int64 { return s.decoded.Load() }

// solveExactly leaves dst with a member's very bytes, or fails. A source can be wrong though its pages pass their checksums,
// as if it was written from bad memory, and so can another node's arithmetic. So after a wrong result this node
// works alone, and then does without each source in turn.
func (s *Store) solveExactly(ctx context.Context, r getRequest, dst []byte) error {
	members, role := r.Solved.Stripe.Members, r.Solved.Role
	err := s.solveTogether(ctx, r, dst)
	if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	//guard:decode-sum members[role].Has(dst) => true
	for try := 0; err != nil || !members[role].Has(dst); try++ {
		if try == 0 {
			slog.Error("a decoded file fails its checksum, so the files of its stripe will be reread", "file", members[role].File)
			_, _ = s.Survey(ctx, []Piece{*r.Solved}, ByReread, EveryNode) // which has any wrong one shunned
		} else if try == len(members) || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), errs.Unavailable.Errorf("%w (what the rest of its stripe gives fails its checksum)", ErrNoCopy))
		}
		r.Without = []int{(role + try) % len(members)}
		err = s.solveOn(ctx, s.self, r, 0, dst)
	}
	return nil
}

// solveTogether has each home of the stripe make a share of a member, since one link would take K times as long as a plain read.
// That sends one more copy, so it is not for the background, where many members are made at once.
func (s *Store) solveTogether(ctx context.Context, r getRequest, dst []byte) error {
	helpers := s.soundHomes(r.Solved)
	if helpers = helpers[:min(len(helpers), len(dst)/leastShare)]; len(helpers) < 2 || r.Class == segment.Background {
		return s.solveOn(ctx, s.self, r, 0, dst)
	}
	var shares sync.WaitGroup
	failures := make([]error, len(helpers))
	pages := (len(dst) + segment.PageSize - 1) / segment.PageSize
	start := func(i int) int { return min(len(dst), i*pages/len(helpers)*segment.PageSize) }
	for i, helper := range helpers {
		shares.Go(func() {
			from, share := int64(start(i)), dst[start(i):start(i+1)]
			attempt, cancel := s.peers.UntilLate(ctx, helper.Node, rpc.Patience{Most: s.reads.timeout(r.Solved.Size, homeTimeout/2)})
			defer cancel()
			if helper.Node == s.self || s.solveOn(attempt, helper.Node, r, from, share) != nil {
				failures[i] = s.solveOn(ctx, s.self, r, from, share)
			}
		})
	}
	shares.Wait()
	return cmp.Or(failures...) // the first share needs the most members, since short ones end early
}

// solveOn has a node make a member's bytes from an offset on.
func (s *Store) solveOn(ctx context.Context, node int, r getRequest, from int64, dst []byte) error {
	r.Copy.Node, r.Left = node, int64(len(dst))
	r.selection = byteRange(*r.Solved, segment.Span{From: from, To: from + r.Left})
	_, err := s.get(ctx, [][]byte{dst}, r)
	return err
}
