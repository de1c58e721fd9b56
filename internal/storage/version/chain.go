package version

import (
	"cmp"
	"context"
	"crypto/rand"
	"iter"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
)

// A version's rows lie in a chain of holdings: its own, and the parents that it continues. Each has its own code and proof,
// and may outlive its version. So whatever asks how safe a version's rows are asks the chain, and not the record.
//
// Package holding states the invariants of a chain. Besides those, the holding of a proven version is Proven.

// Chain yields a holding and then its parents. It ends at the first error.
func (s *Store) Chain(ctx context.Context, newest HoldingID) iter.Seq2[*Holding, error] {
	return func(yield func(*Holding, error) bool) {
		for id := newest; id != (HoldingID{}); {
			held, err := s.Holding(ctx, id)
			if !yield(held, err) || err != nil {
				return
			}
			id = held.Parent
		}
	}
}

// TopFromAppends returns what a holding's top page lists, from the manifest of a version that continues it.
// Nothing mends that page once its own version has gone. The result is nil if no such manifest can be read.
func (s *Store) TopFromAppends(ctx context.Context, h *Holding, open manifest.Opener) *manifest.Page {
	for ref, err := range s.After(ctx, h.Ref) {
		if err != nil {
			break
		}
		v, err := s.Load(ctx, ref)
		if err != nil {
			continue
		}
		later := map[uint64]bool{}
		for held, err := range s.Chain(ctx, v.Holding) {
			if err != nil || held.ID == h.ID {
				break
			}
			later[held.ID.Owner] = true
		}
		var top manifest.Page
		if gatherShared(&top, v.All(), open, later, h.Totals().To) == nil && top.Totals() == h.Totals() {
			return &top
		}
	}
	return nil
}

// gatherShared adds to top the pages and pieces under a page that some later owners did not write. None of those begins after an end.
func gatherShared(top, page *manifest.Page, open manifest.Opener, later map[uint64]bool, end int64) error {
	for _, c := range page.Children {
		if !later[c.File.Copies[0].File.Owner] {
			top.Children = append(top.Children, c)
		} else if c.From < end {
			below, err := open(c.File)
			if err == nil {
				err = gatherShared(top, below, open, later, end)
			}
			if err != nil {
				return err
			}
		}
	}
	for _, p := range page.Pieces {
		if !later[p.Copies[0].File.Owner] {
			top.Pieces = append(top.Pieces, p)
		}
	}
	return nil
}

// Stripes describes those of a chain. It is zero if there are none.
type Stripes struct {
	placement.Code
	// Partial says that some holding is.
	Partial bool
	// Unproven is the holdings above the newest that is Proven, the newest first, unless none of them has stripes.
	Unproven []*Holding
	// Formers is the holdings that those keep for their lost rows, with any that these keep in turn.
	Formers []HoldingID

	formerCodes []placement.Code
}

// mayHaveParent spares most versions a look at their holdings.
func (r *Record) mayHaveParent() bool {
	return r.Ingest != nil && (r.Ingest.Scan > 0 || r.Ingest.Grafted)
}

// StripesOf returns those of a version, or those that it shares with the versions that it continues.
func (s *Store) StripesOf(ctx context.Context, r *Record) (Stripes, error) {
	if !r.IsUnproven() && (r.Seal != nil || !r.mayHaveParent()) {
		return Stripes{Code: r.Code()}, nil
	}
	return s.StripesUnder(ctx, r.Holding)
}

// StripesUnder returns those of a holding's chain.
func (s *Store) StripesUnder(ctx context.Context, id HoldingID) (Stripes, error) {
	all, passed, err := s.stripesIn(ctx, id)
	for seen := map[HoldingID]bool{{}: true}; len(passed) > 0 && err == nil; passed = passed[1:] {
		if id := passed[0].Former; !seen[id] {
			var under Stripes
			var more []*Holding
			under, more, err = s.stripesIn(ctx, id)
			seen[id], passed = true, append(slices.Clip(passed), more...)
			all.Formers, all.formerCodes = append(all.Formers, id), append(all.formerCodes, under.Code)
		}
	}
	return all, err
}

// stripesIn is StripesUnder without the formers. It also returns the holdings above the newest that is Proven, or at least those that have a Former.
func (s *Store) stripesIn(ctx context.Context, id HoldingID) (all Stripes, passed []*Holding, _ error) {
	var floor HoldingID
	for held, err := range s.Chain(ctx, id) {
		if err != nil {
			return all, nil, err
		}
		all.Code = held.Code
		if held.Proof == holding.Proven {
			floor = held.ID
			break
		}
		passed = append(passed, held)
		if !held.Code.IsCopies() {
			all.Unproven, all.Partial = passed, all.Partial || held.Proof == holding.Partial
		}
		if known := s.floorOf(ctx, held); known != nil && all.Unproven == nil {
			all.Code, floor = known.Code, known.ID
			break
		}
	}
	for _, held := range slices.Backward(passed) {
		if !isPlain(held) {
			break
		}
		s.floors.Add(held.ID, floor)
	}
	return all, passed, nil
}

// isPlain reports whether a holding has only copies, and will keep its parent for as long as that stays so.
func isPlain(h *Holding) bool {
	return h.Code.IsCopies() && !h.Open && h.CutAt == 0 && h.Former == HoldingID{}
}

// floorOf returns the Proven holding under a run of plain ones, which is empty if the run ends the chain. It returns nil if that is not known.
// A recorder's appends may make a run of thousands, and a seal asks about each of them.
func (s *Store) floorOf(ctx context.Context, held *Holding) *Holding {
	id, known := s.floors.Get(held.ID)
	if !known || !isPlain(held) {
		return nil
	} else if id == (HoldingID{}) {
		return &Holding{}
	}
	floor, err := s.Holding(ctx, id)
	if err != nil || floor.Proof != holding.Proven {
		return nil
	}
	return floor
}

// CodeAfter returns that of the stripes which have any of a version's rows from some sample on.
func (s *Store) CodeAfter(ctx context.Context, r *Record, from int64) (placement.Code, error) {
	if r.Seal != nil || !r.mayHaveParent() {
		return r.Code(), nil
	}
	for held, err := range s.Chain(ctx, r.Holding) {
		if err != nil || held.Totals().To <= from {
			return placement.Code{}, err
		} else if !held.Code.IsCopies() {
			return held.Code, nil
		}
	}
	return placement.Code{}, nil
}

// MustGo reports whether the stripes have to be replaced, whether or not anybody has asked.
func (st Stripes) MustGo(room placement.Room) bool { return st.Partial || st.Cramped(room) }

// Cramped reports whether the nodes in use have no room for them, or for those of their Formers.
func (st Stripes) Cramped(room placement.Room) bool {
	return room.Cramps(st.Code) || slices.ContainsFunc(st.formerCodes, room.Cramps)
}

// NamesWithUnprovenStripes walks all the holdings, and returns the names of those whose stripes are not Proven.
func (s *Store) NamesWithUnprovenStripes(ctx context.Context) (map[string]bool, error) {
	names := map[string]bool{}
	for e, err := range s.Walk(ctx, holding.Prefix, maxPage, maxPage) {
		var held Holding
		if err := cmp.Or(err, e.Decode(&held)); err != nil {
			return nil, err
		}
		if !held.Code.IsCopies() && held.Proof != holding.Proven {
			names[held.Ref.Name] = true
		}
	}
	return names, nil
}

// SetProof records what has been found of a holding's stripes. The users of a Partial one are marked as degraded, so that status and maintenance go by their files.
func (s *Store) SetProof(ctx context.Context, id HoldingID, proof holding.Proof) error {
	return UntilSettled(ctx, func() error { // an append that begins must not waste the reading
		found, err := s.Holdings(ctx, []HoldingID{id})
		held := found[id]
		if err != nil || held == nil {
			return err
		}
		next, graph := *held, holding.Graph{held, nil}
		if next.Proof = proof; proof == holding.Proven {
			if graph[1], err = s.holdingIfAny(ctx, held.Parent); err != nil {
				return err
			}
		}
		same, ops, err := holding.Apply(graph, holding.Edit{Save: []Holding{next}})
		if err != nil {
			return err
		}
		if proof == holding.Partial {
			users, err := s.Users(ctx, held, catalog.MaxOps/2)
			if err != nil {
				return err
			}
			for _, ref := range users {
				ops = append(ops, MarkDegraded(ref))
			}
		}
		//guard:proof-holding same
		return s.Commit(ctx, same, ops...)
	})
}

// WhileMoving runs work that moves some versions of a name, from a first one on, and has the later ones follow.
// Each has a transaction of its own, so if the work is cut short the janitor has the rest follow. Until then it keeps off: see IsMoving.
func (s *Store) WhileMoving(ctx context.Context, first signal.Ref, work func() error) error {
	moving, behind := movingPrefix+first.Name+" "+rand.Text(), RefKey(BehindPrefix, first)
	defer s.giveUp(ctx, moving)
	//guard:move-marks-behind catalog.Put(behind, nil)
	marked, err := s.commitRev(ctx, nil, catalog.Put(moving, nil).InSession(), catalog.Put(behind, nil))
	if err != nil {
		return err
	}
	if err = work(); err == nil {
		_ = s.Commit(ctx, []catalog.Cond{{Key: behind, Rev: marked}}, catalog.Delete(behind)) // or else the janitor looks
	}
	return err
}

// IsMoving reports whether WhileMoving is under way for a name. Other work on its versions would have that start again.
func (s *Store) IsMoving(ctx context.Context, name string) (bool, error) {
	keys, _, err := s.Catalog.List(ctx, movingPrefix+name+" ", catalog.ListOptions{Limit: 1, KeysOnly: true})
	return len(keys) > 0, err
}

// giveUp deletes a key of this node's session: now, or else at a later tick.
func (s *Store) giveUp(ctx context.Context, key string) {
	if s.Commit(ctx, nil, catalog.Delete(key)) != nil {
		s.deleteSoon(catalog.Delete(key))
	}
}
