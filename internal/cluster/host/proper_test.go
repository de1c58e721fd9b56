package host_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// startUnmounted restarts a node without its segments' disks, and returns a function that mounts them.
func (c *cluster) startUnmounted(node int) (mount func()) {
	c.kill(node)
	for i := range 2 {
		check(os.Rename(c.segment(node, i), c.path("away", i)))
		check(os.WriteFile(c.segment(node, i), nil, 0o600))
	}
	c.start(node)
	c.awaitLogIn(node, c.catalogDir(node))
	return func() {
		for i := range 2 {
			check(os.Remove(c.segment(node, i)))
			check(os.Rename(c.path("away", i), c.segment(node, i)))
		}
	}
}

func (c *cluster) awaitLogIn(node int, prefix string) {
	c.t.Helper()
	c.await("the only log to be in "+prefix, func() bool {
		logs := c.logs(node)
		return len(logs) == 1 && strings.HasPrefix(logs[0], prefix)
	})
	c.awaitWhole()
}

func TestAMemberGoesBackToADiskThatIsMountedLate(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for node := range 2 {
		c.startUnmounted(node)()
		c.awaitLogIn(node, filepath.Join(c.path("disks", node), "segment-"))
	}
	c.write(5)
	c.kill(0, 1)
	for node := range 2 {
		check(os.RemoveAll(c.catalogDir(node)))
	}
	c.start(0, 1)
	c.verify()
}

func TestAReserveThatWasLeftOnAnotherDiskIsGivenUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	reserves := func() []string {
		return must(filepath.Glob(filepath.Join(c.path("disks", 0), "*", "catalog", "reserve")))
	}
	c.await("the member to hold its room", func() bool { return len(reserves()) == 1 })
	own := reserves()
	check(os.WriteFile(filepath.Join(c.catalogDir(0), "reserve"), nil, 0o600))
	c.await("only that to be left", func() bool { return slices.Equal(reserves(), own) })
}

// The member can't be spared, so it stays on the system disk, which is then lost.
func TestAnOldLogOnALateDiskNeverStandsInForTheLatest(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	mount := c.startUnmounted(0)
	c.kill(1)
	c.wipe(1)
	c.await("node 1 to count as down", func() bool { return !c.view.Live(1) })
	mount()
	c.await("the old log to be marked, or cleared away", func() bool {
		_, err := os.Stat(filepath.Join(c.segment(0, 0), "catalog", "floor"))
		return err == nil || len(c.logs(0)) == 1
	})
	c.write(5)
	c.kill(0)
	check(os.RemoveAll(c.catalogDir(0)))
	c.start(0, 1)
	c.refuses("those of nodes [0 1] are missing")
}
