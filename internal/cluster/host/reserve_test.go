package host_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

const mountsEnv = "CHIRPDB_TEST_PRIVATE_MOUNTS"

// Three nodes of four are up, and a commit needs them all.
func TestARecoveryHasRoomOnADiskThatHasFilled(t *testing.T) {
	fillDiskOfFirst(t, []int{0, 1, 2}, []int{0, 1})
}

func TestARejoinHasRoomOnADiskThatHasFilled(t *testing.T) { fillDiskOfFirst(t, []int{0}, []int{0}) }

// fillDiskOfFirst fills node 0's disk while some nodes are down. Those that start again must come to have the catalog.
func fillDiskOfFirst(t *testing.T, killed, started []int) {
	t.Parallel()
	c, fill := withSmallDisk(t)
	if c == nil {
		return
	}
	c.kill(killed...)
	fill(0)
	c.start(started...)
	c.haveEveryKey(started...)
}

// withSmallDisk returns a cluster whose node 0 has one, and a function that leaves only some bytes free there.
// A test runs again in a namespace for that, so the first time it gets nil.
func withSmallDisk(t *testing.T) (_ *cluster, fill func(left int64)) {
	if os.Getenv(mountsEnv) == "" {
		if err := exec.Command("unshare", "--map-root-user", "--mount", "mount", "-t", "tmpfs", "tmpfs", t.TempDir()).Run(); err != nil {
			t.Skip("a disk can't be mounted in a namespace: ", err)
		}
		again := exec.Command("unshare", "--map-root-user", "--mount", "--net", "sh", "-c", `ip link set lo up && exec "$@"`, "-", must(os.Executable()), "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), mountsEnv+"=1")
		if _, err := exec.LookPath("ip"); err != nil {
			t.Skip(err)
		}
		if out, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return nil, nil
	}
	c := newCluster(t, 4)
	c.write(5)
	c.writeBulk(24) // more than the room that etcd sets aside for its log
	c.kill(0)
	small, settled := c.path("disks", 0), strings.Count(c.log(0), "this node votes")
	check(exec.Command("mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", small).Run())
	t.Cleanup(func() { check(exec.Command("umount", "--lazy", small).Run()) })
	c.start(0)
	c.await("node 0 to rejoin", func() bool { return strings.Count(c.log(0), "this node votes") > settled })
	return c, func(left int64) {
		ballast := must(os.Create(filepath.Join(small, "ballast")))
		size, _ := io.Copy(ballast, rand.Reader) // until the disk is full
		check(errors.Join(ballast.Truncate(size-left), ballast.Close()))
	}
}

// writeBulk commits some values of half a MiB.
func (c *cluster) writeBulk(values int) {
	for i := range values {
		value := must(io.ReadAll(io.LimitReader(rand.Reader, 512<<10)))
		must(c.Catalog().Commit(c.t.Context(), nil, catalog.Put(fmt.Sprint("bulk/", i), value)))
	}
}
