package replica

import (
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func TestAWriteThatFailsLeavesNoCopyButThoseItKept(t *testing.T) {
	for name, working := range map[string]int{"the writer has room": 0, "another node has room": 1} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c, data := newCluster(t, 2), noise(3000)
				s, blob := c.stores[0], Blob(3000)
				s.writes = unhurried() // so that old has no third copy
				old, err := s.Write(c.ctx, segment.Interactive, NewName(1), blob, data, Target{})
				c.must(err)
				for id, disk := range c.disks {
					disk.Intercept(func(op string) error {
						if op == "write" && id/perNode != working {
							return syscall.ENOSPC
						}
						return nil
					})
				}
				_, batch := s.Write(c.ctx, segment.Interactive, NewName(1), blob, data, Target{})
				_, result := c.stream(data, Hints{})
				_, second := s.Write(c.ctx, segment.Job, NewName(1), blob, data, Target{Kept: [Copies]*Copy{&old.Copies[working]}})
				if batch == nil || result == nil || second == nil {
					t.Fatalf("with room on one node, the writes gave %v, %v and %v", batch, result, second)
				}
				files := 0
				for _, seg := range c.stores[working].Local() {
					files += len(seg.Files(1)) + len(seg.Files(OwnerID("job")))
				}
				if c.holds(old, Copies, data); files != 1 {
					t.Errorf("the node with room has %d files, and only one is needed", files)
				}
			})
		})
	}
}
