package access

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// Edit reads records, and gathers one transaction's changes to them. Its reads see those changes.
type Edit struct {
	catalog *catalog.Catalog
	records records
	revs    map[string]int64 // of each record that has been fetched
	// depended has the IDs that Get was asked for, and changed those that were Put.
	depended, changed map[string]bool
	created           []string
}

// NewEdit begins one, without a call.
func NewEdit(c *catalog.Catalog) *Edit {
	return &Edit{catalog: c, records: records{}, revs: map[string]int64{}, depended: map[string]bool{}, changed: map[string]bool{}}
}

// fetch reads those of some records that the edit lacks, and their families'.
func (e *Edit) fetch(ctx context.Context, ids []string) error {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id string) bool { _, has := e.records[id]; return has || id == "" })
	for some := range slices.Chunk(ids, catalog.MaxOps) {
		keys, families := make([]string, len(some)), make([]string, len(some))
		for i, id := range some {
			keys[i] = RecordPrefix + id
		}
		entries, err := e.catalog.GetMany(ctx, keys...)
		if err != nil {
			return err
		}
		for i, entry := range entries {
			var r Record
			if err := entry.Decode(&r); err != nil {
				return err
			}
			e.records[some[i]], e.revs[some[i]], families[i] = r, entry.Rev, r.Family
		}
		if err := e.fetch(ctx, families); err != nil {
			return err
		}
	}
	return nil
}

// present returns a record with the terms that it will have after the commit. Transaction numbers a family's change after any signal's.
func (e *Edit) present(id string) Record {
	switch r := e.records[id]; {
	case e.changed[r.Family]:
		return r.withTermsOf(e.records[r.Family])
	case e.changed[id]:
		return r
	}
	return e.records.present(id)
}

// Get returns a record with its present terms, or one that is not Known. The transaction fails if it changes first.
func (e *Edit) Get(ctx context.Context, id string) (Record, error) {
	err := e.fetch(ctx, []string{id})
	r := e.present(id)
	e.depended[id], e.depended[r.Family] = true, true
	return r, err
}

// Embargoes returns the present terms of those of some IDs that are private. An unknown ID lets in only administrators.
func (e *Edit) Embargoes(ctx context.Context, ids []string) (embargoes []api.Embargo, _ error) {
	if err := e.fetch(ctx, ids); err != nil {
		return nil, err
	}
	for _, id := range ids {
		if r := e.present(id); !r.Known() {
			embargoes = append(embargoes, api.Embargo{Signal: id, Access: api.Access{Project: api.OwnerOnly}})
		} else if r.Project != "" {
			embargoes = append(embargoes, r.Embargo)
		}
	}
	return embargoes, nil
}

// Create gives a new ID its record. No stored version lists it, so it needs no entry in the log.
func (e *Edit) Create(terms api.Embargo) {
	e.records[terms.Signal], e.created = Record{Embargo: terms}, append(e.created, terms.Signal)
}

// Put changes a record that Get has read, or makes one, and logs it.
func (e *Edit) Put(r Record) {
	was := e.records.present(r.Signal)
	r.Change, r.Doubt, r.ChosenAt, r.LoadOf = was.Change, was.Doubt, 0, cmp.Or(was.LoadOf, r.LoadOf)
	if (r.Untraced || r.Suspect) && r.Chosen().Equal(was.Chosen()) && (r.Untraced || r.Access == was.Access) {
		r.ChosenAt = e.records.chosenAt(r.Signal)
	}
	e.records[r.Signal], e.changed[r.Signal] = r, true
}

// Transaction returns the conditions and the changes to commit.
func (e *Edit) Transaction(ctx context.Context) (conds []catalog.Cond, ops []catalog.Op, _ error) {
	for _, id := range slices.Sorted(maps.Keys(e.depended)) {
		if rev, fetched := e.revs[id]; fetched {
			//guard:access-record catalog.Cond{Key: RecordPrefix + id, Rev: rev}
			conds = append(conds, catalog.Cond{Key: RecordPrefix + id, Rev: rev})
		}
	}
	var saved []Record
	for _, id := range e.created {
		saved = append(saved, e.records[id])
	}
	if len(e.changed) > 0 {
		var last int64
		end, err := e.catalog.Get(ctx, LastChangeKey)
		if err := cmp.Or(err, end.Decode(&last)); err != nil {
			return nil, nil, err
		}
		for _, id := range slices.Sorted(maps.Keys(e.changed)) {
			r := e.records[id]
			if r.Change != 0 {
				ops = append(ops, catalog.Delete(changeKey(r.Change)))
			}
			last++
			r.Change = last
			saved = append(saved, r)
		}
		//guard:set-log end.Same()
		conds, ops = append(conds, end.Same()), append(ops, catalog.PutJSON(LastChangeKey, last))
	}
	history := History{}
	for _, r := range saved {
		ops = append(ops, r.Put()...)
		history.Add(r.Embargo)
	}
	return conds, append(ops, history.Put()...), nil
}
