package plan

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

var (
	evenJob   = job{30, 2, 8, false, even}
	packedJob = job{30, 2, 8, false, paired}
	foldedJob = job{30, 8, 4, true, paired}
)

func TestAFewScatteredPiecesDoNotMakeASignalEven(t *testing.T) {
	mostly := func(k, n int, random *rand.Rand) [2]int {
		if k < n {
			return even(k, n, random)
		}
		return paired(k, n, random)
	}
	r := job{30, 8, 8, false, mostly}.on(machines(75), Transpose)
	r.Uses = 20
	if c := choose(t, r); c.Placement != Rebalance {
		t.Errorf("after 20 jobs it is still %s", c.Placement)
	}
}

func TestAShortEvenSignalIsNeverMoved(t *testing.T) {
	for _, n := range []int{20, 40, 75} {
		nodes := machines(n)
		for i := range nodes {
			nodes[i].Rates.Wire *= 1 + float64(i%3)
		}
		for log2 := 26; log2 <= 28; log2++ {
			r := job{log2, 2, 8, false, even}.on(nodes, "")
			r.Uses = 100
			s, err := New(r)
			if err != nil {
				t.Fatal(err)
			}
			all, err := s.Alternatives(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			if slices.ContainsFunc(all.Plans, func(a Alternative) bool { return a.Placement == Rebalance }) {
				t.Errorf("2^%d samples on %d nodes might be moved", log2, n)
			}
		}
	}
}

func TestEachPlacementWins(t *testing.T) {
	popular := job{30, 8, 8, false, paired}.on(machines(75), Transpose)
	popular.Uses = 5
	once := popular
	once.Uses = 0
	evenAndPopular := evenJob.on(machines(16), Transpose)
	evenAndPopular.Uses = 100
	for name, c := range map[string]struct {
		request Request
		want    string
	}{
		"even":                       {evenJob.on(machines(16), Transpose), Stay},
		"even and popular":           {evenAndPopular, Stay},
		"packed":                     {packedJob.on(machines(75), Transpose), Spread},
		"packed, wide and folded":    {foldedJob.on(machines(75), Blocks), Stay},
		"packed, wide and popular":   {popular, Rebalance},
		"packed, wide and used once": {once, Spread},
	} {
		if got, e, _ := best(c.request); got.Placement != c.want {
			t.Errorf("%s: want %s, got\n%s", name, c.want, e.Text())
		}
	}
}

func TestPackedJobNearsFloorAndBeatsNaive(t *testing.T) {
	r := packedJob.on(machines(75), Transpose)
	chosen := choose(t, r)
	r.Placement = Naive
	naive := choose(t, r)
	floor := (2.0/6 + 24.0/75) * (1 << 30) / modest.Wire // six holders send the input, and all nodes two transposes and a copy
	if chosen.Seconds < 0.9*floor || chosen.Seconds > 1.5*floor || naive.Seconds < 5*chosen.Seconds || !slices.Equal(naive.Nodes, []int{0, 1, 2}) {
		t.Errorf("floor %.2f s, chosen %.2f s, naive %.2f s on %v", floor, chosen.Seconds, naive.Seconds, naive.Nodes)
	}
}

func TestMoreNodesNeverSlowASmallJob(t *testing.T) {
	for _, method := range []string{Transpose, Blocks} {
		for _, place := range []mirror{even, paired, scattered} {
			best := math.Inf(1)
			for _, n := range []int{6, 16, 40, 75, 128, 300, 1000} {
				c := choose(t, job{26, 2, 8, false, place}.on(machines(n), method))
				t.Logf("%s on %d: %d nodes, %d tasks, %.3f s", method, n, len(c.Nodes), c.Shape.Tasks, c.Seconds)
				if best = min(best, c.Seconds); c.Seconds > 1.1*best {
					t.Errorf("%s on %d nodes: %.3f s, against %.3f s on fewer", method, n, c.Seconds, best)
				}
			}
		}
	}
}

func TestOldReportsAreDiscounted(t *testing.T) {
	r := job{26, 2, 200, false, paired}.on(triple(machines(16), 0, 1, 2), Transpose)
	r.Width = 8
	if c := choose(t, r); slices.Contains(c.Nodes, 0) {
		t.Errorf("a freshly hogged node is among %v", c.Nodes)
	}
	for i := range 3 {
		r.Nodes[i].Age = 300
	}
	if c := choose(t, r); !slices.Contains(c.Nodes, 0) {
		t.Errorf("a holder is shunned for a five-minute-old report: %v", c.Nodes)
	}
}

func TestNodesOnOneMachineShareItsCores(t *testing.T) {
	seconds := func(pool func(i int) uint64, poolCores int) float64 {
		nodes := machines(4)
		for i := range nodes {
			nodes[i].Machine, nodes[i].Pool, nodes[i].PoolCores, nodes[i].Cores = 1, pool(i), poolCores, 4
			nodes[i].Rates.Write = 1e10
			if nodes[i].Threads = 4; pool(0) == pool(1) {
				nodes[i].CPU = 0.25 // from each other's last job
			}
		}
		c := choose(t, job{28, 2, 20, false, even}.on(nodes, Transpose))
		if network := c.Stages[2].Predicted.Network; network != 0 {
			t.Errorf("loopback costs %v s of wire", network)
		}
		return c.Seconds
	}
	pinned, shared := seconds(func(i int) uint64 { return uint64(i + 1) }, 4), seconds(func(int) uint64 { return 1 }, 4)
	if shared < 2*pinned || shared > 4*pinned {
		t.Errorf("%.2f s on 4 cores, %.2f s on 16", shared, pinned)
	}
}

func TestSpillIsPricedAndReserved(t *testing.T) {
	c := choose(t, job{33, 2, 8, false, even}.on(machines(8), ""))
	if spill := c.Stages[2].Predicted.SpillBytes; c.Method != Transpose || spill < 32<<30 || c.Disk < 128<<30+spill || c.Memory < 18<<30 {
		t.Errorf("%s spills %d and reserves %d of disk and %d of memory", c.Method, spill, c.Disk, c.Memory)
	}
}

func TestBadRequests(t *testing.T) {
	for want, spoil := range map[string]func(*Request){
		"no method":        func(r *Request) { r.Method = "magic" },
		"no placement":     func(r *Request) { r.Placement = "there" },
		"width of 9":       func(r *Request) { r.Width = 9 },
		"leave the width":  func(r *Request) { r.Width, r.Placement = 2, Stay },
		"no stored":        func(r *Request) { r.Pieces = nil },
		"sweep is too":     func(r *Request) { r.Method, r.Stages = Blocks, job{log2: 33}.stages },
		"down (0 and 3)":   func(r *Request) { r.Nodes = r.Nodes[4:] },
		"no node is up to": func(r *Request) { r.Nodes = nil },
	} {
		r := packedJob.on(machines(8), "")
		spoil(&r)
		_, _, err := best(r)
		if !errors.Is(err, errs.Invalid) && !errors.Is(err, errs.Unavailable) || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestExplanation(t *testing.T) {
	r := job{33, 2, 8, false, paired}.on(machines(75), Auto)
	r.Uses = 1
	_, e, err := best(r)
	if err != nil {
		t.Fatal(err)
	}
	text, motions := e.Text(), strings.Join(e.Motions(), "\n")
	t.Log("\n" + text + motions)
	for _, want := range []string{"stay", "spread", "rebalance", "network", "queue", "the sweep is too long", e.Why} {
		if !strings.Contains(text, want) || !strings.Contains(motions, want) {
			t.Errorf("%q is missing", want)
		}
	}
	if work := e.Plans[0].Work; work <= 0 || !strings.Contains(text, fmt.Sprintf(" %.3f ", work)) {
		t.Errorf("the chosen plan's work of %.3f is missing", work)
	}
	if !strings.Contains(motions, "Redistribute Motion 6:75") || !strings.Contains(motions, "Redistribute Motion 75:75") {
		t.Error("a motion is missing")
	}
}

// Whatever the picture says, a plan is finite, repeatable and on nodes that are up.
func TestAnyPictureGivesAUsablePlan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := machines(rapid.IntRange(6, 24).Draw(t, "nodes"))
		share := rapid.Float64Range(0, 1)
		for i := range nodes {
			n := &nodes[i]
			n.CPU, n.Disk, n.Network = share.Draw(t, "cpu"), share.Draw(t, "disk"), share.Draw(t, "network")
			n.Age, n.Cores = rapid.Float64Range(0, 4000).Draw(t, "age"), rapid.IntRange(0, 64).Draw(t, "cores")
			n.MemoryUsed, n.DiskFree = rapid.Int64Range(0, 9<<30).Draw(t, "used"), rapid.Int64Range(0, 1<<36).Draw(t, "free")
			n.Pool, n.Tasks = rapid.Uint64Range(0, 3).Draw(t, "pool"), rapid.IntRange(0, 3).Draw(t, "tasks")
		}
		j := job{rapid.IntRange(16, 30).Draw(t, "size"), 2, 8, rapid.Bool().Draw(t, "detected"), rapid.SampledFrom([]mirror{even, paired, scattered}).Draw(t, "place")}
		r := j.on(nodes, "")
		r.Nodes = nodes[1:]
		r.Placement = rapid.SampledFrom([]string{Auto, Stay, Spread, Cache, Rebalance, Naive}).Draw(t, "placement")
		c, e, err := best(r)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := json.Marshal([]any{c, e}); err != nil || c.Seconds <= 0 || c.Nodes[0] == 0 {
			t.Fatalf("%v: %+v", err, c)
		}
		if r.Placement != Auto && c.Placement != r.Placement {
			t.Fatalf("forced %s, got %s", r.Placement, c.Placement)
		}
		if again, _, _ := best(r); !reflect.DeepEqual(c, again) {
			t.Fatal("the same request gave two plans")
		}
	})
}

func BenchmarkChoose(b *testing.B) {
	for name, j := range map[string]job{
		"2^26": {26, 2, 8, false, even}, "2^30": evenJob, "2^30packed": packedJob, "2^32": {32, 2, 8, false, even},
	} {
		r := j.on(machines(1000), "")
		for i := range r.Nodes {
			r.Nodes[i].Stages = map[string]float64{"gather": 1, "columns": 1, "rows": 1, "back": 1, "decimate": 1, "edge": 1, "blocks": 1}
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				choose(b, r)
			}
		})
	}
}

func TestPlanningStopsWhenItsClientLeaves(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	r, built := evenJob.on(machines(75), Transpose), 0
	r.Stages = func(method string, shape flow.Shape) ([]flow.Stage, error) {
		built++
		leave()
		return evenJob.stages(method, shape)
	}
	s, err := New(r)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := s.Alternatives(ctx); !errors.Is(err, context.Canceled) || built > 1 {
		t.Errorf("it built %d programs, and returned %v", built, err)
	}
}

// Connections are what limits these widths. With several hundred, a core falls so far behind that it is taken for dead.
func TestATransposeOnALargeClusterMeetsFewNodes(t *testing.T) {
	nodes := rentedMachines(1000)
	for i := range nodes {
		nodes[i].Cores = 1
	}
	for _, place := range []mirror{even, paired} {
		if c := choose(t, job{28, 2, 8, false, place}.on(nodes, Transpose)); len(c.Nodes) > 256 {
			t.Errorf("a transpose of 2 GiB takes %d nodes", len(c.Nodes))
		}
	}
}
