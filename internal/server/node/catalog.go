package node

import (
	"context"
	"maps"
	"path/filepath"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

func (c Config) hostConfig() host.Config {
	config := host.Config{Node: c.ID, Dir: c.CatalogDir(c.DataDir), Listen: c.Listen.Catalog(), Identity: c.Identity, Dial: c.Env.Dial, Members: c.Env.Members}
	// The member's files go on a segment's disk, so that they outlive the system's, unless they were given one of their own.
	if c.DataDir != "" || len(c.SegmentDirs) == 0 {
		config.Homes = []string{config.Dir}
	}
	if len(c.SegmentDirs) > 0 {
		config.Homes = append(config.Homes, catalogsIn(c.disks.Paths())...)
	}
	config.Fixed, config.Segments = c.CatalogDir(""), maps.Clone(c.disks.Dirs)
	config.Former = catalogsIn(c.disks.Places())
	own, doubtful := c.disks.LeftOut()
	config.LeftOut, config.Doubtful, config.ForgetLeftOut = catalogsIn(own), catalogsIn(doubtful), c.disks.ForgetLeftOut
	config.SignsOfUse = []string{event.Prefix, version.NamePrefix}
	config.CertFile, config.KeyFile, config.CAFile = c.TLSFiles()
	for _, n := range c.Nodes {
		state := member.Active
		if n.Removed {
			state = member.Removed
		}
		config.Nodes = append(config.Nodes, member.Node{ID: n.ID, Addrs: addrsOf(n.Address), Segments: n.Segments, State: state, Generation: n.Generation})
	}
	config.Nodes[c.ID].Rack = c.Rack
	return config
}

func catalogsIn(places []string) (dirs []string) {
	for _, place := range places {
		dirs = append(dirs, filepath.Join(place, "catalog"))
	}
	return dirs
}

func (s *services) catalogSeats(c *call) (any, error) {
	type seat struct {
		recovery.Seat
		Member bool `json:"member"`
		Votes  bool `json:"votes"`
	}
	cluster, err := s.host.Raft().Cluster(c.ctx)
	roster, voters := s.host.Roster(), s.host.Voters(c.ctx, cluster)
	var seats []seat
	for _, held := range roster.All() {
		seats = append(seats, seat{held, true, slices.Contains(voters, held.Node)})
	}
	reply := map[string]any{"incarnation": roster.Restored, "seats": seats, "needed_racks": append([]string{}, host.NeededRacks(roster, s.members.Nodes())...)}
	if status, unknown := s.host.Catalog().Status(c.ctx); unknown == nil {
		reply["leader"] = status.Leader
	}
	return reply, err
}

// memberOn asks a node about its member of the catalog.
func (s *services) memberOn(ctx context.Context, node int) (_ api.CatalogMember, known bool) {
	var status api.NodeStatus
	known = s.members.Live(node) && s.peers.Call(ctx, node, config.StatusPath, struct{}{}, &status) == nil && status.Serving
	return status.Catalog, known
}

// mayHaveLog reports whether the catalog may need a log on a segment.
func (s *services) mayHaveLog(ctx context.Context, segment int) bool {
	for _, n := range s.members.Nodes() {
		if slices.Contains(n.Segments, segment) {
			m, known := s.memberOn(ctx, n.ID)
			return slices.Contains(m.Segments, segment) || !known && s.host.Roster().Holds(n.ID)
		}
	}
	return false
}

// backUpCatalog streams a backup. One that fails part-way lacks its end, which the client checks for.
func (s *services) backUpCatalog(c *call) (any, error) {
	c.w.Header().Set("Content-Type", "application/gzip")
	return nil, s.host.Catalog().Backup(c.ctx, s.Cluster, c.reply())
}

// leaveIfRestored ends a node that ran through a restore. What it remembers of
// versions and jobs may be of a history that no longer happened.
func (s *services) leaveIfRestored(ctx context.Context) error {
	for sleep.For(ctx, s.host.Catalog().Timeouts().Hedge) {
		if s.host.RanThroughRestore(ctx) {
			return errs.Conflict.Errorf("the catalog was restored from a backup while node %d was running: start the node again", s.ID)
		}
	}
	return nil
}

// RestoreCatalog leaves a request for a restore on the first of some stopped nodes.
func RestoreCatalog(req host.RestoreRequest, nodes ...Config) (info catalog.BackupInfo, err error) {
	for _, c := range nodes {
		lock, err := config.Lock(c.Dir)
		if err != nil {
			return info, errs.From(err).Kind.Errorf("node %d must be stopped for a restore: %w", c.ID, err)
		}
		defer lock.Close()
	}
	first := nodes[0]
	if first.disks, err = first.findDisks(); err != nil {
		return info, err
	}
	return host.Restore(first.hostConfig(), first.Cluster, req)
}
