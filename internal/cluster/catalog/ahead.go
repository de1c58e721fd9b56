package catalog

import (
	"context"
	"slices"
	"strings"
	"sync"
)

// A call costs a member far more than a key does. So a request that is about to make several reads names the keys
// that it expects to need, and its first read fetches them all.
//
// Invariant: the reads see what they would if all those that one call answers had been made at the instant of that call.
//
//  1. The call is made for a read, so it sees every commit that ended before the request began.
//  2. Any other read or commit under the context discards what was fetched, so no read sees an older state than one before it.
//  3. A read that is repeated goes to the catalog, so a loop that waits for a change, or has lost a race, sees the change.
//
// Only the order of the reads against things outside the catalog is lost. So never read ahead where that is
// the safety, as it is for a collector, which must list its files before it reads their owner.

type aheadKey struct{}

// readAhead is nil in a context that expects nothing.
type readAhead struct {
	outer    *readAhead
	expected []string

	mu       sync.Mutex
	fetched  map[string]Entry
	answered map[string]bool // by their keys, the reads that have been given some of fetched
	calls    int             // counts those that have ended
}

// Expecting returns a context in which each call that Get or GetMany makes also fetches some keys, for the reads that follow.
// A wrong guess costs a call, and never a wrong answer.
func Expecting(ctx context.Context, keys ...string) context.Context {
	a := &readAhead{outer: aheadIn(ctx), expected: keys}
	if a.outer != nil {
		if !slices.ContainsFunc(keys, func(key string) bool { return !slices.Contains(a.outer.expected, key) }) {
			return ctx
		}
		a.expected = slices.Concat(keys, a.outer.expected)
	}
	return context.WithValue(ctx, aheadKey{}, a)
}

func aheadIn(ctx context.Context) *readAhead {
	a, _ := ctx.Value(aheadKey{}).(*readAhead)
	return a
}

// discard follows every call under the context, whatever its outcome.
func (a *readAhead) discard() {
	for ; a != nil; a = a.outer {
		a.mu.Lock()
		a.fetched = nil
		a.calls++
		a.mu.Unlock()
	}
}

// get answers a read from what has been fetched, or else by one call to fetch.
func (a *readAhead) get(keys []string, fetch func(keys []string) ([]Entry, error)) ([]Entry, error) {
	read := strings.Join(keys, "\x00")
	a.mu.Lock()
	entries, complete := pick(a.fetched, keys)
	calls := a.calls
	if complete && !a.answered[read] {
		a.answered[read] = true
		a.mu.Unlock()
		return entries, nil
	}
	a.mu.Unlock()

	all, err := fetch(slices.Compact(slices.Sorted(slices.Values(slices.Concat(keys, a.expected)))))
	if err != nil {
		return nil, err
	}
	fetched := make(map[string]Entry, len(all))
	for _, e := range all {
		fetched[e.Key] = e
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.calls == calls+1 { // or another call, which ran beside this one, may have seen a later state
		a.fetched, a.answered = fetched, map[string]bool{read: true}
	}
	entries, _ = pick(fetched, keys)
	return entries, nil
}

// pick returns the entries of some keys, if all have been fetched.
func pick(fetched map[string]Entry, keys []string) (entries []Entry, complete bool) {
	for _, key := range keys {
		e, ok := fetched[key]
		if !ok {
			return nil, false
		}
		entries = append(entries, e)
	}
	return entries, fetched != nil
}
