package table

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const (
	recopyPath = "/node/table/recopy"
	// repairBytesPerSecond is the most that one node copies for repairs.
	repairBytesPerSecond = 64 << 20
)

// recopy is an order to give some rows new copies.
type recopy struct {
	From     Piece         `json:"from"`
	Part     Piece         `json:"part"` // which of From's rows
	To       target        `json:"to"`
	Owner    uint64        `json:"owner"`
	Class    segment.Class `json:"class"`
	Throttle bool          `json:"throttle,omitempty"`
}

// executor returns the node at which the order moves the fewest bytes out of
// the nodes that have the rows now.
func (o recopy) executor() (node int, ok bool) {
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

// recopyAll carries out orders on many nodes at once, and returns each one's
// new piece or its error.
func (s *Store) recopyAll(ctx context.Context, orders []recopy) ([]Piece, []error) {
	made, failures := make([]Piece, len(orders)), make([]error, len(orders))
	var group errgroup.Group
	group.SetLimit(min(3*len(s.roster().nodes)+1, 256))
	for i, o := range orders {
		group.Go(func() error {
			node, ok := o.executor()
			if ok && node != s.self && s.reachable(s.roster(), node) {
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

func (s *Store) recopyHere(ctx context.Context, o recopy) (made Piece, err error) {
	for left := o.Part.Size; o.Throttle && left > 0; left -= repairBytesPerSecond {
		if err := s.repairRate.WaitN(ctx, int(min(left, repairBytesPerSecond))); err != nil {
			return Piece{}, err
		}
	}
	err = withBuffer(ctx, s.copyRoom, o.Part.Size, func(data []byte) error {
		if err := s.fetchRows(ctx, o.Class, o.From, o.Part, data); err != nil {
			return err
		}
		made, err = s.write(ctx, o.Class, newName(o.Owner), o.Part, data, o.To)
		return err
	})
	if err == nil && o.Part.Size == o.From.Size && made.Sum != o.From.Sum {
		err = errs.Corrupt.Errorf("the rows of box %+v changed as they were copied", o.From.Box)
	}
	return made, err
}

// replacement returns the order that replaces the copies of p that keep refuses.
func replacement(p Piece, found []condition, keep func(condition) bool) (o recopy, needed bool) {
	o.From, o.Part = p, p
	for role, c := range p.Copies {
		if keep(found[role]) {
			o.To.Kept[role] = &c
		}
	}
	return o, slices.Contains(o.To.Kept[:], nil)
}

// secure returns pieces that are about to be committed, with a new copy for each
// that is in doubt. An audit looks only at what was committed before it began,
// so if one has begun since the pieces were written, every copy is in doubt.
func (s *Store) secure(ctx context.Context, class segment.Class, owner uint64, pieces []Piece, audited bool) ([]Piece, error) {
	roster := s.roster()
	// A node that seems out of reach would take seconds not to answer. It is asked
	// only if some rows have no better copy.
	silent, needed := map[int]bool{}, map[int]bool{}
	for _, p := range pieces {
		doubtful := slices.DeleteFunc(slices.Clone(p.Copies), func(c Copy) bool { return s.reachable(roster, c.Node) })
		for _, c := range doubtful {
			silent[c.Node], needed[c.Node] = true, needed[c.Node] || len(doubtful) == len(p.Copies)
		}
	}
	found, err := s.survey(ctx, pieces, byName, func(node int) bool { return needed[node] || audited && !silent[node] })
	if err != nil {
		return nil, err
	}
	for i, p := range pieces {
		for j, c := range p.Copies {
			if silent[c.Node] && !needed[c.Node] {
				found[i][j] = max(found[i][j], away)
			}
		}
	}
	var orders []recopy
	var at []int
	for i, p := range pieces {
		if o, needed := replacement(p, found[i], func(c condition) bool { return c == sound }); needed {
			o.Owner, o.Class = owner, class
			orders, at = append(orders, o), append(at, i)
		}
	}
	if len(orders) == 0 {
		return pieces, nil
	}
	pieces = slices.Clone(pieces)
	made, failures := s.recopyAll(ctx, orders)
	var lost LostError
	for k, i := range at {
		switch {
		case failures[k] == nil:
			pieces[i] = made[k]
		case ctx.Err() == nil && readableCopies(found[i]) == 0:
			lost.Boxes = append(lost.Boxes, pieces[i].Box)
		default:
			return nil, failures[k]
		}
	}
	if len(lost.Boxes) > 0 {
		return nil, &lost
	}
	return pieces, nil
}
