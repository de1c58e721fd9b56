package table

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// numberEpoch is where the version numbers that follow a restore with loss are counted
// from, in milliseconds. They fit the 12 digits of a key for 31 years.
var numberEpoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// after returns h as a restore with loss leaves it. Any number below the clock may
// have been given in the lost history, since a version takes over a millisecond to make.
func (h head) after(restored catalog.Entry) head {
	h.Last = max(h.Last, time.UnixMicro(catalog.LastRestore(restored)).Sub(numberEpoch).Milliseconds())
	return h
}

// ReleaseWriters ends every writer, if guard holds. One that a restore with loss
// has brought back to life must not have its later files taken for its own rubbish.
func (s *Store) ReleaseWriters(ctx context.Context, guard catalog.Cond) error {
	_, err := s.catalog.Commit(ctx, []catalog.Cond{guard}, catalog.DeletePrefix(livePrefix))
	return err
}

// RenewTrash starts the term of everything in the trash again, while guard holds.
// It may have been brought back in the history that a restore has lost.
func (s *Store) RenewTrash(ctx context.Context, restored catalog.Entry, guard catalog.Cond) error {
	for e, err := range s.catalog.All(ctx, trashPrefix, catalog.ListOptions{KeysOnly: true}) {
		if err != nil {
			return err
		}
		l, err := s.record(ctx, refIn(e.Key))
		if errors.Is(err, errs.NotFound) {
			return errRaced
		} else if err != nil {
			return err
		}
		expires := time.UnixMicro(catalog.LastRestore(restored)).UTC().Add(trashTime)
		if !l.Expires.Before(expires) {
			continue // another node has just renewed it
		}
		l.Expires = expires
		err = s.commit(ctx, []catalog.Cond{guard, l.same}, catalog.Delete(e.Key), catalog.Put(trashKey(&l.version), nil), catalog.PutJSON(l.same.Key, l.version))
		if err != nil {
			return err
		}
	}
	return nil
}

// sorter moves to lost+found the files that a catalog restored with loss does not need.
type sorter struct {
	*Store
	restored *catalog.Entry // read once, since no node runs through a restore
}

func (s *sorter) step(ctx context.Context) (failure error) {
	if s.restored == nil {
		restored, err := s.catalog.Get(ctx, catalog.RestoredKey)
		if err != nil {
			return err
		}
		s.restored = &restored
	}
	if s.restored.Rev == 0 {
		return nil
	}
	for _, seg := range s.segments {
		owners, err := seg.Unsorted(catalog.LastRestore(*s.restored))
		for _, owner := range owners {
			if e := s.sort(ctx, seg, owner); e != nil {
				err = e
			}
		}
		failure = errors.Join(failure, err)
	}
	return failure
}

func (s *sorter) sort(ctx context.Context, seg *segment.Segment, owner uint64) error {
	live, err := s.catalog.Get(ctx, liveKey(owner))
	if err != nil {
		return err
	}
	needed, err := s.needed(ctx, owner)
	if err != nil {
		return err
	}
	defer s.doubted.add(owner) // a file that comes back may have been dropped meanwhile
	return seg.Sort(owner, func(name segment.Name) bool {
		return live.Rev != 0 || needed[Copy{Site{seg.ID, s.self}, name}] != nil // a live owner began after the restore
	})
}
