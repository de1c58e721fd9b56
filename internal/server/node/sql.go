package node

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/server/pgwire"
	"github.com/kestrel-ridge/chirpdb/internal/server/scan"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql"
)

// openSQL takes the SQL port, and returns the function that serves it.
func (s *services) openSQL() (run func(context.Context) error) {
	scanner := scan.New(s.store, s.peers)
	scanner.Routes(s.routes)
	service := sql.New(sql.Config{
		Store: s.store, Jobs: s.jobs, Scanner: scanner, Now: s.clock.Now, Users: s.users.List, SetQuota: s.setQuota,
		Accounts: s.users, Usage: s.usage, Shares: &s.shares,
		Nodes:    func() []api.Node { return s.nodeList().Nodes },
		Maintain: s.Maintain, EndMaintenance: s.EndMaintenance, Machines: s.machines,
		Memory: s.jobMemory(), SetAside: s.jobs.SetAside,
	})
	server := pgwire.New(pgwire.Config{Identity: s.Identity, Users: s.users, Service: service, Peers: s.peers, Live: s.members.Live, Gate: s.passGate})
	server.Routes(s.routes)
	listener, err := s.Env.listenSQL(s.Listen.SQL())
	return func(ctx context.Context) error {
		if err != nil {
			return errs.Unavailable.Errorf("%w: free the SQL port, or give the node others with `chirpdb cluster replace`", err)
		}
		server.Serve(ctx, listener)
		return nil
	}
}
