package node

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

func (c Config) findDisks() (*config.Disks, error) { return c.FindDisks(c.DataDir, c.SegmentDirs) }

// registerDisks makes the catalog and the disks agree on the node's segments, and gives each spare disk a new one.
func (s *services) registerDisks(ctx context.Context) error {
	return member.Persist(ctx, "registering the disks", func() error {
		if err := s.disks.Place(s.members.Node(s.ID).Segments); err != nil {
			return err
		}
		segments, err := s.members.Grow(ctx, s.disks.Segments(), s.disks.Spare())
		if err != nil {
			return err
		}
		return s.disks.Place(segments)
	})
}
