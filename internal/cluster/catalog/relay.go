package catalog

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// recentChanges is how many changes a Follower keeps for others, at the least.
const recentChanges = 1024

// Changes takes a Follower up to a revision.
type Changes struct {
	Rev int64
	// Whole is set if Entries is every key, and not only those that changed.
	Whole bool
	// Entries is in the order of the changes. A key that was deleted has Rev 0.
	Entries []Entry
}

// Relay gets the changes after a revision from another node's Follower, as Since gives them.
type Relay func(ctx context.Context, after int64) (Changes, error)

// change is an entry, and the revision at which a Follower learnt of it.
type change struct {
	Entry
	at int64
}

// Since waits for changes after a revision, or gives every key if that is 0. It fails once this
// node has lost touch with the catalog, so that its caller does not take silence for calm.
func (f *Follower) Since(ctx context.Context, after int64) (Changes, error) {
	for {
		changed, hedge := f.Changed(), f.catalog.Timeouts().Hedge
		if changes, ok := f.since(after); ok {
			return changes, nil
		}
		if !f.catalog.inTouch() {
			return Changes{}, errs.Unavailable.Errorf("node %d is out of touch with the catalog", f.catalog.cfg.Node)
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

func (f *Follower) since(after int64) (_ Changes, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	changes := Changes{Rev: f.rev, Whole: after < f.recentAfter}
	if changes.Whole {
		changes.Entries = f.entriesLocked()
		return changes, true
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
	return changes, len(changes.Entries) > 0
}

func (f *Follower) rememberLocked(changes Changes) {
	if changes.Whole {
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
	changes, err := relay(ctx, f.Rev())
	if err == nil {
		f.apply(changes)
	}
	return err
}
