package admit

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var compare = flag.Bool("compare", false, "print the table of policies")

// The jobs of 2^26, 2^28, 2^30 and 2^33 samples on 75 two-core machines.
var (
	cluster = Capacity{Nodes: 75, Memory: 75 * 5 << 30, Disk: 1 << 46}
	sizes   = []struct {
		name          string
		log2          int
		seconds, odds float64
	}{{"2^26", 26, 0.4, 0.5}, {"2^28", 28, 1, 0.3}, {"2^30", 30, 3.3, 0.17}, {"2^33", 33, 23, 0.03}}
)

// workOf is the node-seconds of a size: 26 bytes a sample at 160 MiB/s.
func workOf(size int) float64 { return 26 * math.Exp2(float64(sizes[size].log2)) / (160 << 20) }

type policy func(jobs []Job, c Capacity, now time.Time) []string

// inOrder starts jobs in a fixed order while they fit, like a plain queue.
func inOrder(by func(a, b Job) int, overlap float64) policy {
	return func(jobs []Job, c Capacity, _ time.Time) (start []string) {
		var nodes int
		var memory int64
		var queue []Job
		for _, j := range jobs {
			if j.running() {
				nodes, memory = nodes+j.Nodes, memory+j.Memory
			} else if j.queued() {
				queue = append(queue, j)
			}
		}
		slices.SortStableFunc(queue, by)
		for _, j := range queue {
			if nodes > 0 && (float64(nodes) >= overlap*float64(c.Nodes) || memory+j.Memory > c.Memory) {
				break
			}
			start, nodes, memory = append(start, j.ID), nodes+j.Nodes, memory+j.Memory
		}
		return start
	}
}

func byArrival(a, b Job) int { return a.Submitted.Compare(b.Submitted) }
func bySize(a, b Job) int    { return cmp.Compare(a.Work, b.Work) }

type outcome struct {
	// took is from submit to end, by size, of the jobs that ran.
	took        [][]float64
	light       []float64 // of the users who are not flooding, over the time alone; infinite if refused
	refused     int
	done        []int
	utilisation float64 // while jobs were arriving
	peakMemory  float64
}

func p95(v []float64) float64 { return slices.Sorted(slices.Values(v))[len(v)*95/100] }

// simulate offers load times the cluster's capacity for some seconds, then lets
// the queue drain. Three of 60 users send the flood fraction of all jobs, in
// bursts of 20. Running jobs share the nodes equally, up to their own width,
// and really need from 0.75 to 1.33 times their predicted work.
func simulate(next policy, load, flood, seconds float64) outcome {
	random := rand.New(rand.NewPCG(7, 7))
	out := outcome{took: make([][]float64, len(sizes)), done: make([]int, len(sizes))}
	meanWork := 0.0
	for s := range sizes {
		meanWork += sizes[s].odds * workOf(s)
	}
	rate := load * float64(cluster.Nodes) / meanWork
	type state struct {
		size  int
		left  float64
		light bool
	}
	var jobs []Job
	states := map[string]*state{}
	at := func(s float64) time.Time { return time.Unix(1, int64(s*1e9)) }
	record := func(s *state, took float64) {
		if !math.IsInf(took, 1) {
			out.took[s.size] = append(out.took[s.size], took)
		}
		if s.light {
			out.light = append(out.light, took/sizes[s.size].seconds)
		}
	}
	submit := func(user int, now float64) {
		size := 0
		for draw := random.Float64(); size < len(sizes)-1 && draw > sizes[size].odds; size++ {
			draw -= sizes[size].odds
		}
		j := Job{
			ID: fmt.Sprint(len(states)), User: fmt.Sprint(user), Work: workOf(size), Nodes: 64,
			Memory: 20 << sizes[size].log2, Disk: 16 << sizes[size].log2, Submitted: at(now),
		}
		if size > 0 {
			j.Nodes = 75
		}
		s := &state{size, j.Work * math.Pow(4.0/3, 2*random.Float64()-1), user >= 3}
		if states[j.ID] = s; CheckDisk(j, cluster) != nil || CheckQueue(jobs, j.User, cluster.Nodes) != nil {
			out.refused++
			record(s, math.Inf(1))
			return
		}
		jobs = append(jobs, j)
	}
	events := rate * (1 - flood + flood/20)
	for now, arrival := 0.0, 0.0; ; {
		start := next(jobs, cluster, at(now))
		var running []*Job
		var memory int64
		for i := range jobs {
			if slices.Contains(start, jobs[i].ID) {
				jobs[i].Started = at(now)
			}
			if jobs[i].running() {
				running, memory = append(running, &jobs[i]), memory+jobs[i].Memory
			}
		}
		out.peakMemory = max(out.peakMemory, float64(memory)/float64(cluster.Memory))
		if len(running) == 0 && math.IsInf(arrival, 1) {
			return out
		}
		// Alone, a job leaves gaps at its barriers, which other jobs can fill.
		slices.SortFunc(running, func(a, b *Job) int { return cmp.Compare(a.Work, b.Work) })
		speeds, free, step := make([]float64, len(running)), float64(cluster.Nodes), arrival-now
		for k, j := range running {
			s := states[j.ID]
			speeds[k] = min(j.Work/sizes[s.size].seconds, free/float64(len(running)-k))
			free, step = free-speeds[k], min(step, s.left/speeds[k])
		}
		if now += step; now < seconds {
			out.utilisation += step * (1 - free/float64(cluster.Nodes)) / seconds
		}
		for k, j := range running {
			s := states[j.ID]
			if s.left -= step * speeds[k]; s.left < 1e-6 {
				j.Ended = at(now)
				record(s, j.Ended.Sub(j.Submitted).Seconds())
				if now < seconds {
					out.done[s.size]++
				}
			}
		}
		jobs = slices.DeleteFunc(jobs, func(j Job) bool { return !j.Ended.IsZero() && at(now).Sub(j.Ended) > History })
		if now < arrival-1e-9 {
			continue
		}
		if random.Float64()*events < rate*flood/20 {
			user := random.IntN(3)
			for range 20 {
				submit(user, now)
			}
		} else {
			submit(3+random.IntN(57), now)
		}
		if arrival += random.ExpFloat64() / events; arrival > seconds {
			arrival = math.Inf(1)
		}
	}
}

func TestSmallJobsAreQuickAtHalfLoad(t *testing.T) {
	ours, queue := simulate(Next, 0.5, 0, 4000), simulate(inOrder(byArrival, overlap), 0.5, 0, 4000)
	if got := p95(ours.took[0]); got > 3*sizes[0].seconds || got > p95(queue.took[0])/2 || ours.refused > 0 {
		t.Errorf("p95 %.2f s, against %.2f s first come first served; %d refused", got, p95(queue.took[0]), ours.refused)
	}
}

func TestOverloadKeepsThroughputAndFairness(t *testing.T) {
	ours, queue := simulate(Next, 3, 0.85, 600), simulate(inOrder(byArrival, overlap), 3, 0.85, 600)
	if ours.utilisation < 0.95 || ours.peakMemory > 1 || ours.done[3] == 0 || p95(ours.light) > p95(queue.light)/10 {
		t.Errorf("utilisation %.2f, memory %.2f, done %v, light users slowed %.0f times against %.0f",
			ours.utilisation, ours.peakMemory, ours.done, p95(ours.light), p95(queue.light))
	}
}

func TestComparePolicies(t *testing.T) {
	if !*compare {
		t.Skip("pass -compare")
	}
	for _, c := range []struct{ load, flood, seconds float64 }{{0.5, 0, 40000}, {0.5, 0.3, 40000}, {3, 0.85, 3600}, {3, 0, 3600}} {
		for _, p := range []struct {
			name string
			next policy
		}{
			{"first come", inOrder(byArrival, overlap)},
			{"all that fit memory", inOrder(byArrival, 1e9)},
			{"smallest first", inOrder(bySize, overlap)},
			{"ours", Next},
		} {
			o := simulate(p.next, c.load, c.flood, c.seconds)
			t.Logf("| %g, %g | %s | %.1f | %.1f | %.1f | %.0f | %.1f | %v | %d | %.2f |", c.load, c.flood, p.name,
				p95(o.took[0]), p95(o.took[1]), p95(o.took[2]), p95(o.took[3]), p95(o.light), o.done, o.refused, o.utilisation)
			if o.peakMemory > 1 {
				t.Errorf("%s reserved %.2f of memory", p.name, o.peakMemory)
			}
		}
	}
}
