package catalog

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

const (
	// recentChanges is how many changes a Follower keeps for others, at the least.
	recentChanges = 1024
	// restPerNode spaces the handling of changes, whose cost grows with the cluster, so that a burst of them shares a few rounds.
	restPerNode = 200 * time.Microsecond
	// relayedRests spaces a node's calls to its relay, to one a second at 1,000 nodes. So a start, which takes time
	// in proportion to the size, costs each node as many at any size.
	relayedRests = 5
)

// Rest returns how long to wait between one round of changes to a shared prefix and the next.
func (c *Catalog) Rest() time.Duration { return time.Duration(c.nodes.Load()) * restPerNode }

// Changes takes a Follower up to a revision.
type Changes struct {
	Rev int64
	// Whole is set if Entries is every key, and not only those that changed.
	Whole bool
	// Entries is in the order of the changes. A key that was deleted has Rev 0.
	Entries []Entry
}

// Relay gets changes from another node's Since.
type Relay func(ctx context.Context, prefix string, after int64) (Changes, error)

// change is an entry, and the revision at which a Follower learnt of it.
type change struct {
	Entry
	at int64
}

// Since waits for changes to a shared prefix after a revision, or gives every key if that is 0. It fails
// once this node has lost touch with the catalog, so that its caller does not take silence for calm.
func (c *Catalog) Since(ctx context.Context, prefix string, after int64) (Changes, error) {
	if after > 0 {
		sleep.For(ctx, relayedRests*c.Rest())
	}
	f, err := c.FollowShared(ctx, prefix)
	if err != nil {
		return Changes{}, err
	}
	for {
		changed, hedge := f.Changed(), c.Timeouts().Hedge
		if changes := f.Since(after); changes.Whole || len(changes.Entries) > 0 {
			return changes, nil
		}
		if !c.inTouch() {
			return Changes{}, errs.Unavailable.Errorf("node %d is out of touch with the catalog", c.cfg.Node)
		}
		wait, cancel := context.WithTimeout(ctx, 2*hedge)
		select {
		case <-changed:
		case <-wait.Done():
		}
		if cancel(); ctx.Err() != nil {
			return Changes{}, ctx.Err()
		}
	}
}

// Relayed returns every key under a prefix as this node's relay has them, which may be a little old. It reports false if no relay gives them.
func (c *Catalog) Relayed(ctx context.Context, prefix string) (Changes, bool) {
	if c.cfg.Relay == nil {
		return Changes{}, false
	}
	all, err := c.cfg.Relay(ctx, prefix, 0)
	return all, err == nil
}

// Since returns the changes after a revision, or every key if it no longer has them all.
func (f *Follower) Since(after int64) Changes {
	f.mu.Lock()
	defer f.mu.Unlock()
	changes := Changes{Rev: f.rev, Whole: after < f.recentAfter}
	if changes.Whole {
		changes.Entries = f.entriesLocked()
		return changes
	}
	first, _ := slices.BinarySearchFunc(f.recent, after, func(c change, after int64) int {
		if c.at > after {
			return 1
		}
		return -1
	})
	for _, c := range f.recent[first:] {
		changes.Entries = append(changes.Entries, c.Entry)
	}
	return changes
}

func (f *Follower) rememberLocked(changes Changes) {
	if changes.Whole || f.large { // large values are not relayed, and would be kept long after they had gone
		f.recent, f.recentAfter = nil, changes.Rev
		return
	}
	for _, e := range changes.Entries {
		f.recent = append(f.recent, change{e, changes.Rev})
	}
	if old := len(f.recent) - recentChanges; old > recentChanges {
		f.recent, f.recentAfter = slices.Clone(f.recent[old:]), f.recent[old-1].at
	}
}

// pull applies one lot of changes from a relay.
func (f *Follower) pull(ctx context.Context, relay Relay) error {
	changes, err := relay(ctx, f.prefix, f.Rev())
	if err == nil {
		f.apply(changes)
	}
	return err
}
