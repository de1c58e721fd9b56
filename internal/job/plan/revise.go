package plan

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
)

const (
	// reviseMargin is what a change of nodes must gain. Pulling already absorbs
	// small differences, and the picture is noisy while the job itself runs.
	reviseMargin = 0.1
	// hoggedShare is the share of their processors below which a job's helpers are
	// taken to be hogged. In mid-stage nothing else is told from the job's own load.
	hoggedShare = 0.45
	// newcomerSeconds is what nodes that join in mid-job lose to cold connections and memory.
	newcomerSeconds = 0.05
	// manyJobs is how many others make a cluster, or a node, crowded.
	manyJobs = 3
)

// Revise picks the nodes for the stages that remain, from a fresh request whose
// Admitted leaves this job out. kept has an entry for each finished stage,
// with the bytes of its tiles on each node.
//
// It drops nodes that are down, and otherwise keeps the nodes unless others
// are clearly better. A forced placement or width keeps its meaning. If the
// job falls back to the holders of its rows, its placement becomes Stay. The
// shape, the reservations and the first predictions never change.
func Revise(r Request, c Choice, kept []map[int]int64) (Choice, error) {
	r.Width = min(r.Width, len(r.Nodes))
	if err := r.normalise(); err != nil || len(kept) >= len(c.Stages) {
		return c, err
	}
	p := newPricer(newCluster(r))
	input, err := newLayout(p.cluster, r.Pieces, c.Placement == Naive)
	if err != nil {
		return c, err
	}
	m, err := method.Named(c.Method)
	if err != nil {
		return c, err
	}
	v := revision{pricer: p, allToAll: m.AllToAll, before: c.Nodes, plan: p.remainder(c, input, kept)}
	v.settled = p.settled(c.Nodes, r.Admitted)
	if v.tryAll(r); v.best.nodes == nil { // in mid-stage, with none of its nodes in reach
		return c, nil
	}

	nodes := p.ids(v.best.nodes)
	if r.Placement == "" && c.Placement != Rebalance && !slices.Equal(nodes, c.Nodes) {
		if c.Placement = Stay; slices.ContainsFunc(v.best.nodes, func(i int) bool { return input.held[i] == 0 }) {
			c.Placement = Spread
		}
	}
	c.Stages = slices.Clone(c.Stages)
	for k, st := range v.best.priced.stages {
		c.Stages[len(kept)+k].Advice = st.Advice
	}
	c.Nodes, c.SlowDisks = nodes, p.slowDisks
	return c, nil
}

// settled reports whether a job must take no new nodes. On a crowded cluster all
// would run to those that look idle, and none would be where the rest think it is.
// So only a job that has lost a node, or whose own nodes are crowded, may move.
func (p *pricer) settled(nodes []int, others []Admitted) bool {
	for _, id := range nodes {
		if _, up := p.index[id]; !up {
			return false
		}
	}
	shared := 0
	for _, job := range others {
		for _, id := range job.Nodes {
			if _, mine := slices.BinarySearch(nodes, id); mine {
				shared++
			}
		}
	}
	return p.crowded() && shared < manyJobs*len(nodes)
}

// remainder is the plan for a choice's unfinished stages, without its nodes.
func (p *pricer) remainder(c Choice, input *layout, kept []map[int]int64) layoutPlan {
	plan := layoutPlan{input: input, stages: make([]flow.Stage, len(c.Stages))}
	for s := range c.Stages {
		plan.stages[s] = c.Stages[s].Stage
	}
	for _, byID := range kept {
		bytes := make([]float64, len(p.nodes))
		for id, n := range byID {
			if i, up := p.index[id]; up {
				bytes[i] = float64(n)
			}
		}
		plan.kept = append(plan.kept, bytes)
	}
	return plan
}

// revision is the state of one call of Revise.
type revision struct {
	*pricer
	allToAll  bool
	before    []int // ids
	settled   bool  // it may take no new nodes
	plan      layoutPlan
	best      judged
	bestScore float64
}

func (v *revision) isNew(i int) bool {
	_, in := slices.BinarySearch(v.before, v.nodes[i].id)
	return !in
}

// tryAll tries the sets of nodes that the request allows.
func (v *revision) tryAll(r Request) {
	done, input := len(v.plan.kept), v.plan.input
	order, healthy := v.rank(v.plan.stages[done:], input)
	pick := func(wanted func(i int) bool) []int {
		return slices.DeleteFunc(slices.Clone(order), func(i int) bool { return !wanted(i) })
	}
	holders := pick(func(i int) bool { return input.held[i] > 0 })
	if r.Placement == Stay || r.Placement == Naive {
		v.try(holders, 0)
		return
	}
	v.try(pick(func(i int) bool { return !v.isNew(i) }), 0)
	if r.InStage {
		helpers := pick(func(i int) bool { return !v.isNew(i) && input.held[i] == 0 })
		share := func(i *int) float64 { return 1 / v.nodes[*i].chore }
		if r.Placement == "" && len(helpers) > 0 && median(helpers, share) < hoggedShare {
			v.try(holders, -stayBonus)
		}
		return
	}
	if r.Width > 0 {
		v.try(v.team(v.allToAll, order, r.Width), reviseMargin)
		return
	}
	if r.Placement == "" {
		v.try(holders, -stayBonus)
	}
	v.try(apart(order, input, v.plan.stages[done:]), reviseMargin)
	if e := source(v.plan.stages, done); e >= 0 {
		v.try(pick(func(i int) bool { return v.plan.kept[e][i] > 0 }), reviseMargin)
	}
	narrow(widths(len(order), healthy), func(w int) float64 { return v.try(v.team(v.allToAll, order, w), reviseMargin) })
}

// try scores a set of nodes, which must beat the others by a margin.
func (v *revision) try(nodes []int, margin float64) float64 {
	if len(nodes) == 0 {
		return 0
	}
	if v.settled && slices.ContainsFunc(nodes, v.isNew) {
		return math.Inf(1)
	}
	fixed := 0.0
	if slices.ContainsFunc(nodes, v.isNew) {
		margin, fixed = reviseMargin, newcomerSeconds
	} else if v.best.nodes != nil {
		fixed = newcomerSeconds / 5 // a short stage is not worth a change
	}
	v.plan.nodes = nodes
	j := v.judge(v.plan)
	score := v.score(&j)*v.misfit(v.allToAll, &v.plan)*(1+margin) + fixed
	if v.best.nodes == nil || score < v.bestScore {
		v.best, v.bestScore = j, score
	}
	return score
}
