package replica

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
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
