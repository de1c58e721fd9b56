package client

import (
	"context"
	"net/http"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// Set changes a signal's owner, project, date or expiry. It needs the owner or an administrator.
func (c *Client) Set(ctx context.Context, r SetRequest) (terms Terms, err error) {
	set := post("/v1/set", r).once()
	err = c.retry(ctx, retryLimits{answering: lasting.answering, silent: brief.silent}, anyNode, func(node int) error { return c.sendInTurn(ctx, node, set, &terms) })
	return terms, err
}

// Usage returns what each user's signals and jobs take.
func (c *Client) Usage(ctx context.Context) ([]Usage, error) {
	list, err := call[api.UsageList](ctx, c, brief, get("/v1/usage"))
	return list.Users, err
}

// Projects lists the projects.
func (c *Client) Projects(ctx context.Context) ([]Project, error) {
	list, err := call[api.ProjectList](ctx, c, brief, get("/v1/projects"))
	return list.Projects, err
}

// AddProject makes a project. It needs an administrator, as do the calls below.
func (c *Client) AddProject(ctx context.Context, name string, members ...string) (Project, error) {
	return setting[Project](ctx, c, post("/v1/projects", Project{Name: name, Members: members}))
}

// AddSameProject is AddProject for the project to which signals are private already under that name. Its members can then read them.
func (c *Client) AddSameProject(ctx context.Context, name string, members ...string) (Project, error) {
	return setting[Project](ctx, c, post("/v1/projects", Project{Name: name, Members: members, Same: true}))
}

// ChangeProject changes a project's members.
func (c *Client) ChangeProject(ctx context.Context, change ProjectChange) (Project, error) {
	return setting[Project](ctx, c, request{http.MethodPut, "/v1/projects", change})
}

// RemoveProject deletes a project. Its signals stay private, to their owners and administrators.
func (c *Client) RemoveProject(ctx context.Context, name string) error {
	_, err := setting[struct{}](ctx, c, remove(named("/v1/projects", name)).once())
	return err
}
