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

// Mover writes the files of one new holding, and commits it. It owns those files until then, or until its node dies.
// They are hard links to the copies that stay where they are, and new files for the rest.
type Mover struct {
	*manifest.Builder
	MoverPurpose
	Owner uint64
	// Groups is those that the mover's files enter.
	Groups *placement.Groups
	// Copied counts the bytes of the new copies.
	Copied int64
	// Short records that it has linked a stripe without all its files. The holding is then committed as degraded.
	Short bool
	// Excess is how many more bytes its stripes take than two copies of their rows would. See excess.go.
	Excess int64

	store      *Store
	registered int64 // the revision of its live key
	// handedOn is set once a commit has deleted its live key, or given that to an ingest.
	handedOn    bool
	base        *Holding                   // see Extend
	spare       HoldingID                  // see SpareFor
	lost        map[segment.Name]bool      // see Lost
	checkOwn    func(*manifest.Page) error // see CheckWith
	checkOthers func() error
}

// AsMover registers a mover for as long as work runs. Work that lacks room gets that of the caches, for its next try.
func (s *Store) AsMover(ctx context.Context, purpose MoverPurpose, work func(*Mover) error) (err error) {
	w := &Mover{MoverPurpose: purpose, store: s, Owner: rand.Uint64()}
	w.CheckWith(func(*manifest.Page) error { return nil }, func() error { return nil })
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
	class := segment.Interactive
	if w.usesReserve {
		class = segment.Essential
	}
	w.Builder = s.newBuilder(ctx, class, w.Owner, w.Groups, w.pageCode.FurtherHomes())
	return s.Uncache(ctx, work(w))
}

// CheckWith sets two checks that run just before a version is published or rebased, and whose errors stop that. own is given the whole new manifest.
// others looks at any files of other owners that the commit depends on, and runs again after each change of epoch.
func (w *Mover) CheckWith(own func(*manifest.Page) error, others func() error) {
	w.checkOwn, w.checkOthers = own, others
}

func (w *Mover) check(all *manifest.Page) error { return cmp.Or(w.checkOwn(all), w.checkOthers()) }

// Extend begins the mover's list with all the pieces of a closed version, whose files it then shares as an append does.
func (w *Mover) Extend(ctx context.Context, base HoldingID) (err error) {
	if w.base, err = w.store.Holding(ctx, base); err != nil {
		return err
	}
	if err := w.base.MayBeContinued(w.code); err != nil {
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
	w.Enter(pieces)
	return w.Builder.Add(pieces...)
}

// Enter puts pieces in their groups, as Add does, but does not list them.
func (w *Mover) Enter(pieces []replica.Piece) { w.store.Enter(w.Groups, pieces, w.byHand) }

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
	//guard:mover-looks-again w.checkOthers() => nil
	return w.checkOthers()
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
	return w.publish(ctx, v, publication{conds: conds, ops: func() []catalog.Op { return ops }})
}

// publication is what goes with a mover's new record.
type publication struct {
	conds []catalog.Cond
	// ops is called once the record is finished.
	ops func() []catalog.Op
	// seal describes the new stripes, if there are any.
	seal *api.Seal
	// replaced has the holdings that the version had, if it is not new. edit gives them up, but for what is kept.
	replaced holding.Graph
	edit     holding.Edit
	former   HoldingID
	oldNames string
}

// publish writes v's top page, and commits the record with its new holding.
func (w *Mover) publish(ctx context.Context, v *Record, p publication) error {
	v.Holding = HoldingID{Owner: w.Owner}
	counted, isNew := v.Bytes, p.replaced == nil
	if err := v.Finish(w.Builder, w.store.Clock.Now()); err != nil {
		return err
	}
	v.Seal, v.Spare, v.SpareIsLeft = p.seal, w.spare, p.seal != nil && w.leavesSpare
	usage, ops, err := w.store.Grow(ctx, v, v.Bytes)
	if err != nil {
		return err
	}
	if !isNew && v.Bytes == counted && len(ops) == 0 {
		usage = nil // it leaves the usage alone, so it need not lose a race to each append that closes
	}
	if isNew && v.IsJoin() {
		if usage, ops, err = w.store.enlist(ctx, v); err != nil {
			return err
		}
	}
	ops = slices.Concat(ops, w.store.AskSeal(v), w.noteExcess(v.Holding))
	held := v.NewHolding()
	held.OldNames, held.Former = p.oldNames, p.former
	if w.base != nil {
		held.Parent = w.base.ID
	}
	p.edit.Save, p.edit.Refer = append(p.edit.Save, held), []HoldingID{held.ID, v.Spare}
	same, saved, err := holding.Apply(append(p.replaced, w.base), p.edit)
	if err != nil {
		return err
	}
	ops, page := slices.Concat(ops, saved, w.ending(v.Ref())), &manifest.Page{Children: held.Tree}
	if err := w.check(page); err != nil {
		return err
	}
	//guard:mover-extent usage
	//guard:mover-holdings same
	return w.Commit(ctx, page, slices.Concat(p.conds, usage, same), append(slices.Concat(p.ops(), ops), v.Put())...)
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
