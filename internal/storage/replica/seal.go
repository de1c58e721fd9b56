package replica

import (
	"context"
	"fmt"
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
	atOnce := int(max(1, s.copyRoom.Size()/longest)) // a node with little memory reads large pieces more than once
	for first := st.K; first < len(st.Members) && err == nil; first += atOnce {
		err = s.writeParity(ctx, o, st, first, min(atOnce, len(st.Members)-first), longest)
	}
	return sealReply{st, copied + int64(st.Parity())*longest, priority.HadJob(ctx, jobPaces*s.pace)}, err
}

// writeParity stores so many roles from a first one on, each of some size.
func (s *Store) writeParity(ctx context.Context, o Sealing, st *Stripe, first, roles int, size int64) error {
	all, windows := int64(roles)*size, int64(len(st.Members)+st.Parity())*min(size, codeWindow)
	return s.WithCopyBuffer(ctx, all+windows, func(room []byte) error {
		parity := slices.Collect(slices.Chunk(room[:all], int(size)))
		if err := s.makeParity(ctx, o, st, first, parity, room[all:]); err != nil {
			return err
		}
		var writes errgroup.Group
		for i, data := range parity {
			writes.Go(func() (err error) {
				st.Members[first+i], err = s.putMember(ctx, o, first+i, data)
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
				st.Members[role], err = s.putMember(ctx, o, role, []byte{0})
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
func (s *Store) putMember(ctx context.Context, o Sealing, role int, data []byte) (Member, error) {
	size := int64(len(data))
	m := Member{Copy: Copy{Site: o.Homes[role], File: NewName(o.Owner)}, Size: size, Sum: Blob(size).SumOf(data)}
	return m, s.putWhole(ctx, o.Class, m.Copy, ready(data, nil))
}

// makeParity fills that of the roles from a first one on, and gives each piece's member its sum.
// room has a window for each member, and a second for each of parity.
func (s *Store) makeParity(ctx context.Context, o Sealing, st *Stripe, first int, parity [][]byte, room []byte) error {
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
			reads.Go(func() error {
				stored, err := s.fetchShard(ctx, o.Class, st, role, int64(from), shards[role], detour{})
				if len(stored) > 0 {
					_, _ = io.MultiWriter(&asRows[role], &asBlob[role]).Write(stored) // it never fails
				}
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return fmt.Errorf("reading rows to seal them: %w", err)
		}
		for i := range parity {
			shards[first+i] = parity[i][from:][:size]
		}
		if err := st.encode(shards, from/window, room[len(shards)*window:]); err != nil {
			return err
		}
	}
	for role, p := range o.Pieces {
		//guard:seal-source-sum asRows[role].sum != p.Sum
		if asRows[role].sum != p.Sum {
			return errs.Corrupt.Errorf("the rows of box %+v on segment %d don't match their checksum, so they are not sealed", p.Box, o.Homes[role].Segment)
		} else if p.Size > 0 {
			st.Members[role].Sum = asBlob[role].sum
		}
	}
	return nil
}
