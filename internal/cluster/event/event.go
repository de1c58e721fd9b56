// Package event keeps the record of who changed what, and when.
//
// An event is committed with its change, under a key of its own, so that changes never race to write one.
// Archive later moves it into compressed pages, of which the oldest go once all exceed a budget.
package event

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/pages"
)

const (
	// Prefix starts every key of the events.
	Prefix = "event/"
	// LoosePrefix and an ID are the key of an api.Event that is in no page yet.
	LoosePrefix = Prefix + "new/"
	pagesPrefix = Prefix + "archive/"
	// Budget is a thirty-second of the catalog.
	Budget = 256 << 20
	// leastArchived is the fewest events that are worth rewriting the newest page for.
	leastArchived = 256
	atOnce        = 2048
	maxDetail     = 1000
)

// The kinds of thing that change.
const (
	Signal  = "signal"
	User    = "user"
	Project = "project"
	Node    = "node"
	Job     = "job"
	Catalog = "catalog"
)

// Actor is who makes some changes.
type Actor struct {
	// User and Via are as in api.Event.
	User, Via string
	// Now gives the cluster's time.
	Now func() time.Time
}

type actorKey struct{}

// By returns a context whose changes are an actor's. Those of any other are nobody's, at this machine's time.
func By(ctx context.Context, a Actor) context.Context { return context.WithValue(ctx, actorKey{}, a) }

// ActorOf returns who makes a context's changes.
func ActorOf(ctx context.Context) Actor {
	if by, ok := ctx.Value(actorKey{}).(Actor); ok {
		return by
	}
	return Actor{Now: time.Now}
}

// Of returns the change that records an action on a user, project, node or job. Commit it with the action.
func Of(ctx context.Context, action, kind string, name any, detail string) catalog.Op {
	return put(ctx, api.Event{Action: action, Kind: kind, Name: fmt.Sprint(name), Detail: detail})
}

// endings are the actions on a signal that free room or end work, and that no user can repeat without end.
var endings = []string{"drop", "purge", "expire", "close", "accept-loss"}

// OfSignal is Of for a version, or with no number for a whole signal.
// Each event takes room, so a full catalog refuses a user's change unless it is one of the endings.
func OfSignal(ctx context.Context, action string, ref signal.Ref, detail string) catalog.Op {
	op := put(ctx, api.Event{Action: action, Kind: Signal, Name: ref.Name, Version: ref.Version, Detail: detail})
	if ActorOf(ctx).User == "" || slices.Contains(endings, action) {
		return op
	}
	return op.IfRoom()
}

func put(ctx context.Context, e api.Event) catalog.Op {
	by := ActorOf(ctx)
	e.Time, e.User, e.Via, e.Detail = by.Now().UTC().Truncate(time.Microsecond), by.User, by.Via, fmt.Sprintf("%.*s", maxDetail, e.Detail)
	e.ID = fmt.Sprintf("%012s", strconv.FormatInt(max(0, e.Time.UnixMicro()), 36)) + strings.ToLower(rand.Text()[:6])
	return catalog.PutJSON(LoosePrefix+e.ID, e)
}

// Log is one node's access to the events.
type Log struct{ Catalog *catalog.Catalog }

func (l Log) book() pages.Book { return pages.Book{Catalog: l.Catalog, Prefix: pagesPrefix} }

// Latest yields a user's events, or with "" everyone's, from the newest. It ends at the first error.
// unwritten are those that count already, and have yet to be put under LoosePrefix.
func (l Log) Latest(ctx context.Context, user string, unwritten ...catalog.Entry) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		loose, rev, err := l.loose(ctx)
		if err != nil {
			yield(api.Event{}, err)
			return
		}
		loose = append(loose, unwritten...)
		slices.SortFunc(loose, func(a, b catalog.Entry) int { return strings.Compare(a.Key, b.Key) })
		seen := map[string]bool{} // an event is in a page before its own key goes
		for _, entry := range slices.Backward(loose) {
			var e api.Event
			err := entry.Decode(&e)
			if seen[e.ID] = true; err == nil && user != "" && e.User != user {
				continue
			}
			if !yield(e, err) || err != nil {
				return
			}
		}
		for e, err := range pages.Latest[api.Event](ctx, l.book(), rev, user) {
			if (err != nil || !seen[e.ID]) && !yield(e, err) {
				return
			}
		}
	}
}

// loose returns the events that have keys of their own, and the revision at which they did.
func (l Log) loose(ctx context.Context) (all []catalog.Entry, rev int64, err error) {
	for page := (catalog.ListOptions{Limit: atOnce}); ; page.After, page.Rev = all[len(all)-1].Key, cmp.Or(page.Rev, rev) {
		var some []catalog.Entry
		some, rev, err = l.Catalog.List(ctx, LoosePrefix, page)
		if all = append(all, some...); len(some) < atOnce {
			return all, cmp.Or(page.Rev, rev), err
		}
	}
}

// Archive moves events into pages, and deletes the oldest pages beyond a budget of bytes.
func (l Log) Archive(ctx context.Context, budget int64) error {
	for {
		loose, _, err := l.Catalog.List(ctx, LoosePrefix, catalog.ListOptions{Limit: atOnce})
		if err != nil {
			return err
		} else if len(loose) < leastArchived {
			return l.book().Trim(ctx, "", budget)
		}
		var lines []pages.Line
		var ops []catalog.Op
		for _, entry := range loose {
			var e api.Event
			if err := entry.Decode(&e); err != nil {
				return err
			}
			lines, ops = append(lines, pages.Line{ID: e.ID, User: e.User, Record: string(entry.Value)}), append(ops, catalog.Delete(entry.Key))
		}
		if err := l.book().Add(ctx, lines); err != nil {
			return err
		}
		if _, err := l.Catalog.Commit(ctx, nil, ops...); err != nil {
			return err
		}
	}
}
