package version

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// staged is the changes that a large drop has planned for one record or head. largedrop.go has the steps.
type staged struct {
	Drop string       `json:"drop"`
	Ops  []catalog.Op `json:"ops,omitempty"`
}

// lockMark ends the key of a head's staged changes, which is also the name's lock. It sorts after any version, and so is settled last.
const lockMark = "~"

func lockKey(name string) string { return stagedPrefix + name + " " + lockMark }

// nameIn returns the name of a record's or a head's key, or "" for any other.
func nameIn(key string) string {
	if strings.HasPrefix(key, RecordPrefix) {
		return RefIn(key).Name
	} else if name, ok := strings.CutPrefix(key, headPrefix); ok {
		return name
	}
	return ""
}

// stagedKeyOf returns where the changes to a record or a head are staged.
func stagedKeyOf(key string) string {
	if ref, ok := strings.CutPrefix(key, RecordPrefix); ok {
		return stagedPrefix + ref
	}
	return lockKey(nameIn(key))
}

// ReadingNow returns a context whose reads all see the catalog as it is now.
func (s *Store) ReadingNow(ctx context.Context) (context.Context, error) {
	_, rev, err := s.Catalog.List(catalog.ReadingAt(ctx, 0), decidedKey, catalog.ListOptions{KeysOnly: true})
	return catalog.ReadingAt(ctx, rev), err
}

// withStaged returns some keys, then decidedKey, and then the keys of any changes that may be staged for them.
func withStaged(keys []string) []string {
	all := append(slices.Clip(keys), decidedKey)
	for _, key := range keys {
		if nameIn(key) != "" {
			all = append(all, stagedKeyOf(key))
		}
	}
	return all
}

// getMany is catalog.GetMany, with the records and heads as a decided drop leaves them.
func (s *Store) getMany(ctx context.Context, keys ...string) ([]catalog.Entry, error) {
	found, err := s.Catalog.GetMany(ctx, withStaged(keys)...)
	if err != nil {
		return nil, err
	}
	entries, decided, changes := found[:len(keys)], found[len(keys)], found[len(keys)+1:]
	return entries, overlay(entries, decided, changes)
}

// all is catalog.All for records or heads, as a decided drop leaves them.
func (s *Store) all(ctx context.Context, prefix string, o catalog.ListOptions) iter.Seq2[catalog.Entry, error] {
	o.Beside = []string{decidedKey}
	return func(yield func(catalog.Entry, error) bool) {
		for page, err := range s.Catalog.Pages(ctx, prefix, o) {
			if err == nil && len(page.Entries) > 0 {
				err = s.overlayPage(catalog.ReadingAt(ctx, page.Rev), page.Entries, page.Beside[0])
			}
			if err != nil {
				yield(catalog.Entry{}, err)
				return
			}
			for _, e := range page.Entries {
				if !yield(e, nil) {
					return
				}
			}
		}
	}
}

// overlayPage is overlay for records or heads that were read, with decided, at the revision that ctx reads.
func (s *Store) overlayPage(ctx context.Context, entries []catalog.Entry, decided catalog.Entry) error {
	if decided.Rev == 0 {
		return nil
	}
	keys := make([]string, len(entries))
	for i, e := range entries {
		keys[i] = stagedKeyOf(e.Key)
	}
	changes, err := s.Catalog.GetMany(ctx, keys...)
	return cmp.Or(err, overlay(entries, decided, changes))
}

// overlay gives some entries the values that the decided drop has staged among some changes.
// They keep their revisions, so a commit that depends on one fails, once it has settled the name.
func overlay(entries []catalog.Entry, decided catalog.Entry, changes []catalog.Entry) error {
	if decided.Rev == 0 {
		return nil
	}
	values := map[string][]byte{}
	for _, e := range changes {
		ops, err := decidedOps(e, decided)
		if err != nil {
			return err
		}
		for _, op := range ops {
			values[op.Key()] = op.Value()
		}
	}
	for i, e := range entries {
		if value, ok := values[e.Key]; ok {
			entries[i].Value = value
		}
	}
	return nil
}

// decidedOps returns the changes in a staged entry, if they are the decided drop's.
func decidedOps(e, decided catalog.Entry) ([]catalog.Op, error) {
	var change staged
	if err := e.Decode(&change); err != nil || change.Drop != string(decided.Value) {
		return nil, err
	}
	return change.Ops, nil
}

// Unsettled returns what a decided drop has yet to put under a prefix, at the revision that ctx must be reading.
func (s *Store) Unsettled(ctx context.Context, prefix string) (entries []catalog.Entry, _ error) {
	decided, err := s.Catalog.Get(ctx, decidedKey)
	if err != nil || decided.Rev == 0 {
		return nil, err
	}
	for e, err := range s.Walk(ctx, stagedPrefix, stagedPage, stagedPage) {
		ops, unread := decidedOps(e, decided)
		if err := cmp.Or(err, unread); err != nil {
			return nil, err
		}
		for _, op := range ops {
			if strings.HasPrefix(op.Key(), prefix) {
				entries = append(entries, catalog.Entry{Key: op.Key(), Value: op.Value(), Rev: decided.Rev})
			}
		}
	}
	return entries, nil
}

// locksOf returns the locks of the names whose records or heads must be as they were read.
func locksOf(conds []catalog.Cond) (locks []string) {
	for _, cond := range conds {
		if name := nameIn(cond.Key); name != "" && cond.Rev != 0 {
			locks = append(locks, lockKey(name))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(locks)))
}

// awaitUnlocked returns once each of some locks has been seen free. It waits only for a drop that is still staging.
func (s *Store) awaitUnlocked(ctx context.Context, locks []string) error {
	ctx = catalog.ReadingAt(ctx, 0)
	held, err := s.Catalog.GetMany(ctx, locks...)
	if err != nil {
		return err
	}
	for _, lock := range held {
		if lock.Rev == 0 {
			continue
		}
		var change staged
		if err := lock.Decode(&change); err != nil {
			return err
		}
		for {
			if claim, err := s.Catalog.Get(ctx, stagingPrefix+change.Drop); err != nil {
				return err
			} else if claim.Rev == 0 {
				break
			} else if !sleep.For(ctx, s.Pace/10) {
				return context.Cause(ctx)
			}
		}
		if err := s.settle(ctx, strings.TrimSuffix(lock.Key, lockMark)); err != nil {
			return err
		}
	}
	return nil
}

// stagedPage is how many staged entries are read at once.
const stagedPage = 256

// SettleDrops finishes the large drop that has been decided, and clears away those that were abandoned.
func (s *Store) SettleDrops(ctx context.Context) error { return s.settle(ctx, stagedPrefix) }

// settle makes the decided drop's changes under stagedPrefix, or under one name's part of it, and deletes those of abandoned drops.
// Any number may do so at once.
func (s *Store) settle(ctx context.Context, prefix string) error {
	return UntilSettled(ctx, func() error {
		// A drop that is decided before the walk begins has staged all that it will, so the walk misses none of it.
		decided, err := s.Catalog.Get(ctx, decidedKey)
		if err != nil {
			return err
		}
		var p part
		abandoned := map[string]bool{}
		for e, err := range s.Walk(ctx, prefix, stagedPage, stagedPage) {
			var change staged
			if err := cmp.Or(err, e.Decode(&change)); err != nil {
				return err
			}
			if change.Drop == string(decided.Value) {
				if err := change.backdate(decided.Rev); err != nil {
					return err
				}
				//guard:settle-decided e.Same()
				p.add([]catalog.Cond{e.Same()}, append(change.Ops, catalog.Delete(e.Key))...)
			} else if gone, err := s.isAbandoned(ctx, change.Drop, abandoned); err != nil {
				return err
			} else if gone {
				//guard:settle-abandoned e.Same()
				p.add([]catalog.Cond{e.Same()}, catalog.Delete(e.Key))
			}
			if p.full() {
				if err := p.flush(ctx, s); err != nil {
					return err
				}
			}
		}
		if prefix == stagedPrefix && decided.Rev != 0 {
			//guard:settle-end decided.Same()
			p.add([]catalog.Cond{decided.Same()}, catalog.Delete(decidedKey))
		}
		return p.flush(ctx, s)
	})
}

// isAbandoned reports whether a drop is neither staging nor decided. One that has been settled has nothing left to delete. known saves asking again.
func (s *Store) isAbandoned(ctx context.Context, drop string, known map[string]bool) (bool, error) {
	if _, ok := known[drop]; !ok {
		found, err := s.Catalog.GetMany(ctx, stagingPrefix+drop, decidedKey)
		if err != nil {
			return false, err
		}
		//guard:settle-only-abandoned found[0].Rev == 0 => true
		known[drop] = found[0].Rev == 0 && string(found[1].Value) != drop
	}
	return known[drop], nil
}

// backdate has a staged record say that it changed when its drop was decided, since that is when readers saw it change.
func (c *staged) backdate(decided int64) error {
	for i, op := range c.Ops {
		if strings.HasPrefix(op.Key(), RecordPrefix) {
			r, err := decode(catalog.Entry{Key: op.Key(), Value: op.Value(), Rev: decided})
			if err != nil {
				return err
			}
			r.OnlyMoved()
			c.Ops[i] = r.Put()
		}
	}
	return nil
}
