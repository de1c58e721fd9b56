package version

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A version's last use has a key of its own, so that a reader races with nothing. It is only shown, and decides no expiry.
// Users delete by it, so a version that comes back from a dump, the trash or lost+found has just been used.

// usePaces is how often a node saves the use of a version that is being read: once a minute at the usual pace.
const usePaces = 30

// uses are the reads that this node has served of late.
type uses struct {
	mu      sync.Mutex
	noted   map[signal.Ref]time.Time // on the monotonic clock
	unsaved map[signal.Ref]time.Time
}

// Used returns the change that records a use of a version. Commit it only while that has a record.
func Used(ref signal.Ref, at time.Time) catalog.Op {
	return catalog.PutJSON(RefKey(UsedPrefix, ref), at.UTC().Truncate(time.Millisecond))
}

// NoteUse has the next SaveUses record that a user has read some versions.
func (s *Store) NoteUse(refs ...signal.Ref) {
	now, u := s.Clock.Now(), &s.uses
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.noted == nil {
		u.noted, u.unsaved = map[signal.Ref]time.Time{}, map[signal.Ref]time.Time{}
	}
	for _, ref := range refs {
		if _, lately := u.noted[ref]; !lately {
			u.noted[ref], u.unsaved[ref] = monotonic.Now(), now
		}
	}
}

// SaveUses records those that have been noted. Call it at each tick.
func (s *Store) SaveUses(ctx context.Context) error {
	u := &s.uses
	u.mu.Lock()
	maps.DeleteFunc(u.noted, func(_ signal.Ref, at time.Time) bool { return time.Since(at) > usePaces*s.Pace })
	unsaved := maps.Clone(u.unsaved)
	u.mu.Unlock()
	for refs := range slices.Chunk(slices.Collect(maps.Keys(unsaved)), namesAtOnce) {
		if err := s.saveUses(ctx, refs, unsaved); err != nil {
			return err
		}
		u.mu.Lock()
		for _, ref := range refs {
			delete(u.unsaved, ref)
		}
		u.mu.Unlock()
	}
	return nil
}

// saveUses passes over the versions that have gone.
func (s *Store) saveUses(ctx context.Context, refs []signal.Ref, times map[signal.Ref]time.Time) error {
	var p part
	for _, ref := range refs {
		//guard:use-exists catalog.Exists(RefKey(RecordPrefix, ref))
		p.add([]catalog.Cond{catalog.Exists(RefKey(RecordPrefix, ref))}, Used(ref, times[ref]))
	}
	if err := p.flush(ctx, s); !errors.Is(err, ErrRaced) {
		return err
	} else if len(refs) == 1 {
		return nil
	}
	return errors.Join(s.saveUses(ctx, refs[:len(refs)/2], times), s.saveUses(ctx, refs[len(refs)/2:], times))
}

// LastUsed returns when a version was last read or given to a job, or the zero time if no use has been recorded.
func (s *Store) LastUsed(ctx context.Context, ref signal.Ref) (at time.Time, _ error) {
	e, err := s.Catalog.Get(ctx, RefKey(UsedPrefix, ref))
	if err == nil {
		err = e.Decode(&at)
	}
	return at, err
}

// LastUses returns a LastUsed for a listing. It reads ahead in a listing's order, in pages that start short.
func (s *Store) LastUses(ctx context.Context) func(signal.Ref) (time.Time, error) {
	var (
		page  []catalog.Entry
		after string // the page has every key from here on, up to its last or, if it is short, to the end
		limit int
	)
	return func(ref signal.Ref) (at time.Time, err error) {
		key := RefKey(UsedPrefix, ref)
		if key <= after || len(page) == limit && (limit == 0 || key > page[limit-1].Key) {
			after, limit = RefKey(UsedPrefix, signal.Ref{Name: ref.Name, Version: ref.Version - 1}), min(max(16, 8*limit), 1000)
			if page, _, err = s.Catalog.List(ctx, UsedPrefix, catalog.ListOptions{After: after, Limit: limit}); err != nil {
				page, limit = nil, 0
				return at, err
			}
		}
		if i, found := slices.BinarySearchFunc(page, key, func(e catalog.Entry, key string) int { return strings.Compare(e.Key, key) }); found {
			err = page[i].Decode(&at)
		}
		return at, err
	}
}
