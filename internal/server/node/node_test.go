package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

// A new catalog would know none of the files on the segments, and have them deleted.
func TestANodeWithSegmentsNeverFoundsACatalog(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	made, err := config.InitLocal(t.TempDir(), 3, 1, 0, config.Local{})
	must(err)
	for node, hasSegments := range []bool{true, false} {
		dir, err := config.OpenNode(made.NodeDir(node))
		must(err)
		c := Config{NodeDir: dir, Listen: dir.Self().Address, SegmentDirs: []string{t.TempDir()}}
		if hasSegments {
			must(os.MkdirAll(filepath.Join(c.Under(c.SegmentDirs[0]), "segment-0"), 0o700))
		}
		c.disks, err = c.findDisks()
		must(err)
		h, err := openHost(c)
		must(err)
		h.Close()
		if _, err := os.Stat(filepath.Join(c.CatalogDir(""), "founder")); (err == nil) == hasSegments {
			t.Errorf("with segments %t, looking for the founder's mark gave %v", hasSegments, err)
		}
	}
}

func TestJobsAndBuffersTogetherKeepNearTheBudget(t *testing.T) {
	for c := (Config{Memory: 16 << 20}); c.Memory < 1<<40; c.Memory += c.Memory / 3 {
		if over := c.jobMemory() + 3*c.buffers() - c.Memory; over > 192<<20 || over > 0 && c.Memory >= 1<<30 || c.jobMemory() < c.Memory*8/10 {
			t.Errorf("with a budget of %d MiB, jobs have %d, and buffers take it %d over", c.Memory>>20, c.jobMemory()>>20, over>>20)
		}
	}
}
