package plan

import (
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
)

// nothing is the largest fraction that is only rounding.
const nothing = 1e-12

// source guesses which earlier stage's tiles a stage fetches: the latest that
// kept enough, or else the one that kept most. It returns -1 for none.
func source(stages []flow.Stage, s int) int {
	best := -1
	for e := s - 1; e >= 0 && stages[s].FetchBytes > 0; e-- {
		if 4*stages[e].KeepBytes >= stages[s].FetchBytes {
			return e
		}
		if best < 0 || stages[e].KeepBytes > stages[best].KeepBytes {
			best = e
		}
	}
	return best
}

// divide predicts each node's share of a stage's tasks, and sets the cores that
// it can give them. Tasks are pulled, so shares follow speed, and a node is
// quicker at tasks whose data it has.
func (p *pricer) divide(plan *layoutPlan, s int) (workers int, advice schedule.Advice) {
	st := &plan.stages[s]
	for _, i := range p.active {
		n := &p.nodes[i]
		p.share[i] = 0
		p.cores[i] = greater(1, lesser(n.cores, n.budget/2/float64(st.Memory+1)))
	}
	if st.AtData {
		return p.settle(plan.input.local), advice
	}
	// Each task has its data of homeBytes on some node, which sends it if another
	// takes the task. The scattered bytes move wherever the task runs.
	fetch, read, store := float64(st.FetchBytes), float64(st.ReadBytes), float64(st.StoreBytes)
	whole, arithmetic := plan.input.whole(st, len(plan.nodes)), p.arithmetic(st)
	home, homeBytes, scattered := plan.input.supply, read*whole, fetch+read*(1-whole)
	nodes := plan.nodes[:max(1, min(len(plan.nodes), st.Tasks))]
	stolen := homeBytes // what follows a task to a thief
	if st.Along {
		stolen = read
	}
	if streams(plan.stages, s-1) {
		scattered -= fetch * (1 - farFraction(st.Reach, stretchOf(st, 1/float64(len(nodes)))))
		stolen += fetch
	}
	var covered, strangers, senders, move, work float64
	for _, i := range nodes {
		n := &p.nodes[i]
		p.busyCore[i] = (arithmetic*n.compute + (2*scattered+load.DiskPass*read+2*(float64(st.SentCopies())+load.DiskPass*store))*n.handle) / p.cores[i]
		p.busyDisk[i] = (read*n.read + 2*store*n.write)
		p.alone[i] = greater(greater(p.busyCore[i], p.busyDisk[i]), (scattered+float64(st.SentCopies()))*n.wire) + 1e-9
		if covered += home[i]; home[i] <= nothing || st.Relay {
			strangers++
		}
		move, work = move+stolen*n.wire, work+p.alone[i]
	}
	each := float64(time.Second) / float64(len(nodes)*max(1, st.Tasks))
	advice = schedule.Advice{Move: time.Duration(move * each), Work: time.Duration(work * each)}
	for _, i := range p.active {
		if home[i] > nothing {
			senders++
		}
	}
	total := 0.0
	for _, i := range nodes {
		n := &p.nodes[i]
		moving := homeBytes * n.wire
		switch {
		case plan.dealt:
			p.alone[i] = 1
		case home[i] <= nothing || st.Relay: // it gets its part of what the holders can send
			p.alone[i] = greater(p.alone[i]+2*homeBytes*n.handle/p.cores[i], moving*greater(1, strangers/greater(1, senders)))
		default: // its own second copies share its link with what it sends
			asking := strangers / greater(1, senders) * moving / (moving + p.alone[i])
			mirroring := float64(st.SentCopies()) * n.wire * (1 + asking)
			p.alone[i] = greater(p.alone[i], greater(mirroring, moving*(1-covered)))
		}
		total += 1 / p.alone[i]
	}
	if !plan.dealt {
		total = p.slowServers(plan, s, nodes, homeBytes, total)
	}
	for _, i := range nodes {
		p.share[i] = 1 / p.alone[i] / total
	}
	if st.Twins {
		keepTwinsApart(p.share, nodes)
	}
	return len(nodes), advice
}

// slowServers leaves each node only the processor and disk time that it doesn't spend on
// others' tasks, beyond what they spend on its own: sending rows and tiles, and taking
// second copies. It takes and returns the nodes' speed, in stages a second.
func (p *pricer) slowServers(plan *layoutPlan, s int, nodes []int, homeBytes, speed float64) (slowed float64) {
	const leastKept = 0.1 // tasks compete with serving, and are not starved by it
	st, e := &plan.stages[s], source(plan.stages, s)
	far := 0.0
	for _, i := range nodes {
		far += greater(0, 1/p.alone[i]/speed-plan.input.held[i]) * homeBytes
	}
	for _, i := range nodes {
		n, share := &p.nodes[i], 1/p.alone[i]/speed
		bytes := (far*plan.input.supply[i] + (n.mirror-share)*float64(st.SentCopies())) * (1 + load.DiskPass)
		if e >= 0 && !streams(plan.stages, e) {
			bytes += (p.keepers[e][i] - share) * float64(st.FetchBytes)
		}
		serving := bytes * speed * n.handle / p.cores[i]
		reading := far * plan.input.supply[i] * speed * n.read
		p.alone[i] = greater(p.alone[i], greater(p.busyCore[i]/greater(leastKept, 1-serving), p.busyDisk[i]/greater(leastKept, 1-reading)))
		slowed += 1 / p.alone[i]
	}
	return slowed
}

// settle gives each node the tasks whose data it has, and counts those nodes.
func (p *pricer) settle(home []float64) (workers int) {
	for _, i := range p.active {
		if p.share[i] = home[i]; home[i] > nothing {
			workers++
		}
	}
	return max(1, workers)
}

// lesser and greater are min and max without their care for NaN and negative
// zero, which is most of the cost of pricing a large cluster.
func lesser(a, b float64) float64 {
	if a < b {
		return a
	}
	return b
}

func greater(a, b float64) float64 {
	if a > b {
		return a
	}
	return b
}
