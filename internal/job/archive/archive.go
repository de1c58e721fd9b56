// Package archive keeps old jobs in the catalog, in little room: their records in
// compressed pages up to a budget, and their keys in a fixed number of buckets.
//
// Every change is safe to repeat, and conditional on what it read. So a
// caller adds jobs here first, and deletes their own records afterwards.
package archive

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// The catalog's keys. A page has the jobs from its first up to the next page's.
// FIRST is the ID of that first job, mirrored, so that the newest page sorts first.
const (
	pagePrefix    = "job/archive/page/"    // FIRST: the jobs
	summaryPrefix = "job/archive/summary/" // FIRST: a summary
	totalKey      = "job/archive/bytes"    // of all pages, and rewritten with any
	bucketPrefix  = "job/archive/keys/"    // four hexadecimal digits: a bucket
)

const (
	// Budget is an eighth of the catalog.
	Budget = 1 << 30
	// BatchBytes is how much JSON to give Add at a time. A page has up to twice as much.
	BatchBytes = 512 << 10
)

// Archive is one node's access to the old jobs.
type Archive struct{ Catalog *catalog.Catalog }

// summary lets a page be passed over, or deleted, unread.
type summary struct {
	Users []string `json:"users"`
	Last  string   `json:"last"`
	Bytes int64    `json:"bytes"`
}

// mirror reverses the order of IDs, which all have one length. It is its own inverse.
func mirror(id string) string {
	const digits = "0123456789abcdefghijklmnopqrstuvwxyz"
	return strings.Map(func(r rune) rune {
		if i := strings.IndexRune(digits, r); i >= 0 {
			return rune(digits[len(digits)-1-i])
		}
		return r
	}, id)
}

// pageOf returns the catalog's entry for the page in which a job belongs, with Rev 0 if the job is older than any.
func (a Archive) pageOf(ctx context.Context, id string) (catalog.Entry, error) {
	name := mirror(id)
	justBefore := name[:len(name)-1] + string([]byte{name[len(name)-1] - 1})
	entries, _, err := a.Catalog.List(ctx, pagePrefix, catalog.ListOptions{After: pagePrefix + justBefore, Limit: 1})
	if len(entries) == 0 {
		return catalog.Entry{}, err
	}
	return entries[0], nil
}

// Get returns a job, or errs.NotFound.
func (a Archive) Get(ctx context.Context, id string) (api.Job, error) {
	if id == "" {
		return api.Job{}, errs.NotFound
	}
	entry, err := a.pageOf(ctx, id)
	if err != nil {
		return api.Job{}, err
	}
	lines, err := unpack(entry)
	if err != nil {
		return api.Job{}, err
	}
	if i := slices.IndexFunc(lines, func(l line) bool { return l.id == id }); i >= 0 {
		return lines[i].job()
	}
	return api.Job{}, errs.NotFound
}

// Latest yields a user's jobs, or everyone's, from the newest, as they were at a revision. It ends at the first error.
func (a Archive) Latest(ctx context.Context, rev int64, user string) iter.Seq2[api.Job, error] {
	return func(yield func(api.Job, error) bool) {
		for entry, err := range a.Catalog.All(ctx, summaryPrefix, catalog.ListOptions{Rev: rev}) {
			var lines []line
			if err == nil {
				lines, err = a.linesOf(ctx, entry, rev, user)
			}
			if err != nil {
				yield(api.Job{}, err)
				return
			}
			for _, l := range slices.Backward(lines) {
				if job, err := l.job(); !yield(job, err) || err != nil {
					return
				}
			}
		}
	}
}

// linesOf returns a user's lines, or everyone's, in the page that has a summary.
func (a Archive) linesOf(ctx context.Context, of catalog.Entry, rev int64, user string) ([]line, error) {
	if !bytes.Contains(of.Value, []byte(user)) { // which spares parsing most summaries for a user with few jobs
		return nil, nil
	}
	var s summary
	if err := of.Decode(&s); err != nil || user != "" && !slices.Contains(s.Users, user) {
		return nil, err
	}
	pages, _, err := a.Catalog.List(ctx, pagePrefix+strings.TrimPrefix(of.Key, summaryPrefix), catalog.ListOptions{Rev: rev})
	if len(pages) == 0 {
		return nil, err
	}
	lines, err := unpack(pages[0])
	return slices.DeleteFunc(lines, func(l line) bool { return user != "" && l.user != user }), err
}

// Add keeps some ended jobs, which are in the order of their IDs, and their keys.
func (a Archive) Add(ctx context.Context, jobs []api.Job) error {
	if err := a.addKeys(ctx, jobs); err != nil {
		return err
	}
	lines, err := linesFor(jobs)
	for err == nil && len(lines) > 0 { // more than once only for a job that ended long after its neighbours
		lines, err = a.merge(ctx, lines)
	}
	return err
}

// merge puts the last line in its page, with any others that belong there, and returns the rest.
func (a Archive) merge(ctx context.Context, lines []line) (rest []line, err error) {
	total, bytes, err := a.total(ctx)
	if err != nil {
		return nil, err
	}
	entry, err := a.pageOf(ctx, lines[len(lines)-1].id)
	if err != nil {
		return nil, err
	}
	held, err := unpack(entry)
	if err != nil {
		return nil, err
	}
	if len(held) > 0 {
		first, _ := slices.BinarySearchFunc(lines, held[0], byID)
		rest, lines = lines[:first], lines[first:]
	}
	merged := slices.Concat(lines, held) // a job that is added again replaces itself
	slices.SortStableFunc(merged, byID)
	merged = slices.CompactFunc(merged, func(a, b line) bool { return a.id == b.id })

	bytes -= int64(len(entry.Value))
	var ops []catalog.Op
	for _, page := range paginate(merged) {
		name, packed := mirror(page[0].id), pack(page)
		s := summary{Last: page[len(page)-1].id, Bytes: int64(len(packed))}
		for _, l := range page {
			s.Users = append(s.Users, l.user)
		}
		s.Users = slices.Compact(slices.Sorted(slices.Values(s.Users)))
		bytes, ops = bytes+s.Bytes, append(ops, catalog.Put(pagePrefix+name, packed), catalog.PutJSON(summaryPrefix+name, s))
	}
	_, err = a.Catalog.Commit(ctx, []catalog.Cond{total}, append(ops, catalog.PutJSON(totalKey, bytes))...)
	return rest, err
}

// total returns the bytes of all pages, and the condition that no page has changed since.
func (a Archive) total(ctx context.Context) (same catalog.Cond, bytes int64, err error) {
	entry, err := a.Catalog.Get(ctx, totalKey)
	if err == nil {
		err = entry.Decode(&bytes)
	}
	return entry.Same(), bytes, err
}

// Trim deletes the oldest pages, while all their IDs sort before some text, or all pages take more than a budget.
func (a Archive) Trim(ctx context.Context, before string, budget int64) error {
	const atOnce = 1000
	total, bytes, err := a.total(ctx)
	if err != nil {
		return err
	}
	oldest, _, err := a.Catalog.List(ctx, summaryPrefix, catalog.ListOptions{Descending: true, Limit: atOnce})
	var ops []catalog.Op
	for _, entry := range oldest {
		var s summary
		if err = entry.Decode(&s); err != nil || s.Last >= before && bytes <= budget {
			break
		}
		bytes -= s.Bytes
		ops = append(ops, catalog.Delete(entry.Key), catalog.Delete(pagePrefix+strings.TrimPrefix(entry.Key, summaryPrefix)))
	}
	if err == nil && len(ops) > 0 {
		_, err = a.Catalog.Commit(ctx, []catalog.Cond{total}, append(ops, catalog.PutJSON(totalKey, bytes))...)
	}
	return err
}
