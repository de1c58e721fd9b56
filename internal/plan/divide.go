package plan

import "github.com/kestrel-ridge/chirpdb/internal/flow"

const (
	// pinRatio is how much dearer than doing a task it must be to move its data
	// before nobody may take it from its node. Even triple load is then worth
	// waiting for.
	pinRatio = 3
	// tasksPerCore is how many tasks a node holds at once for each core.
	tasksPerCore = 2
	// nothing is the largest fraction that is only rounding.
	nothing = 1e-12
)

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

// follows reports whether each task of stage s takes nearly all it fetches
// from one task of stage e, and so can run beside it. That is so for the tasks
// of one block. Other fetches are from every task of the source.
func (l *layoutPlan) follows(s, e int) bool {
	return e >= 0 && l.method == Blocks && l.stages[e].Tasks == l.stages[s].Tasks
}

// divide predicts each node's share of a stage's tasks, and sets the cores that
// it can give them. Tasks are pulled, so shares follow speed, and a node is
// quicker at tasks whose data it has.
func (p *pricer) divide(plan *layoutPlan, s int) (workers int, pinned bool) {
	st := &plan.stages[s]
	for _, i := range p.active {
		n := &p.nodes[i]
		p.share[i] = 0
		p.cores[i] = greater(1, lesser(n.cores, n.budget/2/float64(st.Memory+1)))
	}
	if st.AtData {
		return p.settle(plan.input.supply), false
	}
	// Each task has its data of homeBytes on some node, which sends it if another
	// takes the task. The scattered bytes move wherever the task runs.
	fetch, read, store := float64(st.FetchBytes), float64(st.ReadBytes), float64(st.StoreBytes)
	home, homeBytes, scattered := plan.input.supply, read, fetch
	if e := source(plan.stages, s); plan.follows(s, e) && fetch > read {
		home, homeBytes, scattered = p.keepers[e], fetch, read
	}
	nodes := plan.nodes[:max(1, min(len(plan.nodes), st.Tasks))]
	var covered, homes, strangers, slowest, wire float64
	for _, i := range nodes {
		n := &p.nodes[i]
		cpu := (st.Seconds*n.compute + (2*scattered+read+3*store)*n.handle) / p.cores[i]
		disk := read*n.read + 2*store*n.write
		p.alone[i] = greater(greater(cpu, disk)*p.slowCore[i], (scattered+store)*n.wire*p.slowWire[i]) + 1e-9
		if covered += home[i]; home[i] > nothing {
			homes++
		} else {
			strangers++
		}
		slowest, wire = greater(slowest, p.alone[i]*home[i]), wire+n.wire/float64(len(nodes))
	}
	if strangers == 0 && covered > 1-1e-9 && homeBytes*wire > pinRatio*slowest*homes && !plan.dealt {
		return p.settle(home), true
	}

	// With no tasks of its own, a node goes no faster than its part of what the
	// nodes with data can send.
	senders := 0.0
	for _, i := range p.active {
		if home[i] > nothing {
			senders++
		}
	}
	total := 0.0
	for _, i := range nodes {
		n := &p.nodes[i]
		moving := homeBytes * n.wire * p.slowWire[i]
		switch {
		case plan.dealt:
			p.alone[i] = 1
		case home[i] <= nothing:
			p.alone[i] = greater(p.alone[i]+2*homeBytes*n.handle/p.cores[i], moving*greater(1, strangers/greater(1, senders)))
		default:
			p.alone[i] = greater(p.alone[i], moving*(1-covered))
		}
		total += 1 / p.alone[i]
	}
	// However slowly it fetches, such a node fills its slots when the stage opens.
	taken, rest := 0.0, total
	for _, i := range nodes {
		opening := lesser(tasksPerCore*p.cores[i]/float64(max(1, st.Tasks)), 1/float64(len(nodes)))
		if homeBytes > 0 && home[i] <= nothing && 1/p.alone[i]/total < 0.99*opening {
			p.share[i], taken, rest = opening, taken+opening, rest-1/p.alone[i]
		}
	}
	for _, i := range nodes {
		if p.share[i] == 0 {
			p.share[i] = (1 - taken) / p.alone[i] / rest
		}
	}
	return len(nodes), false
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
