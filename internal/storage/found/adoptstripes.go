package found

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Lost+found keeps stripes as stripes, since a second copy of each of their files might not fit. Only a manifest shows which files make one.
//
// Invariant: a member's unclaimed link is deleted only once a holding has that file, and can lose one more node.

// stripeAdoption is one pass over the manifests in lost+found.
type stripeAdoption struct {
	*LostAndFound
	someOut bool          // some node or disk can't be searched
	holders upkeep.Owners // those of the holdings of stripes in lost+found
	// met has the first names of the pages and stripes so far, which the versions of a name share.
	met map[segment.Name]bool
	// waiting has those of the unclaimed files that are not to be copied, since their stripes wait for a node or a repair.
	waiting map[segment.Name]bool
}

// adoptStripes gives holdings to the stripes that have unclaimed files, and returns the files that must wait.
func (lf *LostAndFound) adoptStripes(ctx context.Context, someOut bool) (waiting map[segment.Name]bool, _ error) {
	a := stripeAdoption{lf, someOut, upkeep.Owners{}, map[segment.Name]bool{}, map[segment.Name]bool{}}
	if len(lf.files.Roster().Nodes) < placement.LeastNodes {
		return a.waiting, nil
	}
	holdings, err := lf.foundStripes(ctx)
	if err != nil {
		return nil, err
	}
	for _, h := range holdings {
		a.holders[h.ID.Owner] = true
	}
	tops, _, err := lf.lostEverywhere(ctx, nil)
	if err != nil {
		return nil, err
	}
	for _, top := range tops {
		for stripes, err := range a.stripesUnder(ctx, top) {
			if err == nil {
				err = version.UntilSettled(ctx, func() error { return a.adopt(ctx, stripes) })
			} else if !MayYetBeRead(err) {
				continue // whatever it lists is adopted as plain files
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return a.waiting, ctx.Err()
}

// MayYetBeRead reports whether an error in reading a page in lost+found may pass. A page that is torn or gone stays so.
func MayYetBeRead(err error) bool {
	return err != nil && !errors.Is(err, replica.ErrEveryCopyBad) && errs.From(err).Kind == errs.Unavailable
}

// foundStripes returns the holdings in lost+found that have stripes.
func (lf *LostAndFound) foundStripes(ctx context.Context) (holdings []*version.Holding, _ error) {
	found, err := lf.versions.FoundHoldings(ctx, version.AnyWriter)
	ids := make([]version.HoldingID, len(found))
	for i, h := range found {
		ids[i].Owner = h.Owner
	}
	for some := range slices.Chunk(ids, catalog.MaxOps) {
		read, err := lf.versions.Holdings(ctx, some)
		if err != nil {
			return nil, err
		}
		for _, h := range read {
			if !h.Dissolved {
				holdings = append(holdings, h)
			}
		}
	}
	return holdings, err
}

// stripesUnder yields the stripes under a top page or a note that this pass has not met yet, as many at a time as one holding takes.
func (a *stripeAdoption) stripesUnder(ctx context.Context, top replica.Piece) iter.Seq2[[]*replica.Stripe, error] {
	isNew := func(name segment.Name) bool {
		was := a.met[name.First()]
		a.met[name.First()] = true
		return !was
	}
	return func(yield func([]*replica.Stripe, error) bool) {
		src, err := a.readFound(ctx, top)
		if err != nil {
			yield(nil, err)
			return
		}
		var some []*replica.Stripe
		for p, unread := range src.Page.Under(a.OpenAnywhere(ctx, src.Groups), func(c *manifest.Child) bool { return isNew(c.File.Copies[0].File) }) {
			if err = unread; err != nil || p.Stripe == nil { // any sealed pieces come first
				break
			}
			if isNew(p.Stripe.Name()) {
				some = append(some, p.Stripe)
			}
			if len(some)*len(p.Stripe.Members) >= foundFiles {
				if !yield(some, nil) {
					return
				}
				some = nil
			}
		}
		if yield(some, nil) && err != nil {
			yield(nil, err)
		}
	}
}

// adopt gives one holding those of a manifest's stripes that need one, and then has the needless unclaimed links deleted.
func (a *stripeAdoption) adopt(ctx context.Context, stripes []*replica.Stripe) error {
	sighted, err := a.sight(ctx, stripes)
	if err != nil {
		return err
	}
	roster, room := a.files.Roster(), a.versions.RoomForStripes()
	unheld := slices.DeleteFunc(slices.Clone(sighted), func(st sightedStripe) bool {
		_, readable := st.homes(roster, a.versions.View(roster))
		return !readable || room.Cramps(st.code()) || a.holderOf(st) != 0 || len(nodesWith(slices.Concat(st.seen...), segment.Unclaimed)) == 0
	})
	if len(unheld) > 0 {
		if err := a.versions.AsMover(ctx, version.ToAdopt(unheld[0].code()), func(w *version.Mover) error { return a.hold(ctx, w, unheld) }); err != nil {
			return err
		}
		if sighted, err = a.sight(ctx, stripes); err != nil {
			return err
		}
	}
	var needless []segment.Name
	for _, st := range sighted {
		holder := a.holderOf(st)
		for role, m := range st.Members {
			switch {
			case len(nodesWith(st.seen[role], segment.Unclaimed)) != 1: // two copies, as of a spare, are kept as well
			//guard:adopted-stripe st.keeps(holder, role) => holder != 0
			case st.keeps(holder, role):
				needless = append(needless, m.File.First())
				fallthrough // in case its node misses that
			case holder != 0 || a.someOut && !room.Cramps(st.code()):
				a.waiting[m.File.First()] = true
			}
		}
	}
	if len(needless) > 0 {
		if _, silent := upkeep.AskAll[struct{}](ctx, a.env, claimPath, claim{Delete: needless}); len(silent) == 0 {
			for _, name := range needless {
				delete(a.waiting, name)
			}
		}
	}
	return nil
}

// hold commits some stripes of one code as part of lost+found.
func (a *stripeAdoption) hold(ctx context.Context, w *version.Mover, stripes []sightedStripe) error {
	linked, err := a.linkStripes(ctx, w, stripes)
	if err != nil {
		return err
	}
	var pieces []replica.Piece
	for _, st := range linked {
		for role, m := range st.Members {
			if m.Rows {
				pieces = append(pieces, InStripe(w, st.File(role), st))
			}
		}
	}
	if err := w.AddStripes(pieces); err != nil {
		return err
	} else if err := w.PublishFound(ctx, version.AnyWriter); err != nil {
		return err
	}
	if a.holders[w.Owner] = true; a.versions.RoomForStripes().Cramps(w.Code()) { // a drain has just begun
		return a.MarkCrampedFound(ctx)
	}
	return nil
}

// MarkCrampedFound has the janitor dissolve the holdings in lost+found whose stripes are wider than the nodes in use allow. Their files then get two copies each.
func (lf *LostAndFound) MarkCrampedFound(ctx context.Context) error {
	holdings, err := lf.foundStripes(ctx)
	if err != nil {
		return err
	}
	return lf.env.MarkDegraded(ctx, slices.DeleteFunc(holdings, func(h *version.Holding) bool { return !lf.versions.RoomForStripes().Cramps(h.Code) }))
}

// holderOf returns the owner of the holding in lost+found that has a stripe, or 0. The data files may be in other stripes too, so it goes by the parity if any is seen.
func (a *stripeAdoption) holderOf(st sightedStripe) uint64 {
	seen := slices.Concat(st.seen[st.K:]...)
	if len(seen) == 0 {
		seen = slices.Concat(st.seen...)
	}
	for _, s := range seen {
		if a.holders[s.File.Owner] {
			return s.File.Owner
		}
	}
	return 0
}

func (st sightedStripe) code() placement.Code { return placement.Code{K: st.K, M: st.Parity()} }

// keeps reports whether an owner has one of the stripe's files, and enough of the others to lose a node.
func (st sightedStripe) keeps(owner uint64, role int) bool {
	var nodes []int
	for _, seen := range st.seen {
		if with := nodesWith(seen, owner); len(with) > 0 {
			nodes = upkeep.Union(nodes, with[:1])
		}
	}
	return len(nodesWith(st.seen[role], owner)) > 0 && len(nodes)-st.K >= replica.LeastMargin
}

// nodesWith returns the nodes on which an owner's link was seen.
func nodesWith(seen []sighting, owner uint64) (nodes []int) {
	for _, s := range seen {
		if s.File.Owner == owner {
			nodes = append(nodes, s.Node)
		}
	}
	return upkeep.Union(nodes)
}
