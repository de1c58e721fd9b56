package catalog

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// Follower is a local copy of the keys under a prefix. It always shows a state
// that the catalog was in, normally a few milliseconds ago, and keeps the last
// one while the catalog is out of reach.
type Follower struct {
	mu      sync.Mutex
	entries map[string]Entry
	sorted  []Entry // nil until asked for
	rev     int64
	changed chan struct{}
}

// Follow reads the keys under prefix, and keeps them up to date until ctx ends.
func (c *Catalog) Follow(ctx context.Context, prefix string) (*Follower, error) {
	f := &Follower{changed: make(chan struct{})}
	if err := f.load(ctx, c, prefix); err != nil {
		return nil, err
	}
	go func() {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.life, cancel)()
		for ctx.Err() == nil {
			gap := f.watch(ctx, c, prefix)
			for sleep.For(ctx, retryAfter) {
				var err error
				if gap {
					err = f.load(ctx, c, prefix)
				} else {
					_, err = c.Get(ctx, IncarnationKey) // any call finds a member that works
				}
				if err == nil {
					break
				}
			}
		}
	}()
	return f, nil
}

// Entries returns the entries in key order. The slice is shared: do not change it.
func (f *Follower) Entries() []Entry {
	f.mu.Lock()
	defer f.mu.Unlock()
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

func (f *Follower) load(ctx context.Context, c *Catalog, prefix string) error {
	list, rev, err := c.List(ctx, prefix, ListOptions{})
	if err != nil {
		return err
	}
	entries := make(map[string]Entry, len(list))
	for _, e := range list {
		entries[e.Key] = e
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.entries = entries
	f.advanceLocked(rev)
	return nil
}

// watch applies changes until the member fails, or calls have moved to another.
// It reports whether the changes still to be applied have been compacted away.
func (f *Follower) watch(ctx context.Context, c *Catalog, prefix string) (gap bool) {
	order, current := c.routes.order()
	ctx, cancel := context.WithCancel(needLeader(ctx))
	defer cancel()
	defer context.AfterFunc(current, cancel)()
	stream, err := pb.NewWatchClient(order[0].conn).Watch(ctx)
	if err != nil {
		return false
	}
	from, to := span(prefix)
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{ // Recv fails too
		CreateRequest: &pb.WatchCreateRequest{Key: from, RangeEnd: to, StartRevision: f.Rev() + 1, ProgressNotify: true}}})
	for {
		resp, err := stream.Recv()
		switch {
		case err != nil || resp.Canceled:
			return err == nil
		case len(resp.Events) > 0:
			f.apply(resp.Events)
		case !resp.Created: // nothing has changed up to here, so a later watch need not start so far back
			f.mu.Lock()
			f.rev = max(f.rev, resp.Header.Revision)
			f.mu.Unlock()
		}
	}
}

func (f *Follower) apply(events []*mvccpb.Event) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, ev := range events {
		if e := entry(ev.Kv); ev.Type == mvccpb.Event_DELETE {
			delete(f.entries, e.Key)
		} else {
			f.entries[e.Key] = e
		}
	}
	f.advanceLocked(events[len(events)-1].Kv.ModRevision)
}

func (f *Follower) advanceLocked(rev int64) {
	f.rev, f.sorted = rev, nil
	close(f.changed)
	f.changed = make(chan struct{})
}
