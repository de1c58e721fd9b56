// Package pages keeps old records in the catalog, in compressed pages up to a budget.
//
// Every change is safe to repeat, and conditional on what it read. So a
// caller adds records here first, and deletes their own keys afterwards.
package pages

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// The keys under a book's prefix. A page has the records from its first up to the next page's.
// FIRST is the ID of that first record, mirrored, so that the newest page sorts first.
const (
	pagePrefix    = "page/"    // FIRST: the records
	summaryPrefix = "summary/" // FIRST: a summary
	totalKey      = "bytes"    // of all pages, and rewritten with any
)

// BatchBytes is how much JSON to give Add at a time. A page has up to twice as much.
const BatchBytes = 512 << 10

// Book is the pages under one prefix of the catalog.
type Book struct {
	Catalog *catalog.Catalog
	Prefix  string
}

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

// pageOf returns the catalog's entry for the page in which a record belongs, with Rev 0 if the record is older than any.
func (b Book) pageOf(ctx context.Context, id string) (catalog.Entry, error) {
	name := mirror(id)
	justBefore := name[:len(name)-1] + string([]byte{name[len(name)-1] - 1})
	entries, _, err := b.Catalog.List(ctx, b.Prefix+pagePrefix, catalog.ListOptions{After: b.Prefix + pagePrefix + justBefore, Limit: 1})
	if len(entries) == 0 {
		return catalog.Entry{}, err
	}
	return entries[0], nil
}

// Get returns a record, or errs.NotFound.
func Get[T any](ctx context.Context, b Book, id string) (none T, _ error) {
	if id == "" {
		return none, errs.NotFound
	}
	entry, err := b.pageOf(ctx, id)
	if err != nil {
		return none, err
	}
	lines, err := unpack(entry)
	if err != nil {
		return none, err
	}
	if i := slices.IndexFunc(lines, func(l Line) bool { return l.ID == id }); i >= 0 {
		return decode[T](b, lines[i])
	}
	return none, errs.NotFound
}

// Latest yields a user's records, or everyone's, from the newest, as they were at a revision. It ends at the first error.
func Latest[T any](ctx context.Context, b Book, rev int64, user string) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for entry, err := range b.Catalog.All(ctx, b.Prefix+summaryPrefix, catalog.ListOptions{Rev: rev}) {
			var lines []Line
			if err == nil {
				lines, err = b.linesOf(ctx, entry, rev, user)
			}
			if err != nil {
				yield(*new(T), err)
				return
			}
			for _, l := range slices.Backward(lines) {
				if record, err := decode[T](b, l); !yield(record, err) || err != nil {
					return
				}
			}
		}
	}
}

// linesOf returns a user's lines, or everyone's, in the page that has a summary.
func (b Book) linesOf(ctx context.Context, of catalog.Entry, rev int64, user string) ([]Line, error) {
	if !bytes.Contains(of.Value, []byte(user)) { // which spares parsing most summaries for a user with few records
		return nil, nil
	}
	var s summary
	if err := of.Decode(&s); err != nil || user != "" && !slices.Contains(s.Users, user) {
		return nil, err
	}
	pages, _, err := b.Catalog.List(ctx, b.Prefix+pagePrefix+strings.TrimPrefix(of.Key, b.Prefix+summaryPrefix), catalog.ListOptions{Rev: rev})
	if len(pages) == 0 {
		return nil, err
	}
	lines, err := unpack(pages[0])
	return slices.DeleteFunc(lines, func(l Line) bool { return user != "" && l.User != user }), err
}

// Add keeps some lines, which are in the order of their IDs.
func (b Book) Add(ctx context.Context, lines []Line) (err error) {
	for err == nil && len(lines) > 0 { // more than once only for a record that came long after its neighbours
		lines, err = b.merge(ctx, lines)
	}
	return err
}

// merge puts the last line in its page, with any others that belong there, and returns the rest.
func (b Book) merge(ctx context.Context, lines []Line) (rest []Line, err error) {
	total, bytes, err := b.total(ctx)
	if err != nil {
		return nil, err
	}
	entry, err := b.pageOf(ctx, lines[len(lines)-1].ID)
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
	merged := slices.Concat(lines, held) // a record that is added again replaces itself
	slices.SortStableFunc(merged, byID)
	merged = slices.CompactFunc(merged, func(x, y Line) bool { return x.ID == y.ID })

	bytes -= int64(len(entry.Value))
	var ops []catalog.Op
	for _, page := range paginate(merged) {
		name, packed := mirror(page[0].ID), pack(page)
		s := summary{Last: page[len(page)-1].ID, Bytes: int64(len(packed))}
		for _, l := range page {
			s.Users = append(s.Users, l.User)
		}
		s.Users = slices.Compact(slices.Sorted(slices.Values(s.Users)))
		bytes, ops = bytes+s.Bytes, append(ops, catalog.Put(b.Prefix+pagePrefix+name, packed), catalog.PutJSON(b.Prefix+summaryPrefix+name, s))
	}
	_, err = b.Catalog.Commit(ctx, []catalog.Cond{total}, append(ops, catalog.PutJSON(b.Prefix+totalKey, bytes))...)
	return rest, err
}

// total returns the bytes of all pages, and the condition that no page has changed since.
func (b Book) total(ctx context.Context) (same catalog.Cond, bytes int64, err error) {
	entry, err := b.Catalog.Get(ctx, b.Prefix+totalKey)
	if err == nil {
		err = entry.Decode(&bytes)
	}
	return entry.Same(), bytes, err
}

// Trim deletes the oldest pages, while all their IDs sort before some text, or all pages take more than a budget.
func (b Book) Trim(ctx context.Context, before string, budget int64) error {
	const atOnce = 1000
	total, bytes, err := b.total(ctx)
	if err != nil {
		return err
	}
	oldest, _, err := b.Catalog.List(ctx, b.Prefix+summaryPrefix, catalog.ListOptions{Descending: true, Limit: atOnce})
	var ops []catalog.Op
	for _, entry := range oldest {
		var s summary
		if err = entry.Decode(&s); err != nil || s.Last >= before && bytes <= budget {
			break
		}
		bytes -= s.Bytes
		ops = append(ops, catalog.Delete(entry.Key), catalog.Delete(b.Prefix+pagePrefix+strings.TrimPrefix(entry.Key, b.Prefix+summaryPrefix)))
	}
	if err == nil && len(ops) > 0 {
		_, err = b.Catalog.Commit(ctx, []catalog.Cond{total}, append(ops, catalog.PutJSON(b.Prefix+totalKey, bytes))...)
	}
	return err
}
