package ingest

import (
	"cmp"
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
)

var ownerOnly = api.Access{Project: api.OwnerOnly}

// mayBePrivate reports whether a request names no project for samples that may have been made from private ones.
func (in *Ingester) mayBePrivate(ctx context.Context, caller api.Caller, r api.IngestRequest) (bool, error) {
	if !r.UnknownOrigin || r.Project != "" {
		return false, nil
	}
	entrusted, err := user.IsEntrusted(ctx, in.versions.Catalog, caller)
	if err != nil || entrusted || r.Like == "" {
		return entrusted, err
	}
	like, err := in.reader.Peek(ctx, r.Like)
	if err == nil {
		err = in.versions.MayRead(ctx, caller, like.Signal)
	}
	if denied := errors.Is(err, errs.Denied); denied || errors.Is(err, errs.NotFound) {
		return denied, nil
	}
	return false, err
}

// takeAccess keeps the embargo that an exported file's header names, unless two nodes' clocks have passed its date.
func (in *Ingester) takeAccess(ctx context.Context, r *api.IngestRequest) error {
	if r.Meta.Header[api.ProjectKey] == "" {
		return nil
	}
	reached, _, err := in.versions.Clock.Bounds(ctx)
	if err != nil {
		return err
	}
	return r.TakeAccess(reached)
}

// sameTerms refuses to go on with a signal under another owner or access than it has, which its caller would take to have been set.
func (in *Ingester) sameTerms(sig api.Signal, r api.IngestRequest) error {
	asked := r.Access()
	if cmp.Or(r.Owner, sig.Owner) != sig.Owner || r.Project != "" && asked.Project != sig.Project || r.PublicFrom != nil && !asked.PublicFrom.Equal(sig.PublicFrom.Time) {
		return errs.Exists.Errorf("%s belongs to %s and is %s, and an ingest changes neither: use `chirpdb set` for that", sig.Name, sig.Owner, sig.Access)
	}
	if ended := !sig.PublicFrom.IsZero() && sig.PublicFrom.Before(in.versions.Clock.Now()); ended && asked.Project != "" && r.PublicFrom == nil {
		return errs.Exists.Errorf("%s has been public since %s, so these samples would not be private: choose another name, or give that date too", sig.Name, sig.PublicFrom)
	}
	return nil
}
