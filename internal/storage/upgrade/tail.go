package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// saveTail saves an open ingest's batches ahead of the switch, since they may not fit in one transaction.
// Nothing reads them until the mover has a holding. If it never gets one, deleteStrayTails removes them.
func (u *Upgrader) saveTail(ctx context.Context, w *version.Mover, o *old, tail []version.Batch) error {
	for len(tail) > 0 {
		var ops []catalog.Op
		for size := 0; len(tail) > 0 && len(ops) < catalog.MaxOps/2; tail = tail[1:] {
			value, err := json.Marshal(tail[0].Pieces)
			if err != nil {
				return err
			}
			if size += len(value); size > catalog.MaxBytes/2 && len(ops) > 0 {
				break
			}
			ops = append(ops, catalog.Put(version.BatchKey(w.Owner, tail[0].Index), value))
		}
		//guard:upgrade-tail-record o.Same
		if err := u.versions.Commit(ctx, []catalog.Cond{o.Same}, ops...); err != nil {
			return err
		}
	}
	return nil
}

// deleteStrayTails deletes the batches that interrupted conversions have saved. Call it only once none can still succeed.
func (u *Upgrader) deleteStrayTails(ctx context.Context) error {
	const tailPrefix = "table/tail/"
	s := u.versions
	for page := (catalog.ListOptions{Limit: 1, KeysOnly: true}); ; {
		next, _, err := s.Catalog.List(ctx, tailPrefix, page)
		if err != nil || len(next) == 0 {
			return err
		}
		var owner uint64
		if _, err := fmt.Sscanf(next[0].Key, tailPrefix+"%x/", &owner); err != nil {
			return err
		}
		if _, err = s.Holding(ctx, version.HoldingID{Owner: owner}); errors.Is(err, version.ErrRaced) {
			err = s.Commit(ctx, nil, catalog.DeletePrefix(version.TailOf(owner)))
		}
		if err != nil {
			return err
		}
		page.After = version.TailOf(owner) + "~"
	}
}
