package ingest

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/dump"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
)

// Dumps and exported files name the users and projects of the cluster that wrote them. Their namesakes here get nothing by that.

// maxProjects is one for a result, and one for each signal that it may be made from.
const maxProjects = 1001

// projectHere returns this cluster's name for a project that some cluster has named.
func (in *Ingester) projectHere(ctx context.Context, project, cluster string) (string, error) {
	if cluster == in.Cluster {
		return project, nil
	}
	return user.NameHere(ctx, in.versions.Catalog, in.versions, in.Cluster, api.FullProject(project, cluster))
}

// renameProjects applies projectHere to all of a dumped signal's.
func (in *Ingester) renameProjects(ctx context.Context, sig *api.Signal, cluster string) error {
	uses := map[string][]*string{sig.Project: {&sig.Project}}
	for i, e := range sig.Embargoes {
		uses[e.Project] = append(uses[e.Project], &sig.Embargoes[i].Project)
	}
	if len(uses) > maxProjects {
		return dump.Damaged("it names over %d projects", maxProjects)
	}
	for project, places := range uses {
		name, err := in.projectHere(ctx, project, cluster)
		if err != nil {
			return err
		}
		for _, place := range places {
			*place = name
		}
	}
	return nil
}

// checkOwnerKnown refuses to give another cluster's private dump to a user who merely has its owner's name.
func (in *Ingester) checkOwnerKnown(ctx context.Context, h dump.Head) error {
	if h.Cluster == in.Cluster || h.Signal.Project == "" {
		return nil
	}
	if date := h.Signal.PublicFrom; !date.IsZero() {
		if public, err := in.versions.Clock.Reached(ctx, date.Time); public || err != nil {
			return err
		}
	}
	return errs.Invalid.Errorf("the dump is private, and belongs to %.40[1]q of another cluster, who may not be this one's %.40[1]q: say whose it is with --owner", h.Signal.Owner)
}
