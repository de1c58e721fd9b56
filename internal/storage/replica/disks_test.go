package replica

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

// nearlyFull has a little more free than the share of a disk that no segment takes.
type nearlyFull struct{ segment.Disk }

func (nearlyFull) Space() (free, total int64, err error) { return 2_100_000, 100e6, nil }

func TestEverySegmentOnTheCatalogsDiskLeavesItRoom(t *testing.T) {
	top := t.TempDir()
	dirs := map[int]string{0: filepath.Join(top, "segment-0"), 1: filepath.Join(top, "segment-1")}
	for home, full := range map[string]bool{"": false, filepath.Join(top, "catalog"): true, filepath.Join(dirs[0], "catalog"): true} {
		for _, dir := range dirs {
			if err := os.MkdirAll(dir, 0o700); err != nil {
				t.Fatal(err)
			}
		}
		s := &Store{dirs: dirs, segments: map[int]*segment.Segment{}, catalogHome: func() string { return home }}
		s.openSegments(Config{Dirs: dirs, Disk: func(string) segment.Disk { return nearlyFull{segmenttest.NewDisk()} }})
		s.keepRoomForCatalog()
		for id, seg := range s.segments {
			if err := seg.Write(t.Context(), segment.Interactive, segment.Name{Owner: 1}, 1, bytes.NewReader([]byte{1})); errors.Is(err, errs.Overloaded) != full {
				t.Errorf("with the catalog in %q, a write to segment %d gave %v", home, id, err)
			}
		}
	}
}

// roomDisk always has so many bytes of 100 MB free.
type roomDisk struct {
	segment.Disk
	free int64
}

func (d roomDisk) Space() (free, total int64, err error) { return d.free, 100e6, nil }

func TestFullDisksAreBlamedWhileANodeIsDownUnlessItsReturnWouldDo(t *testing.T) {
	const roomy, forIngest, filled = 100e6, 2_050_000, 0
	for name, test := range map[string]struct {
		free  []int64 // by node; the last is down
		lost  bool
		class segment.Class
		want  errs.Kind
	}{
		"the others are full":                {free: []int64{filled, filled, roomy}, want: errs.Overloaded},
		"the others take no results":         {free: []int64{forIngest, forIngest, roomy}, class: segment.Job, want: errs.Overloaded},
		"one has room":                       {free: []int64{roomy, filled, roomy}, want: errs.Unavailable},
		"one has room, and it is lost":       {free: []int64{roomy, filled, roomy}, lost: true, want: errs.Overloaded},
		"the only other has room for ingest": {free: []int64{forIngest, roomy}, lost: true, want: errs.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c := newCluster(t, len(test.free), func(config *Config) {
					open := config.Disk
					config.Disk = func(dir string) segment.Disk { return roomDisk{open(dir), test.free[config.Node]} }
					if config.RepairAfter = time.Hour; test.lost {
						config.RepairAfter = time.Nanosecond
					}
				})
				s, down := c.stores[0], len(test.free)-1
				c.publish(func(r *Roster) bool { return len(r.free) == len(c.disks) && r.IsLive(down) })
				c.members.Stop(down)
				c.nets[down].Stop()
				for changed := s.members.Changed(); s.members.Live(down); changed = s.members.Changed() {
					<-changed
				}
				if _, err := s.Write(c.ctx, test.class, NewName(1), Blob(1), []byte{1}, Target{}); !errors.Is(err, test.want) {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}
