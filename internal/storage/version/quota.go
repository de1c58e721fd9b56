package version

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
)

// What a user's results take is kept in a ledger, with an entry for each result that is committed or dropped.

// Charge is what a result counts against its owner's quota.
type Charge struct {
	User  string `json:"user"`
	Bytes int64  `json:"bytes"`
	// Exempt marks a result of format 1, which counts in usage but against no quota.
	Exempt bool `json:"exempt,omitempty"`
}

// chargedBytes returns what a result counts for, given the size of one copy of its rows.
func chargedBytes(m signal.Meta, form packed.Form, stored int64) int64 {
	if m.Kind != signal.Voltage { // so it may have rows of weights
		return max(stored, ResultBytes(m, form))
	}
	return ResultBytes(m, form)
}

// Due returns the charge that a finished result should have.
func (r *Record) Due() Charge {
	return Charge{User: r.Owner, Bytes: chargedBytes(r.Meta, r.Form(), r.Bytes)}
}

// Recharge gives a result another charge, and returns the changes to the ledgers. Save the record with them.
func (r *Record) Recharge(c Charge) []catalog.Op {
	refund := r.Charge.enter(-r.Charge.Bytes)
	r.Charge = c
	return []catalog.Op{refund, c.enter(c.Bytes)}
}

// enter returns the change that adds some bytes, or takes them away, where the charge counts.
func (c Charge) enter(bytes int64) catalog.Op {
	if c.Exempt {
		return Tally(c.User, api.Usage{ResultBytes: bytes})
	}
	return newEntry(spentPrefix, c.User, bytes)
}

func spentBy(user string) string { return spentPrefix + user + "/" }

func addBytes(a, b int64) int64 { return a + b }

// SetQuota sets the most bytes that a user's results may take, or with nil removes the limit. It drops nothing.
func (s *Store) SetQuota(ctx context.Context, user string, bytes *int64) error {
	if bytes == nil {
		return s.Commit(ctx, nil, catalog.Delete(quotaPrefix+user), event.Of(ctx, "quota", event.User, user, "none"))
	}
	if *bytes < 0 {
		return errs.Invalid.Errorf("a quota can't be negative")
	}
	return s.Commit(ctx, nil, catalog.PutJSON(quotaPrefix+user, *bytes), event.Of(ctx, "quota", event.User, user, fmt.Sprint(*bytes, " bytes")))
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
	q.Used, err = sumOf(lists[0], addBytes)
	//guard:quota-unspent catalog.Unchanged(spentBy(user), last)
	return q, catalog.Unchanged(spentBy(user), last), err
}

// CanAfford returns an error if results, whose sizes are given by name, would take a user past their quota. One under another's name counts against that user.
func (s *Store) CanAfford(ctx context.Context, user string, sizes map[string]int64) error {
	limit, err := s.Catalog.Get(ctx, quotaPrefix+user)
	if err != nil || limit.Rev == 0 {
		return err
	}
	keys := []string{catalog.RestoredKey}
	for name := range sizes {
		keys = append(keys, headPrefix+name)
	}
	entries, err := s.getMany(ctx, keys...)
	if err != nil {
		return err
	}
	var bytes int64
	for _, e := range entries[1:] {
		if h, err := decodeHead(e, entries[0]); err != nil {
			return err
		} else if h.Latest == 0 || h.Owner == user {
			bytes += sizes[h.name]
		}
	}
	_, err = s.afford(ctx, user, limit, bytes)
	return err
}

// affordNow is afford for the user's present limit.
func (s *Store) affordNow(ctx context.Context, user string, bytes int64) ([]catalog.Cond, error) {
	limit, err := s.Catalog.Get(ctx, quotaPrefix+user)
	if err != nil {
		return nil, err
	}
	fits, err := s.afford(ctx, user, limit, bytes)
	//guard:quota-limit limit.Same()
	return append(fits, limit.Same()), err
}

// afford returns the conditions under which some bytes fit in a user's limit.
func (s *Store) afford(ctx context.Context, user string, limit catalog.Entry, bytes int64) ([]catalog.Cond, error) {
	if limit.Rev == 0 {
		return nil, nil
	}
	q, unspent, err := s.quota(ctx, user, limit)
	if err == nil && bytes > max(0, *q.Bytes-q.Used) {
		err = errs.Denied.Errorf("the results need %s, and %s has used %s of a quota of %s: drop some results, or ask an administrator for more",
			humanize.IBytes(uint64(bytes)), user, humanize.IBytes(uint64(q.Used)), humanize.IBytes(uint64(*q.Bytes)))
	}
	return []catalog.Cond{unspent}, err
}
