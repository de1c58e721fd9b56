package version

import (
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

// A restore with loss leaves the cluster closed: nobody reads another's samples until an administrator reopens it.

// Closure is that of access.Gate. It makes no call in an open cluster.
func (s *Store) Closure(ctx context.Context) (access.Closure, error) {
	if !s.mayBeClosed.Load() {
		return 0, nil
	}
	closed, err := s.Catalog.Get(ctx, catalog.ClosedKey)
	if err == nil && closed.Rev == 0 {
		s.mayBeClosed.Store(false)
	}
	return access.Closure(catalog.LastRestore(closed)), err
}

// changesAt returns the log of changes, given the entries of access.LastChangeKey and catalog.ClosedKey that were read with some versions.
func (s *Store) changesAt(ctx context.Context, end, closed catalog.Entry) (*access.View, error) {
	if closed.Rev != 0 {
		s.mayBeClosed.Store(true)
	}
	return s.changes.At(ctx, end)
}

// Present is that of access.Gate.
func (s *Store) Present(ctx context.Context) (access.Present, error) {
	return s.changes.Present(ctx)
}

// checkOpen refuses a version that the cluster's closure keeps from a caller.
func (s *Store) checkOpen(ctx context.Context, caller api.Caller, sig api.Signal) error {
	if caller.Admin {
		return nil
	}
	if closure, err := s.Closure(ctx); err != nil || closure.Spares(caller, sig) {
		return err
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
