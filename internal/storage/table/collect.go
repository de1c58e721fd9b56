package table

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// How many owners a tick takes up: of those in recent doubt, and of those found
// on the disks at the start.
const (
	doubtsPerTick  = 4000
	backlogPerTick = 128
)

// collector deletes this node's files that nothing needs.
//
// A file can come to be needed only through its owner, while that is live, or
// through a version that needs it already. Owners never come back to life and
// file names are never reused. So once a file's owner is dead and no version
// lists it, it is garbage for ever, and deleting it races with nothing.
type collector struct {
	*Store
	notices *catalog.Follower
	seen    int64    // the last notice's revision
	backlog []uint64 // owners not looked at since the node started
}

func (c *collector) step(ctx context.Context) (err error) {
	if c.notices == nil {
		if c.notices, err = c.catalog.Follow(ctx, sweepPrefix); err != nil {
			return err
		}
		for _, seg := range c.segments {
			c.backlog = append(c.backlog, seg.Owners()...)
		}
		slices.Sort(c.backlog)
		c.backlog = slices.Compact(c.backlog)
	}
	seen := c.seen
	for _, e := range c.notices.Entries() {
		var owners []uint64
		if e.Rev > seen && e.Decode(&owners) == nil {
			c.seen = max(c.seen, e.Rev)
			for _, owner := range owners {
				c.doubted.add(owner)
			}
		}
	}
	rest := max(0, len(c.backlog)-backlogPerTick)
	for _, owner := range c.backlog[rest:] {
		c.doubted.add(owner)
	}
	c.backlog = c.backlog[:rest]
	return c.collect(ctx, c.doubted.take(doubtsPerTick))
}

// collect deletes the unneeded files of dead owners, and keeps the rest in doubt.
func (s *Store) collect(ctx context.Context, owners []uint64) error {
	var files [][]Copy // listed before the owner is seen to be dead
	keys := []string{catalog.RestoredKey}
	for _, owner := range owners {
		var held []Copy
		for id, seg := range s.segments {
			for name := range seg.Files(owner) {
				held = append(held, Copy{Site{id, s.self}, name})
			}
		}
		if len(held) > 0 {
			files, keys = append(files, held), append(keys, liveKey(owner), usesOf(owner))
		}
	}
	if len(files) == 0 {
		return nil
	}
	// One call a tick: each job leaves files on many nodes, and all of them ask the one leader.
	found, unread := s.catalog.ListMany(ctx, keys...)
	failure := unread
	var restore int64
	if unread == nil && len(found[0]) > 0 {
		restore = catalog.LastRestore(found[0][0])
	}
	for i, held := range files {
		settled := unread == nil && len(found[2*i+1]) == 0
		if settled {
			err := s.sweep(ctx, held, found[2*i+2], restore)
			if settled = err == nil; !errors.Is(err, errRaced) {
				failure = cmp.Or(failure, err)
			}
		}
		if !settled {
			s.doubted.add(held[0].File.Owner)
		}
	}
	return failure
}

// sweep deletes those of a dead owner's files that no version needs. Its uses
// were read at a revision at which it was dead.
func (s *Store) sweep(ctx context.Context, held []Copy, uses []catalog.Entry, restore int64) error {
	if len(uses) > 0 {
		if accountedFor(held, uses) {
			return nil
		}
		needed, err := s.needed(ctx, held[0].File.Owner)
		if err != nil {
			return err
		}
		if held = slices.DeleteFunc(held, func(c Copy) bool { return needed[c] != nil }); len(held) == 0 {
			return nil
		}
		if restored, err := s.catalog.Get(ctx, catalog.RestoredKey); err != nil || catalog.LastRestore(restored) != restore {
			return cmp.Or(err, errRaced)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, hung) // one disk must not hold up the others for ever
	defer cancel()
	var removals errgroup.Group
	removals.SetLimit(2 * len(s.segments))
	for _, c := range held {
		removals.Go(func() error { return s.segments[c.Segment].Discard(ctx, c.File, restore) })
	}
	return removals.Wait()
}

// needed returns the versions that use each of an owner's files on this node.
func (s *Store) needed(ctx context.Context, owner uint64) (map[Copy][]signal.Ref, error) {
	uses, rev, err := s.catalog.List(ctx, usesOf(owner), catalog.ListOptions{KeysOnly: true})
	if err != nil || len(uses) == 0 {
		return nil, err
	}
	needed := map[Copy][]signal.Ref{}
	for _, use := range uses {
		l, err := s.load(ctx, segment.Background, refIn(use.Key))
		if errors.Is(err, errs.NotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		for _, p := range l.files() {
			for _, c := range p.Copies {
				if c.Node == s.self && c.File.Owner == owner {
					needed[c] = append(needed[c], l.Ref())
				}
			}
		}
	}
	// An append or a mend may have taken over files from a version before we read that one.
	uses, _, err = s.catalog.List(ctx, usesOf(owner), catalog.ListOptions{KeysOnly: true})
	if slices.ContainsFunc(uses, func(e catalog.Entry) bool { return e.Rev > rev }) {
		err = errRaced
	}
	return needed, err
}
