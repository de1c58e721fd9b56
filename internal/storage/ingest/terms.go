package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

// mayComeFrom returns the projects from whose private samples a request's may have been made. It returns none if the request names a project.
func (in *Ingester) mayComeFrom(ctx context.Context, caller api.Caller, r api.IngestRequest) ([]string, error) {
	if !r.UnknownOrigin || r.Project != "" {
		return nil, nil
	}
	projects, err := user.EntrustedWith(ctx, in.versions.Catalog, caller)
	if err != nil {
		return nil, err
	}
	for _, ref := range r.Like {
		like, err := in.reader.Peek(ctx, ref)
		if err == nil {
			err = in.versions.MayRead(ctx, caller, like.Signal)
		}
		if errors.Is(err, errs.Denied) {
			return append(projects, api.OwnerOnly), nil
		} else if err != nil && !errors.Is(err, errs.NotFound) {
			return nil, err
		}
	}
	return projects, nil
}

// checkAppend refuses to add samples that may come from some projects to a signal, if anyone could then read them before their own embargo ends.
func (in *Ingester) checkAppend(ctx context.Context, to api.Signal, projects []string) error {
	for _, project := range projects {
		source, err := access.LongestEver(ctx, in.versions.Catalog, project)
		if err != nil {
			return err
		}
		if project == api.OwnerOnly { // which also stands for a signal that the caller can't read
			source = api.Access{Project: project}
		}
		if keepsPrivate(to.Access, source, projects) {
			continue
		}
		ended := false
		if !source.PublicFrom.IsZero() {
			ended, err = in.versions.Clock.Reached(ctx, source.PublicFrom.Time)
		}
		if !ended {
			return cmp.Or(err, errs.Exists.Errorf("%s is %s, and these samples may have been made from a signal that is %s: give the project %q to append them all the same",
				to.Name, to.Access, source, cmp.Or(to.Project, api.NoProject)))
		}
	}
	return nil
}

// keepsPrivate reports whether a signal's access suits samples that had another. A user's own may go to any of their projects, if they stay there.
func keepsPrivate(to, source api.Access, projects []string) bool {
	switch {
	case source.Project == "" || to == api.Access{Project: api.OwnerOnly}:
		return true
	case source.Outlasts(to):
		return false
	}
	return source.Project == to.Project || source.Project == api.OwnerOnly && slices.Contains(projects, to.Project)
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
