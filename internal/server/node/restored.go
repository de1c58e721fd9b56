package node

import (
	"bytes"
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// settledKey holds the last value of catalog.RestoredKey that settleRestore has dealt with.
const settledKey = catalog.OwnPrefix + "settled"

// settleRestore ends what was under way in a catalog that has been restored with loss.
// Every node calls it before it serves, so whatever it finds is from before the restore.
// Nodes may race: once one has finished, the others' commits fail.
func (s *services) settleRestore(ctx context.Context) error {
	cat := s.host.Catalog()
	for {
		entries, err := cat.GetMany(ctx, catalog.RestoredKey, settledKey)
		if err != nil || bytes.Equal(entries[0].Value, entries[1].Value) {
			return err
		}
		unsettled := entries[1].Same()
		if err = s.jobs.FailUnfinished(ctx, unsettled); err == nil {
			err = s.store.ReleaseWriters(ctx, unsettled)
		}
		if err == nil {
			err = s.store.RenewTrash(ctx, entries[0], unsettled)
		}
		if err == nil {
			err = s.store.ForgetExpiries(ctx, unsettled)
		}
		if err == nil {
			_, err = cat.Commit(ctx, []catalog.Cond{unsettled}, catalog.Put(settledKey, entries[0].Value))
		}
		if !errors.Is(err, errs.Conflict) {
			return err
		}
	}
}

func (s *services) listFound(c *call) (any, error) { return s.store.Found(c.ctx) }

func (s *services) purgeFound(c *call) (any, error) { return struct{}{}, s.store.PurgeFound(c.ctx) }
