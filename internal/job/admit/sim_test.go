package admit

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// This file runs traffic through the real planner and admitter, on nodes that do the work
// that was predicted, earliest deadline first. A job's own nodes steal from each other at no cost.

const (
	step        = 0.02 // seconds
	reportSteps = 5
)

var epoch = time.Unix(1e9, 0)

// world is some two-core machines, at the rates that rented ones were measured to have.
type world struct {
	t       testing.TB
	reports []load.Report
	priced  map[int]*plan.Alternatives
}

func newWorld(t testing.TB, nodes int) *world {
	w := &world{t: t, priced: map[int]*plan.Alternatives{}}
	for i := range nodes {
		w.reports = append(w.reports, load.Report{
			Node: i, Cores: 2, CPU: 1, Disk: 1, Network: 1, Usage: load.Usage{MemoryBudget: 5 << 30}, DiskFree: 1 << 40, Worked: 1000,
			Rates: load.Rates{Compute: 0.44, Handle: 4.4e8, Wire: 1.8e8, Read: 2e9, Write: 2e9},
		})
	}
	return w
}

// request dedisperses an evenly stored 8-bit signal with a sweep of 2^25 samples.
func (w *world) request(log2 int) plan.Request {
	n, nodes := int64(1)<<log2, len(w.reports)
	r := plan.Request{Nodes: w.reports, Method: method.Subbands, Stages: func(string, flow.Shape) ([]flow.Stage, error) {
		tasks, series := int(n>>20), 15*n/2
		return []flow.Stage{
			{Name: "split", Tasks: tasks, Along: true, ReadBytes: 2 * n, KeepBytes: series, Seconds: 3e-9 * float64(n), Memory: 24 << 20},
			{Name: "join", Tasks: tasks, Along: true, Reach: math.Ldexp(1, 25-log2), FetchBytes: series, StoreBytes: 8 * n, Seconds: 5e-9 * float64(n), Memory: 40 << 20},
		}, nil
	}}
	for k := range int(n >> 22) {
		r.Pieces = append(r.Pieces, plan.Piece{Bytes: 8 << 20, Nodes: [2]int{k % nodes, (k + nodes/2) % nodes}})
	}
	r.Caching.Homes = func(ids []int) [][2]int { return inRuns(ids, len(r.Pieces)) }
	return r
}

// inRuns deals some pieces to nodes, each run with its second copy on the next run's.
func inRuns(ids []int, pieces int) (pairs [][2]int) {
	for k := range pieces {
		run := k * len(ids) / pieces
		pairs = append(pairs, [2]int{ids[run], ids[(run+1)%len(ids)]})
	}
	return pairs
}

func (w *world) price(r plan.Request) *plan.Alternatives {
	planner, err := plan.New(r)
	if err != nil {
		w.t.Fatal(err)
	}
	alternatives, err := planner.Alternatives(w.t.Context())
	if err != nil {
		w.t.Fatal(err)
	}
	alternatives.Trim()
	return alternatives
}

func (w *world) alternatives(log2 int) *plan.Alternatives {
	if w.priced[log2] == nil {
		w.priced[log2] = w.price(w.request(log2))
	}
	return w.priced[log2]
}

// arrival is a job of a simulation. Times are seconds from its start.
type arrival struct {
	user     string
	log2     int
	at, took float64

	job  *Job
	left map[int]float64 // the true work on each node
	tail float64         // the seconds of its plan that are not work
}

// traffic returns the jobs of 60 users, of which half come in bursts.
func traffic(seed uint64, jobs int, rate float64, burst int) (all []*arrival) {
	random, now := rand.New(rand.NewPCG(seed, 0)), 0.0
	for len(all) < jobs {
		together := 1
		if random.IntN(burst+1) == 0 {
			together = burst
		}
		now += random.ExpFloat64() / rate * 2 * float64(burst) / float64(burst+1)
		for range together {
			log2 := []int{26, 26, 26, 28, 28, 28, 30, 30, 30, 33}[random.IntN(10)]
			all = append(all, &arrival{user: fmt.Sprint("user", random.IntN(60)), log2: log2, at: now})
		}
	}
	return all
}

// run sets how long each job took, and returns when the last ended.
func (w *world) run(all []*arrival) (now float64) {
	coming := slices.SortedStableFunc(slices.Values(all), func(a, b *arrival) int { return cmp.Compare(a.at, b.at) })
	cluster := ClusterOf(w.reports)
	var active []*arrival
	var jobs []*Job
	var lag Lag
	for steps, changed := 0, false; len(coming)+len(active) > 0; steps, now = steps+1, now+step {
		behind := lag.Advance(epoch.Add(duration(now)), jobs)
		for ; len(coming) > 0 && coming[0].at <= now; coming, changed = coming[1:], true {
			a, alternatives := coming[0], w.alternatives(coming[0].log2)
			a.job, a.left = &Job{ID: fmt.Sprint(len(coming)), User: a.user, Length: alternatives.Length(), Size: SizeOf(alternatives), Alternatives: alternatives}, nil
			a.job.Due = Deadline(a.job, epoch.Add(time.Duration(a.at*1e9)-behind), jobs)
			active, jobs = append(active, a), append(jobs, a.job)
		}
		if changed || steps%reportSteps == 0 {
			cluster.Usual, cluster.Surge = lag.Crowd()
			Start(jobs, cluster)
			Lend(jobs, cluster, epoch.Add(duration(now)-behind))
			w.checkMemory(jobs, cluster)
		}
		slices.SortStableFunc(active, func(a, b *arrival) int { return a.job.Due.Compare(b.job.Due) })
		changed = false
		used := make([]float64, len(w.reports))
		active = slices.DeleteFunc(active, func(a *arrival) bool {
			if a.job.Grant == nil || !a.advance(used, steps%reportSteps == 0) {
				return false
			}
			a.took, changed = now+step-a.at, true
			jobs = slices.DeleteFunc(jobs, func(j *Job) bool { return j == a.job })
			return true
		})
	}
	return now
}

// advance gives a running job what earlier ones have left of a step, and reports whether it has ended.
func (a *arrival) advance(used []float64, report bool) bool {
	nodes, alt := a.job.Grant.Nodes, &a.job.Alternatives.Plans[a.job.Grant.Plan]
	if a.left == nil {
		a.left, a.tail = maps.Clone(a.job.Work), max(0, alt.Seconds-a.job.Work[nodes[0]])
	}
	var own, most float64
	for _, node := range slices.Sorted(maps.Keys(a.left)) {
		done := min(a.left[node], step-used[node])
		used[node], a.left[node] = used[node]+done, a.left[node]-done
	}
	for _, node := range nodes {
		own += a.left[node]
	}
	work := map[int]float64{}
	for _, node := range nodes {
		a.left[node] = own / float64(len(nodes))
		work[node], most = a.left[node], max(most, a.left[node])
	}
	if report {
		a.job.Report(Progress{Nodes: nodes, Work: work, Widest: len(used)})
		a.job.TakeLoan()
	}
	if most < step/10 {
		a.tail -= step
	}
	return a.tail < 0 && most < step/10
}

func (w *world) checkMemory(jobs []*Job, c Cluster) {
	for _, n := range newView(new(Job), jobs, c).nodes {
		if n.free < 0 {
			w.t.Fatalf("node %d has %d bytes too many reserved", n.id, -n.free)
		}
	}
}

func p95(all []*arrival, of func(*arrival) float64) float64 {
	var values []float64
	for _, a := range all {
		values = append(values, of(a))
	}
	slices.Sort(values)
	return values[len(values)*95/100]
}

func took(a *arrival) float64 { return a.took }

func slowdown(a *arrival) float64 { return a.took / a.job.Length }

func flood(jobs, log2 int, at float64) (all []*arrival) {
	for range jobs {
		all = append(all, &arrival{user: "flood", log2: log2, at: at})
	}
	return all
}
