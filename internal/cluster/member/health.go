package member

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
)

// healthPrefix and a node's number hold the verdicts against its parts, while there are any.
const healthPrefix = prefix + "health/"

// Health returns the cluster's health. It may only steer work: see package health.
func (v *View) Health() *health.Picture { return v.state.Load().health }

// HealthRecord returns what the catalog says of one node, with any verdicts that the Picture sets aside.
func (v *View) HealthRecord(id int) health.Standing { return at(v.state.Load().standings, id) }

// SetHealth replaces the verdicts against a node's parts. Every node's view shows them soon after.
func (v *View) SetHealth(ctx context.Context, id int, verdicts []health.Verdict) error {
	key := fmt.Sprintf("%s%06d", healthPrefix, id)
	change := catalog.PutJSON(key, verdicts)
	if len(verdicts) == 0 {
		change = catalog.Delete(key)
	}
	_, err := v.catalog.Commit(ctx, nil, change)
	return err
}

// readHealth completes a state whose nodes have been read.
func (s *state) readHealth(entries []catalog.Entry) {
	s.standings = make([]health.Standing, len(s.nodes))
	for id, n := range s.nodes {
		s.standings[id] = health.Standing{Live: s.boots[id] != "", Failed: n.Failed}
	}
	for _, e := range entries {
		number, ok := strings.CutPrefix(e.Key, healthPrefix)
		if !ok {
			continue
		}
		if id, err := strconv.Atoi(number); err == nil && id < len(s.nodes) && s.nodes[id].State != Removed {
			if err := e.Decode(&s.standings[id].Verdicts); err != nil {
				slog.Error("ignoring the record of a node's health", "error", err)
			}
		}
	}
	s.health = health.NewPicture(s.standings)
}
