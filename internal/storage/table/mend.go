package table

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const (
	mendPath = "/node/table/mend"
	// mendRound is the most pieces mended in one transaction: it bounds both the
	// transaction and the work that a crash throws away.
	mendRound = 1024
	// mendBytes bounds the records of an open ingest's batches that a round rewrites.
	mendBytes = catalog.MaxBytes / 4
)

type mendRequest struct {
	Ref signal.Ref `json:"ref"`
	// Suspects are the nodes to ask about their copies. Nil means all.
	Suspects []int `json:"suspects"`
	// Unfit is what unfit gave the janitor, which audits each trouble only once.
	// A node that has yet to hear of one would find nothing wrong.
	Unfit []int `json:"unfit,omitempty"`
}

// unfit lists the nodes that are draining or have a failed segment.
func (r *roster) unfit() (nodes []int) {
	for node, n := range r.nodes {
		if n.State == member.Draining || len(n.Failed) > 0 {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// mend gives every piece of a version two sound copies, or says why it can't.
// A copy is struck off only when its replacement is durable.
func (s *Store) mend(ctx context.Context, r mendRequest) (struct{}, error) {
	known := s.roster().unfit()
	if slices.ContainsFunc(r.Unfit, func(node int) bool { return !slices.Contains(known, node) }) {
		return struct{}{}, errs.Unavailable.Errorf("node %d has not yet heard that nodes %v are draining or have failed segments", s.self, r.Unfit)
	}
	for {
		var progress bool
		err := untilSettled(ctx, func() (err error) {
			progress, err = s.mendSome(ctx, r)
			return err
		})
		if errors.Is(err, errs.NotFound) {
			return struct{}{}, nil
		} else if err != nil || !progress {
			return struct{}{}, err
		}
	}
}

// damage is what a survey found wrong with a version.
type damage struct {
	orders    []recopy
	at        []int // the piece that each order is for
	manifest  bool  // the manifest needs new copies
	unsettled error // why the version may be short of copies even after the orders
}

func (s *Store) diagnose(ctx context.Context, l *layout, suspects []int) (d damage, err error) {
	suspect := func(node int) bool { return suspects == nil || slices.Contains(suspects, node) }
	files := l.files()
	found, err := s.survey(ctx, files, byName, suspect)
	if err != nil {
		return d, err
	}
	place := s.roster().placer(l.Signal)
	for i, p := range files {
		for j, c := range p.Copies {
			if found[i][j] == away && suspect(c.Node) {
				d.unsettled = errs.Unavailable.Errorf("node %d, which has copies of %s, is out of reach", c.Node, l.Ref())
			}
		}
		o, needed := replacement(p, found[i], func(c condition) bool { return c == sound || c == away })
		if !needed {
			continue
		}
		if i == len(files)-1 && l.Manifest.Size > 0 {
			d.manifest = true
			continue
		}
		o.Class, o.Throttle, o.To.Within = segment.Background, true, l.OnSegments
		if o.To.Kept[0] != nil {
			o.To.Want[1] = place.mirror(p.Copies[0].Segment)
		}
		d.orders, d.at = append(d.orders, o), append(d.at, i)
	}
	return d, nil
}

func (s *Store) mendSome(ctx context.Context, r mendRequest) (progress bool, err error) {
	l, err := s.load(ctx, segment.Background, r.Ref)
	if err != nil {
		return false, err
	}
	d, err := s.diagnose(ctx, l, r.Suspects)
	if err != nil || len(d.orders) == 0 && !d.manifest {
		return false, cmp.Or(err, d.unsettled)
	}
	pieces := slices.Clone(l.all())
	err = s.asMover(ctx, func(w *mover) error {
		changed := w.borrow(ctx, l, pieces, d.at)
		// Pieces past help must not hold up the rest.
		for from, n := 0, 0; from < len(d.orders) && len(changed) == 0; from += n {
			n = l.round(d.at[from:])
			made, failures := w.recopy(ctx, d.orders[from:from+n])
			for k, failure := range failures {
				if d.unsettled = cmp.Or(d.unsettled, failure); failure == nil {
					i := d.at[from+k]
					pieces[i], changed = made[k], append(changed, i)
				}
			}
		}
		if len(changed) == 0 && !d.manifest {
			return d.unsettled
		}
		return w.commit(ctx, l, l.version, pieces, changed)
	})
	return err == nil, err
}

// round returns how many of the damaged pieces, which are in order, to mend in one
// transaction. One piece costs its batch's whole record, with all its streams and gaps.
func (l *layout) round(damaged []int) int {
	damaged = damaged[:min(len(damaged), mendRound)]
	from, size := len(l.listed), 0
	for _, b := range l.batches {
		before, _ := slices.BinarySearch(damaged, from)
		if from += len(b.pieces); before == len(damaged) || damaged[before] >= from {
			continue
		}
		if size += b.size; size > mendBytes && before > 0 {
			return before
		}
	}
	return len(damaged)
}

// borrow replaces damaged pieces of an appended version with the same pieces of
// the version before, where those are sound. So versions that shared files go on
// sharing them, and a lost file is copied once. It returns the pieces replaced.
func (w *mover) borrow(ctx context.Context, l *layout, pieces []Piece, damaged []int) (changed []int) {
	if l.Ingest == nil || l.Ingest.Scan == 0 {
		return nil
	}
	before, err := w.store.previous(ctx, l.Ref())
	if err != nil || before == 0 {
		return nil
	}
	lender, err := w.store.load(ctx, segment.Background, signal.Ref{Name: l.Name, Version: before})
	if err != nil {
		return nil // copying will do
	}
	byBox := map[signal.Box]Piece{}
	for _, p := range lender.listed {
		byBox[p.Box] = p
	}
	var offers []Piece
	var at []int
	for _, i := range damaged {
		if p, ok := byBox[pieces[i].Box]; ok && p.Sum == pieces[i].Sum {
			offers, at = append(offers, p), append(at, i)
		}
	}
	found, err := w.store.survey(ctx, offers, byName, everyNode)
	for k, i := range at {
		if err == nil && allSound(found[k]) {
			pieces[i].Copies, changed = offers[k].Copies, append(changed, i)
			w.relies = []catalog.Cond{lender.same}
		}
	}
	return changed
}
