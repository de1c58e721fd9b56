package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
)

// mayComeFrom returns the projects from whose private samples a request's may have been made. It returns none if the request names a project.
func (in *Ingester) mayComeFrom(ctx context.Context, caller api.Caller, r api.IngestRequest) ([]string, error) {
	if !r.UnknownOrigin || r.Project != "" {
		return nil, nil
	}
	projects, err := user.EntrustedWith(ctx, in.versions.Catalog, caller)
	if err != nil || len(projects) > 0 {
		return projects, err
	}
	for _, ref := range r.Like {
		like, err := in.reader.Peek(ctx, ref)
		if err == nil {
			err = in.versions.MayRead(ctx, caller, like.Signal)
		}
		if errors.Is(err, errs.Denied) {
			return []string{api.OwnerOnly}, nil
		} else if err != nil && !errors.Is(err, errs.NotFound) {
			return nil, err
		}
	}
	return nil, nil
}

// checkAppend refuses to add samples that may come from some projects to a signal that anyone outside those could ever read.
func checkAppend(to api.Signal, projects []string) error {
	isOther := func(project string) bool { return project != to.Project && project != api.OwnerOnly }
	staysInProject := slices.Contains(projects, to.Project) && to.PublicFrom.IsZero() && !slices.ContainsFunc(projects, isOther)
	if len(projects) == 0 || staysInProject || to.Access == (api.Access{Project: api.OwnerOnly}) {
		return nil
	}
	return errs.Exists.Errorf("%s is %s, and these samples may have been made from more private ones: give the project %q to append them all the same",
		to.Name, to.Access, cmp.Or(to.Project, api.NoProject))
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
