package holding

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
)

// ErrRaced says that a transaction lost a race, and is worth planning again.
var ErrRaced = errs.Conflict.Errorf("the signal kept changing: try again")

// Graph is some holdings as they were read from the catalog. It must have every stored holding that an edit saves or deletes,
// whose count it changes, or that it makes a parent. Nil entries are ignored.
type Graph []*Holding

// Edit is one transaction's changes to the holdings. Zero IDs are ignored.
type Edit struct {
	// Save has new holdings, and changed copies of stored ones. Their Parent and Former are counted, and their Refs is ignored.
	Save []Holding
	// Refer and Release have a holding once for each reference that a record or a key gains or gives up.
	Refer, Release []ID
	// Delete has stored holdings that are left with no references. Their own references are given up.
	Delete []ID
}

// Apply returns the conditions and changes that make an edit, and queues for deletion each holding that loses its last reference.
// It changes neither argument. A reference that only passes from one referrer to another costs no condition and no change.
//
// It checks the invariants against what the edit adds, and not against what is stored already. So a release is never refused.
// A graph is read in several calls, and may be stale. Where that could explain a refusal, the error is ErrRaced.
func Apply(g Graph, e Edit) (conds []catalog.Cond, ops []catalog.Op, _ error) {
	c := change{before: map[ID]*Holding{}, after: map[ID]*Holding{}, gained: map[ID]int{}, deleted: map[ID]bool{}}
	for _, h := range g {
		if h != nil {
			c.before[h.ID] = h
		}
	}
	if err := c.count(e); err != nil {
		return nil, nil, err
	}
	for _, h := range e.Save {
		if err := c.checkParent(&h); err != nil {
			return nil, nil, err
		}
	}
	for _, id := range c.order {
		old, h := c.before[id], c.after[id]
		if err := checkCount(old, h, c.deleted[id]); err != nil {
			return nil, nil, err
		}
		if old != nil {
			conds = append(conds, old.Same)
		}
		if !c.deleted[id] {
			if ops = append(ops, catalog.PutJSON(id.Key(Prefix), h)); h.Refs == 0 && c.gained[id] < 0 {
				ops = append(ops, catalog.PutJSON(id.Key(FreePrefix), id))
			}
		} else if ops = append(ops, catalog.Delete(id.Key(Prefix))); old.Refs <= 0 {
			ops = append(ops, catalog.Delete(id.Key(FreePrefix)))
		}
	}
	return conds, ops, nil
}

// Create returns the changes that store some new holdings, each with one reference from a record or a key.
func Create(holdings ...Holding) ([]catalog.Op, error) {
	e := Edit{Save: holdings}
	for _, h := range holdings {
		e.Refer = append(e.Refer, h.ID)
	}
	_, ops, err := Apply(nil, e)
	return ops, err
}

// change is an edit as it is worked out.
type change struct {
	before map[ID]*Holding
	// after has a private copy of each holding that is to be written or deleted, and order has their IDs.
	after   map[ID]*Holding
	order   []ID
	gained  map[ID]int // references, less those given up
	deleted map[ID]bool
}

// count fills in after, with the new counts.
func (c *change) count(e Edit) error {
	gains, losses := slices.Clone(e.Refer), slices.Clone(e.Release)
	for _, h := range e.Save {
		if h.ID == (ID{}) || h.Parent == h.ID || h.Former == h.ID || c.after[h.ID] != nil {
			return errs.Internal.Errorf("holding %v of %s has no ID, refers to itself, or is saved twice", h.ID, h.Ref)
		}
		h.Refs, gains = 0, append(gains, h.Parent, h.Former)
		if old := c.before[h.ID]; old != nil {
			h.Refs, losses = old.Refs, append(losses, old.Parent, old.Former)
		}
		c.after[h.ID], c.order = &h, append(c.order, h.ID)
	}
	for _, id := range e.Delete {
		old := c.before[id]
		if old == nil || c.after[id] != nil {
			return errs.Internal.Errorf("holding %v is to be deleted, but was not read or is also saved", id)
		}
		c.after[id], c.order, c.deleted[id] = new(*old), append(c.order, id), true
		losses = append(losses, old.Parent, old.Former)
	}
	least := map[ID]int{} // the references that this edit shows to exist
	for _, id := range gains {
		c.gained[id]++
		least[id]++
	}
	for _, id := range losses {
		c.gained[id]--
	}
	for _, id := range slices.Concat(gains, losses) {
		if id == (ID{}) || c.gained[id] == 0 || c.after[id] != nil {
			continue
		} else if c.before[id] == nil {
			return errs.Internal.Errorf("the count of holding %v is to change by %+d, but it was not read", id, c.gained[id])
		}
		c.after[id], c.order = new(*c.before[id]), append(c.order, id)
	}
	for id, h := range c.after {
		// A stored count that is too low must neither block a release, nor free a holding that is known to be in use.
		h.Refs = max(h.Refs+c.gained[id], least[id])
	}
	return nil
}

// checkCount checks invariants 1 and 2 for a holding that is about to be written or deleted. old is nil if it is new.
func checkCount(old, h *Holding, deleted bool) error {
	switch {
	//guard:holding-deleted-unused h.Refs > 0
	case deleted && h.Refs > 0:
		return errs.Internal.Errorf("holding %v of %s is to be deleted with %d references left", h.ID, h.Ref, h.Refs)
	case old == nil && h.Refs == 0:
		return errs.Internal.Errorf("the new holding %v of %s has no references, so nothing would ever free it", h.ID, h.Ref)
	//guard:holding-freed-for-good old.Refs <= 0
	case old != nil && old.Refs <= 0 && h.Refs > 0:
		return errs.Conflict.Errorf("holding %v of %s has been freed, and can't have %d references: %w", h.ID, h.Ref, h.Refs, ErrRaced)
	}
	return nil
}

// checkParent checks invariants 3 to 5 for a holding that is saved, and marks any new parent as Appended.
func (c *change) checkParent(h *Holding) error {
	var old Holding
	if stored := c.before[h.ID]; stored != nil {
		old = *stored
	}
	isNewChild, isNewlyProven := h.Parent != old.Parent, h.Proof == Proven && old.Proof != Proven
	if h.Parent == (ID{}) || !isNewChild && !isNewlyProven && h.Code == old.Code {
		return nil
	}
	parent := c.after[h.Parent]
	if parent == nil {
		parent = c.before[h.Parent]
	} else if isNewChild && parent.Ref.Name != "" { // what a job's results have in common belongs to no version
		parent.Appended = true
	}
	if parent == nil {
		return errs.Internal.Errorf("holding %v of %s is to continue %v, which was not read", h.ID, h.Ref, h.Parent)
	} else if h.Proof == Proven && !parent.Code.IsCopies() && parent.Proof != Proven {
		return errs.Unavailable.Errorf("the stripes of %s can't count as proven before those of %s, which it continues: try again", h.Ref, parent.Ref)
	} else if !isNewChild && h.Code == old.Code {
		return nil
	}
	return parent.MayBeContinued(h.Code)
}

// MayBeContinued returns nil if a holding with some code may have h as its parent.
func (h *Holding) MayBeContinued(code placement.Code) error {
	//guard:mover-base-held h.Refs <= 0
	//guard:mover-base-uncut h.CutAt > 0
	if h.Refs <= 0 || h.CutAt > 0 {
		return ErrRaced
	} else if !code.IsCopies() && h.Code != code {
		return errs.Corrupt.Errorf("stripes of %s can't continue %s, which has %s", code, h.Ref, h.Code)
	}
	return nil
}
