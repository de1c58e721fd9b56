package catalog

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// Follower is a local copy of the keys under a prefix. It always shows a state
// that the catalog was in, normally a few milliseconds ago, and keeps the last
// one while the catalog is out of reach.
type Follower struct {
	catalog *Catalog
	prefix  string

	mu      sync.Mutex
	entries map[string]Entry
	sorted  []Entry // nil until asked for
	rev     int64
	changed chan struct{}
	// recent holds every change after the revision recentAfter.
	recent      []change
	recentAfter int64
}

// Follow reads the keys under prefix, and keeps them up to date until ctx ends.
func (c *Catalog) Follow(ctx context.Context, prefix string) (*Follower, error) {
	return c.FollowVia(ctx, prefix, nil)
}

// FollowVia is Follow by way of a relay, which spares the catalog. The first
// state may then be a little old. While the relay fails, the catalog is asked.
func (c *Catalog) FollowVia(ctx context.Context, prefix string, relay Relay) (*Follower, error) {
	f := &Follower{catalog: c, prefix: prefix, changed: make(chan struct{})}
	if relay == nil || f.pull(ctx, relay) != nil {
		if err := f.load(ctx); err != nil {
			return nil, err
		}
	}
	go func() {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.life, cancel)()
		if relay == nil {
			f.follow(ctx)
		}
		for ctx.Err() == nil {
			if f.pull(ctx, relay) != nil {
				meanwhile, cancel := context.WithTimeout(ctx, c.Timeouts().Call)
				f.follow(meanwhile)
				cancel()
			}
		}
	}()
	return f, nil
}

// follow takes changes from the catalog until ctx ends.
func (f *Follower) follow(ctx context.Context) {
	for ctx.Err() == nil {
		gap := f.watch(ctx)
		for sleep.For(ctx, retryAfter) {
			var err error
			if gap {
				err = f.load(ctx)
			} else {
				_, err = f.catalog.Get(ctx, IncarnationKey) // any call finds a member that works
			}
			if err == nil {
				break
			}
		}
	}
}

// Entries returns the entries in key order. The slice is shared: do not change it.
func (f *Follower) Entries() []Entry {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.entriesLocked()
}

func (f *Follower) entriesLocked() []Entry {
	if f.sorted == nil {
		f.sorted = slices.SortedFunc(maps.Values(f.entries), func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
	}
	return f.sorted
}

// Get returns one key's entry, with Rev 0 if it is absent.
func (f *Follower) Get(key string) Entry {
	f.mu.Lock()
	defer f.mu.Unlock()
	e := f.entries[key]
	e.Key = key
	return e
}

// Rev returns a revision up to which the copy has every change.
func (f *Follower) Rev() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.rev
}

// Changed returns a channel that is closed at the next change. Take it before reading.
func (f *Follower) Changed() <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.changed
}

func (f *Follower) load(ctx context.Context) error {
	list, rev, err := f.catalog.List(ctx, f.prefix, ListOptions{})
	if err == nil {
		f.apply(Changes{Rev: rev, Whole: true, Entries: list})
	}
	return err
}

// watch applies changes until the member fails, or calls have moved to another.
// It reports whether the changes still to be applied have been compacted away.
func (f *Follower) watch(ctx context.Context) (gap bool) {
	order, current := f.catalog.routes.order()
	ctx, cancel := context.WithCancel(needLeader(ctx))
	defer cancel()
	// A member takes a while to catch a new watch up. Under load, calls may move more often than that.
	grown := time.Now().Add(2 * f.catalog.Timeouts().Election)
	defer context.AfterFunc(current, func() {
		sleep.For(ctx, time.Until(grown))
		cancel()
	})()
	stream, err := pb.NewWatchClient(order[0].conn).Watch(ctx)
	if err != nil {
		return false
	}
	from, to := span(f.prefix)
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{ // Recv fails too
		CreateRequest: &pb.WatchCreateRequest{Key: from, RangeEnd: to, StartRevision: f.Rev() + 1, ProgressNotify: true}}})
	for {
		resp, err := stream.Recv()
		switch {
		case err != nil || resp.Canceled:
			return err == nil
		case len(resp.Events) > 0:
			f.apply(changesOf(resp.Events))
		case !resp.Created: // nothing has changed up to here, so a later watch need not start so far back
			f.mu.Lock()
			f.rev = max(f.rev, resp.Header.Revision)
			f.mu.Unlock()
		}
	}
}

func changesOf(events []*mvccpb.Event) Changes {
	changes := Changes{Rev: events[len(events)-1].Kv.ModRevision}
	for _, ev := range events {
		e := Entry{Key: string(ev.Kv.Key)}
		if ev.Type != mvccpb.Event_DELETE {
			e = entry(ev.Kv)
		}
		changes.Entries = append(changes.Entries, e)
	}
	return changes
}

func (f *Follower) apply(changes Changes) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if changes.Whole {
		f.entries = make(map[string]Entry, len(changes.Entries))
	}
	for _, e := range changes.Entries {
		if e.Rev == 0 {
			delete(f.entries, e.Key)
		} else {
			f.entries[e.Key] = e
		}
	}
	f.rememberLocked(changes)
	f.rev, f.sorted = changes.Rev, nil
	close(f.changed)
	f.changed = make(chan struct{})
}
