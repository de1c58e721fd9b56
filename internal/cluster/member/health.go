package member

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
)

// healthPrefix and a node's number hold the verdicts against its parts, while there are any.
const healthPrefix = prefix + "health/"

func healthKey(id int) string { return fmt.Sprintf("%s%06d", healthPrefix, id) }

// Health returns the cluster's health. It may only steer work: see package health.
func (v *View) Health() *health.Picture { return v.state.Load().health }

// HealthRecord returns what the catalog says of one node, with any verdicts that the Picture sets aside.
func (v *View) HealthRecord(id int) health.Standing { return v.state.Load().standing(id) }

// SetHealth replaces the verdicts against a node's parts. Every node's view shows them soon after.
func (v *View) SetHealth(ctx context.Context, id int, verdicts []health.Verdict) error {
	key := healthKey(id)
	change := catalog.PutJSON(key, verdicts)
	if len(verdicts) == 0 {
		change = catalog.Delete(key)
	}
	_, err := v.catalog.Commit(ctx, nil, change)
	return err
}

func (s *state) readVerdicts(id int, e catalog.Entry) {
	var verdicts []health.Verdict
	if err := e.Decode(&verdicts); err != nil {
		slog.Error("ignoring the record of a node's health", "error", err)
	}
	s.verdicts[id] = verdicts
	if verdicts == nil {
		delete(s.verdicts, id)
	}
}

func (s *state) standing(id int) health.Standing {
	if id < 0 || id >= len(s.nodes) {
		return health.Standing{}
	}
	standing := health.Standing{Live: s.boots[id] != "", Failed: s.nodes[id].Failed}
	if s.nodes[id].State != Removed {
		standing.Verdicts = s.verdicts[id]
	}
	return standing
}
