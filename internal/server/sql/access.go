package sql

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

// setTerms takes the options of ALTER SIGNAL NAME SET (...).
func (p *parser) setTerms(name term) *Statement {
	fields := func(r *api.SetRequest) options {
		return options{"owner": &r.Owner, "project": &r.Project, "public_from": &r.PublicFrom, "keep": orForever{&r.Keep}}
	}
	set := p.optionList(fields(new(api.SetRequest)))
	return p.change("ALTER SIGNAL", "versions", func(ctx context.Context, params []any) (string, error) {
		request := api.SetRequest{Signal: name(params)}
		set(params, fields(&request))
		terms, err := p.Store.Set(ctx, p.caller, request)
		notice := fmt.Sprintf("%s belongs to %s, and is %s", terms.Name, terms.Owner, terms.Access)
		if request.Keep != nil {
			notice += ". It is " + terms.Lifetime()
		}
		return notice, err
	})
}

// changeProject makes a statement about the project that is named next. parse takes the rest of it.
func (p *parser) changeProject(tag string, parse func() func(context.Context, string, []any) error) *Statement {
	name, do := p.term(pg.Text), parse()
	return p.administer(tag, "projects", func(ctx context.Context, params []any) error { return do(ctx, name(params), params) })
}

// createProject takes NAME [WITH (members = (USER, ...), same = true)].
func (p *parser) createProject() *Statement {
	return p.changeProject("CREATE PROJECT", func() func(context.Context, string, []any) error {
		set := p.with(options{"members": new([]string), "same": new(bool)})
		return func(ctx context.Context, name string, params []any) error {
			project := api.Project{Name: name}
			set(params, options{"members": &project.Members, "same": &project.Same})
			_, err := p.Accounts.AddProject(ctx, p.caller, project)
			return err
		}
	})
}

// alterProject takes NAME SET (...), with any of members, add and remove.
func (p *parser) alterProject() *Statement {
	fields := func(c *api.ProjectChange) options {
		return options{"members": &c.Members, "add": &c.Add, "remove": &c.Remove}
	}
	return p.changeProject("ALTER PROJECT", func() func(context.Context, string, []any) error {
		p.Expect("set")
		set := p.optionList(fields(new(api.ProjectChange)))
		return func(ctx context.Context, name string, params []any) error {
			change := api.ProjectChange{Name: name}
			set(params, fields(&change))
			_, err := p.Accounts.ChangeProject(ctx, p.caller, change)
			return err
		}
	})
}

func (p *parser) dropProject() *Statement {
	return p.changeProject("DROP PROJECT", func() func(context.Context, string, []any) error {
		return func(ctx context.Context, name string, _ []any) error {
			return p.Accounts.RemoveProject(ctx, p.caller, name)
		}
	})
}

// listView makes a view of a short list.
func listView[T any](name string, cs columns[T], list func(*reader) ([]T, error)) *view {
	return newView(query.Table{Name: name}, cs, func(r *reader, _ query.Request, each func(T) bool) error {
		items, err := list(r)
		for _, item := range items {
			if err != nil || !each(item) {
				break
			}
		}
		return err
	})
}

func projectsView() *view {
	return listView("projects", columns[api.Project]{
		text("name", func(p api.Project) string { return p.Name }),
		text("members", func(p api.Project) string { return strings.Join(p.Members, ",") }),
	}, func(r *reader) ([]api.Project, error) { return r.Accounts.Projects(r.fixed) })
}

func usageView() *view {
	type u = api.Usage
	return listView("usage", columns[u]{
		text("name", func(u u) string { return u.Name }),
		integer("recording_bytes", func(u u) int64 { return u.RecordingBytes }),
		integer("result_bytes", func(u u) int64 { return u.ResultBytes }),
		integer("disk_bytes", func(u u) int64 { return u.DiskBytes }),
		integer("jobs", func(u u) int64 { return u.Jobs }),
		float("job_seconds", func(u u) float64 { return u.JobSeconds }),
		float("node_seconds", func(u u) float64 { return u.NodeSeconds }),
	}, func(r *reader) ([]u, error) { return r.Usage(r.fixed) })
}

func eventsView() *view {
	type e = api.Event
	return newView(query.Table{Name: "events", Keys: []string{"user_name"}, KeysRepeat: true}, columns[e]{
		timestamp("time", func(e e) time.Time { return e.Time }),
		text("user_name", func(e e) string { return e.User }),
		text("via", func(e e) string { return e.Via }),
		text("action", func(e e) string { return e.Action }),
		text("kind", func(e e) string { return e.Kind }),
		text("name", func(e e) string { return e.Name }),
		integer("version", func(e e) int64 { return e.Version }).unless(func(e e) bool { return e.Version == 0 }),
		text("detail", func(e e) string { return e.Detail }),
	}, func(r *reader, request query.Request, each func(e) bool) error {
		user, keyed := request.Args[0].(string)
		if keyed && user == "" {
			return nil
		}
		unwritten, err := r.Store.Unsettled(r.fixed, event.LoosePrefix)
		if err != nil {
			return err
		}
		for e, err := range (event.Log{Catalog: r.Store.Catalog}).Latest(r.fixed, user, unwritten...) {
			if err != nil || !each(e) {
				return err
			}
		}
		return nil
	})
}
