package host_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// leaveFarBehind pauses node 0 for more commits than a leader keeps, so that it needs a whole copy.
// Those would starve other tests' clusters, so its callers run alone.
func (c *cluster) leaveFarBehind(meanwhile func()) {
	// A leader that has just sent a copy, as at node 0's rejoin, keeps its whole log for a while.
	c.lead(1 + recovery.Replica{ID: must(c.status(1)).Leader}.Node()%2)
	c.signal(0, syscall.SIGSTOP)
	var writers errgroup.Group
	writers.SetLimit(32)
	for i := range etcdserver.DefaultSnapshotCatchUpEntries + 2000 { // over 500 wait for it in its socket
		writers.Go(func() error {
			_, err := c.Catalog().Commit(c.t.Context(), nil, catalog.Put(fmt.Sprint("filler/", i%32), nil))
			return err
		})
	}
	check(writers.Wait())
	c.write(1)
	meanwhile()
	c.signal(0, syscall.SIGCONT)
}

// The reserve has the room that a copy needs.
func TestAMemberThatFellFarBehindCatchesUpOnADiskThatHasFilled(t *testing.T) {
	if c, fill := withSmallDisk(t); c != nil {
		c.leaveFarBehind(func() { fill(2 << 20) }) // which is enough for its log
		c.haveEveryKey(0)
	}
}

// openGate passes calls to a node's catalog port on to its member, until the gate is shut.
func (c *cluster) openGate(node int) (shut func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var gate net.Listener
	c.await("the port to be free", func() bool { gate, _ = net.Listen("tcp", c.nodes[node].CatalogAddr); return gate != nil })
	member := c.listen(node)
	context.AfterFunc(ctx, func() { _ = gate.Close() })
	pass := func(to, from net.Conn) {
		context.AfterFunc(ctx, func() { _ = from.Close() })
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	go func() {
		for in, err := gate.Accept(); err == nil; in, err = gate.Accept() {
			if out, err := net.Dial("tcp", member); err != nil {
				_ = in.Close()
			} else {
				go pass(in, out)
				go pass(out, in)
			}
		}
	}()
	return cancel
}

// With its port shut it still hears the leader, whom it dials itself. But no copy can reach it.
func TestAMemberThatCannotCatchUpIsNotCountedAsACopy(t *testing.T) {
	c := newCluster(t, 4)
	c.kill(0)
	c.listens = map[int]string{0: freeAddr()}
	shut := c.openGate(0)
	c.start(0)
	c.awaitWhole()
	c.leaveFarBehind(shut)

	idle := func() bool { return !slices.Contains(c.Voters(t.Context(), must(c.Raft().Cluster(t.Context()))), 0) }
	running := 0
	c.await("it to follow the leader, and yet take no part", func() bool {
		running++
		if status, _ := c.status(0); status.GetLeader() == 0 || !idle() {
			running = 0
		}
		return running == 50 // and so not only until it reports its leader
	})
	c.openGate(0)
	c.haveEveryKey(0)
	c.await("it to take part", func() bool { return !idle() })
}
