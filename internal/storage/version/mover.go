package version

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Chunk is how many pieces a pass over a version has in hand at once.
const Chunk = 1024

// Mover is an owner that lasts for one change, or until its node dies. It gives a version a new holding,
// with files of its own: hard links to the copies that stay where they are, and new copies for the rest.
type Mover struct {
	*manifest.Builder
	Owner uint64
	// Groups is those that the mover's files enter.
	Groups *placement.Groups
	// Copied counts the bytes of the new copies.
	Copied int64
	// ByHand says that the pieces which are added are to have further copies.
	ByHand bool
	// OldNames is for the holding that Publish makes.
	OldNames string
	// Code is that of the stripes that it lists, if it lists nothing else. UseCode sets it.
	Code placement.Code
	// LeavesSpare is for the record's SpareIsLeft.
	LeavesSpare bool
	// SpareHasGone says that the spare which the record names was freed in a history that a restore has lost.
	SpareHasGone bool
	// TakesUp says that the files which it replaces are lost, at least in part. What is left of them is a spare only until the proof.
	TakesUp bool
	// KeepsFormer says that its holding is to keep the one that it replaces, as its Former.
	KeepsFormer bool
	// Short says that some of its stripes were taken up without all their files. They are committed as degraded.
	Short bool
	// BeforeCommit, if it is set, is given the whole manifest that Publish has written. Its error stops the commit.
	BeforeCommit func(*manifest.Page) error
	// InNewEpoch, if it is set, looks again at any files of others that the commit depends on. Its error stops that too.
	InNewEpoch func() error

	store *Store
	// These are set by Replace, for the record that Publish saves.
	sameRows bool
	seal     *api.Seal
	spare    HoldingID
	former   HoldingID
	replaced holding.Graph
	edit     holding.Edit
	// handedOn is set once a commit has deleted its live key, or given that to an ingest.
	handedOn   bool
	registered int64                 // the revision of its live key
	base       *Holding              // see Extend
	lost       map[segment.Name]bool // see Lost
}

// AsMover registers a mover for as long as work runs. Work that lacks room gets that of the caches, for its next try.
func (s *Store) AsMover(ctx context.Context, work func(*Mover) error) (err error) {
	w := &Mover{store: s, Owner: rand.Uint64()}
	live := LiveKey(w.Owner)
	defer func() {
		if !w.handedOn { // even if the registration's outcome is unknown
			s.deleteSoon(catalog.Delete(live))
		}
	}()
	if w.registered, err = s.Catalog.Commit(ctx, nil, catalog.PutJSON(live, writer{}).InSession()); err != nil {
		return err
	}
	if w.Groups, err = s.Groups(ctx); err != nil {
		return err
	}
	w.Builder = s.NewBuilder(ctx, w.Owner, w.Groups)
	return s.Uncache(ctx, work(w))
}

// Extend begins the mover's list with all the pieces of a closed version, whose files it then shares as an append does.
func (w *Mover) Extend(ctx context.Context, base HoldingID) (err error) {
	if w.base, err = w.store.Holding(ctx, base); err != nil {
		return err
	}
	if err := w.base.MayBeContinued(w.Code); err != nil {
		return err
	}
	return w.Continue(w.base.Tree)
}

// Adopt carries out orders, and returns each one's piece or its error. It links the copies that
// they keep, and makes the others. A copy that can't be linked is made anew.
func (w *Mover) Adopt(ctx context.Context, orders []replica.Recopy) ([]replica.Piece, []error) {
	var kept []replica.Copy
	for _, o := range orders {
		for _, c := range o.To.Kept {
			if c != nil {
				kept = append(kept, *c)
			}
		}
	}
	unlinked := w.store.Files.Link(ctx, kept, w.Owner)
	pieces, failures := make([]replica.Piece, len(orders)), make([]error, len(orders))
	var copying []replica.Recopy
	var at []int
	for i, o := range orders {
		o.Part.Stripe, o.Part.Role, o.Part.Spare = nil, 0, nil
		for role, c := range o.To.Kept {
			if c == nil {
				continue
			}
			if o.To.Kept[role] = nil; unlinked[0] == nil {
				o.To.Kept[role] = &replica.Copy{Site: c.Site, File: c.File.As(w.Owner)}
			}
			unlinked = unlinked[1:]
		}
		if o.Owner = w.Owner; slices.Contains(o.To.Kept[:], nil) {
			copying, at = append(copying, o), append(at, i)
			continue
		}
		pieces[i] = o.Part
		pieces[i].Sum, pieces[i].Copies = o.From.Sum, []replica.Copy{*o.To.Kept[0], *o.To.Kept[1]}
	}
	made, failed := w.store.Files.RecopyAll(ctx, copying)
	for k, i := range at {
		pieces[i], failures[i] = made[k], failed[k]
		for _, c := range made[k].Copies {
			if c.File.Origin == 0 {
				w.Copied += made[k].Size
			}
		}
	}
	return pieces, failures
}

// Add lists pieces that the mover has just written or adopted.
func (w *Mover) Add(pieces ...replica.Piece) error {
	if slices.ContainsFunc(pieces, func(p replica.Piece) bool { return p.Stripe != nil }) {
		return errs.Corrupt.Errorf("a piece with new copies still names a stripe, whose files the mover would not keep")
	}
	w.store.Enter(w.Groups, pieces, w.ByHand)
	return w.Builder.Add(pieces...)
}

// AddStripes lists the pieces of some stripes that the mover has just written or linked. It is the only way for a stripe to be committed.
func (w *Mover) AddStripes(pieces []replica.Piece) error {
	partial := replica.PartialStripes{}
	for _, p := range pieces {
		//guard:stripe-nodes !p.Stripe.OnDistinctNodes()
		if p.Stripe == nil || !p.Stripe.OnDistinctNodes() {
			return errs.Corrupt.Errorf("box %+v is in no stripe with a node for each file, so it is not sealed", p.Box)
		}
		partial.Add(p)
	}
	//guard:stripe-whole len(partial) > 0
	if len(partial) > 0 {
		return errs.Corrupt.Errorf("%d new stripes are listed without some of their pieces, so they are not committed", len(partial))
	}
	return w.Builder.Add(pieces...)
}

// Commit makes a transaction that lists the files of page, while the mover is live. A new epoch alone does not
// waste its work: it looks at its copies again, and returns ErrRaced only if one is missing or has to move.
func (w *Mover) Commit(ctx context.Context, page *manifest.Page, conds []catalog.Cond, ops ...catalog.Op) error {
	s := w.store
	var outcome error
	var tried *placement.Groups
	err := s.UntilCommitted(ctx, func() error {
		groups := w.Groups
		if tried != nil {
			if groups, outcome = s.Groups(ctx); outcome == nil && groups.Epoch == tried.Epoch {
				outcome = ErrRaced
			} else if outcome == nil {
				outcome = w.verify(ctx, page, groups)
			}
			if outcome != nil {
				return nil // a lost race is now the caller's to run again
			}
		}
		tried = groups
		//guard:mover-live {Key: LiveKey(w.Owner), Rev: w.registered}
		//guard:mover-epoch InEpoch(groups)
		return s.Commit(ctx, slices.Concat(conds, []catalog.Cond{{Key: LiveKey(w.Owner), Rev: w.registered}, InEpoch(groups)}), ops...)
	})
	if err = cmp.Or(err, outcome); err == nil {
		w.handedOn = slices.ContainsFunc(ops, func(op catalog.Op) bool { return op.Key() == LiveKey(w.Owner) })
	}
	return err
}

func (w *Mover) verify(ctx context.Context, page *manifest.Page, groups *placement.Groups) error {
	owner := Owner{ID: w.Owner, tail: []Batch{{Pieces: page.Pieces}}}
	files := owner.Files(w.store.Opener(ctx, segment.Background, groups), &Holding{Tree: page.Children})
	for pieces, err := range manifest.Chunks(files, Chunk) {
		if err != nil {
			return err
		}
		found, err := w.store.Files.Survey(ctx, pieces, replica.ByName, replica.EveryNode)
		if err != nil {
			return err
		}
		for i, p := range pieces {
			if w.IsLost(p) {
				continue
			}
			//guard:mover-copies-fit !w.fit(p, found[i])
			//guard:mover-group-unmoved groups.Moved(placement.FirstGroup(p))
			if !w.fit(p, found[i]) || groups.Moved(placement.FirstGroup(p)) {
				return ErrRaced
			}
		}
	}
	if w.InNewEpoch == nil {
		return nil
	}
	//guard:mover-looks-again w.InNewEpoch() => nil
	return w.InNewEpoch()
}

// fit reports whether a piece of the mover's may be committed, given the condition of its copies.
func (w *Mover) fit(p replica.Piece, found []replica.Condition) bool {
	if p.Stripe != nil && w.Short {
		return p.Margin(found) >= 0
	}
	g := placement.FirstGroup(p)
	return replica.AllSound(found) && g.Margin(g.First, w.store.View(w.store.Files.Roster()).Maintained) >= 0
}

// Publish commits v as a closed version of the pieces that have been added, and ends the mover.
func (w *Mover) Publish(ctx context.Context, v *Record, conds []catalog.Cond, ops ...catalog.Op) error {
	page, same, rest, err := w.finish(ctx, v)
	if err == nil && w.BeforeCommit != nil {
		err = w.BeforeCommit(page)
	}
	if err != nil {
		return err
	}
	//guard:mover-extent-and-base same
	return w.Commit(ctx, page, slices.Concat(conds, same), append(slices.Concat(ops, rest), v.Put())...)
}

// finish writes v's top page, and returns a page that lists it, and all of Publish's transaction but the record.
func (w *Mover) finish(ctx context.Context, v *Record) (*manifest.Page, []catalog.Cond, []catalog.Op, error) {
	v.Holding = HoldingID{Owner: w.Owner}
	counted := v.Bytes
	if err := v.Finish(w.Builder, w.store.Clock.Now()); err != nil {
		return nil, nil, nil, err
	}
	v.Seal, v.Spare, v.SpareIsLeft = w.seal, w.spare, w.seal != nil && w.LeavesSpare
	conds, ops, err := w.store.Grow(ctx, v, v.Bytes)
	if err != nil {
		return nil, nil, nil, err
	}
	if w.sameRows && v.Bytes == counted && len(ops) == 0 {
		conds = nil // it leaves the usage alone, so it need not lose a race to each append that closes
	}
	if v.IsJoin() && !w.sameRows {
		if conds, ops, err = w.store.enlist(ctx, v); err != nil {
			return nil, nil, nil, err
		}
	}
	ops = append(ops, w.store.AskSeal(v)...)
	held := v.NewHolding()
	held.OldNames, held.Former = w.OldNames, w.former
	if w.base != nil {
		held.Parent = w.base.ID
	}
	w.edit.Save, w.edit.Refer = append(w.edit.Save, held), []HoldingID{held.ID, v.Spare}
	same, saved, err := holding.Apply(append(w.replaced, w.base), w.edit)
	//guard:mover-holdings same
	return &manifest.Page{Children: held.Tree}, append(conds, same...), slices.Concat(ops, saved, w.ending(v.Ref())), err
}

// ending returns the changes that end a mover whose files are committed for a reference.
func (w *Mover) ending(ref signal.Ref) []catalog.Op {
	ops := []catalog.Op{catalog.Delete(LiveKey(w.Owner))}
	if w.Short {
		ops = append(ops, MarkDegraded(ref))
	}
	return ops
}

// AdoptAll adopts and adds the pieces of some orders, or returns the first error.
func (w *Mover) AdoptAll(ctx context.Context, orders []replica.Recopy) error {
	pieces, failures := w.Adopt(ctx, orders)
	if err := cmp.Or(failures...); err != nil {
		return err
	}
	return w.Add(pieces...)
}

// OnHomes returns the copies of a piece from SurveyCopies that are not further ones.
func OnHomes(p replica.Piece) []replica.Copy { return p.Copies[:min(len(p.Copies), replica.Copies)] }

// InPlace returns the order that keeps a piece's sound copies on their homes. A further copy is only read.
func InPlace(p replica.Piece, found []replica.Condition, class segment.Class) replica.Recopy {
	o := replica.Recopy{From: p, Part: p, Class: class}
	for role, c := range OnHomes(p) {
		if found[role] == replica.Sound {
			o.To.Kept[role] = &c
		}
	}
	return o
}
