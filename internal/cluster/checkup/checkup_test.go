package checkup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member/membertest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
)

func TestEveryNodeHasAWardenAndNobodyWatchesMoreThanAFew(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for _, size := range append(slices.Repeat([]int{2, 3, 4, 5, 12, 75}, 30), 1000) {
		nodes, standings, live := make([]member.Node, size), make([]health.Standing, size), 0
		for id := range nodes {
			nodes[id] = member.Node{ID: id, Rack: fmt.Sprint(id * 5 / size)}
			if standings[id].Live = id < 2 || random.IntN(3) > 0; standings[id].Live {
				live++
			}
			if random.IntN(4) == 0 {
				standings[id].Verdicts = []health.Verdict{{Part: health.OfLink, State: health.Slow}}
			}
		}
		r, picture := newRing(member.RingOf(nodes), func(id int) bool { return standings[id].Live }), health.NewPicture(standings)
		for id := range nodes {
			warden := r.warden(id, picture)
			if warden == id || !standings[warden].Live || !slices.Contains(r.charges(warden), id) {
				t.Fatalf("node %d of %d has the warden %d, whose charges are %v", id, size, warden, r.charges(warden))
			}
			if _, watched := r.walk(id, 1); standings[id].Live && len(watched) != min(live-1, health.Witnesses) {
				t.Fatalf("node %d of %d watches %v", id, size, watched)
			}
		}
	}
}

// runAll runs the checkups of a cluster whose nodes have some loads.
func runAll(t *testing.T, loads []health.Load) (*membertest.Cluster, []*rpctest.Node) {
	members, nets := membertest.New(t, len(loads), 1), rpctest.New(t, len(loads))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for node, view := range members.Views {
		c := New(Config{
			Members: view, Peers: nets[node].Peers, Timeouts: members.Catalogs[node].Timeouts, Now: time.Now,
			Load: func() (health.Load, float64) { return loads[node], 1 }, Lags: func() health.Lags { return health.Lags{} },
		})
		c.Routes(nets[node].Mux)
		running.Go(func() { _ = c.Run(t.Context()) })
	}
	return members, nets
}

func TestANodeAmidSlowNeighboursIsNamed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const slow = 7
		loads := slices.Repeat([]health.Load{{DiskPerMiB: time.Millisecond}}, 20)
		for node := range slow {
			loads[node].DiskPerMiB *= 10
		}
		members, _ := runAll(t, loads)
		view, limit := members.Views[0], time.After(time.Minute)
		for node := range slow {
			for changed := view.Changed(); !slices.ContainsFunc(view.Health().Verdicts(node), func(v health.Verdict) bool { return v.Part == health.OfThroughput }); changed = view.Changed() {
				select {
				case <-changed:
				case <-limit:
					t.Fatalf("node %d is not named", node)
				}
			}
		}
	})
}

func TestANodeThatWasSilentButKeptItsLeaseIsTrustedAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		members, nets := runAll(t, make([]health.Load, 4))
		await := func(want health.State) {
			view, limit := members.Views[0], time.After(time.Minute)
			for changed := view.Changed(); view.Health().Node(2) != want; changed = view.Changed() {
				select {
				case <-changed:
				case <-limit:
					t.Fatalf("node 2 is not %s, but has the verdicts %v", want, view.Health().Verdicts(2))
				}
			}
		}
		nets[2].Stop()
		await(health.Down)
		nets[2].Start()
		await(health.Sound)
	})
}

func TestASlowProbeCountsOnlyOnceTheNextBearsItOut(t *testing.T) {
	var s sighting
	var got []time.Duration
	for _, took := range []time.Duration{50, 1, 60, 1, 70, 80, 2} {
		s.note([2]time.Duration{took, took}, time.Time{})
		got = append(got, s.Probe[health.Out])
	}
	if want := []time.Duration{0, 1, 1, 1, 1, 70, 2}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// steadyDisk does the same work between any two looks.
type steadyDisk struct {
	busy       time.Duration
	ops, looks int64
}

func (d *steadyDisk) Work() (time.Duration, int64, bool) {
	d.looks++
	return time.Duration(d.looks) * d.busy, d.looks * d.ops, true
}

func (*steadyDisk) Exercise(context.Context) {}

func TestADiskIsTimedByWhatItGetsDone(t *testing.T) {
	full := func(ops int64) Disk { return &steadyDisk{busy: time.Second, ops: ops} }
	c := New(Config{
		Timeouts: func() timeouts.Table { return timeouts.For(3) },
		// A busy disk, a slow one, a stuck one, and two segments that share a busy one.
		Disks:  map[int]Disk{0: full(100), 1: full(5), 2: full(0), 3: full(50), 4: full(50)},
		DiskOf: func(segment int) string { return fmt.Sprint(min(segment, 3)) },
	})
	timers := map[int]*diskTimer{0: {}, 1: {}, 2: {}, 3: {}, 4: {}}
	c.timeDisks(t.Context(), timers, 1)
	const want = "map[0:[10ms 5ms] 1:[200ms 100ms] 2:[1s 500ms] 3:[10ms 5ms] 4:[10ms 5ms]]"
	if got := fmt.Sprint(c.timeDisks(t.Context(), timers, 0.5)); got != want {
		t.Errorf("alone, and then beside a hog: got %s, want %s", got, want)
	}
}

// idleDisk does nothing but probes, each of which takes some time.
type idleDisk struct {
	took, busy time.Duration
	probes     int64
}

func (d *idleDisk) Work() (time.Duration, int64, bool) { return d.busy, d.probes, false }
func (d *idleDisk) Exercise(context.Context)           { d.busy, d.probes = d.busy+d.took, d.probes+1 }

func TestASpinningDiskIsProbedSeldomUntilItSlows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, timers := &idleDisk{}, map[int]*diskTimer{0: {idle: idleRounds}}
		c := New(Config{Timeouts: func() timeouts.Table { return timeouts.For(3) }, Disks: map[int]Disk{0: disk}, DiskOf: func(int) string { return "" }})
		probes := func(took time.Duration) int64 {
			before := disk.probes
			disk.took = took
			for range 100 {
				c.timeDisks(t.Context(), timers, 1)
				synctest.Wait()
			}
			return disk.probes - before
		}
		if sound, slow := probes(37*time.Millisecond), probes(400*time.Millisecond); sound > 18 || slow < 90 || !timers[0].probe.Latest {
			t.Errorf("100 rounds had %d probes, and %d once it was slow. The last was %+v", sound, slow, timers[0].probe)
		}
	})
}
