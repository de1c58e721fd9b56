package host_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// The first rack has all the founders, and the last has the test's own node.
const racks = "aaaaaabbcc"

var firstRack = []int{0, 1, 2, 3, 4, 5}

// newRacks returns a cluster whose seats are all in its first rack, and are about to move.
func newRacks(t *testing.T) *cluster {
	c := newCluster(t, len(racks))
	c.awaitLive()
	c.nodes = slices.Clone(c.nodes) // the test's own node is reading them
	for node := range slices.Backward(c.nodes) {
		c.nodes[node].Rack = racks[node : node+1]
		check(member.Introduce(t.Context(), c.Catalog(), c.nodes[node], ""))
	}
	return c
}

func (c *cluster) awaitLive() {
	c.t.Helper()
	c.await("every running node to join", func() bool {
		return !slices.ContainsFunc(c.running(), func(node int) bool { return !c.view.Live(node) })
	})
}

func (c *cluster) running() []int { return slices.Sorted(maps.Keys(c.processes)) }

func (c *cluster) spread() bool {
	r := c.Roster()
	return r.Next == nil && len(r.Seats) == recovery.MaxSeats && r.Holds(6) && r.Holds(7) && r.Holds(8) && r.Holds(9)
}

func TestTheCatalogOutlivesItsFirstRack(t *testing.T) {
	t.Parallel()
	c := newRacks(t)
	c.await("the seats to spread", c.spread)
	c.awaitWhole()
	c.write(5)
	c.kill(firstRack...)
	c.verify()
	c.write(5)

	// The rest must recover, though one has an empty disk and so knows only the founders' seats.
	c.kill(6, 7, 8)
	c.wipe(7)
	c.start(6, 7, 8)
	c.verify()

	// The first rack is set up afresh, as for a new cluster.
	founded := func() (times int) {
		for _, node := range firstRack {
			times += strings.Count(c.log(node), "the catalog has a new incarnation incarnation=1 ")
		}
		return times
	}
	before := founded()
	for _, node := range firstRack {
		c.wipe(node)
		check(host.Init(c.catalogDir(node)))
	}
	c.start(firstRack...)
	c.awaitLive()
	c.awaitWhole()
	c.verify()
	if founded() != before {
		t.Error("the first rack founded a catalog of its own")
	}
}

func TestCrashesWhileSeatsSpreadLoseNoCommit(t *testing.T) {
	t.Parallel()
	c, random := newRacks(t), rand.New(rand.NewPCG(*faultSeed, 1))
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	var commits atomic.Int64
	for i := range 2 {
		writers.Go(func() { c.count(ctx, fmt.Sprint("counter/", i), &commits) })
	}
	var r recovery.Roster
	crashes := 0
	for first := random.IntN(3); ; crashes++ {
		last := r
		c.await("the next step", func() bool {
			r = c.Roster()
			return r.Next != nil && last.Before(r) || r.Next == nil && c.spread()
		})
		if r.Next == nil {
			break
		}
		victims := c.running()
		switch (first + crashes) % 3 {
		case 0: // the node that is joining or leaving
			victims = slices.DeleteFunc(victims, func(node int) bool {
				return recovery.Roster{Seats: r.Seats}.Holds(node) == recovery.Roster{Seats: r.Next}.Holds(node)
			})
		case 1: // the node that moves the seats
			steward, _ := c.view.Leader("catalog")
			victims = slices.DeleteFunc(victims, func(node int) bool { return node != steward })
		}
		t.Logf("nodes %v crash while %d seats become %d", victims, len(r.Seats), len(r.Next))
		c.kill(victims...)
		c.start(victims...)
	}
	c.awaitWhole()
	from := commits.Load()
	c.await("commits", func() bool { return commits.Load() > from+10 || t.Failed() })
	if crashes == 0 {
		t.Error("no step was caught under way")
	}
}

func TestANewClusterServesOnlyOnceItsSeatsAreSpread(t *testing.T) {
	t.Parallel()
	if r := joinCluster(t, 7, "aaabbbc").Roster(); !r.Holds(6) || r.Next != nil || len(r.Seats) != 5 {
		t.Errorf("it serves with seats on %v", r.Nodes())
	}
}
