// Package safety says how safe the stored data is (health.go, gauge.go), and whether it is safe to stop a node (stop.go),
// to remove one (remove.go) or to purge lost+found (purge.go). It moves no file. It changes only marks, audits and epochs in the catalog.
//
// Every answer starts from one list of the nodes and disks that are in doubt, and so may lack files that they should have (doubt.go).
// A node comes into doubt when it starts or goes down. It leaves by an audit (audit.go), or by a census of all versions (census.go).
package safety

import (
	"context"
	"net/http"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/collect"
	"github.com/kestrel-ridge/chirpdb/internal/storage/found"
	"github.com/kestrel-ridge/chirpdb/internal/storage/repair"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Checker answers those questions on one node.
type Checker struct {
	versions  *version.Store
	files     *replica.Store
	peers     *rpc.Peers
	env       *upkeep.Env
	collector *collect.Collector
	repairer  *repair.Repairer
	lostFound *found.LostAndFound

	// Unconverted lists up to limit versions of an earlier release that have yet to be converted. Set it before any use.
	Unconverted func(ctx context.Context, limit int) ([]api.AtRisk, error)

	fenced sync.Map // of segment to *replica.Roster: see isSegmentDrained
}

// New returns a node's Checker.
func New(versions *version.Store, peers *rpc.Peers, env *upkeep.Env, collector *collect.Collector, repairer *repair.Repairer, lostFound *found.LostAndFound) *Checker {
	chk := &Checker{versions: versions, files: versions.Files, peers: peers, env: env, collector: collector, repairer: repairer, lostFound: lostFound}
	versions.Members.GiveWayWhenCutOff(chk.cutOffFrom)
	return chk
}

// Routes adds the calls that other nodes make.
func (chk *Checker) Routes(mux *http.ServeMux) {
	mux.Handle("POST "+waitsPath, rpc.JSON(chk.waitsHere))
	mux.Handle("POST "+rollCallPath, rpc.JSON(chk.presenceHere))
	mux.Handle("POST "+reachPath, rpc.JSON(chk.reach))
	mux.Handle("POST "+exposedPath, rpc.JSON(chk.exposedHere))
}

// DiskWatch returns the step by which every node tells the cluster what becomes of its disks.
func (chk *Checker) DiskWatch() func(context.Context) error {
	return (&diskWatch{versions: chk.versions, env: chk.env, repairer: chk.repairer, announce: true}).step
}

// JanitorDuties returns the background work that only the janitor does.
func (chk *Checker) JanitorDuties() []upkeep.Duty {
	pace, ticks := chk.versions.Pace, 0
	return []upkeep.Duty{
		{What: "ending audits", Every: pace, Step: chk.endAudits},
		{What: "taking a census", Every: pace, Step: (&census{Checker: chk}).step},
		{What: "finding nodes that are cut off", Every: pace, Step: func(ctx context.Context) error {
			ticks++
			return chk.findCutOff(ctx, ticks)
		}},
	}
}
