package user

import (
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

const foreignPrefix = "project-of/" // NAME: the full name of the other cluster's project that it stands for, kept for ever

// NameHere returns what the cluster here calls a project, given its api.FullProject name.
//
// Another cluster's project keeps its short name only if that has never meant anything else here, and the name is then set aside for it.
// Either way it has no members until an administrator adds it, and says that it is the same.
func NameHere(ctx context.Context, c *catalog.Catalog, signals Signals, here, full string) (string, error) {
	short := api.ShortProject(full)
	if api.FullProject(short, here) == full {
		return short, nil
	}
	for {
		got, err := c.GetMany(ctx, foreignPrefix+short, projectPrefix+short)
		if err != nil {
			return "", err
		}
		reserved, local := got[0], got[1]
		if string(reserved.Value) == full {
			return short, nil
		}
		if used, err := signals.EverPrivateTo(ctx, short); err != nil || used || reserved.Rev != 0 || local.Rev != 0 {
			return full, err
		}
		_, err = c.Commit(ctx, []catalog.Cond{reserved.Same(), local.Same()}, catalog.Put(foreignPrefix+short, []byte(full)).IfRoom())
		if !errors.Is(err, errs.Conflict) {
			return short, err
		}
	}
}

// checkUnused refuses a new project a name that stands for another already. The condition holds while none takes it.
func (r *Registry) checkUnused(ctx context.Context, name string) (catalog.Cond, error) {
	reserved, err := r.catalog.Get(ctx, foreignPrefix+name)
	used := reserved.Rev != 0
	if err == nil && !used {
		used, err = r.Signals.EverPrivateTo(ctx, name)
	}
	if used {
		err = errs.Exists.Errorf("signals have been private to an earlier project named %s, here or in the cluster that they came from, and this one's members could read them: "+
			"choose another name, or give --same if it is the same project", name)
	}
	return reserved.Same(), err
}
