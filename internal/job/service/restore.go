package service

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

var errRestored = errs.Conflict.Errorf("the catalog was restored with loss, so whether this job finished or was cancelled is not known: " +
	"look for its result with `chirpdb catalog found`, or submit it again with a new key")

// FailUnfinished ends every queued or running job, while guard holds. After a restore
// with loss, running one again could repeat a job that had finished or been cancelled.
func (s *Service) FailUnfinished(ctx context.Context, guard catalog.Cond) error {
	for r, err := range s.allActive(ctx) {
		if err == nil {
			err = s.abort(ctx, r, r.Job, api.Failed, errRestored, guard)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
