package version

import (
	"context"
	"crypto/rand"
	"path"

	"github.com/dustin/go-humanize"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// What a user's results take is the sum of some entries, one for each result that is committed or dropped,
// which the janitor adds up. With one counter, all of a user's jobs would race to commit.

// Charge is what a result counts against the quota of the user who made it.
type Charge struct {
	User  string `json:"user"`
	Bytes int64  `json:"bytes"`
}

func spentBy(user string) string { return spentPrefix + user + "/" }

func spend(user string, bytes int64) catalog.Op {
	return catalog.PutJSON(spentBy(user)+rand.Text(), bytes)
}

func sumOf(entries []catalog.Entry) (sum int64, err error) {
	for _, e := range entries {
		var bytes int64
		if err := e.Decode(&bytes); err != nil {
			return 0, err
		}
		sum += bytes
	}
	return sum, nil
}

// SetQuota sets the most bytes that a user's results may take, or with nil removes the limit. It drops nothing.
func (s *Store) SetQuota(ctx context.Context, user string, bytes *int64) error {
	if bytes == nil {
		return s.Commit(ctx, nil, catalog.Delete(quotaPrefix+user))
	}
	if *bytes < 0 {
		return errs.Invalid.Errorf("a quota can't be negative")
	}
	return s.Commit(ctx, nil, catalog.PutJSON(quotaPrefix+user, *bytes))
}

// Quota returns a user's limit, and what their results take.
func (s *Store) Quota(ctx context.Context, user string) (api.Quota, error) {
	limit, err := s.Catalog.Get(ctx, quotaPrefix+user)
	if err != nil {
		return api.Quota{}, err
	}
	q, _, err := s.quota(ctx, user, limit)
	return q, err
}

// quota also returns a condition that holds until more is spent.
func (s *Store) quota(ctx context.Context, user string, limit catalog.Entry) (q api.Quota, unspent catalog.Cond, err error) {
	if q.Name = user; limit.Rev != 0 {
		if err := limit.Decode(&q.Bytes); err != nil {
			return q, unspent, err
		}
	}
	lists, err := s.Catalog.ListMany(ctx, spentBy(user))
	if err != nil {
		return q, unspent, err
	}
	var last int64
	for _, e := range lists[0] {
		last = max(last, e.Rev)
	}
	q.Used, err = sumOf(lists[0])
	return q, catalog.Unchanged(spentBy(user), last), err
}

// CanAfford returns an error if results of some size would take a user past their quota.
func (s *Store) CanAfford(ctx context.Context, user string, bytes int64) error {
	limit, err := s.Catalog.Get(ctx, quotaPrefix+user)
	if err == nil {
		_, err = s.afford(ctx, user, limit, bytes)
	}
	return err
}

// afford returns the conditions under which some bytes fit in a user's limit.
func (s *Store) afford(ctx context.Context, user string, limit catalog.Entry, bytes int64) ([]catalog.Cond, error) {
	if limit.Rev == 0 {
		return nil, nil
	}
	q, unspent, err := s.quota(ctx, user, limit)
	if err == nil && bytes > *q.Bytes-q.Used {
		err = errs.Denied.Errorf("the results need %s, and %s has used %s of a quota of %s: drop some results, or ask an administrator for more",
			humanize.IBytes(uint64(bytes)), user, humanize.IBytes(uint64(q.Used)), humanize.IBytes(uint64(*q.Bytes)))
	}
	return []catalog.Cond{unspent}, err
}

// addUpSpending replaces each user's entries with one.
func (s *Store) addUpSpending(ctx context.Context) error {
	byUser := map[string][]catalog.Entry{}
	for e, err := range s.Catalog.All(ctx, spentPrefix, catalog.ListOptions{}) {
		if err != nil {
			return err
		}
		if user := path.Base(path.Dir(e.Key)); len(byUser[user]) < catalog.MaxOps/2 {
			byUser[user] = append(byUser[user], e)
		}
	}
	for user, entries := range byUser {
		sum, err := sumOf(entries)
		if err != nil {
			return err
		}
		if len(entries) == 1 {
			continue
		}
		var conds []catalog.Cond
		var ops []catalog.Op
		for _, e := range entries {
			conds, ops = append(conds, e.Same()), append(ops, catalog.Delete(e.Key))
		}
		if sum != 0 {
			ops = append(ops, spend(user, sum))
		}
		if err := s.Commit(ctx, conds, ops...); err != nil {
			return err
		}
	}
	return nil
}
