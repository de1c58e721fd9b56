package version

import (
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

// A restore with loss may have forgotten that a signal was made private, or that a user left a project, and nothing
// shows which. So it leaves the cluster closed: nobody reads another's samples until an administrator reopens it.

// checkOpen refuses, while the cluster is closed, all but a caller's own recordings and the results and joins that they have made since.
func (s *Store) checkOpen(ctx context.Context, caller api.Caller, sig api.Signal) error {
	if caller.Admin || !s.mayBeClosed.Load() {
		return nil
	}
	closed, err := s.Catalog.Get(ctx, catalog.ClosedKey)
	if err != nil {
		return err
	} else if closed.Rev == 0 {
		s.mayBeClosed.Store(false)
		return nil
	} else if caller.Owns(sig.Owner) && (sig.Made == nil && sig.IsJoin() == sig.IsAmendment() || sig.Created.UnixMicro() > catalog.LastRestore(closed)) {
		return nil
	}
	return errs.Denied.Errorf("the catalog was restored with loss, so who may read %s is in doubt: an administrator must check the projects and embargoes, "+
		"and then run `chirpdb catalog reopen`", sig.Ref())
}

// Reopen lets embargoes alone decide who may read what.
func (s *Store) Reopen(ctx context.Context) error {
	//guard:reopen-closed catalog.Exists(catalog.ClosedKey)
	_, err := s.Catalog.Commit(ctx, []catalog.Cond{catalog.Exists(catalog.ClosedKey)}, catalog.Delete(catalog.ClosedKey), event.Of(ctx, "reopen", event.Catalog, "", ""))
	if errors.Is(err, errs.Conflict) {
		return nil
	}
	return err
}
