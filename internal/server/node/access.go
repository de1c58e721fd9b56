package node

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// accessRoutes are those of projects, owners and usage.
func (s *services) accessRoutes() {
	s.forUsers("POST /v1/set", s.once(withBody(s.store.Set)), body)
	s.forUsers("GET /v1/projects", s.listProjects)
	s.forAdmins("POST /v1/projects", withBody(s.users.AddProject), body)
	s.forAdmins("PUT /v1/projects", withBody(s.users.ChangeProject), body)
	s.forAdmins("DELETE /v1/projects", s.once(func(c *call) (any, error) {
		return struct{}{}, s.users.RemoveProject(c.ctx, c.caller, c.query.Get("name"))
	}), "name")
	s.forUsers("GET /v1/usage", func(c *call) (any, error) {
		users, err := s.usage(c.ctx)
		return api.UsageList{Users: users}, err
	})
}

func (s *services) listProjects(c *call) (any, error) {
	projects, err := s.users.Projects(c.ctx)
	return api.ProjectList{Projects: projects}, err
}

func (s *services) usage(ctx context.Context) ([]api.Usage, error) {
	users, err := s.users.List(ctx)
	if err != nil {
		return nil, err
	}
	return s.store.Usage(ctx, users)
}
