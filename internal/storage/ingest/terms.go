package ingest

import (
	"cmp"
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

// origins is the private samples from which those of a request may have been made.
type origins struct {
	// projects are those that had them. OwnerOnly also stands for a signal that the caller can't read, or that is unknown here.
	projects []string
	// forgotten is set after a restore with loss, which may have lost the note of some others.
	forgotten bool
	// finding says that the description may be that of a result or an extract.
	finding bool
}

func (o origins) mayBePrivate() bool { return len(o.projects) > 0 || o.forgotten }

// originsOf returns no projects if the request names one.
func (in *Ingester) originsOf(ctx context.Context, caller api.Caller, r api.IngestRequest) (o origins, err error) {
	if o.finding, err = in.mayCopyFinding(ctx, r); err != nil {
		return o, err
	}
	if !r.UnknownOrigin && !r.PrivateOrigin || r.Project != "" {
		return o, nil
	}
	if o.projects, o.forgotten, err = user.EntrustedWith(ctx, in.versions.Catalog, caller); err != nil {
		return o, err
	}
	for _, ref := range r.Like {
		like, err := in.reader.Peek(ctx, ref)
		if err == nil {
			err = in.versions.MayRead(ctx, caller, like.Signal)
		} else if errors.Is(err, errs.NotFound) {
			err = in.versions.MayHaveRead(ctx, caller, ref)
		}
		if errors.Is(err, errs.Denied) {
			r.PrivateOrigin = true
		} else if err != nil {
			return o, err
		}
	}
	if r.PrivateOrigin {
		o.projects = append(o.projects, api.OwnerOnly)
	}
	return o, nil
}

// mayCopyFinding reports whether a request may describe what a job or an extract has found. An exported private file, another
// cluster's private signal and one that has gone all may, since nothing here shows otherwise.
func (in *Ingester) mayCopyFinding(ctx context.Context, r api.IngestRequest) (bool, error) {
	for _, text := range r.Like {
		ref, err := signal.ParseRef(text)
		if err != nil {
			return false, err
		}
		like, err := in.versions.Describe(ctx, ref)
		if errors.Is(err, errs.NotFound) || err == nil && like.HasPrivateDescription() {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return r.Inherited || r.PrivateOrigin, nil
}

// checkAppend refuses to add samples of some origins to a signal, if anyone could then read them before their own embargo ends.
func (in *Ingester) checkAppend(ctx context.Context, caller api.Caller, to api.Signal, from origins) error {
	refusal := func(source any) error {
		return errs.Exists.Errorf("%s is %s, and these samples may have been made from a signal that is %s: give the project %q to append them all the same",
			to.Name, to.Access, source, cmp.Or(to.Project, api.NoProject))
	}
	for _, project := range from.projects {
		source, err := access.LongestEver(ctx, in.versions.Catalog, project)
		if err != nil {
			return err
		}
		if project == api.OwnerOnly {
			source = api.Access{Project: project}
		}
		kept := keepsPrivate(to.Access, source)
		if kept && to.Owner != caller.Name { // its owner reads it too, whatever its project
			if kept, err = in.versions.Admits(ctx, api.Caller{Name: to.Owner}, api.Embargo{Access: source}); err != nil {
				return err
			}
		}
		if kept {
			continue
		}
		ended := false
		if !source.PublicFrom.IsZero() {
			ended, err = in.versions.Clock.Reached(ctx, source.PublicFrom.Time)
		}
		if source == to.Access && !ended {
			return cmp.Or(err, refusal("closed to "+to.Owner))
		} else if !ended {
			return cmp.Or(err, refusal(source))
		}
	}
	// An administrator is entrusted again with the first project or private signal to come back.
	if from.forgotten && !caller.Admin && to.PublicAt(in.versions.Clock.Now()) {
		return refusal("private, and that a restore has forgotten")
	}
	return nil
}

// keepsPrivate reports whether a signal's access suits samples that had another.
func keepsPrivate(to, source api.Access) bool {
	return source.Project == "" || to == api.Access{Project: api.OwnerOnly} || source.Project == to.Project && !source.Outlasts(to)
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
	from := cmp.Or(r.Meta.Header[api.ClusterKey], in.Cluster)
	if err = r.TakeAccess(reached); err == nil && r.Inherited {
		r.Project, err = in.projectHere(ctx, r.Project, from)
	}
	return err
}

// checkProject refuses a project that does not exist, unless the samples or the signal have it already.
func (in *Ingester) checkProject(ctx context.Context, r api.IngestRequest) error {
	absent := in.versions.CheckTerms(ctx, "", r.Access().Project)
	if !errors.Is(absent, errs.NotFound) {
		return absent
	} else if r.Inherited {
		return nil
	}
	sig, err := in.versions.Describe(ctx, signal.Ref{Name: r.Name})
	if errors.Is(err, errs.NotFound) || err == nil && sig.Project != r.Project {
		return absent
	}
	return err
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
