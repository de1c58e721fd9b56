package node

import (
	"context"
	"io"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
)

func (c Config) hostConfig() host.Config {
	config := host.Config{Node: c.ID, Dir: c.CatalogDir(c.DataDir), Listen: c.Listen.Catalog(), Identity: c.Identity}
	config.CertFile, config.KeyFile, config.CAFile = c.TLSFiles()
	for _, n := range c.Nodes {
		state := member.Active
		if n.Removed {
			state = member.Removed
		}
		config.Nodes = append(config.Nodes, member.Node{ID: n.ID, Addrs: addrsOf(n.Address), Segments: n.Segments, State: state, Generation: n.Generation})
	}
	return config
}

func (s *services) catalogSeats(c *call) (any, error) {
	type seat struct {
		host.Seat
		Votes bool `json:"votes"`
	}
	replicas, err := s.host.Catalog().Replicas(c.ctx)
	roster := s.host.Roster()
	var seats []seat
	for _, held := range roster.Seats {
		seats = append(seats, seat{held, held.VotesAmong(replicas)})
	}
	return map[string]any{"incarnation": roster.Incarnation, "seats": seats}, err
}

// backUpCatalog streams a backup. One that fails part-way lacks its end, which the client checks for.
func (s *services) backUpCatalog(c *call) (any, error) {
	c.w.Header().Set("Content-Type", "application/gzip")
	return nil, s.host.Catalog().Backup(c.ctx, s.Cluster, c.w)
}

// leaveIfRestored ends a node that ran through a restore. What it remembers of
// versions and jobs may be of a history that no longer happened.
func (s *services) leaveIfRestored(ctx context.Context) error {
	for joined := s.host.Joined(); sleep.For(ctx, time.Second/4); {
		if s.host.Roster().Incarnation != joined {
			return errs.Conflict.Errorf("the catalog was restored from a backup while node %d was running: start the node again", s.ID)
		}
	}
	return nil
}

// RestoreCatalog restores a backup on the first of some stopped nodes, and tells the rest.
// users says whose accounts come back.
func RestoreCatalog(ctx context.Context, backup io.Reader, users []string, nodes ...Config) (catalog.BackupInfo, error) {
	for _, c := range nodes {
		lock, err := config.Lock(c.Dir)
		if err != nil {
			return catalog.BackupInfo{}, errs.From(err).Kind.Errorf("node %d must be stopped for a restore: %w", c.ID, err)
		}
		defer lock.Close()
	}
	info, entries, err := catalog.ReadBackup(backup)
	if err != nil {
		return info, err
	}
	first := nodes[0].hostConfig()
	err = host.Restore(ctx, first, nodes[0].Cluster, info, user.Sift(entries, users))
	for _, other := range nodes[1:] {
		if err == nil {
			err = host.Announce(first, other.hostConfig())
		}
	}
	return info, err
}
