package catalog

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// Follower is a local copy of the keys under a prefix. It always shows a state
// that the catalog was in, normally a few milliseconds ago, and keeps the last
// one while the catalog is out of reach.
type Follower struct {
	catalog *Catalog
	prefix  string
	large   bool // see FollowLarge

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
	return c.follow(ctx, prefix, false)
}

// FollowLarge is Follow for a prefix whose values may be large. It keeps no past changes for Since.
func (c *Catalog) FollowLarge(ctx context.Context, prefix string) (*Follower, error) {
	return c.follow(ctx, prefix, true)
}

// FollowShared returns this node's one Follower of a prefix that every node follows. That lasts until the Catalog
// is closed: ctx limits only the first reading. It goes by way of the node's relay, if it has one, and
// the first state may then be a little old. While the relay fails, the catalog is asked.
func (c *Catalog) FollowShared(ctx context.Context, prefix string) (*Follower, error) {
	if shared, ok := c.shared.Load(prefix); ok {
		return shared.(*Follower), nil
	}
	lock, _ := c.firstReadings.LoadOrStore(prefix, make(chan struct{}, 1))
	select {
	case lock.(chan struct{}) <- struct{}{}:
		defer func() { <-lock.(chan struct{}) }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if shared, ok := c.shared.Load(prefix); ok {
		return shared.(*Follower), nil
	}
	f, err := c.newFollower(ctx, prefix, false, c.cfg.Relay)
	if err == nil {
		c.shared.Store(prefix, f)
		go f.keepUp(c.life, c.cfg.Relay)
	}
	return f, err
}

func (c *Catalog) follow(ctx context.Context, prefix string, large bool) (*Follower, error) {
	f, err := c.newFollower(ctx, prefix, large, nil)
	if err == nil {
		go f.keepUp(ctx, nil)
	}
	return f, err
}

// newFollower takes the first reading.
func (c *Catalog) newFollower(ctx context.Context, prefix string, large bool, relay Relay) (*Follower, error) {
	f := &Follower{catalog: c, prefix: prefix, large: large, changed: make(chan struct{})}
	if relay == nil || f.pull(ctx, relay) != nil {
		if err := f.load(ctx); err != nil {
			return nil, err
		}
	}
	return f, nil
}

// keepUp applies changes until ctx ends or the Catalog is closed.
func (f *Follower) keepUp(ctx context.Context, relay Relay) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(f.catalog.life, cancel)()
	if relay == nil {
		f.watch(ctx)
		f.follow(ctx)
	}
	// A relay fails while the catalog is silent, which is no time for every node to read the whole prefix there.
	// So a node does that only if it is in touch itself, and its relay has had as long to be.
	c := f.catalog
	for excused := monotonic.Now(); ctx.Err() == nil; {
		began := monotonic.Now()
		err := f.pull(ctx, relay)
		if t := c.Timeouts(); err == nil || c.claims.live() != nil && !c.inTouch() {
			excused = monotonic.Now()
		} else if began.Sub(excused) > t.Claim/2 {
			meanwhile, cancel := context.WithTimeout(ctx, t.Call)
			f.follow(meanwhile)
			cancel()
			continue
		}
		if err != nil {
			sleep.For(ctx, c.Timeouts().Election)
		}
	}
}

// follow takes changes from the catalog until ctx ends. Each watch begins from a new reading. To resume
// an old one, a member would go through every commit since, to any key, and hold up all calls meanwhile.
func (f *Follower) follow(ctx context.Context) {
	for sleep.For(ctx, retryAfter) {
		if f.load(ctx) == nil {
			f.watch(ctx)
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
	all := Changes{Whole: true}
	for page, err := range f.catalog.Pages(ctx, f.prefix, ListOptions{}) {
		if err != nil {
			return err
		}
		all.Rev, all.Entries = page.Rev, append(all.Entries, page.Entries...)
	}
	f.apply(all)
	return nil
}

// watch applies changes until the member fails, or calls have moved to another.
func (f *Follower) watch(ctx context.Context) {
	order, current := f.catalog.routes.order()
	ctx, cancel := context.WithCancel(needLeader(ctx))
	defer cancel()
	defer context.AfterFunc(current, cancel)()
	stream, err := pb.NewWatchClient(order[0].conn).Watch(ctx)
	if err != nil {
		return
	}
	from, to := span(f.prefix)
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{ // Recv fails too
		CreateRequest: &pb.WatchCreateRequest{Key: from, RangeEnd: to, StartRevision: f.Rev() + 1}}})
	for resp, err := stream.Recv(); err == nil && !resp.Canceled; resp, err = stream.Recv() {
		if len(resp.Events) > 0 {
			f.apply(changesOf(resp.Events))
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
