package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/shelf"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const (
	amendmentPrefix = "table/amendment/" // REF: an amendment, until all have been made
	// accessPlannedKey holds an accessPlan, once every access record and amendment has been saved.
	accessPlannedKey = "table/access-planned"
)

// accessPlan says how many versions got a notice, and when.
type accessPlan struct {
	Restricted int       `json:"restricted"`
	Time       time.Time `json:"time"`
}

// giveAccessRecords gives every signal an ID and an access record.
// It saves all its answers before it changes anything that they were inferred from, so it can be cut short anywhere.
func (u *Upgrader) giveAccessRecords(ctx context.Context) error {
	planned, err := u.versions.Catalog.Get(ctx, accessPlannedKey)
	if err == nil && planned.Rev == 0 {
		err = u.planAccess(ctx)
	}
	if err == nil {
		err = u.amendVersions(ctx)
	}
	if err == nil {
		err = u.rewrite(ctx, oldExtentPrefix, renameExtent)
	}
	if err == nil {
		err = u.rewrite(ctx, loadsPrefix, giveLoadIDs)
	}
	if err != nil {
		return err
	}
	return u.commit(ctx, nil, catalog.DeletePrefix(oldLogPrefix), catalog.Delete(copiesLoggedKey))
}

// planAccess saves the records and the amendments. It writes only keys that earlier releases did not have.
func (u *Upgrader) planAccess(ctx context.Context) error {
	old, err := u.readOldAccess(ctx)
	if err != nil {
		return err
	}
	in, plan, out := infer(old, u.shelf), accessPlan{Time: u.versions.Clock.Now()}, u.newBatcher(ctx)
	for _, v := range old.versions.All() {
		if a := in.amend(v); a != nil {
			if out.add(nil, a.save(v.Ref)); a.Notice != "" {
				plan.Restricted++
			}
		}
	}
	for name, h := range old.heads.All() {
		if id := IDOf(old.headLineage(name)); id != h.ID {
			out.add(nil, catalog.PutJSON(amendmentPrefix+name, amendment{ID: id}))
		}
	}
	var last int64
	end, unread := u.versions.Catalog.Get(ctx, access.LastChangeKey)
	history, err := u.readEntrusted(ctx)
	err = cmp.Or(err, unread, end.Decode(&last))
	if err != nil {
		return errors.Join(err, out.wait())
	}
	for _, r := range in.records.All() {
		if r.Change != 0 {
			last++
			r.Change = last
		}
		out.add(nil, r.Put()...)
		history.Add(r.Embargo)
		u.advance(ctx)
	}
	for _, op := range history.Put() {
		out.add(nil, op)
	}
	if err := out.wait(); err != nil || in.records.IsEmpty() {
		return err
	}
	if plan.Restricted > 0 {
		slog.Warn("the upgrade has restricted who may read some versions: the events with the action restrict say which, and why", "versions", plan.Restricted)
	}
	return u.commit(ctx, nil, catalog.PutJSON(access.LastChangeKey, last), catalog.PutJSON(accessPlannedKey, plan))
}

// editRecords calls change with the access record and the value of each ID in a map, and commits a few at a time.
func editRecords[T any](ctx context.Context, u *Upgrader, values shelf.Map[T], change func(*access.Edit, access.Record, T)) error {
	for ids := range values.KeysBy(batchOps / 8) {
		edit := access.NewEdit(u.versions.Catalog)
		if _, err := edit.Embargoes(ctx, ids); err != nil { // reads them all in one call
			return err
		}
		for _, id := range ids {
			r, err := edit.Get(ctx, id)
			if err != nil {
				return err
			}
			change(edit, r, values.Get(id))
			u.advance(ctx)
		}
		conds, ops, err := edit.Transaction(ctx)
		if err == nil && len(ops) > 0 {
			err = u.commit(ctx, conds, ops...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// save keeps a version's amendment for amendVersions.
func (a amendment) save(ref signal.Ref) catalog.Op {
	return catalog.PutJSON(version.RefKey(amendmentPrefix, ref), a)
}

// amendVersions makes the amendments. That of a head has only a name in its key.
func (u *Upgrader) amendVersions(ctx context.Context) error {
	amendments := shelf.NewMap[amendment](u.shelf)
	if err := decodeEach(ctx, u, amendmentPrefix, func(key string, a *amendment) { amendments.Set(key, *a) }); err != nil {
		return err
	}
	out := u.newBatcher(ctx)
	for some := range amendments.KeysBy(pageKeys) {
		keys := make([]string, len(some))
		for i, key := range some {
			if keys[i] = oldHeadPrefix + key; strings.Contains(key, " ") {
				keys[i] = version.RecordPrefix + key
			}
		}
		entries, err := u.versions.Catalog.GetMany(ctx, keys...)
		for i := 0; i < len(entries) && err == nil; i++ {
			var ops []catalog.Op
			if ops, err = amendments.Get(some[i]).apply(ctx, entries[i]); err == nil {
				//guard:amend-record entries[i].Same()
				out.add([]catalog.Cond{entries[i].Same()}, append(ops, catalog.Delete(amendmentPrefix+some[i]))...)
			}
			u.advance(ctx)
		}
		if err != nil {
			return errors.Join(err, out.wait())
		}
	}
	return out.wait()
}

// apply returns the changes to a version's record or a head.
func (a amendment) apply(ctx context.Context, e catalog.Entry) (ops []catalog.Op, _ error) {
	if strings.HasPrefix(e.Key, oldHeadPrefix) {
		h := version.Head{Same: e.Same()}
		err := e.Decode(&h)
		h.ID = a.ID
		return []catalog.Op{h.Put()}, err
	}
	var r version.Record
	if err := e.Decode(&r); err != nil || e.Rev == 0 {
		return nil, err
	}
	r.ID, r.Original, r.Sources = a.ID, a.Original, a.Sources
	if r.Bind(a.Embargoes); a.Notice != "" {
		ops = append(ops, event.OfSignal(ctx, "restrict", r.Ref(), fmt.Sprintf("owner %s, %s; %s", r.Owner, r.Access, a.Notice)))
	}
	return append(ops, r.Put()), nil
}

// renameExtent keys a recording's usage by its ID, in place of the lineage that its records stored.
func renameExtent(e catalog.Entry) ([]catalog.Op, error) {
	name, stored, _ := strings.Cut(strings.TrimPrefix(e.Key, oldExtentPrefix), " ")
	if id := IDOf(ownLineage(name, stored)); id != stored {
		return []catalog.Op{catalog.Delete(e.Key), catalog.Put(oldExtentPrefix+name+" "+id, e.Value)}, nil
	}
	return nil, nil
}

// giveLoadIDs leaves a load that is under way as this release would have begun it.
// The embargoes that it brought with it are no longer among its sources, and so get records when it ends.
func giveLoadIDs(e catalog.Entry) ([]catalog.Op, error) {
	if !strings.HasSuffix(e.Key, "/about") {
		return nil, nil
	}
	var l version.Loading
	if err := e.Decode(&l); err != nil {
		return nil, err
	}
	r := &l.Record
	r.Sources = idsOf(slices.DeleteFunc(r.Sources, func(lineage string) bool { return lineage == r.ID || strings.Contains(lineage, ", dumped") }))
	r.ID = IDOf(r.ID)
	for i, embargo := range r.Embargoes {
		r.Embargoes[i].Signal = IDOf(embargo.Signal)
	}
	if r.Made != nil && r.Project != "" { // it was to have terms of its own
		r.Embargoes, r.Access = append(r.Embargoes, api.Embargo{Owner: r.Owner, Access: r.Access}), api.Access{}
	}
	return []catalog.Op{catalog.PutJSON(e.Key, l)}, nil
}

// Restricted returns how many versions got a notice, until that is a month old.
func (u *Upgrader) Restricted(ctx context.Context) (versions int, _ error) {
	const shownFor = 30 * 24 * time.Hour
	plans, err := u.versions.Catalog.GetMany(ctx, accessPlannedKey, archivedPlannedKey, hiddenPlannedKey)
	for _, e := range plans {
		var plan accessPlan
		if err = cmp.Or(err, e.Decode(&plan)); u.versions.Clock.Since(plan.Time) <= shownFor {
			versions += plan.Restricted
		}
	}
	return versions, err
}
