package host_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

func (c *cluster) incarnation() uint64 { return must(c.Raft().Cluster(c.t.Context())).Incarnation }

// Node 0 forgets some commits that node 1 missed. With the test's own node they would be a majority.
func TestAForgetfulMemberAndALaggardLoseNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.write(5)
	forget := c.copyDisk(0)
	c.kill(1)
	c.write(50)
	c.kill(0)
	forget()
	c.start(0)
	c.refuses("nodes [1] do not answer")
	c.start(1)
	c.verify()
	c.awaitWhole()
}

func TestOneRestartStartsNoRecovery(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	before := c.incarnation()
	c.lead(0)
	putBack := c.copyDisk(0)
	c.write(50)
	c.kill(0)
	putBack()
	c.start(0)
	c.awaitWhole()
	c.kill(1)
	c.write(1) // needs node 0's vote
	c.verify()
	if after := c.incarnation(); after != before {
		t.Errorf("incarnation %d became %d", before, after)
	}
}

func TestARecoveryKeepsRevisionsAndPinsWithoutTheSystemDisks(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 4), t.Context()
	c.write(20)
	pinned := must(c.Catalog().Commit(ctx, nil, catalog.Put("pin", nil).InSession()))
	follower := must(c.Catalog().Follow(ctx, "key/"))
	c.kill(0, 1, 2)
	for node := range 2 {
		check(os.RemoveAll(c.catalogDir(node)))
	}
	c.start(0, 1)
	c.verify()
	c.write(1)
	c.await("the follower to go on", func() bool { return len(follower.Entries()) == c.keys })
	if got := must(c.Catalog().GetMany(ctx, "pin", catalog.RestoredKey)); got[0].Rev != pinned || got[1].Rev != 0 {
		t.Errorf("the pin was made at %d, and the catalog now has %+v", pinned, got)
	}
	c.start(2)
	c.awaitWhole()
}

// The log that would found the catalog is rotten, first in one key and then throughout.
func TestARottenLogFoundsNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.write(10)
	for _, rot := range []func(db []byte) []byte{
		func(db []byte) []byte { return bytes.ReplaceAll(db, []byte("key/000003"), []byte("key/900003")) },
		func([]byte) []byte { return bytes.Repeat([]byte("rot"), 1<<14) },
	} {
		c.kill(0) // so that its next database has the keys
		c.start(0)
		c.awaitWhole()
		c.lead(0)
		c.signal(1, syscall.SIGSTOP)
		c.write(1)
		c.kill(0, 1)
		path := filepath.Join(c.logs(0)[0], "member", "snap", "db")
		sound := must(os.ReadFile(path))
		if bytes.Equal(sound, rot(sound)) {
			t.Fatal("nothing rotted")
		}
		check(os.WriteFile(path, rot(sound), 0o600))
		c.start(0, 1)
		c.verify()
		c.awaitWhole()
	}
}

func TestAMemberLeavesAFailedSegment(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.write(10)
	first, away := c.segment(0, 0), c.path("away", 0)
	check(os.Rename(first, away))
	check(os.WriteFile(first, nil, 0o600))
	c.await("a log on the other segment", func() bool { return len(c.logs(0)) == 1 })
	c.awaitWhole()
	c.write(10)

	// The first comes back with its old log, and node 0 is then the only other that has every key.
	c.kill(1)
	c.write(10)
	c.kill(0)
	check(errors.Join(os.Remove(first), os.Rename(away, first)))
	c.start(0, 1)
	c.verify()
	c.awaitWhole()
}

func TestARestoreLosesNothingUntilItIsTold(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 3), t.Context()
	c.write(10)
	sound := c.backUp().Bytes()
	c.write(10)
	c.kill(0, 1)
	c.wipe(0)

	flipped := slices.Clone(sound)
	flipped[len(flipped)-6] ^= 1
	for name, bad := range map[string]struct {
		cluster string
		file    []byte
		without []int
		kind    errs.Kind
	}{
		"empty":           {"ours", nil, nil, errs.Invalid},
		"another cluster": {"theirs", sound, nil, errs.Invalid},
		"cut short":       {"ours", sound[:len(sound)-20], nil, errs.Corrupt},
		"flipped bit":     {"ours", flipped, nil, errs.Corrupt},
		"without itself":  {"ours", sound, []int{0}, errs.Invalid},
		"without nobody":  {"ours", sound, []int{3}, errs.Invalid},
	} {
		err := c.restore(bad.cluster, host.RestoreRequest{Backup: bytes.NewReader(bad.file), AcceptLoss: true, Without: bad.without})
		if left, _ := os.ReadDir(c.catalogDir(0)); !errors.Is(err, bad.kind) || len(left) > 0 {
			t.Errorf("%s: got %v, and left %v", name, err, left)
		}
	}

	// Two logs are enough, so even leave to lose commits is not used, nor kept.
	check(c.restore("ours", host.RestoreRequest{Backup: bytes.NewReader(sound), AcceptLoss: true}))
	c.start(0, 1)
	c.verify()
	c.awaitWhole()
	before := must(c.Catalog().Commit(ctx, nil, catalog.Put("pin", nil).InSession()))
	c.kill(0, 1)
	check(os.RemoveAll(c.segment(0, 0)))
	c.wipe(1)
	c.start(0, 1)
	c.refuses("those of nodes [0 1] are missing")

	// The one log that is left is later than the backup. Node 1 has moved meanwhile.
	c.kill(0, 1)
	c.nodes = slices.Clone(c.nodes)
	check(c.restore("ours", host.RestoreRequest{AcceptLoss: true}))
	c.start(0)
	c.nodes[1].Addrs, c.nodes[1].Generation = freeAddrs(), 1
	c.start(1)
	c.verify()
	c.awaitWhole()
	got := must(c.Catalog().GetMany(ctx, "pin", catalog.RestoredKey, "key/000000"))
	if got[0].Rev != 0 || got[1].Rev == 0 || got[2].Rev <= before || must(c.Catalog().Incarnation(ctx)) == "" {
		t.Errorf("after the restore: %+v", got)
	}
	if aside := must(filepath.Glob(filepath.Join(c.segment(2, 0), "catalog", "lost+found", "log-*"))); len(aside) != 1 {
		t.Errorf("the displaced logs are %v", aside)
	}
	c.await("the new address", func() bool {
		return bytes.Contains(must(c.Catalog().Get(ctx, "member/node/000001")).Value, []byte(c.nodes[1].Addr))
	})
}

// With every copy of the roster lost, the nodes know only of the first members.
func TestARestoreDoesNotWaitForANodeThatWasRemoved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.write(5)
	check(c.view.Drain(t.Context(), 2))
	check(c.view.Remove(t.Context(), 2))
	c.awaitMembers(0, 1, 3)
	backup := c.backUp()
	c.kill(0, 1, 2)
	c.leave()
	for node := range 4 {
		c.wipe(node)
	}
	check(c.restore("ours", host.RestoreRequest{Backup: backup, AcceptLoss: true}))
	c.start(0, 1)
	c.Host = open(t.Context(), c.config(3))
	t.Cleanup(c.Close)
	c.verify()
}

func TestARestorePrefersALaterBackupAndGivesUpNodes(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 4), t.Context()
	c.write(5)
	forget := c.copyDisk(0)
	c.write(20)
	backup := c.backUp()
	added := must(c.view.Add(ctx, freeAddrs(), 1))
	c.await("a note of the new node", func() bool {
		_, err := os.Stat(c.catalogDir(1) + "/added.json")
		return err == nil
	})
	c.kill(0, 1, 2)
	forget()
	check(errors.Join(os.RemoveAll(c.segment(1, 0)), os.RemoveAll(c.segment(3, 0))))
	least := trust.GenerationAt(time.Now())
	check(c.restore("ours", host.RestoreRequest{Backup: backup, AcceptLoss: true, Without: []int{2}, Issued: map[int]int{2: 0}}))
	c.start(0, 1)
	c.verify()
	c.awaitMembers(0, 1, 3)
	if good := c.Roster().Withdrawn[2]; good < least || good > trust.GenerationAt(time.Now()) {
		t.Errorf("node 2 keeps its certificate: %+v", c.Roster())
	}
	c.await("the node that only node 1 knew of", func() bool {
		return bytes.Contains(must(c.Catalog().Get(ctx, "member/node/000004")).Value, []byte(added.Addr))
	})
}

func TestLogsOfFailedMembersDoNotPileUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.write(5)
	c.kill(0, 1)
	first := c.logs(0)[0]
	for i := range 6 {
		copied := filepath.Join(filepath.Dir(first), fmt.Sprintf("log-%d-1", 10+i))
		check(exec.Command("cp", "-R", "--sparse=always", first, copied).Run())
		if i%2 == 0 { // as a founder leaves it, that never opened
			check(os.WriteFile(filepath.Join(copied, "unproven"), nil, 0o600))
		}
	}
	c.start(0)
	want := []string{first, filepath.Join(filepath.Dir(first), "log-13-1"), filepath.Join(filepath.Dir(first), "log-15-1")}
	slices.Sort(want) // as logs gives them, whichever incarnation was the first to run
	c.await("only the oldest log and the latest two", func() bool { return slices.Equal(c.logs(0), want) })
}
