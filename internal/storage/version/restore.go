package version

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// ReleaseWriters ends every writer, if guard holds. One that a restore with loss
// has brought back to life must not have its later files taken for its own rubbish.
func (s *Store) ReleaseWriters(ctx context.Context, guard catalog.Cond) error {
	//guard:release-writers-once guard
	_, err := s.Catalog.Commit(ctx, []catalog.Cond{guard}, catalog.DeletePrefix(livePrefix), catalog.DeletePrefix(loadPrefix))
	return err
}

// RenewTrash starts the term of everything in the trash again, while guard holds.
// It may have been brought back in the history that a restore has lost.
func (s *Store) RenewTrash(ctx context.Context, restored catalog.Entry, guard catalog.Cond) error {
	if err := s.SettleDrops(ctx); err != nil {
		return err
	}
	for e, err := range s.Catalog.All(ctx, trashPrefix, catalog.ListOptions{KeysOnly: true}) {
		if err != nil {
			return err
		}
		l, err := s.record(ctx, RefIn(e.Key))
		if errors.Is(err, errs.NotFound) {
			return ErrRaced
		} else if err != nil {
			return err
		}
		expires := time.UnixMicro(catalog.LastRestore(restored)).UTC().Add(trashTime)
		if !l.Expires.Before(expires) {
			continue // another node has just renewed it
		}
		l.Expires = expires
		//guard:renew-trash-once guard
		//guard:renew-trash-record l.Same
		err = s.Commit(ctx, []catalog.Cond{guard, l.Same}, catalog.Delete(e.Key), catalog.Put(trashKey(&l.Record), nil), l.Put())
		if err != nil {
			return err
		}
	}
	return nil
}

// LinkedKey holds the last restore after which lost+found has been given its own links to the files that it shares with
// listed versions. Those may be dropped or moved, so until then nothing is collected.
const LinkedKey = "table/linked"
