package schedule

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// This file simulates machines of two cores, a link and a disk. A task takes in
// its bytes, queues for a core, computes and writes. Links and disks are shared
// equally, and sending takes processor time.

const (
	machineCores = 2
	usualDisk    = 2e9
	coreSeconds  = 2.5e-9 // for each byte sent
)

// work is what each task of a stage costs. It reads only if it is away from its rows.
type work struct{ read, fetch, compute, write float64 }

type machine struct{ cpu, link, disk float64 }

type phase int

const (
	receiving phase = iota
	queueing
	computing
	writing
)

type job struct {
	*Attempt
	phase  phase
	from   int
	left   float64
	weight float64 // in the sharing of the fabric
}

// cluster is a job on such machines.
type cluster struct {
	graph    Graph
	work     []work
	machines []machine
	// fabric, if set, is the bytes a second that all links share, unfairly.
	fabric float64
	// change is called once, when changeAt seconds have passed.
	change   func([]machine)
	changeAt float64

	seconds, moved float64
	wasted         int
}

func newCluster(nodes int, link float64) *cluster {
	return &cluster{machines: slices.Repeat([]machine{{1, link, usualDisk}}, nodes)}
}

// blocks sets a job of 2^30 samples whose task i is stored on homes(i).
func (c *cluster) blocks(tasks int, homes func(i int) []int) *cluster {
	samples := float64(1<<30) / float64(tasks)
	c.work = []work{{read: 2 * samples, compute: 3e-9 * samples}, {compute: 0.02}, {read: 2 * samples, compute: 22e-9 * samples, write: 8 * samples}}
	c.graph = Graph{
		Stages: []flow.Stage{{Tasks: tasks, AtData: true, ReadBytes: 1}, {Tasks: 1}, {Tasks: 2 * tasks, Twins: true, ReadBytes: 1}},
		Near: func(t flow.Task) []int {
			return [][]int{homes(t.Index), nil, homes(t.Index % tasks)}[t.Stage]
		},
		Needs: func(flow.Task) []flow.Need { return nil },
	}
	return c
}

// stretches is the same job with its last stage in stretches, in tasks of 2^20 samples.
func (c *cluster) stretches(homes func(i int) []int) *cluster {
	c.blocks(1<<10, homes).graph.Stages[2].Along = true
	for _, node := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(homes(0), homes(1), homes(2))))) {
		c.graph.Holders = append(c.graph.Holders, Worker{Node: node})
	}
	return c
}

// transposes sets a job of 2^30 samples that are stored evenly.
func (c *cluster) transposes(perNode int) *cluster {
	samples := float64(1<<30) / float64(perNode*len(c.machines))
	c.work = []work{
		{read: 2 * samples, compute: 1e-9 * samples},
		{fetch: 2 * samples, compute: 10e-9 * samples},
		{fetch: 6 * samples, compute: 20e-9 * samples},
		{fetch: 6 * samples, compute: 12e-9 * samples, write: 8 * samples},
	}
	c.graph = transposes(len(c.machines), perNode)
	return c
}

// advise gives the scheduler the true costs, but for links that are taken to be as fast as link.
func (c *cluster) advise(link float64) *cluster {
	c.graph.Advice = func(stage int) Advice {
		w := c.work[stage]
		advice := advise(duration(w.compute), 0)
		advice.Work = duration(max(w.compute/machineCores, w.fetch/link))
		p := &advice.Prices
		p.Own.Disk, p.Send.CPU, p.Send.Out, p.Receive.In = w.write/usualDisk, coreSeconds, 1/link, 1/link
		return advice
	}
	return c
}

func duration(seconds float64) time.Duration { return time.Duration(seconds * 1e9) }

func (c *cluster) run(seed uint64) *cluster {
	random, s := rand.New(rand.NewPCG(seed, 1)), New(rowsAtNear(c.graph, c.work[0].read))
	for node := range c.machines {
		s.Join(Worker{Node: node, Cores: machineCores, Slots: Slots(machineCores), Speed: 1, Memory: 1 << 30, Chosen: true}, nil)
	}
	var jobs []*job
	for !s.Done() {
		if c.change != nil && c.seconds >= c.changeAt {
			c.change(c.machines)
			c.change = nil
		}
		s.balance(duration(c.seconds))
		for _, a := range s.Offer(duration(c.seconds)) {
			j := &job{Attempt: a, from: Nobody, left: c.work[a.Stage].fetch, weight: math.Exp(0.5 * random.NormFloat64())}
			if near := c.graph.Near(a.Task); len(near) > 0 && !slices.Contains(near, a.Node) {
				k := random.IntN(2)
				if slices.Contains(s.Slow(), near[k]) || slices.Contains(a.Avoid, near[k]) {
					k = 1 - k
				}
				j.from, j.left = near[k], c.work[a.Stage].read
			}
			jobs = append(jobs, j)
		}
		c.advance(jobs)
		var over []*Attempt
		for _, j := range jobs {
			if j.left > 0 || j.phase == queueing || slices.Contains(over, j.Attempt) {
				continue
			}
			switch w, now := c.work[j.Stage], duration(c.seconds); j.phase {
			case receiving:
				j.phase, j.left = queueing, w.compute*math.Exp(0.15*random.NormFloat64())
			case computing:
				j.phase, j.left = writing, w.write
			default:
				_, beaten := s.Finish(j.Attempt, now)
				over, c.wasted = append(append(over, j.Attempt), beaten...), c.wasted+len(beaten)
			}
		}
		jobs = slices.DeleteFunc(jobs, func(j *job) bool { return slices.Contains(over, j.Attempt) })
	}
	return c
}

// advance lets time pass until some job ends a phase, or the driver would look again.
func (c *cluster) advance(jobs []*job) {
	type use struct {
		phases        [writing + 1]float64
		sending, sent float64
	}
	uses := make([]use, len(c.machines))
	for _, j := range jobs {
		if uses[j.Node].phases[j.phase]++; j.phase == receiving && j.from != Nobody {
			uses[j.from].sending++
		}
	}
	rates, weight := make([]float64, len(jobs)), 0.0
	for _, j := range jobs {
		if j.phase == receiving {
			weight += j.weight
		}
	}
	for i, j := range jobs {
		switch u, m := &uses[j.Node], c.machines[j.Node]; {
		case j.phase == queueing && u.phases[computing] < machineCores:
			j.phase = computing
			u.phases[computing]++
		case j.phase == writing:
			rates[i] = m.disk / u.phases[writing]
		case j.phase == receiving:
			if rates[i] = m.link / u.phases[receiving]; c.fabric > 0 {
				rates[i] = min(rates[i], c.fabric*j.weight/weight)
			}
			if j.from != Nobody {
				rates[i] = min(rates[i], c.machines[j.from].link/uses[j.from].sending)
				uses[j.from].sent += rates[i]
			}
		}
	}
	step := 0.01
	for i, j := range jobs {
		if u := &uses[j.Node]; j.phase == computing {
			rates[i] = c.machines[j.Node].cpu * min(1, (machineCores-u.sent*coreSeconds)/u.phases[computing])
		}
		if rates[i] > 0 {
			step = min(step, j.left/rates[i])
		}
	}
	step = max(step, 5e-4)
	c.seconds += step
	for i, j := range jobs {
		if j.phase == receiving && j.from != Nobody {
			c.moved += min(j.left, step*rates[i])
		}
		switch j.phase {
		case computing:
			j.OnCore += duration(step)
		case writing:
			j.OnDisk += duration(step / uses[j.Node].phases[writing])
		}
		j.left -= step * rates[i]
	}
}

// packed stores a signal on three pairs of nodes.
func packed(i int) []int { return []int{i % 3, 3 + i%3} }

// The best time has every holder's link and cores busy from the edge pass to the end.
func TestAPackedSignalLeavesItsHoldersAtTheirLinksPace(t *testing.T) {
	for _, link := range []float64{25e6, 200e6} {
		for _, believed := range []float64{link, 2e9} {
			c := newCluster(75, link).stretches(packed).advise(believed).run(1)
			rate := link/2 + (machineCores-link*coreSeconds)/22e-9 // samples a second, of one holder
			best := (1 << 30) * (3e-9/machineCores + 2/rate) / 6
			t.Logf("%3.0f MB/s, believed %4.0f: %.2f s, best %.2f, %.2f bytes a sample, %d attempts wasted", link/1e6, believed/1e6, c.seconds, best, c.moved/(1<<30), c.wasted)
			if c.seconds > 1.2*best {
				t.Errorf("that is %.2f times the best", c.seconds/best)
			}
		}
	}
}

func TestFewTasksRunTwiceWhenAllAreHeldUpAlike(t *testing.T) {
	const nodes, link = 40, 200e6
	for _, perNode := range []int{4, 9} {
		c := newCluster(nodes, link).transposes(perNode).advise(link)
		c.fabric = nodes * link / 4
		c.run(1)
		best := 14 * (1 << 30) / c.fabric
		t.Logf("%d tasks a node: %.2f s, the fabric's time %.2f, %d attempts wasted", perNode, c.seconds, best, c.wasted)
		if c.seconds > 1.2*best || c.wasted > 4*perNode*nodes/10 {
			t.Error("that is too much")
		}
	}
}

func TestATenthOfTheMachinesMayBeSlow(t *testing.T) {
	const nodes, link, seeds = 20, 400e6, 4
	even := func(i int) []int { return transposes(nodes, 1).Near(flow.Task{Index: i}) }
	jobs := map[string]func() *cluster{
		"blocks":     func() *cluster { return newCluster(nodes, link).blocks(8*nodes, even).advise(link) },
		"transposes": func() *cluster { return newCluster(nodes, link).transposes(16).advise(link) },
	}
	for _, name := range []string{"blocks", "transposes"} {
		mean := func(slow machine, from float64) (seconds float64, wasted int) {
			for seed := range uint64(seeds) {
				c := jobs[name]()
				c.changeAt, c.change = from, func(m []machine) { m[0], m[10] = slow, slow }
				seconds, wasted = seconds+c.run(seed).seconds/seeds, wasted+c.wasted
			}
			return seconds, wasted / seeds
		}
		quiet, wasted := mean(machine{1, link, 2e9}, 0)
		t.Logf("%s, quiet: %.3f s, %d attempts wasted", name, quiet, wasted)
		for _, slow := range []machine{{1.0 / 3, link, 2e9}, {1, link / 4, 2e9}, {1, link, 50e6}} {
			for _, from := range []float64{0, quiet / 2} {
				took, wasted := mean(slow, from)
				t.Logf("  %.2g from %.1f s: %.3f times quiet, %d wasted", slow, from, took/quiet, wasted)
				if took > 1.2*quiet {
					t.Error("that is too long")
				}
			}
		}
	}
}
