package plan

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/flow"
)

const (
	// reviseMargin is what a change of nodes must gain. Pulling already absorbs
	// small differences, and the picture is noisy while the job itself runs.
	reviseMargin = 0.1
	// newcomerSeconds is what nodes that join in mid-job lose to cold connections and memory.
	newcomerSeconds = 0.05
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

	order, healthy := p.rank(plan.stages[len(kept):], input)
	pick := func(wanted func(i int) bool) []int {
		return slices.DeleteFunc(slices.Clone(order), func(i int) bool { return !wanted(i) })
	}
	isNew := func(i int) bool { _, in := slices.BinarySearch(c.Nodes, p.nodes[i].id); return !in }
	current := pick(func(i int) bool { return !isNew(i) })
	holders := pick(func(i int) bool { return input.held[i] > 0 })

	var best []int
	var bestScore float64
	var bestStages []Stage
	try := func(nodes []int, handicap float64) float64 {
		if len(nodes) == 0 {
			return 0
		}
		plan.nodes = nodes
		j := p.judge(plan)
		score := p.score(&j) * (1 + handicap)
		if slices.ContainsFunc(nodes, isNew) {
			score = p.score(&j)*(1+reviseMargin) + newcomerSeconds
		} else if len(nodes) < len(current) {
			score += newcomerSeconds / 5 // a short stage is not worth a change
		}
		if best == nil || score < bestScore {
			best, bestScore, bestStages = nodes, score, j.priced.stages
		}
		return score
	}
	switch {
	case r.Placement == Stay || r.Placement == Naive:
		try(holders, 0)
	case r.Width > 0:
		try(current, 0)
		try(order[:r.Width], reviseMargin)
	default:
		try(current, 0)
		if r.Placement == "" {
			try(holders, -stayBonus)
		}
		try(apart(order, input, plan.stages[len(kept):]), reviseMargin)
		if e := source(plan.stages, len(kept)); e >= 0 {
			try(pick(func(i int) bool { return plan.kept[e][i] > 0 }), reviseMargin)
		}
		narrow(widths(len(order), healthy), func(w int) float64 { return try(order[:w], reviseMargin) })
	}

	nodes := p.ids(best)
	if r.Placement == "" && c.Placement != Rebalance && !slices.Equal(nodes, c.Nodes) {
		if c.Placement = Stay; slices.ContainsFunc(best, func(i int) bool { return input.held[i] == 0 }) {
			c.Placement = Spread
		}
	}
	c.Stages = slices.Clone(c.Stages)
	for k, st := range bestStages {
		c.Stages[len(kept)+k].Advice = st.Advice
	}
	c.Nodes, c.SlowDisks = nodes, p.slowDisks
	return c, nil
}
