package host_test

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// only returns a client that calls one member, as any node does that has chosen it.
func (c *cluster) only(node int) *catalog.Catalog {
	members := []catalog.Member{{Node: node, Addr: c.nodes[node].CatalogAddr}}
	client := must(catalog.New(catalog.Config{Node: 90 + node, Members: members, TLS: c.identity(c.view.Self(), 0).Client(trust.AnyNode)}))
	c.t.Cleanup(client.Close)
	return client
}

// leave stops the test's own node, as a power cut would.
func (c *cluster) leave() {
	c.Close()
	c.closePort()
}

// showsAllOrNothing reads through a client for a while, and reports whether it had an answer.
func (c *cluster) showsAllOrNothing(client *catalog.Catalog, wait time.Duration) bool {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), wait)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if entries, _, err := client.List(ctx, "key/", catalog.ListOptions{}); err == nil {
			if len(entries) != c.keys {
				c.t.Fatalf("a read gave %d of %d acknowledged keys, and no error", len(entries), c.keys)
			}
			return true
		}
	}
	return false
}

// haveEveryKey waits for each of some members to answer.
func (c *cluster) haveEveryKey(nodes ...int) {
	c.t.Helper()
	for _, node := range nodes {
		client := c.only(node)
		c.await(fmt.Sprint("member ", node, " to answer"), func() bool { return c.showsAllOrNothing(client, time.Second) })
	}
}

// After a power cut, node 0 is the first to start, on a disk from the moment that it refounded the catalog with loss.
func TestADiskFromJustAfterARestoreIsNotBelieved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.write(5)
	backup := c.backUp()
	c.kill(0, 1, 2)
	for node := range 3 {
		check(os.RemoveAll(c.segment(node, 0)))
	}
	check(c.restore("ours", host.RestoreRequest{Backup: backup, AcceptLoss: true}))
	c.start(0, 1, 2)
	c.verify()
	if must(c.Catalog().Get(c.t.Context(), catalog.RestoredKey)).Rev == 0 {
		t.Fatal("the catalog recovered without a restore")
	}
	putBack := c.copyDisk(0)
	c.awaitWhole()
	c.write(50)
	c.kill(0, 1, 2)
	c.leave()
	putBack()
	c.start(0)

	alone := c.only(0)
	c.showsAllOrNothing(alone, 8*time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := alone.Commit(ctx, nil, catalog.Put("alone", nil)); err == nil {
		t.Error("node 0 acknowledged a commit by itself")
	}
	c.start(1, 2, 3)
	c.haveEveryKey(0, 1, 2, 3)
}

// A fourth node is added while node 1 is down. Node 0 then returns with an old disk, and
// meets just nodes 1 and 3, which would be a majority of the four.
func TestAnOldDiskJustAfterTheRosterGrows(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.write(5)
	putBack := c.copyDisk(0)
	c.kill(1)
	c.write(50)
	c.nodes = append(c.nodes, must(c.view.Add(t.Context(), freeAddrs(), 1)))
	c.start(3)
	for began := time.Now(); !c.Roster().Holds(3) && time.Since(began) < 3*time.Second; { // it may wait for node 1
		time.Sleep(time.Millisecond)
	}
	c.kill(0, 3)
	c.leave()
	putBack()
	c.start(0, 1, 3)
	c.showsAllOrNothing(c.only(1), 8*time.Second)
	c.start(2)
	c.haveEveryKey(0, 1, 2, 3)
}

// Node 2 holds entries that a recovery left out, and wakes just as the new catalog loses its majority.
// Were it counted as a copy, commits would be acknowledged that too few hold.
func TestAMemberWithUndoneEntriesIsNotCountedAsACopy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.write(1)
	putBack := c.copyDisk(0)
	c.lead(2)
	flood := func(node int, prefix string, during func()) int64 {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		var acknowledged atomic.Int64
		var writers sync.WaitGroup
		client := c.only(node)
		must(client.Get(ctx, prefix))
		during()
		for i := range 180 {
			writers.Go(func() {
				if _, err := client.Commit(ctx, nil, catalog.Put(fmt.Sprint(prefix, i), nil)); err == nil {
					acknowledged.Add(1)
				}
			})
		}
		time.Sleep(150 * time.Millisecond)
		c.signal(2, syscall.SIGCONT)
		writers.Wait()
		return acknowledged.Load()
	}
	if n := flood(2, "undone/", func() { c.kill(0, 1, 3) }); n > 0 {
		t.Fatalf("two members of five acknowledged %d commits", n)
	}
	c.signal(2, syscall.SIGSTOP)
	putBack()
	c.start(0, 1, 3)
	c.verify()
	c.write(1)
	c.haveEveryKey(0, 1, 3)
	c.lead(0)

	late := flood(0, "late/", func() { c.kill(1, 3) })
	// Node 0 now loses its disk, so whatever was acknowledged must be on others.
	c.kill(0)
	c.wipe(0)
	c.start(0, 1, 3)
	c.verify()
	c.awaitWhole()
	if entries, _, err := c.only(2).List(t.Context(), "late/", catalog.ListOptions{}); err != nil || int64(len(entries)) < late {
		t.Errorf("%d of %d acknowledged commits are left, and the error is %v", len(entries), late, err)
	}
	c.haveEveryKey(0, 1, 2, 3, 4)
}
