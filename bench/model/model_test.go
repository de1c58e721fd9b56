package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/optimize/convex/lp"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// sample runs those of a suite's first cases that are quick to simulate.
func sample(t *testing.T, suite string, count int, alter ...func(*Case)) []Result {
	t.Helper()
	results, err := runSuite(suite, 1, count, false, func(c *Case) bool {
		for _, f := range alter {
			f(c)
		}
		return c.Nodes <= 150 && int64(c.Users)<<c.Log2 <= 1<<31
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range results {
		if r.Seconds < r.Bound {
			t.Errorf("a job beat its bound: %v", r)
		}
	}
	return results
}

// hold checks a measure's median and its worst. The times are simulated, so no busy machine changes them.
func hold(t *testing.T, results []Result, m measure, median, worst float64) {
	t.Helper()
	values := m.values(results)
	t.Logf("%s, of %d: %s", m.name, len(values), bench.Spread(values))
	if got := bench.Quantile(values, 0.5); got > median {
		t.Errorf("the median %s is %.2f, and the limit %g", m.name, got, median)
	}
	for _, r := range results {
		if got := m.of(&r); got > worst {
			t.Errorf("%s is %.2f, and the limit %g: %v", m.name, got, worst, r)
		}
	}
}

func TestNoFewNodesSetAJobsFinish(t *testing.T) {
	results := sample(t, "alone", 96)
	hold(t, results, overPrediction, 1.1, 3)
	hold(t, results, overBound, 2.6, 8)
}

// The promise is that a crash costs the lost node's share of the work. So nothing is redone but its tasks and those that fed them.
// The other nodes usually divide that, to within the tenth by which the ledger lets ends differ. At worst it falls to one.
func TestACrashCostsAboutOneNodesShare(t *testing.T) {
	const one = 1 + 1e-9
	victims := map[uint32]int{ // by case
		2: 97, 3: 72, 4: 7, 5: 56, 6: 145, 7: 56, 8: 46, 10: 72, 12: 16, 15: 9, 17: 3, 18: 13, 20: 1, 21: 33, 23: 1,
		24: 3, 26: 135, 27: 3, 29: 60, 32: 4, 34: 0, 35: 2, 36: 15, 37: 39, 38: 10, 40: 9, 41: 0, 42: 1, 43: 8, 46: 0,
	}
	results := sample(t, "crashed", 48, func(c *Case) { c.Victim = victims[uint32(c.Seed)] })
	hold(t, results, redone, one, 2)
	hold(t, results, redoneFed, one, one)
	hold(t, results, overOneShare, 1.1, math.Inf(1))
	hold(t, results, overOneNode, one, one)
	// Only where the last copy of the node's rows is behind a slow link can no schedule make up for it. It then costs their sending too.
	behindSlowLink := func(r Result) bool { return r.Case.Load == "link" }
	for _, r := range results {
		if most := r.Unharmed/(1-1/float64(r.Nodes)) + r.Resending; behindSlowLink(r) && r.Seconds > most {
			t.Errorf("the lost share and its bytes allow %.2f s: %v", most, r)
		}
	}
	hold(t, slices.DeleteFunc(results, behindSlowLink), overOneShare, 1.1, 2)
}

func TestNoLaterJobOnAPackedSignalIsSlowerThanTheFirstOrThanOnAnEvenOne(t *testing.T) {
	c := Case{Seed: 1, Nodes: 75, Log2: 32, DM: 35, Layout: "even", Rough: true, Users: 1, Repeats: 1, Caches: true}
	even := must(simulate(c))[0]
	c.Layout, c.Repeats = "paired", 2
	if jobs := must(simulate(c)); jobs[1].Seconds > min(jobs[0].Seconds, 1.2*even.Seconds) {
		t.Errorf("first: %v\nsecond: %v\neven: %v", jobs[0], jobs[1], even)
	}
}

func TestLaterJobsOnAPackedSignalGainByItsCache(t *testing.T) {
	c := Case{Nodes: 16, Log2: 28, DM: 10, Layout: "paired", Users: 1, Repeats: 4}
	plain := must(simulate(c))[3]
	c.Caches = true
	if cached := must(simulate(c))[3]; !strings.HasPrefix(cached.Plan, "cache") || cached.Seconds > 0.8*plain.Seconds || cached.Wire >= plain.Wire {
		t.Errorf("with caches: %v\nwithout: %v", cached, plain)
	}
}

// Six users share the cluster, so a job may fairly take six times what it would alone.
func TestACrowdSlowsAJobByNoMoreThanItsSize(t *testing.T) {
	hold(t, sample(t, "crowded", 16), overPrediction, 4, 12)
}

func TestACaseRepeatsExactly(t *testing.T) {
	for _, c := range []Case{
		{Nodes: 16, Log2: 27, DM: 60, Edges: "pad", Layout: "packed", Load: "late", Users: 1, Repeats: 1, CrashAt: 0.5},
		{Nodes: 8, Log2: 26, DM: 5, Layout: "paired", Load: "link", Users: 3, Repeats: 2, Caches: true},
	} {
		first, second := must(simulate(c)), must(simulate(c))
		for i := range first {
			first[i].Real = second[i].Real
		}
		if !reflect.DeepEqual(first, second) {
			t.Errorf("%v\nand then %v", first, second)
		}
	}
}

func TestAResourceIsSharedByTheEarliestDue(t *testing.T) {
	c, link := newClock(), &resource{units: 1, speed: 2, byDeadline: true}
	ends := make([]float64, 3)
	for i, d := range []struct{ due, amount float64 }{{9, 2}, {5, 2}, {5, 6}} {
		a := &activity{due: d.due}
		c.ask(a, link, d.amount)
		a.await(func() { ends[i] = c.now })
	}
	for len(c.busy) > 0 {
		c.step()
	}
	if !reflect.DeepEqual(ends, []float64{5, 2, 4}) {
		t.Errorf("they ended at %v", ends)
	}
}

func TestTheSolverAgreesWithTheSimplexMethod(t *testing.T) {
	const kinds, nodes = 3, 5
	for seed := range uint64(20) {
		// Each kind of work is divided among the nodes. The columns are those parts, the end, and each node's slack.
		random, p := rand.New(rand.NewPCG(seed, 0)), programme{variables: kinds*nodes + 1}
		const end = kinds * nodes
		for node := range nodes {
			row := terms{end: -1}
			for kind := range kinds {
				row[variable(kind*nodes+node)] = math.Exp(random.NormFloat64())
			}
			p.atMost(row, 0)
		}
		for kind := range kinds {
			row := terms{}
			for node := range nodes {
				row[variable(kind*nodes+node)] = 1
			}
			p.exactly(row, nodes)
		}
		a, b, cost := mat.NewDense(len(p.rows), end+1+nodes, nil), make([]float64, len(p.rows)), make([]float64, end+1+nodes)
		cost[end] = 1
		for i, row := range p.rows {
			for k, v := range row.variables {
				a.Set(i, int(v), row.coefficients[k])
			}
			if b[i] = row.limit; !row.exact {
				a.Set(i, end+1+i, 1)
			}
		}
		want, _, err := lp.Simplex(cost, a, b, 1e-9, nil)
		if got := p.minimise(end); err != nil || math.Abs(got/want-1) > 0.01 {
			t.Errorf("seed %d: got %g, against %g (%v)", seed, got, want, err)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A node that has fallen behind must be relieved without having to send all its series.
func TestUnevenMachinesLeaveNoLongTail(t *testing.T) {
	var results []Result
	for seed := range uint64(8) {
		results = append(results, must(simulate(Case{Seed: seed, Nodes: 32, Log2: 31, DM: 290, Layout: "even", Rough: true, Users: 1, Repeats: 1}))...)
	}
	hold(t, results, overPrediction, 1.2, 1.4)
}

func TestThePlannersChoiceIsAboutAsQuickAsAnyForcedPlan(t *testing.T) {
	for _, c := range []Case{
		{Name: "a padded fold", Nodes: 16, Log2: 31, DM: 3000, Edges: "pad", Layout: "paired", Fold: true},
		{Name: "a sweep of a quarter", Nodes: 75, Log2: 30, DM: 497, Edges: "pad", Layout: "lopsided"},
	} {
		c.Users, c.Repeats, c.Rivals = 1, 1, true
		hold(t, must(simulate(c)), overRival, 1.2, 1.2)
	}
}

// Plans whose prices are within a tenth may come in either order, so a move that ties is allowed.
func TestThePlannerMovesNoRowsAtALoss(t *testing.T) {
	results := must(runSuite("forced", 1, 160, false, func(c *Case) bool { c.Rivals = false; return c.Log2 <= 29 }))
	results = slices.DeleteFunc(results, func(r Result) bool { return strings.HasPrefix(r.Plan, plan.Stay) })
	for i := range results {
		stays := results[i].Case
		stays.Placement = plan.Stay
		results[i].Rival = &must(simulate(stays))[0]
	}
	hold(t, results, overRival, 1, 1.15)
}

func TestSlowLinksDoNotMisleadThePlanner(t *testing.T) {
	results := must(runSuite("forced", 1, 160, false, func(c *Case) bool { return c.Load == "link" && c.Log2 <= 29 && c.Nodes >= 32 }))
	var broken error
	if worst := overRival.worst(results, 1)[0]; overRival.of(&worst) > 1.2 {
		broken = fmt.Errorf("%v", worst)
	}
	knownbug.Expect(t, "Beside slow nodes, the planner can miss a quicker plan", broken)
}

func TestRepeatedJobsOnASealedSignalCacheTheirTwinsRows(t *testing.T) {
	results, err := simulate(Case{Seed: 1, Nodes: 15, Log2: 29, DM: 33, Layout: "even", Sealed: true, Users: 1, Repeats: 4, Caches: true})
	if err != nil {
		t.Fatal(err)
	}
	for i, r := range results[1:] {
		if first := results[0].Wire; r.Wire > 1.1*first || i == 2 && r.Wire > first-sampleBytes {
			t.Errorf("job %d, by %s, sends %.1f bytes a sample, and the first sent %.1f", i+2, r.Plan, r.Wire, first)
		}
	}
}

// Each of a search's stages frees the tiles of the one before. So to remake one late task is to redo seconds of the filterbank.
func TestASearchOnUnevenMachinesMakesItsFilterbankOnce(t *testing.T) {
	var results []Result
	for _, c := range []Case{{Seed: 3}, {Seed: 8, Load: "late"}, {Seed: 12, Load: "disk"}} {
		c.Nodes, c.Log2, c.Search, c.Layout, c.Rough, c.Users, c.Repeats = 75, 33, "0:2000:0.13", "even", true, 1, 1
		results = append(results, must(simulate(c))...)
	}
	hold(t, results, measure{"wire bytes a sample", func(r *Result) float64 { return r.Wire }}, 6.4, 6.8) // of which the outlines take 2
	hold(t, results, measure{"share redone", func(r *Result) float64 { return r.Redone }}, 0, 0)
}
