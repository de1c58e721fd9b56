package replica

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const (
	sealPath = "/node/replica/seal"
	// besideJobs is how many times fewer stripes are written at once while jobs run. Each takes K pieces
	// through one node's link and cores, from which the disks' queues can't protect jobs.
	besideJobs = 16
	// jobPaces is how many ticks must pass with no job before a node counts as having none.
	jobPaces = 5
)

// Sealing is an order to write one stripe.
type Sealing struct {
	// Pieces has one for each data role, with its copies located. One of no size asks for a filler.
	Pieces []Piece `json:"pieces"`
	// Homes has a site for every role. No other will do.
	Homes []Site        `json:"homes"`
	Owner uint64        `json:"owner"`
	Class segment.Class `json:"class"`
	// Linked is set by SealAll. It says of each piece whether its home already has it under the owner's name.
	Linked []bool `json:"linked"`
}

// Sealed is a stripe whose files are all durable.
type Sealed struct {
	// Pieces are those of the order, as a manifest is to list them.
	Pieces []Piece
	// Copied counts the bytes that were written: the parity, and the pieces that were not on their homes.
	Copied int64
}

type sealReply struct {
	Stripe *Stripe `json:"stripe"`
	Copied int64   `json:"copied"`
	HadJob bool    `json:"had_job,omitempty"`
}

// SealAll carries out orders, each on one of its parity homes, and returns each one's stripe or its error.
// It keeps about one in hand on each node, but far fewer until the replies show that no jobs are running.
func (s *Store) SealAll(ctx context.Context, orders []Sealing) ([]Sealed, []error) {
	made, failures := make([]Sealed, len(orders)), make([]error, len(orders))
	orders = s.linkData(ctx, orders)
	width := int64(min(len(s.Roster().Nodes)+1, 256))
	turns := semaphore.NewWeighted(width)
	var calm atomic.Bool
	var group sync.WaitGroup
	for i, o := range orders {
		weight := min(besideJobs, width)
		if calm.Load() || o.Class != segment.Background {
			weight = 1
		}
		if failures[i] = turns.Acquire(ctx, weight); failures[i] != nil {
			continue
		}
		group.Go(func() {
			defer turns.Release(weight)
			var reply sealReply
			if reply, failures[i] = s.seal(ctx, o); failures[i] == nil {
				made[i] = reply.sealed(o)
			}
			calm.Store(!reply.HadJob)
		})
	}
	group.Wait()
	return made, failures
}

// source returns the copy of a data role's piece that is on its home, or else the first.
func (o Sealing) source(role int) Copy {
	copies := o.Pieces[role].Copies
	return copies[max(0, slices.IndexFunc(copies, func(c Copy) bool { return c.Site == o.Homes[role] }))]
}

// linkData returns the orders with Linked set. It links the pieces of all their stripes together, so that each disk syncs once.
func (s *Store) linkData(ctx context.Context, orders []Sealing) []Sealing {
	orders = slices.Clone(orders)
	copies, linked := map[uint64][]Copy{}, map[uint64][]*bool{} // by owner
	for i, o := range orders {
		orders[i].Linked = make([]bool, len(o.Pieces))
		for role, p := range o.Pieces {
			if p.Size > 0 && role < len(o.Homes) && o.source(role).Site == o.Homes[role] {
				copies[o.Owner], linked[o.Owner] = append(copies[o.Owner], o.source(role)), append(linked[o.Owner], &orders[i].Linked[role])
			}
		}
	}
	for owner := range copies {
		for i, err := range s.Link(ctx, copies[owner], owner) {
			*linked[owner][i] = err == nil
		}
	}
	return orders
}

func (s *Store) seal(ctx context.Context, o Sealing) (reply sealReply, err error) {
	k := len(o.Pieces)
	if k == 0 || len(o.Homes) <= k || len(o.Homes) > MostMembers {
		return reply, errs.Invalid.Errorf("%d pieces on %d homes are no stripe", k, len(o.Homes))
	}
	err = s.peers.Call(ctx, o.Homes[k+rand.IntN(len(o.Homes)-k)].Node, sealPath, o, &reply)
	return reply, err
}

func (r sealReply) sealed(o Sealing) Sealed {
	pieces := slices.Clone(o.Pieces)
	for role, m := range r.Stripe.Members[:len(pieces)] {
		if p := &pieces[role]; m.Rows {
			p.Stripe, p.Role, p.Copies, p.Further, p.Spare = r.Stripe, role, []Copy{m.Copy}, nil, nil
		}
	}
	return Sealed{pieces, r.Copied}
}

// sealHere puts the data on its homes first, and encodes what it reads back from those.
func (s *Store) sealHere(ctx context.Context, o Sealing) (sealReply, error) {
	st := &Stripe{K: len(o.Pieces), Members: make([]Member, len(o.Homes))}
	copied, err := s.placeData(ctx, o, st)
	if err != nil {
		return sealReply{}, err
	}
	var longest int64
	for _, m := range st.Members {
		longest = max(longest, m.Size)
	}
	err = s.writeAllParity(ctx, o, st, longest)
	if errors.Is(err, errs.Corrupt) || errors.Is(err, ErrEveryCopyBad) {
		var replaced int64
		if replaced, err = s.replaceBadData(ctx, o, st, err); err == nil {
			copied += replaced
			err = s.writeAllParity(ctx, o, st, longest)
		}
	}
	return sealReply{st, copied + int64(st.Parity())*longest, priority.HadJob(ctx, jobPaces*s.pace)}, err
}

// replaceBadData copies again the pieces whose files on their homes are rotten or wrong, as a link to such a copy is.
// It returns their bytes, or else the failure if there are none.
func (s *Store) replaceBadData(ctx context.Context, o Sealing, st *Stripe, failure error) (copied int64, _ error) {
	for role, p := range o.Pieces {
		if p.Size == 0 {
			continue
		}
		placed := Piece{Box: p.Box, Size: p.Size, Sum: p.Sum, Copies: []Copy{st.Members[role].Copy}}
		found, err := s.Survey(InBackground(ctx), []Piece{placed}, ByReread, EveryNode)
		if err == nil && found[0][0] == Gone {
			copied += p.Size
			err = s.peers.Call(ctx, o.Homes[role].Node, restorePath, restoring{o.Class, p, placed.Copies[0]}, nil)
		}
		if err != nil {
			return 0, fmt.Errorf("%w, and they can't be copied again: %s", failure, err.Error())
		}
	}
	if copied == 0 {
		return 0, failure
	}
	return copied, nil
}

func (s *Store) writeAllParity(ctx context.Context, o Sealing, st *Stripe, size int64) (err error) {
	atOnce := int(max(1, s.copyRoom.Size()/size)) // a node with little memory reads large pieces more than once
	for first := st.K; first < len(st.Members) && err == nil; first += atOnce {
		err = s.writeParity(ctx, o, st, first, min(atOnce, len(st.Members)-first), size)
	}
	return err
}

// writeParity stores so many roles from a first one on, each of some size.
func (s *Store) writeParity(ctx context.Context, o Sealing, st *Stripe, first, roles int, size int64) error {
	all, windows := int64(roles)*size, int64(len(st.Members)+st.Parity())*min(size, codeWindow)
	return s.WithCopyBuffer(ctx, all+windows, func(room []byte) error {
		parity := slices.Collect(slices.Chunk(room[:all], int(size)))
		crcs, err := s.makeParity(ctx, o, st, first, parity, room[all:])
		if err != nil {
			return err
		}
		var writes errgroup.Group
		for i, data := range parity {
			writes.Go(func() (err error) {
				st.Members[first+i], err = s.putMember(ctx, o, first+i, Verified{data, crcs[first+i]})
				return err
			})
		}
		return writes.Wait()
	})
}

// placeData gives each data role a file of the order's owner on its home, and returns the bytes that it had to copy.
func (s *Store) placeData(ctx context.Context, o Sealing, st *Stripe) (copied int64, _ error) {
	var placing errgroup.Group
	for role, p := range o.Pieces {
		placing.Go(func() (err error) {
			if p.Size == 0 {
				st.Members[role], err = s.putMember(ctx, o, role, Verified{[]byte{0}, crc32.ChecksumIEEE([]byte{0})})
				return err
			}
			home := o.Homes[role]
			st.Members[role] = Member{Copy: Copy{Site: home, File: o.source(role).File.As(o.Owner)}, Size: p.Size, Rows: true}
			if o.Linked[role] {
				return nil
			}
			return s.peers.Call(ctx, home.Node, restorePath, restoring{o.Class, p, st.Members[role].Copy}, nil)
		})
	}
	err := placing.Wait()
	for role, p := range o.Pieces {
		if !o.Linked[role] {
			copied += p.Size
		}
	}
	return copied, err
}

// putMember writes a filler or some parity, under a new name.
func (s *Store) putMember(ctx context.Context, o Sealing, role int, right Verified) (Member, error) {
	size := int64(len(right.data))
	m := Member{Copy: Copy{Site: o.Homes[role], File: NewName(o.Owner)}, Size: size, Sum: Blob(size).SumOf(right.data)}
	return m, s.putWhole(ctx, o.Class, m.Copy, ready(right.data, &right.crc))
}

// makeParity fills that of the roles from a first one on, and gives each piece's member its sum. It returns the parity's CRCs, by role.
// room has a window for each member, and a second for each of parity.
func (s *Store) makeParity(ctx context.Context, o Sealing, st *Stripe, first int, parity [][]byte, room []byte) ([]uint32, error) {
	crcs, stored := make([]uint32, len(st.Members)), make([][]byte, st.K)
	asRows, asBlob := make([]rowSummer, st.K), make([]rowSummer, st.K)
	for role, p := range o.Pieces {
		asRows[role].piece, asBlob[role].piece = p, Blob(p.Size)
	}
	window, shards := len(room)/(len(st.Members)+st.Parity()), make([][]byte, len(st.Members))
	for from := 0; from < len(parity[0]); from += window {
		size := min(window, len(parity[0])-from)
		for role := range shards {
			shards[role] = room[role*window:][:size]
		}
		var reads errgroup.Group
		for role := range st.K {
			reads.Go(func() (err error) {
				stored[role], err = s.fetchShard(ctx, o.Class, st, role, int64(from), shards[role], detour{})
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return nil, fmt.Errorf("reading rows to seal them: %w", err)
		}
		for i := range parity {
			shards[first+i] = parity[i][from:][:size]
		}
		if err := st.encode(shards, crcs, from/window, room[len(shards)*window:]); err != nil {
			return nil, err
		}
		for role, data := range stored { // last, so that a match shows that they were right when they were encoded
			if len(data) > 0 {
				_, _ = io.MultiWriter(&asRows[role], &asBlob[role]).Write(data) // it never fails
			}
		}
	}
	for role, p := range o.Pieces {
		//guard:seal-source-sum asRows[role].sum != p.Sum
		if asRows[role].sum != p.Sum {
			return nil, errs.Corrupt.Errorf("the rows of box %+v on segment %d don't match their checksum, so they are not sealed", p.Box, o.Homes[role].Segment)
		} else if p.Size > 0 {
			st.Members[role].Sum = asBlob[role].sum
		}
	}
	return crcs, nil
}
