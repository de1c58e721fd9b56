package replica

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const recopyPath = "/node/replica/recopy"

// LostError says that some pieces of a result lost every copy before they were committed.
type LostError struct {
	Result int
	Boxes  []signal.Box
	Copies []Copy
}

func (e *LostError) add(p Piece) {
	e.Boxes, e.Copies = append(e.Boxes, p.Box), append(e.Copies, p.Copies...)
}

func (e *LostError) Error() string {
	return fmt.Sprintf("%d pieces of a result lost both their copies before it was committed", len(e.Boxes))
}

// Unwrap gives the error its kind.
func (e *LostError) Unwrap() error { return errs.Unavailable.Errorf("%s", e.Error()) }

// Recopy is an order to give some rows new copies.
type Recopy struct {
	From  Piece         `json:"from"`
	Part  Piece         `json:"part"` // which of From's rows
	To    Target        `json:"to"`
	Owner uint64        `json:"owner"`
	Class segment.Class `json:"class"`
}

// executor returns the node at which the order moves the fewest bytes out of
// the nodes that have the rows now.
func (o Recopy) executor() (node int, ok bool) {
	for role, want := range o.To.Want {
		if want != nil && o.To.Kept[role] == nil {
			return want.Node, true
		}
	}
	for _, kept := range o.To.Kept {
		if kept != nil {
			return kept.Node, true
		}
	}
	return 0, false
}

// RecopyAll carries out orders on many nodes at once, and returns each one's
// new piece or its error.
func (s *Store) RecopyAll(ctx context.Context, orders []Recopy) ([]Piece, []error) {
	made, failures := make([]Piece, len(orders)), make([]error, len(orders))
	var group errgroup.Group
	group.SetLimit(min(3*len(s.Roster().Nodes)+1, 256))
	for i, o := range orders {
		group.Go(func() error {
			node, ok := o.executor()
			if ok && node != s.self && s.Reachable(s.Roster(), node) {
				if failures[i] = s.peers.Call(ctx, node, recopyPath, o, &made[i]); !errors.Is(failures[i], rpc.ErrUnreachable) {
					return nil
				}
			}
			made[i], failures[i] = s.recopyHere(ctx, o)
			return nil
		})
	}
	_ = group.Wait() // the errors are in failures
	return made, failures
}

// recopyHere carries out an order. Only the sums of all of a piece's parts can vouch for one, so whoever orders parts must add those up.
func (s *Store) recopyHere(ctx context.Context, o Recopy) (made Piece, err error) {
	err = s.WithCopyBuffer(ctx, o.Part.Size, func(data []byte) (err error) {
		var rows Verified
		if o.Part.Size == o.From.Size {
			rows, err = s.FetchVerified(ctx, o.Class, o.From, data)
		} else {
			err = s.FetchRows(ctx, o.Class, o.From, o.Part, data)
			rows.crc = crc32.ChecksumIEEE(data)
		}
		if err != nil {
			return err
		}
		o.To.CRC = &rows.crc
		made, err = s.Write(ctx, o.Class, NewName(o.Owner), o.Part, data, o.To)
		return err
	})
	return made, err
}

// replacement returns the order that replaces the copies of p that keep refuses.
func replacement(p Piece, found []Condition, keep func(Condition) bool) (o Recopy, needed bool) {
	o.From, o.Part = p, p
	for role, c := range p.Copies {
		if keep(found[role]) {
			o.To.Kept[role] = &c
		}
	}
	return o, slices.Contains(o.To.Kept[:], nil)
}

// Secure returns pieces that are about to be committed, durable and with a new copy for each
// that is in doubt. An audit looks only at what was committed before it began,
// so if one has begun since the pieces were written, every copy is in doubt.
func (s *Store) Secure(ctx context.Context, class segment.Class, owner uint64, pieces []Piece, audited bool) ([]Piece, error) {
	return s.secure(ctx, class, owner, pieces, audited, false)
}

// Rewrite is Secure with every copy in doubt, but a piece that needs one new copy gets two.
func (s *Store) Rewrite(ctx context.Context, class segment.Class, owner uint64, pieces []Piece) ([]Piece, error) {
	return s.secure(ctx, class, owner, pieces, true, true)
}

func (s *Store) secure(ctx context.Context, class segment.Class, owner uint64, pieces []Piece, audited, whole bool) ([]Piece, error) {
	roster := s.Roster()
	// A node that seems out of reach would take seconds not to answer. It is asked
	// only if some rows have no better copy.
	silent, needed := map[int]bool{}, map[int]bool{}
	for _, p := range pieces {
		doubtful := slices.DeleteFunc(slices.Clone(p.Copies), func(c Copy) bool { return s.Reachable(roster, c.Node) })
		for _, c := range doubtful {
			silent[c.Node], needed[c.Node] = true, needed[c.Node] || len(doubtful) == len(p.Copies)
		}
	}
	written := pieces
	pieces, synced := s.syncCopies(ctx, pieces, func(node int) bool { return needed[node] || !silent[node] })
	found, err := s.Survey(ctx, pieces, ByName, func(node int) bool { return needed[node] || audited && !silent[node] })
	if err != nil {
		return nil, err
	}
	for i, p := range pieces {
		for j, c := range p.Copies {
			if silent[c.Node] && !needed[c.Node] {
				found[i][j] = max(found[i][j], Away)
			}
			found[i][j] = max(found[i][j], synced(c))
		}
		if AllSound(found[i]) && s.Maintained(roster, p.Copies[0].Node) && s.Maintained(roster, p.Copies[1].Node) {
			found[i][1] = Leaving
		}
	}
	var orders []Recopy
	var at []int
	for i, p := range pieces {
		if o, needed := replacement(p, found[i], func(c Condition) bool { return c == Sound && (!whole || AllSound(found[i])) }); needed {
			o.Owner, o.Class = owner, class
			orders, at = append(orders, o), append(at, i)
		}
	}
	if len(orders) == 0 {
		return pieces, nil
	}
	made, failures := s.RecopyAll(ctx, orders)
	var lost LostError
	for k, i := range at {
		switch {
		case failures[k] == nil:
			pieces[i] = made[k]
		case ctx.Err() == nil && LostForGood(found[i]):
			lost.add(written[i]) // as the job knows it
		default:
			return nil, failures[k]
		}
	}
	if len(lost.Boxes) > 0 {
		return nil, &lost
	}
	return pieces, nil
}
