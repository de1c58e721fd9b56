package user

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

const projectPrefix = "project/" // NAME: an api.Project

// FindProject returns a project, or errs.NotFound.
func FindProject(ctx context.Context, c *catalog.Catalog, name string) (api.Project, error) {
	p, _, err := readProject(ctx, c, name)
	return p, err
}

func readProject(ctx context.Context, c *catalog.Catalog, name string) (p api.Project, same catalog.Cond, err error) {
	if err := api.CheckProjectName(name); err != nil {
		return p, same, err
	}
	entry, err := c.Get(ctx, projectPrefix+name)
	if err == nil && entry.Rev == 0 {
		err = errs.NotFound.Errorf("there is no project %s: `chirpdb project list` names them all, and an administrator can add one", name)
	}
	return p, entry.Same(), cmp.Or(err, entry.Decode(&p))
}

// Projects returns the projects in order of name.
func (r *Registry) Projects(ctx context.Context) ([]api.Project, error) {
	projects, _, err := r.projects(ctx)
	return projects, err
}

func (r *Registry) projects(ctx context.Context) ([]api.Project, int64, error) {
	entries, rev, err := r.catalog.List(ctx, projectPrefix, catalog.ListOptions{})
	projects := make([]api.Project, len(entries))
	for i, e := range entries {
		err = errors.Join(err, e.Decode(&projects[i]))
	}
	return projects, rev, err
}

// AddProject enters a project. Adding the very same one again is not an error.
func (r *Registry) AddProject(ctx context.Context, by api.Caller, p api.Project) (api.Project, error) {
	return r.saveProject(ctx, by, "add", p.Name, func(was api.Project, absent error) ([]string, []catalog.Cond, error) {
		if absent == nil && !slices.Equal(was.Members, sortedSet(p.Members)) {
			return nil, nil, errs.Exists.Errorf("there is already a project %s: change its members with `chirpdb project set`", p.Name)
		}
		if absent == nil || p.Same || r.Signals == nil {
			return p.Members, nil, nil
		}
		unused, err := r.checkUnused(ctx, p.Name)
		return p.Members, []catalog.Cond{unused}, err
	})
}

// ChangeProject changes a project's members.
func (r *Registry) ChangeProject(ctx context.Context, by api.Caller, c api.ProjectChange) (api.Project, error) {
	return r.saveProject(ctx, by, "set", c.Name, func(was api.Project, absent error) ([]string, []catalog.Cond, error) {
		if absent != nil {
			return nil, nil, absent
		}
		for _, name := range c.Remove { // a misspelt name must not leave its user a member unnoticed
			if !slices.Contains(was.Members, name) {
				if err := MustExist(ctx, r.catalog, name); err != nil {
					return nil, nil, err
				}
			}
		}
		if c.Members != nil {
			was.Members = c.Members
		}
		return slices.DeleteFunc(slices.Concat(was.Members, c.Add), func(name string) bool { return slices.Contains(c.Remove, name) }), nil, nil
	})
}

func sortedSet(names []string) []string {
	return append([]string{}, slices.Compact(slices.Sorted(slices.Values(names)))...)
}

// memberChange returns a project's new members, and any conditions for giving it those. absent is nil if the project exists.
type memberChange func(was api.Project, absent error) ([]string, []catalog.Cond, error)

// saveProject commits a change.
func (r *Registry) saveProject(ctx context.Context, by api.Caller, action, name string, change memberChange) (api.Project, error) {
	ctx, err := r.takeTurn(ctx, by, name)
	if err != nil {
		return api.Project{}, err
	}
	for {
		was, same, absent := readProject(ctx, r.catalog, name)
		if absent != nil && !errors.Is(absent, errs.NotFound) {
			return was, absent
		}
		members, conds, err := change(was, absent)
		p := api.Project{Name: name, Members: sortedSet(members)}
		if err != nil || absent == nil && slices.Equal(p.Members, was.Members) {
			return was, err
		}
		conds, ops := append(conds, same), putProject(ctx, action, p)
		for _, member := range p.Members {
			if slices.Contains(was.Members, member) {
				continue
			}
			if err := MustExist(ctx, r.catalog, member); err != nil {
				return was, err
			}
			conds, ops = append(conds, catalog.Exists(prefix+member)), append(ops, Entrust(member, name))
		}
		if _, err = r.catalog.Commit(ctx, conds, ops...); !errors.Is(err, errs.Conflict) {
			return p, err
		}
	}
}

// takeTurn begins an administrator's change to a project, so that a late one can't let anybody back in.
func (r *Registry) takeTurn(ctx context.Context, by api.Caller, name string) (context.Context, error) {
	if err := cmp.Or(by.MustBeAdmin(), api.CheckProjectName(name)); err != nil {
		return nil, err
	}
	return r.catalog.TakeTurn(ctx, "project "+name)
}

func putProject(ctx context.Context, action string, p api.Project) []catalog.Op {
	return []catalog.Op{
		catalog.PutJSON(projectPrefix+p.Name, p),
		event.Of(ctx, action, event.Project, p.Name, "members "+cmp.Or(strings.Join(p.Members, ","), "none")),
	}
}

// RemoveProject deletes a project. Its signals stay private, to their owners and administrators.
func (r *Registry) RemoveProject(ctx context.Context, by api.Caller, name string) error {
	ctx, err := r.takeTurn(ctx, by, name)
	if err != nil {
		return err
	}
	for {
		_, same, err := readProject(ctx, r.catalog, name)
		if err == nil {
			ops := append(catalog.Outcome(ctx, struct{}{}), catalog.Delete(same.Key), event.Of(ctx, "remove", event.Project, name, ""))
			_, err = r.catalog.Commit(ctx, []catalog.Cond{same}, ops...)
		}
		if !errors.Is(err, errs.Conflict) {
			return err
		}
	}
}

// leaveProjects returns the transaction that takes a user out of every project, so that
// somebody else who is later given the name is a member of none.
func (r *Registry) leaveProjects(ctx context.Context, name string) (conds []catalog.Cond, ops []catalog.Op, err error) {
	projects, rev, err := r.projects(ctx)
	for _, p := range projects {
		if i := slices.Index(p.Members, name); i >= 0 {
			p.Members = slices.Delete(p.Members, i, i+1)
			conds, ops = append(conds, catalog.Exists(projectPrefix+p.Name)), append(ops, putProject(ctx, "set", p)...)
		}
	}
	return append(conds, catalog.Unchanged(projectPrefix, rev)), ops, err
}

// MustExist refuses the name of nobody who can own or read signals.
func MustExist(ctx context.Context, c *catalog.Catalog, name string) error {
	a, err := readAccount(ctx, c, name)
	if err == nil && a.Monitor {
		return errs.Invalid.Errorf("%s is a credential for monitoring, which can neither own nor read signals", name)
	}
	return err
}
