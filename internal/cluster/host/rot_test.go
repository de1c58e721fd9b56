package host_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

func database(log string) string { return filepath.Join(log, "member", "snap", "db") }

// restart also leaves every record in the member's database, where otherwise the latest are only in its log.
func (c *cluster) restart(node int) {
	old := c.logs(node)[0]
	c.kill(node)
	c.start(node)
	c.awaitReplaced(node, old)
}

// rot flips a bit under a running member, at some distance from each copy of a text in its database. It returns the member's directory.
func (c *cluster) rot(node int, text string, distance int) string {
	log := c.logs(node)[0]
	db, file := must(os.ReadFile(database(log))), must(os.OpenFile(database(log), os.O_WRONLY, 0))
	defer file.Close()
	if !bytes.Contains(db, []byte(text)) {
		c.t.Fatalf("the database lacks %q", text)
	}
	for at := range db {
		if bytes.HasPrefix(db[at:], []byte(text)) {
			must(file.WriteAt([]byte{db[at+distance] ^ 1}, int64(at+distance)))
		}
	}
	return log
}

func (c *cluster) awaitReplaced(node int, log string) {
	c.t.Helper()
	c.await("the member to be replaced", func() bool { return !slices.Contains(c.logs(node), log) })
	c.awaitWhole()
}

func TestARejoinDoesNotCopyTheLeadersRot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	must(c.Catalog().Commit(t.Context(), nil, catalog.Put("old", []byte("0 is seldom read"))))
	c.restart(0)
	c.lead(0)
	rotten := c.rot(0, "0 is seldom read", 0)
	c.restart(1)
	c.awaitReplaced(0, rotten)
	for node := range c.nodes {
		if bytes.Contains(must(os.ReadFile(database(c.logs(node)[0]))), []byte("1 is seldom read")) {
			t.Errorf("node %d has the rot", node)
		}
	}
}

// The leader's own reads are right, but no member that is sent its database can read the version in it.
func TestALeaderWithARottenVersionLetsOthersRejoin(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.restart(0)
	c.lead(0)
	rotten := c.rot(0, "clusterVersion3.", len("clusterVersion3"))
	c.restart(1)
	c.awaitReplaced(0, rotten)
}

// A commit's conditions fail on the rotten member alone. As the leader it is asked for the outcome, and as a follower it is not.
func TestAMemberWithARottenRevisionDoesNotGoItsOwnWay(t *testing.T) {
	t.Parallel()
	for leader := range 2 {
		t.Run(strconv.Itoa(leader), func(t *testing.T) {
			t.Parallel()
			c, ctx := newCluster(t, 4), t.Context()
			const key = "condition"
			rev := must(c.Catalog().Commit(ctx, nil, catalog.Put(key, nil)))
			c.restart(0)
			c.lead(leader)
			// After its key, a record has a tag and the revision that made it, and a tag and the revision that last wrote it.
			rotten := c.rot(0, key+"\x10", len(key)+2+len(binary.AppendUvarint(nil, uint64(rev))))
			c.await("the commit", func() bool {
				_, err := c.Catalog().Commit(ctx, []catalog.Cond{{Key: key, Rev: rev}}, catalog.Put("result", nil))
				if errors.Is(err, errs.Conflict) {
					t.Fatal("a condition that holds was refused")
				}
				return err == nil
			})
			c.awaitReplaced(0, rotten)
		})
	}
}

// A process that waits in the kernel for a hung disk outlasts its kill, and its pipes stay open.
func TestAMemberThatCannotDieIsReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	pid, before := c.members()[0].PID, c.logs(0)[0]
	pipe := must(os.OpenFile(fmt.Sprintf("/proc/%d/fd/1", pid), os.O_WRONLY, 0))
	defer pipe.Close()
	check(syscall.Kill(pid, syscall.SIGKILL))
	c.awaitReplaced(0, before)
}

// Its last word was that it had a leader. Without it the other two can't admit node 1's new member.
func TestAPausedMemberHoldsUpNoRecovery(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.write(5)
	processes := must(exec.Command("ps", "-o", "pid=,ppid=", "-A").Output())
	for line := range strings.Lines(string(processes)) {
		if ids := strings.Fields(line); ids[1] == strconv.Itoa(c.processes[0].Process.Pid) {
			check(syscall.Kill(must(strconv.Atoi(ids[0])), syscall.SIGSTOP))
		}
	}
	before := c.logs(0)[0]
	c.kill(1)
	c.start(1)
	c.verify()
	c.awaitReplaced(0, before)
}
