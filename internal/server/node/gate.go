package node

import (
	"context"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

// A node's gate is shut from its start until the catalog has been migrated, and any restore settled.
// Meanwhile it answers other nodes, and of the API only the calls in ungated.

// ungated is the calls that read no version and change no job. They are enough to watch an upgrade, and to mend a cluster whose upgrade is stuck.
var ungated = map[string]bool{
	"GET /v1/health": true, "GET /v1/cluster": true, "GET /v1/status": true, "GET /v1/jobs": true,
	"GET /v1/nodes": true, "PUT /v1/nodes/{id}": true, "DELETE /v1/nodes/{id}/maintain": true,
	"GET /v1/users": true, "POST /v1/users": true, "DELETE /v1/users": true,
	"GET /v1/catalog": true, "GET /v1/catalog/backup": true, "POST /v1/catalog/backup": true,
	"GET /debug/pprof/": true, "GET /debug/pprof/profile": true, "GET /debug/pprof/trace": true,
}

// gateWait is how long a call waits at the gate. Clients then repeat it, as they do while nodes start.
// It is shorter than any SQL driver waits for a login, so that those show the reason too.
const gateWait = time.Second

// openGate returns once the gate is open. Its calls must not overlap.
func (s *services) openGate(ctx context.Context) error {
	if !s.gateIsShut() {
		return nil
	}
	if err := s.store.Migrate(ctx); err != nil {
		return err
	}
	if err := member.Persist(ctx, "settling a restore", func() error { return s.settleRestore(ctx) }); err != nil {
		return err
	}
	close(s.gate)
	return nil
}

func (s *services) gateIsShut() bool {
	select {
	case <-s.gate:
		return false
	default:
		return true
	}
}

// passGate waits a while for the gate to open. Failing that, it says how far the upgrade has got.
func (s *services) passGate(ctx context.Context) error {
	select {
	case <-s.gate:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(gateWait):
	}
	migration, err := s.store.Migrating(ctx)
	if err != nil {
		return err
	} else if migration == nil {
		return errs.Unavailable.Errorf("node %d is finishing an upgrade: try again shortly", s.ID)
	}
	return migration.Refusal()
}
